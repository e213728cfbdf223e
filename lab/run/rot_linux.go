package run

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh/identity"
)

// unplugged is where a node's blocks wait while their disk is away.
const unplugged = "blocks.unplugged"

// spoiltAt is the time of change that marks a file as spoilt. A block that its host has replaced loses it.
var spoiltAt = time.Unix(1e9, 0)

// flipBits flips the last bit of the data in each of a node's blocks, or with back set of those that are still spoilt.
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
	const headerAt = 4 + int64(len(identity.Key{}))
	var header [block.HeaderSize]byte
	if _, err := f.ReadAt(header[:], headerAt); err != nil {
		return err
	}
	_, tail := block.Rest(header)
	end := info.Size() - int64(tail)
	var last [1]byte
	if _, err := f.ReadAt(last[:], end-1); err != nil {
		return err
	}
	if _, err := f.WriteAt([]byte{last[0] ^ 1}, end-1); err != nil || back {
		return err
	}
	return os.Chtimes(path, spoiltAt, spoiltAt)
}
