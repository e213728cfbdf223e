package safefile

import (
	"errors"
	"io/fs"
	"os"
)

// RenameNew gives a file or a folder a name that is not in use. It gives fs.ErrExist if that is taken.
//
// Some file systems cannot refuse a rename, such as NFS and exFAT through FUSE. Those with hard links can still refuse a
// second name. On the rest it looks first, and so misses only a file that is made between two system calls.
func RenameNew(from, to string) error {
	err := renameExclusively(from, to)
	if !errors.Is(err, errors.ErrUnsupported) {
		if err != nil {
			return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
		}
		return nil
	}
	if info, err := os.Lstat(from); err == nil && info.Mode().IsRegular() && os.Link(from, to) == nil {
		return os.Remove(from)
	}
	switch _, err := os.Lstat(to); {
	case err == nil:
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: fs.ErrExist}
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return os.Rename(from, to)
}
