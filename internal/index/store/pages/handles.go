package pages

import (
	"errors"
	"os"
)

// readHandles is how many pages Windows may read at once. It does one read or write at a time through each handle.
const readHandles = 4

// manyHandles is a disk whose readers have handles of their own, so that one slow page holds up no others.
type manyHandles struct {
	disk
	all  []*os.File
	idle chan *os.File
}

// withReadHandles takes over a disk. It closes it if it fails.
func withReadHandles(path string, writer disk) (disk, error) {
	m := &manyHandles{disk: writer, idle: make(chan *os.File, readHandles)}
	for range readHandles {
		reader, err := os.Open(path)
		if err != nil {
			return nil, errors.Join(err, m.Close())
		}
		m.all = append(m.all, reader)
		m.idle <- reader
	}
	return m, nil
}

func (m *manyHandles) ReadAt(p []byte, offset int64) (int, error) {
	reader := <-m.idle
	defer func() { m.idle <- reader }()
	return reader.ReadAt(p, offset)
}

func (m *manyHandles) Close() error {
	err := m.disk.Close()
	for _, reader := range m.all {
		err = errors.Join(err, reader.Close())
	}
	return err
}
