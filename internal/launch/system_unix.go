//go:build unix

package launch

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"

	"keyroute.example/keyroute/internal/tether"
)

func detached() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

func opener(file string) *exec.Cmd {
	if runtime.GOOS == "darwin" {
		return exec.Command("open", file)
	}
	return exec.Command("xdg-open", file)
}

func childAttributes() *syscall.SysProcAttr { return tether.Attributes() }

// checkForward has nothing to add to checkOwner, as a service runs as the owner of its directory.
func checkForward(string) error { return nil }

func become(program string, args []string) error {
	return syscall.Exec(program, append([]string{os.Args[0]}, args...), os.Environ())
}

// checkOwner keeps anybody, and above all root, from running a program that another user could have put there. It
// looks at the program, its folder, the shelf and the node's directory.
func checkOwner(path string) error {
	for range 4 {
		var file syscall.Stat_t
		if err := syscall.Stat(path, &file); err != nil {
			return err
		}
		if file.Uid != 0 && int64(file.Uid) != int64(os.Geteuid()) {
			return fmt.Errorf("%s belongs to another user", path)
		}
		path = filepath.Dir(path)
	}
	return nil
}
