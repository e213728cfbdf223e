package host

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// HasStore is false only for the directory of a node that is known never to have been a host.
func HasStore(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, "index"))
	return !errors.Is(err, fs.ErrNotExist)
}
