// Package release names the build of the running program.
package release

import (
	"runtime"
	"runtime/debug"
)

// version is set by scripts/release, with the linker's -X.
var version string

// Name is the version and the system, such as "v0.5.0 linux/amd64".
func Name() string {
	name := version
	if info, ok := debug.ReadBuildInfo(); ok && name == "" {
		name = info.Main.Version
	}
	return name + " " + runtime.GOOS + "/" + runtime.GOARCH
}
