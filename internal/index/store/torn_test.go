package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/index/record"
)

// A new file is not made atomically, so a power cut or a full disk can leave any part of it.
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

// Such a file may open, if its tables' first pages are left.
func TestAFileThatLostItsEndIsSetAside(t *testing.T) {
	config := Config{Dir: t.TempDir()}
	s := open(t, config)
	all := sample(t, s, 20)
	for n := range byte(40) {
		s.Update(1, func(tx *Tx) error {
			tx.SetState(generation(1))
			return tx.tx.Set(recordsTable, []byte{n}, make([]byte, 256<<10))
		})
	}
	s.Update(1, func(tx *Tx) error {
		tx.SetState(generation(1))
		for n := range byte(30) {
			tx.tx.Set(recordsTable, []byte{n}, nil)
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

func TestAPartitionThatLostItsRecordsAndTheirDigestIsNotTakenForEmpty(t *testing.T) {
	s := open(t, Config{Dir: t.TempDir()})
	only := item(7, record.Name{9, 9, 9, 9}, 1)
	s.Update(1, func(tx *Tx) error { tx.SetState(generation(1)); tx.Merge(only); return nil })
	sum := s.Status(1).Sum
	s.Close()
	data, _ := os.ReadFile(s.path())
	for _, lost := range [][]byte{only.Key.Name[:], words(sum.Hi, sum.Lo)} {
		data = bytes.ReplaceAll(data, lost, make([]byte, len(lost)))
	}
	os.WriteFile(s.path(), data, 0o600)
	s = open(t, s.config)
	defer s.Close()
	if st := s.Status(1); !st.Known() || !st.Blank {
		t.Errorf("%+v", st)
	}
}
