package store

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"

	bolt "go.etcd.io/bbolt"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store/pages"
)

// writeOlder has bbolt write a closed store's file again, in an earlier format. Those kept no signs by which to tell a copy.
func writeOlder(t *testing.T, s *Store, older byte) {
	db, err := bolt.Open(s.path()+"+", 0o600, nil)
	if err != nil {
		t.Fatal(err)
	}
	err = db.Update(func(tx *bolt.Tx) error {
		return s.walk(pages.Header{}, func(table, key, stored []byte) error {
			if bytes.Equal(key, formatKey) {
				stored = wrap(table, key, []byte{older})
			} else if bytes.Equal(table, hostTable) && (bytes.HasSuffix(key, []byte(originNote)) || bytes.HasSuffix(key, []byte(touchedNote))) {
				return nil
			}
			for name, now := range olderTables {
				if older == 1 && bytes.Equal(table, now) {
					if bytes.Equal(key, bootsKey) {
						key = []byte(name)
					} else if bytes.Equal(table, hostTable) {
						return nil
					}
					table, stored = []byte(name), stored[:len(stored)-checksumSize]
				}
			}
			bucket, err := tx.CreateBucketIfNotExists(table)
			if err != nil {
				return err
			}
			return bucket.Put(key, stored)
		})
	})
	if err := errors.Join(err, db.Close(), os.Rename(s.path()+"+", s.path()), os.RemoveAll(s.usedPath())); err != nil {
		t.Fatal(err)
	}
	if s.config.Memory != "" {
		if err := lineage.Erase(s.config.Memory, s.config.Dir); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEarlierFormatsOpenWhole(t *testing.T) {
	for older := byte(1); older < format; older++ {
		config := Config{Dir: t.TempDir(), Boot: 1}
		s := open(t, config)
		all := sample(t, s, 500)
		before := s.Status(1).Sum
		s.Close()
		writeOlder(t, s, older)
		config.Boot = 2
		for run := range 2 {
			s = open(t, config)
			if expectWholeOrBlank(t, s, all) != sampledPartitions || s.Status(1).Sum != before || !slices.Equal(s.Boots(), []seat.Boot{1, 2}) {
				t.Errorf("format %d: %+v, runs %v", older, s.Status(1), s.Boots())
			}
			if s.Close(); s.rewritten != (run == 0) {
				t.Errorf("format %d, run %d: rewritten: %v", older, run, s.rewritten)
			}
		}
		if _, err := os.Stat(s.path() + damagedSuffix); err == nil {
			t.Errorf("format %d was taken for damage", older)
		}
	}
}

func TestRotInAnEpochOfTheFirstFormatIsNotCarriedOver(t *testing.T) {
	epoch := seat.Config{Partition: 300, Epoch: 7, Generation: 2, Seats: []seat.Seat{{Key: [32]byte{1}, Boot: 1 << 60}}}
	state := seat.State{Chain: seat.Chain{{Config: epoch}}, Config: epoch}
	config := Config{Dir: t.TempDir(), Boot: 1}
	s := open(t, config)
	s.Update(epoch.Partition, func(tx *Tx) error { tx.SetState(state); return nil })
	s.Close()
	writeOlder(t, s, 1)
	good, _ := os.ReadFile(s.path())
	encoded := codec.Marshal(epoch)
	for i := -1; i < len(encoded); i++ {
		file := bytes.Clone(good)
		if i >= 0 {
			file[bytes.LastIndex(file, encoded)+i] ^= 16
		}
		if err := os.WriteFile(s.path(), file, 0o600); err != nil {
			t.Fatal(err)
		}
		s = open(t, config)
		if got := s.Status(epoch.Partition); got.Known() != (i < 0) {
			t.Errorf("with rot at byte %d, the epoch is %+v", i, got.Config)
		}
		s.Close()
	}
}

func TestANewerFormatIsLeftAlone(t *testing.T) {
	s := open(t, Config{Dir: t.TempDir()})
	s.Update(0, func(tx *Tx) error { tx.set(hostTable, formatKey, []byte{format + 1}); return nil })
	s.Close()
	if _, err := Open(s.config); !errors.Is(err, errNewer) {
		t.Error(err)
	}
}

// A release that took the file for damaged would start with an empty index.
func TestBboltFindsThatTheFormatIsNewer(t *testing.T) {
	s := open(t, Config{Dir: t.TempDir()})
	sample(t, s, 50)
	s.Close()
	db, err := bolt.Open(s.path(), 0o600, &bolt.Options{ReadOnly: true})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	db.View(func(tx *bolt.Tx) error {
		if value, whole := unwrap(hostTable, formatKey, tx.Bucket(hostTable).Get(formatKey)); !whole || value[0] != format {
			t.Errorf("it finds %v", value)
		}
		return nil
	})
}

func TestASecondStoreIsKeptOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, Config{Dir: t.TempDir()})
		defer s.Close()
		if _, err := Open(s.config); !errors.Is(err, errInUse) {
			t.Error(err)
		}
	})
}
