package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store/pages"
)

const sampledPartitions = 4

// sample gives each of a few partitions a state and records, in several commits, so that the file has stale pages too.
func sample(t testing.TB, s *Store, each int) (all [sampledPartitions][]record.Item) {
	random := rand.New(rand.NewPCG(1, 0))
	for p := range uint16(sampledPartitions) {
		for range each {
			name := record.Name{byte(random.Uint32()), byte(random.Uint32()), byte(random.Uint32())}
			i := item(1, name, 1)
			i.Body = codec.Marshal(record.Signed{Record: record.Record{
				Entry: record.Entry{Name: name, Stamp: i.Stamp, Summary: make([]byte, 200)}, Uploads: [][16]byte{name},
			}})
			all[p] = append(all[p], i)
		}
		state := generation(1)
		state.Config.Partition = p
		for batch := range slices.Chunk(all[p], 20) {
			err := s.Update(p, func(tx *Tx) error {
				tx.SetState(state)
				for _, i := range batch {
					tx.Merge(i)
				}
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		s.Update(p, func(tx *Tx) error { tx.SetState(state); return nil }) // a damaged header undoes the last commit
	}
	return all
}

// flip changes bits of the file in place, among the bytes that are in use.
func flip(t *testing.T, path string, random *rand.Rand, from, bits int) {
	data, _ := os.ReadFile(path)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for bits > 0 {
		if at := from + random.IntN(len(data)-from); len(bytes.Trim(data[at&^15:][:16], "\x00")) > 0 {
			file.WriteAt([]byte{data[at] ^ 1<<random.IntN(8)}, int64(at))
			bits--
		}
	}
}

// expectWholeOrBlank fails if a partition that could vote has a wrong record. It returns how many could.
func expectWholeOrBlank(t *testing.T, s *Store, all [sampledPartitions][]record.Item) (whole int) {
	t.Helper()
	for p, items := range all {
		wrong := 0
		err := s.View(uint16(p), func(tx *Tx) error {
			if !tx.State().Known() || tx.State().Blank {
				return errors.New("it cannot vote")
			}
			for _, i := range items {
				if got := tx.Get(i.Key); got.Stamp != i.Stamp || !bytes.Equal(got.Body, i.Body) || !tx.Names(i.Key.Name) {
					wrong++
				}
			}
			return nil
		})
		if wrong > 0 {
			t.Fatalf("partition %d gives %d wrong answers", p, wrong)
		} else if err == nil {
			whole++
		}
	}
	return whole
}

func TestFlippedBitsCostOnlyThePartitionsThatTheyHit(t *testing.T) {
	config := Config{Dir: t.TempDir(), Boot: 1}
	s := open(t, config)
	all := sample(t, s, 100)
	s.Close()
	path := filepath.Join(config.Dir, FileName)
	good, _ := os.ReadFile(path)
	const trials = 150
	whole := 0
	for seed := range uint64(trials) {
		os.WriteFile(path, good, 0o600)
		flip(t, path, rand.New(rand.NewPCG(seed, 0)), 0, 5)
		s := open(t, config)
		if err := errors.Join(s.Failure(), merge(s, item(2, record.Name{1}, 1))); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for p := range uint16(sampledPartitions) {
			if st := s.Status(p); st.Known() && !st.Blank {
				whole++
			}
		}
		expectWholeOrBlank(t, s, all)
		s.Close()
	}
	if whole < trials || whole == trials*sampledPartitions {
		t.Errorf("%d of %d partitions came through whole", whole, trials*sampledPartitions)
	}
}

func TestRotInARunningStoreIsFoundAndMended(t *testing.T) {
	mended := 0
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			config := Config{Dir: t.TempDir(), Boot: 1}
			s := open(t, config)
			defer s.Close()
			all := sample(t, s, 60)
			path := filepath.Join(config.Dir, FileName)
			flip(t, path, rand.New(rand.NewPCG(seed, 0)), 2*os.Getpagesize(), 5)
			if seed%2 == 0 {
				expectWholeOrBlank(t, s, all)
			}
			s.Scrub(t.Context())
			time.Sleep(2 * mendGap)
			if err := errors.Join(s.Failure(), s.Scrub(t.Context()), merge(s, item(2, record.Name{1}, 1))); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if expectWholeOrBlank(t, s, all); !slices.Equal(s.Boots(), []seat.Boot{1}) {
				t.Errorf("seed %d: the runs are %v", seed, s.Boots())
			}
			if _, err := os.Stat(path + damagedSuffix); err == nil {
				mended++
			}
		})
	}
	if mended < 20 {
		t.Errorf("only %d files were mended", mended)
	}
}

type watchedReader struct {
	io.ReaderAt
	offsets []int
}

func (r *watchedReader) ReadAt(p []byte, at int64) (int, error) {
	r.offsets = append(r.offsets, int(at))
	return r.ReaderAt.ReadAt(p, at)
}

// To follow a page's counts and lengths blindly would skip entries, or allocate gigabytes.
func TestNoBitOfAPagesLayoutHidesAnEntryOrExhaustsMemory(t *testing.T) {
	config := Config{Dir: t.TempDir(), Boot: 1}
	s := open(t, config)
	all := sample(t, s, 60)
	s.Close()
	path := filepath.Join(config.Dir, FileName)
	good, _ := os.ReadFile(path)
	live := &watchedReader{ReaderAt: bytes.NewReader(good)}
	pages.Walk(live, int64(len(good)), pages.Header{}, func(_, _, _ []byte) error { return nil })
	// The offsets of each live page's header and first two elements.
	layouts := slices.DeleteFunc(live.offsets, func(at int) bool { return at < 2*os.Getpagesize() })
	trials := uint64(400)
	if testing.Short() {
		trials = 50
	}
	for seed := range trials {
		random := rand.New(rand.NewPCG(seed, 0))
		at, bit := layouts[random.IntN(len(layouts))]+8+random.IntN(40), random.IntN(8)
		if seed%4 == 0 { // the count, whose low bits matter most
			at, bit = at&^(os.Getpagesize()-1)+10, random.IntN(4)
		}
		os.WriteFile(path, good, 0o600)
		s := open(t, config)
		file, _ := os.OpenFile(path, os.O_RDWR, 0)
		var was [1]byte
		file.ReadAt(was[:], int64(at))
		file.WriteAt([]byte{was[0] ^ 1<<bit}, int64(at))
		file.Close()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if seed%2 == 0 {
			expectWholeOrBlank(t, s, all)
		}
		for p, items := range all { // it rewrites or merges every page
			s.Update(uint16(p), func(tx *Tx) error {
				for _, i := range items {
					tx.Replace(record.Item{Key: i.Key})
				}
				return nil
			})
		}
		runtime.ReadMemStats(&after)
		if s.Close(); after.TotalAlloc-before.TotalAlloc > 64<<20 {
			t.Fatalf("seed %d: %d MB were allocated", seed, (after.TotalAlloc-before.TotalAlloc)>>20)
		}
	}
}

// A false alarm would have every host mend its file.
func TestPagesThatAreSplitAndMergedAreNotTakenForRot(t *testing.T) {
	s := open(t, Config{Dir: t.TempDir(), Boot: 1})
	defer s.Close()
	random := rand.New(rand.NewPCG(1, 0))
	for commit := range 120 {
		err := s.Update(0, func(tx *Tx) error {
			start, growing := random.IntN(20_000), commit%60 < 30
			for i := range 500 {
				key, value := binary.BigEndian.AppendUint32(nil, uint32((start+i*(1+commit%3))%20_000)), []byte(nil)
				if growing {
					value = make([]byte, 1<<random.IntN(14))
				}
				tx.set(marksTable, key, value)
				tx.lookup(marksTable, key)
			}
			return nil
		})
		if err != nil {
			t.Fatalf("commit %d: %v", commit, err)
		}
	}
	if err := s.Scrub(t.Context()); err != nil {
		t.Error(err)
	}
}

func BenchmarkGet(b *testing.B) {
	s, _ := Open(Config{Dir: b.TempDir(), Boot: 1})
	defer s.Close()
	all := sample(b, s, 5000)
	for i := 0; b.Loop(); i++ {
		s.View(0, func(tx *Tx) error { tx.Get(all[0][i%len(all[0])].Key); return nil })
	}
}

func TestAFailedLastFsyncLeavesMemoryAndFileInStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failure error
		config := Config{Dir: t.TempDir(), AfterCommit: func() error { return failure }}
		s := open(t, config)
		s.Update(1, func(tx *Tx) error { tx.SetState(generation(1)); return nil })
		failure = syscall.EIO
		if err := merge(s, item(1, record.Name{1}, 1)); !errors.Is(err, failure) {
			t.Fatal(err)
		}
		failure = nil
		time.Sleep(2 * mendGap)
		if err := merge(s, item(1, record.Name{2}, 1)); err != nil {
			t.Fatal(err)
		}
		before := s.Status(1)
		s.Close()
		s = open(t, config)
		defer s.Close()
		if after := s.Status(1); after.Sum != before.Sum || after.Sum.Count != 2 || before.Blank {
			t.Errorf("in memory %+v, in the file %+v", before, after)
		}
	})
}

func TestAStalledCommitHoldsOtherUpdatesOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stuck := make(chan struct{})
		s := open(t, Config{Dir: t.TempDir(), BeforeCommit: func() error { <-stuck; return nil }})
		defer s.Close()
		go merge(s, item(1, record.Name{1}, 1))
		synctest.Wait()
		if err := merge(s, item(1, record.Name{2}, 1)); !errors.Is(err, ErrStalled) || s.Failure() == nil {
			t.Error(err, s.Failure())
		}
		close(stuck)
		synctest.Wait()
		if err := errors.Join(merge(s, item(1, record.Name{2}, 1)), s.Failure()); err != nil {
			t.Error(err)
		}
	})
}

func TestAStoreThatCannotBeOpenedStartsAndKeepsTrying(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "index")
		os.WriteFile(dir, nil, 0o600) // in the directory's way
		s := open(t, Config{Dir: dir})
		defer s.Close()
		if merge(s, item(1, record.Name{1}, 1)) == nil || s.Failure() == nil {
			t.Fatal("it takes writes")
		}
		os.Remove(dir)
		time.Sleep(2 * mendGap)
		if err := merge(s, item(1, record.Name{1}, 1)); err != nil {
			t.Error(err)
		}
	})
}

func TestARunningStoreOutlivesItsFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{Dir: filepath.Join(t.TempDir(), "index"), Boot: 1}
		s := open(t, config)
		defer s.Close()
		all := sample(t, s, 60)
		if err := os.RemoveAll(config.Dir); err != nil {
			t.Skip("this system keeps files that are open:", err)
		}
		_ = merge(s, item(2, record.Name{1}, 1)) // which finds the file gone
		time.Sleep(time.Minute)
		_, missing := os.Stat(s.path())
		if err := errors.Join(missing, s.Failure()); err != nil {
			t.Fatal(err)
		}
		expectWholeOrBlank(t, s, all)
	})
}
