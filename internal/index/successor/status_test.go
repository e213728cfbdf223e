package successor_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/halts"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
)

func (s scene) hopeless() (partitions int) {
	for _, h := range s.running() {
		partitions += h.Indexes.Halts().Hopeless
	}
	return partitions
}

func TestAStuckPartitionIsReportedUntilItHasASuccessor(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true}, func(s scene) {
		s.in(original).put("a", "1")
		s.Dismiss(s.loseMajority(original)...)
		s.Await(10*time.Minute, "the original is reported", func() bool { return s.hopeless() > 0 })
		next := s.Succeed(s.running()...)
		time.Sleep(10 * time.Minute)
		for _, h := range s.running() {
			x := h.Indexes
			if !reflect.DeepEqual(x.Halts(), halts.Report{}) || x.Stranded()+x.Reseating() > 0 {
				s.t.Fatalf("a laptop reports %+v, %d stranded and %d reseating", x.Halts(), x.Stranded(), x.Reseating())
			}
		}
		s.Dismiss(s.loseMajority(next)...)
		s.Await(10*time.Minute, "the successor is reported", func() bool { return s.hopeless() > 0 })
	})
}

func TestLaptopsThatAreNotRevokedAreAwaitedOnlyUntilThereIsASuccessor(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true}, func(s scene) {
		awaits := func(h *indextest.Host) bool { return len(h.Indexes.Halts().Awaited) > 0 }
		s.in(original).put("a", "1")
		s.loseMajority(original)
		s.Await(10*time.Minute, "they are awaited", func() bool { return slices.ContainsFunc(s.running(), awaits) })
		s.Succeed(s.running()...)
		s.Await(time.Minute, "they are not", func() bool { return !slices.ContainsFunc(s.running(), awaits) })
	})
}

// meddled counts the calls about successors, and can lose those that file records.
type meddled struct {
	rpc.Endpoint
	tunnelled *atomic.Int64
	noFiling  *atomic.Bool
}

func (m meddled) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	tunnelled := call.Method.ID >= 174 && call.Method.ID <= 185
	if tunnelled {
		m.tunnelled.Add(1)
	}
	if at := len(roster.Hash{}); tunnelled && m.noFiling.Load() && len(call.Body) > at && call.Body[at] == wire.File.ID {
		return nil, rpc.ErrBusy
	}
	return m.Endpoint.Call(ctx, call)
}

func meddling(options *indextest.Options) meddled {
	m := meddled{tunnelled: new(atomic.Int64), noFiling: new(atomic.Bool)}
	options.Wrap = func(e rpc.Endpoint) rpc.Endpoint {
		wrapped := m
		wrapped.Endpoint = e
		return wrapped
	}
	return m
}

func TestALaptopRetiresFromAStuckPartitionOnceItsRecordsAreFiled(t *testing.T) {
	options := indextest.Options{Homes: 9, Hints: true}
	m := meddling(&options)
	play(t, options, func(s scene) {
		s.in(original).put("a", "1")
		s.Dismiss(s.loseMajority(original)...)
		m.noFiling.Store(true)
		s.Succeed(s.running()...)
		time.Sleep(time.Minute)
		leaver := s.seats(original)[0]
		retires := func() bool {
			ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
			defer cancel()
			return leaver.Indexes.Retire(ctx) == nil
		}
		if err := leaver.Indexes.Handover(s.t.Context()); err != nil || retires() {
			s.t.Fatalf("it cannot close its lid, or it may retire too soon: %v", err)
		}
		m.noFiling.Store(false)
		s.Await(10*time.Minute, "it may retire", retires)
	})
}

func TestNothingIsFreedWhileALaptopHasRecordsThatItCannotFile(t *testing.T) {
	options := collecting(7)
	m := meddling(&options)
	play(t, options, func(s scene) {
		guest := s.Gateway("guest")
		written := s.in(original).upload("a")
		written.Member = guest.Member.Key()
		s.loseMajority(original)
		m.noFiling.Store(true)
		next := s.Succeed(s.running()...)
		s.restore(guest, next)
		s.Roster.LetGo(guest.Member.Key(), next.ID)
		time.Sleep(4 * generation)
		s.wantGarbage("nothing has been filed", []index.Upload{written, orphan(written)})
	})
}

func TestWithNoSuccessorNothingIsSentForOne(t *testing.T) {
	options := collecting(5)
	m := meddling(&options)
	play(t, options, func(s scene) {
		named := s.in(original).upload("a")
		time.Sleep(4 * generation)
		s.wantGarbage("there is one index", []index.Upload{named, orphan(named)}, orphan(named))
		if m.tunnelled.Load() > 0 || len(s.Hosts[0].Indexes.All()) > 1 {
			s.t.Fatalf("%d calls were about successors", m.tunnelled.Load())
		}
	})
}

func TestASmallCooperativeThatLostEveryPartitionGoesOn(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 5, Hints: true, AllPartitions: true, Buckets: 40}, func(s scene) {
		var all roster.PartitionSet
		for i := range all {
			all[i] = 0xff
		}
		for _, b := range s.All {
			place{s, s.gw.Client, b}.put("a", "old")
		}
		s.Dismiss(s.loseMajority(original)...)
		next := s.Roster.AddSuccessor(all, indextest.Keys(s.running())...)
		s.Await(10*time.Minute, "every partition serves", func() bool {
			return !slices.ContainsFunc(s.running(), func(h *indextest.Host) bool {
				serving := 0
				for _, st := range h.Indexes.Seats() {
					if st.Serving && st.Successor == next.Number {
						serving++
					}
				}
				return serving < index.Partitions
			})
		})
		for _, b := range s.All {
			s.Bucket = b
			s.in(next).put("a", "new")
			s.in(next).expect("a", "new")
			s.awaitFiled(next, 1)
		}
		if s.hopeless() > 0 {
			s.t.Fatalf("%d partitions are still reported", s.hopeless())
		}
	})
}

func TestLastWritesAreNotSoughtInTheIndexThatTheirOwnerHasLeft(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true}, func(s scene) {
		s.in(original).fill(40)
		s.loseMajority(original)
		s.Roster.Leave(s.gw.Key, s.Succeed(s.running()...).ID)
		if began := time.Now(); s.gw.Lacks(s.t.Context()) || time.Since(began) > time.Second {
			s.t.Fatalf("it finds a loss, or waits for the stuck seats: %v", time.Since(began))
		}
	})
}

func TestADeviceFindsOutThatASuccessorLacksAWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		next := s.Succeed(s.Hosts...)
		s.Roster.Leave(s.gw.Key, next.ID)
		s.in(next).put("a", "1")
		time.Sleep(time.Minute)
		synctest.Wait()
		dirs, images := map[*indextest.Host]string{}, map[*indextest.Host][]byte{}
		for _, h := range s.Hosts {
			dirs[h] = h.Indexes.Find(next.ID).Dir
			image, err := os.ReadFile(filepath.Join(dirs[h], store.FileName))
			if images[h] = image; err != nil {
				s.t.Fatal(err)
			}
		}
		s.in(next).put("b", "1")
		before := s.gw.Lacks(s.t.Context())
		for _, h := range s.Hosts {
			h.Crash()
			err := os.WriteFile(filepath.Join(dirs[h], store.FileName), images[h], 0o600)
			if err := errors.Join(err, lineage.Rewind(dirs[h])); err != nil {
				s.t.Fatal(err)
			}
		}
		for _, h := range s.Hosts {
			h.Start()
		}
		time.Sleep(time.Minute)
		if after := s.gw.Lacks(s.t.Context()); before || !after {
			s.t.Fatalf("before the images were put back it says %v, and then %v", before, after)
		}
	})
}
