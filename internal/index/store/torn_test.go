package store

import (
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/index/record"
)

// bbolt does not make its file atomically, so a power cut or a full disk can leave any part of it.
func TestATornNewFileIsSetAside(t *testing.T) {
	page := int64(os.Getpagesize())
	for _, size := range []int64{1, page, page + 1, 2 * page, 3 * page} {
		config := Config{Dir: t.TempDir(), Boot: 1}
		for range 2 {
			s, err := Open(config)
			if err != nil {
				t.Fatalf("%d bytes: %v", size, err)
			}
			if err := s.Close(); err != nil {
				t.Fatal(err)
			}
			if err := os.Truncate(filepath.Join(config.Dir, FileName), size); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// Such a file may open, if its tables' first pages are left. Its size as stored then reaches past its mapping.
func TestAFileThatLostItsEndIsSetAside(t *testing.T) {
	config := Config{Dir: t.TempDir()}
	s := open(t, config)
	all := sample(t, s, 20)
	for n := range byte(40) {
		s.Update(1, func(tx *Tx) error {
			tx.SetState(generation(1))
			return tx.tx.Bucket(recordsTable).Put([]byte{n}, make([]byte, 256<<10))
		})
	}
	s.Update(1, func(tx *Tx) error {
		tx.SetState(generation(1))
		for n := range byte(30) {
			tx.tx.Bucket(recordsTable).Delete([]byte{n})
		}
		return nil
	})
	for range 3 {
		s.Update(1, func(tx *Tx) error { tx.SetState(generation(1)); return nil })
	}
	s.Close()
	path := filepath.Join(config.Dir, FileName)
	if err := os.Truncate(path, 8<<20); err != nil {
		t.Fatal(err)
	}
	s = open(t, config)
	defer s.Close()
	expectWholeOrBlank(t, s, all)
	if _, err := os.Stat(path + damagedSuffix); err != nil || merge(s, item(1, record.Name{1}, 1)) != nil {
		t.Fatal(err)
	}
}
