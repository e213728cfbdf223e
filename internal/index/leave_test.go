package index_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
)

// shelveOn gives a host a record that is set aside, which nobody copies.
func (s scene) shelveOn(h *indextest.Host, item record.Item) {
	s.t.Helper()
	aside := copies.Shelves(s.Bucket.Partition())[1]
	if err := h.Server.Store.Update(aside, func(tx *store.Tx) error { tx.Replace(item); return nil }); err != nil {
		s.t.Fatal(err)
	}
}

func (s scene) unwritten(key, value string) record.Item {
	r, generation := s.next(s.gw, key, value)
	item, err := record.Sign(s.gw.Member, s.Bucket, r, generation, nil)
	if err != nil {
		s.t.Fatal(err)
	}
	return item
}

func (s scene) retire(h *indextest.Host) {
	s.Await(5*time.Minute, "retirement", func() bool { return s.retires(h) })
	h.Kill()
}

func TestWhatALaptopLeavesOutlastsAHomeAndIsNotCurrent(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true}, func(s scene) {
		s.put("a", "1")
		h := s.Seats()[0]
		s.shelveOn(h, s.unwritten("a", "2"))
		s.retire(h)
		first := s.Seats()[0]
		first.Kill()
		s.replaced(time.Minute, first)
		s.found("a", "2")
		s.expect(s.Gateway("owner"), "a", "1")
	})
}

func TestWhatALaptopLeavesDisplacesNothing(t *testing.T) {
	play(t, indextest.Options{Homes: 10, Hints: true}, func(s scene) {
		s.put("a", "1")
		leaving := s.besides(s.Seats())
		s.shelveOn(leaving[0], s.unwritten("a", "2"))
		s.shelveOn(leaving[1], s.unwritten("a", "3"))
		s.retire(leaving[0])
		s.retire(leaving[1])
		s.found("a", "2")
		s.found("a", "3")
	})
}

func TestALaptopDoesNotRetireWithTheLastCopyOfAStuckPartition(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true}, func(s scene) {
		s.put("a", "1")
		h := s.Seats()[0]
		s.handOver(h, time.Minute)
		seats := s.Seats()
		for _, seat := range seats {
			seat.Sleep()
		}
		if s.retires(h) {
			s.t.Fatal("the only copy that answers may be unplugged")
		}
		for _, seat := range seats {
			seat.Wake()
		}
		s.retire(h)
	})
}

func TestALaptopCannotLeaveRecordsWithoutLimit(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true}, func(s scene) {
		s.Roster.SetQuota(1)
		h, heir := s.besides(s.Seats())[0], s.Seats()[0]
		for n := range 20 {
			_, item := s.padded(s.gw.Member, n, name("junk"))
			s.shelveOn(h, item)
		}
		s.retire(h)
		taken := heir.Server.Store.Status(copies.Shelves(s.Bucket.Partition())[1]).Sum.Count
		if taken == 0 || taken > 16 {
			s.t.Fatalf("one seat took %d records of 1 MiB, with a credit of 16 MiB", taken)
		}
	})
}

// It cannot tell what the file has.
func TestALaptopThatCannotOpenItsIndexDoesNotRetire(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		s.put("a", "1")
		h := s.Seats()[0]
		h.Kill()
		file := filepath.Join(h.Dir, store.FileName)
		s.want(errors.Join(os.Rename(file, file+".away"), os.Mkdir(file, 0o700)), nil)
		h.Start()
		time.Sleep(time.Minute)
		s.want(h.Server.Retire(s.t.Context()), host.ErrUnreadable)
		s.want(errors.Join(os.Remove(file), os.Rename(file+".away", file)), nil)
		s.retire(h)
	})
}
