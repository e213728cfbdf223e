package pages

import (
	"errors"
	"os"
	"syscall"
)

type systemFile struct{ *os.File }

// Sync leaves the file's times out, which spares a commit of the file system's journal.
func (f systemFile) Sync() error {
	for {
		if err := syscall.Fdatasync(int(f.Fd())); err == nil {
			return nil
		} else if !errors.Is(err, syscall.EINTR) {
			return &os.PathError{Op: "sync", Path: f.Name(), Err: err}
		}
	}
}
