package store

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	bolt "go.etcd.io/bbolt"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store/migrate"
	"keyroute.example/keyroute/internal/index/store/pages"
)

// firstTables has the tables of format 1, and those that took their places.
var firstTables = map[string][]byte{
	"boots1": hostTable, "states1": statesTable, "records1": recordsTable, "totals1": totalsTable,
	"named1": namedTable, "slices1": slicesTable, "usage1": usageTable,
}

// withoutLogs is for a store whose rows hold their bodies, as those of all earlier releases do.
func withoutLogs(config Config) Config {
	config.OnTrial = func() bool { return true }
	return config
}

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
			} else if bytes.Equal(table, hostTable) && (bytes.HasSuffix(key, []byte(originNote)) || bytes.HasSuffix(key, []byte(tidemarkNote))) {
				return nil
			}
			for name, now := range firstTables {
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
	for older := byte(1); older < migrate.InPlace; older++ {
		config := Config{Dir: t.TempDir(), Boot: 1}
		s := open(t, withoutLogs(config))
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

// earlierFiles has one sample in each earlier format. Release 0.4 wrote those in testdata, one of them by using a
// file of format 2 on a full disk.
func earlierFiles(t *testing.T) (all [sampledPartitions][]record.Item, files map[string][]byte) {
	files = map[string][]byte{}
	for older := byte(1); older < migrate.InPlace; older++ {
		s := open(t, withoutLogs(Config{Dir: t.TempDir(), Boot: 1}))
		all = sample(t, s, 100)
		s.Close()
		writeOlder(t, s, older)
		files[fmt.Sprint("format ", older)], _ = os.ReadFile(s.path())
	}
	for name, path := range map[string]string{"format 2 in use": "format2-in-use.db.gz", "format 3": "format3.db.gz"} {
		packed, _ := os.ReadFile(filepath.Join("testdata", path))
		reader, err := gzip.NewReader(bytes.NewReader(packed))
		if err == nil {
			files[name], err = io.ReadAll(reader)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return all, files
}

func withFile(t *testing.T, file []byte) Config {
	config := Config{Dir: t.TempDir(), Boot: 2}
	if err := os.WriteFile(filepath.Join(config.Dir, FileName), file, 0o600); err != nil {
		t.Fatal(err)
	}
	return config
}

func TestAnUpgradeThatWasInterruptedIsDoneAgain(t *testing.T) {
	all, files := earlierFiles(t)
	for name, file := range files {
		config := withFile(t, file)
		if err := os.WriteFile(filepath.Join(config.Dir, FileName+newSuffix), files["format 3"][:50_000], 0o600); err != nil {
			t.Fatal(err)
		}
		for run := range 2 {
			s := open(t, config)
			err := errors.Join(merge(s, item(2, record.Name{byte(run)}, 1)), s.Scrub(t.Context()))
			if whole := expectWholeOrBlank(t, s, all); err != nil || whole != sampledPartitions {
				t.Errorf("%s, run %d: %d partitions are whole; %v", name, run, whole, err)
			}
			s.Close()
			_, err = os.Stat(s.path() + damagedSuffix)
			if err == nil || s.rewritten != (run == 0 && name != "format 3") {
				t.Errorf("%s, run %d: rewritten: %v, kept as damaged: %v", name, run, s.rewritten, err == nil)
			}
		}
	}
}

func TestRotInAnEarlierFileGivesNoWrongAnswer(t *testing.T) {
	all, files := earlierFiles(t)
	noticed := 0
	for seed := range uint64(150) {
		config := withFile(t, files[[]string{"format 2", "format 2 in use", "format 3"}[seed%3]])
		path, random := filepath.Join(config.Dir, FileName), rand.New(rand.NewPCG(seed, 0))
		if seed%2 == 0 {
			flip(t, path, random, 2*os.Getpagesize(), 5)
		} else { // the layouts of some pages
			file, _ := os.OpenFile(path, os.O_RDWR, 0)
			for range 5 {
				flipBit(file, int64((2+random.IntN(100))*os.Getpagesize()+8+random.IntN(40)))
			}
			file.Close()
		}
		s := open(t, config)
		if expectWholeOrBlank(t, s, all) < sampledPartitions {
			noticed++
		}
		s.Close()
	}
	if noticed < 50 {
		t.Errorf("only %d files were found rotten", noticed)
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
