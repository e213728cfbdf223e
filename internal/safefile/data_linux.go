package safefile

import (
	"errors"
	"os"
	"syscall"
)

// SyncData is Sync without the file's times, which spares a commit of the file system's journal.
func SyncData(f *os.File) error {
	for {
		err := syscall.Fdatasync(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, syscall.EINTR) {
			return &os.PathError{Op: "sync", Path: f.Name(), Err: err}
		}
	}
}
