package run

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// unplugged is where a node's blocks wait while their disk is away.
const unplugged = "blocks.unplugged"

// spoiltAt is the time of change that marks a file as spoilt. A block that its host has replaced loses it.
var spoiltAt = time.Unix(1e9, 0)

// flipBits flips the last bit of each of a node's blocks, or with back set of those that are still spoilt.
func flipBits(dir string, back bool) error {
	paths, err := filepath.Glob(filepath.Join(dir, "blocks", "??", "*-*"))
	for _, path := range paths {
		if failure := flipBit(path, back); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

func flipBit(path string, back bool) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || info.ModTime().Equal(spoiltAt) != back {
		return err
	}
	var last [1]byte
	if _, err := f.ReadAt(last[:], info.Size()-1); err != nil {
		return err
	}
	if _, err := f.WriteAt([]byte{last[0] ^ 1}, info.Size()-1); err != nil || back {
		return err
	}
	return os.Chtimes(path, spoiltAt, spoiltAt)
}
