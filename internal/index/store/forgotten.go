package store

import (
	"bytes"

	"keyroute.example/keyroute/internal/index/record"
)

// forgottenNote has a bit for each partition.
const forgottenNote = "forgotten"

// Bits is a set of partitions.
type Bits = [record.Partitions / 8]byte

// forget notes that the file may lack what this host once knew, of any partition.
func (t *Tx) forget() { t.SetNote(forgottenNote, bytes.Repeat([]byte{0xff}, len(Bits{}))) }

func (t *Tx) forgotten() (set Bits) {
	copy(set[:], t.Note(forgottenNote))
	return set
}

// Forgotten lists the partitions that have not been passed to Relearnt since the file was found empty or damaged.
// It does not touch the disk.
func (s *Store) Forgotten() Bits {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.forgotten
}

// Relearnt takes partitions out of Forgotten, for later runs too.
func (s *Store) Relearnt(set Bits) error {
	without := func(all Bits) Bits {
		for i := range all {
			all[i] &^= set[i]
		}
		return all
	}
	s.mu.Lock()
	s.forgotten = without(s.forgotten)
	s.mu.Unlock()
	return s.Update(0, func(t *Tx) error {
		left := without(t.forgotten())
		t.SetNote(forgottenNote, left[:])
		return nil
	})
}
