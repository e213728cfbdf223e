//go:build unix

package files

import (
	"os"

	"golang.org/x/sys/unix"
)

func stateOf(file *os.File) (fileState, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &stat)
	return fileState{changed: stat.Ctim.Nano(), names: uint64(stat.Nlink)}, err //nolint:unconvert // its type differs by system
}
