// Package safefile replaces small files so that a crash leaves either the old contents or the new.
package safefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"github.com/rogpeppe/go-internal/robustio"
)

// Write replaces the file at path. Once it returns nil, the new contents survive a power cut.
// The file is never readable under a looser mode than perm.
func Write(path string, data []byte, perm fs.FileMode) error { return write(path, data, perm, Rename) }

// Create is Write for a file that is not there. It gives fs.ErrExist if another program has made it first.
func Create(path string, data []byte, perm fs.FileMode) error {
	return write(path, data, perm, RenameNew)
}

func write(path string, data []byte, perm fs.FileMode, move func(from, to string) error) error {
	dir := filepath.Dir(path)
	f, err := os.CreateTemp(dir, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Chmod(perm), f.Sync(), f.Close()); err == nil {
		err = move(f.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	if runtime.GOOS == "windows" { // which flushes a rename only with the file
		if f, err = os.OpenFile(path, os.O_WRONLY, 0); err != nil {
			return err
		}
		return errors.Join(f.Sync(), f.Close())
	}
	return SyncDir(dir)
}

// Rename is os.Rename. On Windows it tries again for up to two seconds while another program, such as a
// virus scanner, holds one of the files open.
func Rename(from, to string) error { return robustio.Rename(from, to) }

// Remove deletes a file if it exists, and tries again as Rename does.
func Remove(path string) error { return robustio.RemoveAll(path) }

// SyncDir makes the names in a directory durable.
func SyncDir(dir string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot sync a directory, and NTFS journals its names.
	}
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
