package index_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// rot flips a bit wherever the host's file or its logs have the bytes, while it runs.
func (s scene) rot(h *indextest.Host, target []byte) {
	synctest.Wait()
	logs, _ := filepath.Glob(filepath.Join(h.Dir, store.LogsName, "*"))
	for _, path := range append(logs, filepath.Join(h.Dir, store.FileName)) {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			s.t.Fatal(err)
		}
		for disk, _ := io.ReadAll(file); bytes.Contains(disk, target); {
			at := bytes.Index(disk, target) + len(target) - 1
			disk[at] ^= 1
			file.WriteAt(disk[at:at+1], int64(at))
		}
		file.Close()
	}
}

func TestASickSeatCostsNoRequestASecond(t *testing.T) {
	for name, sicken := range map[string]func(scene, *indextest.Host){
		"stalled":      func(_ scene, h *indextest.Host) { h.SetStalled(true) },
		"unwritable":   func(_ scene, h *indextest.Host) { h.SetFull(true) },
		"found sick":   func(_ scene, h *indextest.Host) { h.Server.SetSick(true) },
		"rotten value": func(s scene, h *indextest.Host) { s.rot(h, []byte("old value")) },
		"rotten name":  func(s scene, h *indextest.Host) { key := name("old"); s.rot(h, key[:]) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
				s.Net.SetDelay(25 * time.Millisecond) // as between the reference workloads' homes
				s.put("old", "old value")
				time.Sleep(time.Minute)
				before := s.Latest().Epoch
				sicken(s, s.Seats()[0])
				for i := range 100 {
					s.within(time.Second, "a write", func() { s.put("new", fmt.Sprint(i)) })
					s.within(time.Second, "a read", func() { s.expect(s.gw, "old", "old value") })
				}
				s.Await(5*time.Second, "six sound seats", func() bool {
					return s.Latest().Epoch > before && len(s.Seats()) == 6 && s.Converged()
				})
			})
		})
	}
}

// The other seat of the reader's majority missed the write, so the rotten one must not say that the name is absent.
func TestARottenNameIsNotTakenForAbsent(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("other", "1")
		seats, key := s.Seats(), name("a")
		s.only(seats[:2]...)
		s.put("a", "1")
		s.rot(seats[1], key[:])
		s.refuses(s.seeing("owner", seats[1:]...), "a")
		s.drop(nil)
		s.Await(time.Minute, "mending", func() bool { return s.Converged() && s.Latest().Records == 2 })
		s.expect(s.seeing("owner", seats[1:]...), "a", "1")
	})
}

func TestRemovedLaptopsVoteTheirSeatsAway(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.put("a", "1")
		removed := s.Seats()[:3]
		s.only(s.Seats()[1:5]...)
		s.put("a", "2") // one of the removed seats misses this, and may not copy it
		s.Roster.Remove(removed[0].Key, removed[1].Key, removed[2].Key)
		s.drop(nil)
		s.replaced(10*time.Second, removed...)
		s.expect(s.gw, "a", "2")
	})
}

func TestAnUnusedCopyExpiresUnlessThePartitionIsStuck(t *testing.T) {
	for name, stuck := range map[string]bool{"serving": false, "stuck": true} {
		t.Run(name, func(t *testing.T) {
			const generation = 4 * time.Minute
			play(t, indextest.Options{Homes: 12, Hints: true, Generation: generation}, func(s scene) {
				s.put("a", "1", [16]byte{1})
				ranked := s.ranked()
				former, standby := ranked[11], ranked[7]
				holds := func(h *indextest.Host) bool { return h.Server.Store.Status(s.Bucket.Partition()).Sum.Count > 0 }
				s.bedtime(ranked[7:]...)
				s.wakeAllBut()
				s.Await(2*generation, "the day's seats", func() bool { return !slices.Contains(s.Seats(), former) && s.Converged() })
				if stuck {
					for _, h := range s.Seats()[:4] {
						h.Kill()
					}
				}
				for range copies.KeptGenerations - 2 {
					time.Sleep(generation + time.Second)
					former.Start()
				}
				if !holds(former) {
					s.t.Fatal("the copy went early")
				}
				if time.Sleep(4 * generation); holds(former) != stuck || !holds(standby) {
					s.t.Errorf("the former seat has a copy: %v; the standby: %v", holds(former), holds(standby))
				}
			})
		})
	}
}

// Hundreds of changes at once would hold up the requests to every other partition, and a sick host is in no hurry.
func TestASickHostsSeatsMoveAFewAtATime(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true, Buckets: 160}, func(s scene) {
		s.crowd()
		for _, s.Bucket = range s.All[:len(s.All)/2] {
			s.put("a", "1")
		}
		sick, before := s.Hosts[0], s.Count("seat_moves_total")
		seats := float64(len(sick.Server.Seats()))
		sick.SetFull(true)
		sick.Server.SetSick(true)
		moved := func() float64 { return s.Count("seat_moves_total") - before }
		if time.Sleep(2 * time.Second); moved() > seats/3 {
			t.Errorf("%v of its %v seats moved in two seconds", moved(), seats)
		}
		s.Await(time.Minute, "all of its seats to move", func() bool { return moved() >= seats })

		// It cannot store the new epochs. If it claimed the old ones, it would be sent the new at every check.
		var checks atomic.Int32
		s.drop(func(from identity.Key, call rpc.Call) bool {
			var sent wire.Claims
			if from == sick.Key && call.Method.ID == wire.Check.ID && codec.Unmarshal(call.Body, &sent) == nil {
				if checks.Add(1); len(sent.Claims) > 0 {
					t.Errorf("it claims %d epochs", len(sent.Claims))
				}
			}
			return false
		})
		s.Await(time.Minute, "its checks", func() bool { return checks.Load() >= 10 })
	})
}

// The mended seat lacks an old record. Finding it takes many calls, which must come before the freeze.
func TestARottenSeatAddsUnderASecondToAStreamOfWrites(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.Net.SetDelay(40 * time.Millisecond)
		s.put("old", "old value")
		s.fill("f", 500)
		time.Sleep(time.Minute)
		began := time.Now()
		s.put("new", "1")
		usual := time.Since(began)
		var copiedAhead atomic.Bool
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			copiedAhead.CompareAndSwap(false, call.Method.ID == wire.CopyAhead.ID)
			return false
		})
		old := name("old") // a reader who has the record makes no seat read its body
		s.rot(s.Seats()[0], old[:])
		var writes sync.WaitGroup
		for i := range 100 {
			writes.Go(func() {
				s.within(usual+time.Second, "a write", func() { s.put(fmt.Sprint("new", i), "1") })
				s.expect(s.gw, "old", "old value")
			})
			time.Sleep(70 * time.Millisecond)
		}
		if writes.Wait(); !copiedAhead.Load() {
			t.Error("nothing was copied before the freeze")
		}
	})
}

func TestRotOnTwoSeatsMendsItself(t *testing.T) {
	for _, homes := range []int{3, 4, 5} {
		for _, found := range []string{"at a start", "while they run"} {
			t.Run(fmt.Sprint(homes, " homes, ", found), func(t *testing.T) {
				play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
					s.put("a", "first value")
					s.put("b", "second value")
					time.Sleep(time.Minute)
					seats := s.Seats()
					s.only(seats[1:]...) // so that the first ends up with more than it had
					s.put("c", "third value")
					if found == "at a start" {
						each(s.Hosts, (*indextest.Host).Kill)
					}
					s.rot(seats[0], []byte("first value"))
					s.rot(seats[1], []byte("second value"))
					s.drop(nil)
					if found == "at a start" {
						each(s.Hosts, (*indextest.Host).Start)
					}
					for _, key := range []string{"a", "b"} {
						go s.gw.Get(s.t.Context(), s.Bucket, name(key))
					}
					time.Sleep(time.Minute)
					s.expect(s.gw, "a", "first value")
					s.expect(s.gw, "b", "second value")
					s.expect(s.gw, "c", "third value")
					s.put("d", "1")
				})
			})
		}
	}
}

func TestAWriteThatRotsOnAllItsSeatsIsNotCalledAbsent(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		holders := s.Seats()[:2]
		s.only(holders...)
		s.put("b", "second value")
		each(s.Hosts, (*indextest.Host).Kill)
		for _, h := range holders {
			s.rot(h, []byte("second value"))
		}
		s.drop(nil)
		each(s.Hosts, (*indextest.Host).Start)
		time.Sleep(time.Minute)
		if _, err := s.Gateway("owner").Get(s.t.Context(), s.Bucket, name("b")); err == nil {
			s.t.Fatal("the partition serves without an acknowledged write")
		}
	})
}

// Each of the two loses several records and gains one that it had missed, so neither comes back to its old digest.
func TestTwoRunningSeatsOfFourCountAgainThoughTheyHadMissedWrites(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		values := map[string]string{"a": "rots first", "b": "rots first", "c": "rots second", "d": "rots second"}
		for key, value := range values {
			s.put(key, value)
		}
		time.Sleep(time.Minute)
		seats := s.Seats()
		for i, key := range []string{"e", "f"} {
			s.only(s.besides(seats[i : i+1])...)
			s.put(key, "missed")
			values[key] = "missed"
		}
		s.rot(seats[0], []byte("rots first"))
		s.rot(seats[1], []byte("rots second"))
		for _, key := range []string{"a", "c"} {
			go s.gw.Get(s.t.Context(), s.Bucket, name(key))
		}
		time.Sleep(roundTrip)
		s.drop(nil)
		time.Sleep(time.Minute)
		for key, value := range values {
			s.expect(s.gw, key, value)
		}
		s.put("g", "1")
	})
}
