// Package spool keeps bodies on disk while they wait for the line.
package spool

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"hash"
	"hash/crc32"
	"os"
	"sync/atomic"

	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/scratch"
)

// leftFree is for the node's own state, and for the device's user.
const leftFree = 1 << 30

var errDamaged = errors.New("the disk has changed a body that waited on it")

// Dir makes Files. A nil Dir has no room.
type Dir struct {
	path     string
	promised atomic.Int64 // to the open Files
}

// In deletes the temporary files that a crash has left in a directory, and makes new ones there.
func In(path string) *Dir {
	_ = scratch.Clear(path) // what stays cannot be read
	return &Dir{path: path}
}

// File is written whole and then read once. It is encrypted with a key that only it has.
type File struct {
	dir           *Dir
	file          *os.File
	size          int64
	in, out       cipher.Stream
	inSum, outSum hash.Hash32
	written, read int64
}

// Create makes a File for about size bytes, if there is room.
func (d *Dir) Create(size int64) (*File, bool) {
	if d == nil || size < 0 || os.MkdirAll(d.path, 0o700) != nil {
		return nil, false
	}
	f := &File{dir: d, size: size, inSum: crc32.NewIEEE(), outSum: crc32.NewIEEE()}
	promised := d.promised.Add(size)
	if free, err := safefile.FreeSpace(d.path); err == nil && free >= promised+leftFree {
		f.file, _ = scratch.Create(d.path) // it stays nil
	}
	if f.file == nil {
		d.promised.Add(-size)
		return nil, false
	}
	key, start := make([]byte, 32), make([]byte, aes.BlockSize)
	rand.Read(key)
	block, _ := aes.NewCipher(key) // it fails only for a key of another length
	f.in, f.out = cipher.NewCTR(block, start), cipher.NewCTR(block, start)
	return f, true
}

func (f *File) Write(p []byte) (int, error) {
	f.inSum.Write(p)
	n, err := cipher.StreamWriter{S: f.in, W: f.file}.Write(p)
	f.written += int64(n)
	return n, err
}

// Len is how many bytes are left to read.
func (f *File) Len() int64 { return f.written - f.read }

// Read withholds the last bytes unless all are as they were written.
func (f *File) Read(p []byte) (int, error) {
	p = p[:min(int64(len(p)), f.Len())]
	if n, _ := f.file.ReadAt(p, f.read); n < len(p) { // its error may be io.EOF
		return 0, errDamaged
	}
	f.out.XORKeyStream(p, p)
	f.outSum.Write(p)
	if f.Len() == int64(len(p)) && f.outSum.Sum32() != f.inSum.Sum32() {
		return 0, errDamaged
	}
	f.read += int64(len(p))
	return len(p), nil
}

// Close deletes the file.
func (f *File) Close() error {
	defer f.dir.promised.Add(-f.size)
	return errors.Join(f.file.Close(), safefile.Remove(f.file.Name()))
}
