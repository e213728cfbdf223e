package lineage

import (
	"fmt"

	"golang.org/x/sys/unix"

	"keyroute.example/keyroute/internal/safefile"
)

// Touched says when the file or its attributes last changed, which no program can set back. It is "" if the file system
// may not keep that time.
func Touched(path string) string {
	var info unix.Stat_t
	if safefile.Birth(path) == "" || unix.Stat(path, &info) != nil {
		return ""
	}
	return fmt.Sprint(info.Ctim.Sec, ".", info.Ctim.Nsec)
}
