// Package scratch keeps working data that may be too large for memory, and that no later run needs.
package scratch

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
)

// inMemory is the size up to which a File does without the disk.
const inMemory = 512 << 10

// File holds pieces of data. It is safe for concurrent use, and gives its room back once nothing refers to it.
type File struct {
	dir string

	mu     sync.RWMutex
	memory []byte
	disk   *os.File // nil while the data are in memory
	size   int64
}

// Place is where a piece lies. The zero value is that of an empty piece.
type Place struct {
	Offset int64
	Length int
	room   int
	spare  area // where the piece that it has replaced lay
}

// area is a stretch of a File.
type area struct {
	offset int64
	room   int
}

// In makes an empty File, which will use the directory if it grows. An empty dir means the system's temporary one.
func In(dir string) *File { return &File{dir: dir} }

// Add stores a piece.
func (f *File) Add(data []byte) (Place, error) { return f.put(data, area{}, len(data)) }

// Replace stores a piece in place of another, and leaves it room to grow. The two take turns in two areas, so the old one
// stays whole if the write fails.
func (f *File) Replace(old Place, data []byte) (Place, error) {
	place, err := f.put(data, old.spare, len(data)+len(data)/4)
	place.spare = area{offset: old.Offset, room: old.room}
	return place, err
}

func (f *File) put(data []byte, at area, room int) (Place, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(data) > at.room {
		at = area{offset: f.size, room: room}
		f.size += int64(room)
	}
	if err := f.write(data, at.offset); err != nil {
		return Place{}, fmt.Errorf("write a temporary file: %w", err)
	}
	return Place{Offset: at.offset, Length: len(data), room: at.room}, nil
}

func (f *File) write(data []byte, offset int64) error {
	if f.size <= inMemory {
		f.memory = slices.Grow(f.memory, int(f.size)-len(f.memory))[:f.size]
		copy(f.memory[offset:], data)
		return nil
	}
	if f.disk == nil {
		if err := f.moveToDisk(); err != nil {
			return err
		}
	}
	_, err := f.disk.WriteAt(data, offset)
	return err
}

func (f *File) moveToDisk() error {
	if f.dir != "" {
		if err := os.MkdirAll(f.dir, 0o700); err != nil {
			return err
		}
	}
	disk, err := Create(f.dir)
	if err != nil {
		return err
	}
	// With no name, the file goes even if the process is killed. Windows lets it be removed only once it is closed.
	named := os.Remove(disk.Name()) != nil
	runtime.AddCleanup(f, func(disk *os.File) {
		_ = disk.Close()
		if named {
			_ = os.Remove(disk.Name())
		}
	}, disk)
	if _, err := disk.Write(f.memory); err != nil {
		return err
	}
	f.disk, f.memory = disk, nil
	return nil
}

// Read returns a piece, or a part of one.
func (f *File) Read(at Place) ([]byte, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	data := make([]byte, at.Length)
	if f.disk == nil {
		copy(data, f.memory[at.Offset:])
		return data, nil
	}
	if _, err := f.disk.ReadAt(data, at.Offset); err != nil {
		return nil, fmt.Errorf("read a temporary file: %w", err)
	}
	return data, nil
}
