package store

// Readers take turns at the disk. The writer passes them, and each of its reads shows that the disk still answers.

import (
	"errors"
	"io"
	"time"

	"keyroute.example/keyroute/internal/index/store/turns"
)

// interruption is what a transaction panics with if it cannot go on, although nothing is damaged.
type interruption struct{ cause error }

// readAt is how a transaction reads any of the store's files. It returns how long the disk took.
func (s *Store) readAt(reader *turns.Reader, file io.ReaderAt, p []byte, at int64) (time.Duration, error) {
	if reader == nil {
		began := time.Now()
		_, err := file.ReadAt(p, at)
		s.writerReads.Add(1)
		return time.Since(began), err
	}
	took, err := s.turns.ReadAt(*reader, file, p, at)
	if errors.Is(err, turns.ErrLeft) {
		panic(interruption{err})
	}
	return took, err
}

// pageReader is readAt for package pages. reader is nil for the writer.
func (s *Store) pageReader(reader *turns.Reader) func(io.ReaderAt, []byte, int64) error {
	return func(file io.ReaderAt, p []byte, at int64) error {
		_, err := s.readAt(reader, file, p, at)
		return err
	}
}

// Queued reports whether readers are waiting long for the disk.
func (s *Store) Queued() bool { return s.turns.Jammed() }
