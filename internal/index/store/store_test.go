package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
)

func open(t *testing.T, config Config) *Store {
	t.Helper()
	s, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func item(bucket byte, name record.Name, counter uint64, uploads ...[16]byte) record.Item {
	body := codec.Marshal(record.Signed{Record: record.Record{Uploads: uploads}})
	return record.Item{Key: record.Key{Bucket: record.BucketID{bucket}, Name: name}, Stamp: record.Stamp{Counter: counter}, Body: body}
}

func generation(n uint64) seat.State {
	return seat.State{Config: seat.Config{Seats: make([]seat.Seat, 1), Generation: n}}
}

func merge(s *Store, i record.Item) error {
	return s.Update(1, func(tx *Tx) error { tx.Merge(i); return nil })
}

func TestDigestsAndUploadsMatchTheRecords(t *testing.T) {
	s := open(t, Config{Dir: t.TempDir()})
	defer s.Close()
	partition := uint16(0)
	rapid.Check(t, func(t *rapid.T) {
		partition++
		digit := rapid.SampledFrom([]byte{0x00, 0x01, 0x10, 0xff})
		s.Update(partition, func(tx *Tx) error { tx.SetState(generation(1)); return nil })
		want := map[record.Key]record.Item{}
		var steps []func(*Tx)
		for range rapid.IntRange(0, 60).Draw(t, "steps") {
			counter := rapid.Uint64Range(0, 4).Draw(t, "counter")
			name := record.Name{digit.Draw(t, "name"), digit.Draw(t, "name")}
			i := item(rapid.ByteRange(1, 2).Draw(t, "bucket"), name, counter, [16]byte{name[0], byte(counter)})
			if rapid.Bool().Draw(t, "replace") {
				steps, want[i.Key] = append(steps, func(tx *Tx) { tx.Replace(i) }), i
			} else if steps = append(steps, func(tx *Tx) { tx.Merge(i) }); counter > want[i.Key].Stamp.Counter {
				want[i.Key] = i
			}
		}
		s.Update(partition, func(tx *Tx) error {
			for _, step := range steps {
				step(tx)
			}
			tx.SetState(generation(3)) // the release notes expire
			return nil
		})
		var total record.Sum
		named := map[[16]byte]bool{}
		for key, i := range want {
			total = total.Add(record.SumOf(key, i.Stamp))
			if !i.Stamp.IsZero() {
				named[[16]byte{key.Name[0], byte(i.Stamp.Counter)}] = true
			}
		}
		if got := s.Status(partition).Sum; got != total {
			t.Fatalf("the partition's digest is %+v, not %+v", got, total)
		}
		s.View(partition, func(tx *Tx) error {
			for key := range want {
				var parent record.Range
				for r := (record.Range{Bucket: key.Bucket}); r.Depth < 6; r = r.Child(r.Branch(key.Name)) {
					var sum record.Sum
					for other, i := range want {
						if other.Bucket == r.Bucket && r.Contains(other.Name) {
							sum = sum.Add(record.SumOf(other, i.Stamp))
						}
					}
					if r.Depth > sliceDepth {
						sum = sum.Checksum()
					}
					if r.Depth > 0 && tx.RangeSum(r) != tx.Children(parent)[parent.Branch(key.Name)] {
						t.Fatalf("range %+v has another digest as a child", r)
					}
					parent = r
					if got := tx.RangeSum(r); !got.Hashed() || !got.Matches(sum) || len(tx.NameStamps(r)) != int(sum.Count) {
						t.Fatalf("range %+v", r)
					}
				}
				for counter := range byte(5) {
					if upload := [16]byte{key.Name[0], counter}; tx.Keeps(upload) != named[upload] {
						t.Fatalf("upload %x", upload)
					}
				}
			}
			return nil
		})
	})
}

func TestUpdatesShareACommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		commits := 0
		s := open(t, Config{Dir: t.TempDir(), BeforeCommit: func() error { commits++; time.Sleep(time.Second); return nil }})
		defer s.Close()
		var group sync.WaitGroup
		for i := range byte(100) {
			group.Go(func() { merge(s, item(1, record.Name{i}, 1)) })
		}
		if synctest.Wait(); s.Status(1).Sum.Count != 0 {
			t.Error("a write shows before its commit")
		}
		if group.Wait(); commits > 2 || s.Status(1).Sum.Count != 100 {
			t.Errorf("%d commits, %d records", commits, s.Status(1).Sum.Count)
		}
	})
}

func TestFailedCommitLeavesNothing(t *testing.T) {
	var failure error
	config := Config{Dir: t.TempDir(), Boot: 1, BeforeCommit: func() error { return failure }}
	s := open(t, config)
	s.Update(1, func(tx *Tx) error { tx.SetState(generation(1)); return nil })
	merge(s, item(1, record.Name{1}, 1))
	before := s.Status(1).Sum
	failure = syscall.ENOSPC
	if err := merge(s, item(1, record.Name{2}, 1)); !errors.Is(err, failure) || s.Failure() == nil || s.Status(1).Sum != before {
		t.Fatal(err, s.Status(1).Sum)
	}
	s.Close()
	config.Boot++
	s = open(t, config)
	defer s.Close()
	if st := s.Status(1); st.Sum != before || !st.Known() || !slices.Equal(s.Boots(), []seat.Boot{1, 2}) {
		t.Fatalf("after reopening: %+v, %v", st, s.Boots())
	}
}

func TestDamagedFileIsSetAside(t *testing.T) {
	for name, damage := range map[string]func(data []byte) []byte{
		"overwritten": func(data []byte) []byte { return slices.Repeat([]byte{7}, len(data)) },
		"truncated":   func(data []byte) []byte { return data[:3*os.Getpagesize()] },
		"torn":        func(data []byte) []byte { clear(data[2*os.Getpagesize():]); return data },
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{Dir: t.TempDir()}
			s := open(t, config)
			all := sample(t, s, 20)
			s.Close()
			path := filepath.Join(config.Dir, FileName)
			data, _ := os.ReadFile(path)
			os.WriteFile(path, damage(data), 0o600)
			s = open(t, config)
			defer s.Close()
			if _, err := os.Stat(path + damagedSuffix); err != nil || s.Failure() != nil || expectWholeOrBlank(t, s, all) > 0 {
				t.Fatal(err)
			}
		})
	}
}

func TestOnlyEmptyPartitionsWaitForASlowDiskToRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, Config{Dir: t.TempDir()})
		defer s.Close()
		merge(s, item(1, record.Name{1}, 1))
		tire := func() { s.Update(1, func(*Tx) error { s.rested = time.Now().Add(longestRest); return nil }) }
		change := func() time.Duration {
			start := time.Now()
			s.Update(2, func(tx *Tx) error { tx.SetState(generation(1)); return nil })
			return time.Since(start)
		}
		if tire(); change() != longestRest {
			t.Error("an empty partition did not wait")
		}
		tire()
		time.AfterFunc(longestRest/4, func() { merge(s, item(1, record.Name{1}, 2)) })
		if waited := change(); waited != longestRest/4 {
			t.Errorf("a record's commit took an empty partition along after %v", waited)
		}
	})
}

func TestManySeeksInARowWarmTheFileOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, Config{Dir: t.TempDir()})
		defer s.Close()
		walks, lookups := &s.warmer.walks, &s.warmer.lookups
		warms := func(k *streak, gap time.Duration) bool {
			before := s.warmer.began
			for range k.many + 1 {
				time.Sleep(gap + seekTime)
				s.waited(time.Now().Add(-seekTime), k)
			}
			synctest.Wait()
			return s.warmer.began != before && s.Warming() == nil
		}
		if warms(walks, 2*walkPause) || !warms(walks, 0) || warms(walks, 0) {
			t.Error("wanted no warming for scattered seeks, one for a run, and none for the next")
		}
		if time.Sleep(warmGap); !warms(walks, 0) {
			t.Error("no warming after the gap")
		}
		if time.Sleep(warmGap); warms(lookups, time.Second/4) || !warms(lookups, 0) {
			t.Error("wanted warming only for lookups that leave the disk no rest")
		}
	})
}
