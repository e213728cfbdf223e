package index_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

func TestReadIsOneCallToEachSeat(t *testing.T) {
	play(t, indextest.Options{Homes: 7}, func(s scene) {
		s.put("a", "1")
		fresh := s.Gateway("owner")
		s.within(roundTrip, "a first read", func() { s.expect(fresh, "a", "1") })
		s.within(roundTrip, "a miss", func() { s.expect(fresh, "b", "") })
		s.within(aWrite, "a write", func() { s.put("a", "2") })
		if calls := fresh.Endpoint.Calls(wire.Get.Method); calls != 12 {
			s.t.Fatalf("two reads made %d calls", calls)
		}
	})
}

func TestSleepingSeatIsReplaced(t *testing.T) {
	for position := range 5 {
		for hints, limit := range map[bool]time.Duration{true: 2 * time.Second, false: 3 * time.Second} {
			t.Run(fmt.Sprint("seat ", position, " hints ", hints), func(t *testing.T) {
				play(t, indextest.Options{Homes: 9, Hints: hints}, func(s scene) {
					s.fill("k", 50)
					time.Sleep(time.Minute)
					sleeper, before := s.Seats()[position], s.Latest().Epoch
					sleeper.Sleep()
					var readers sync.WaitGroup
					readers.Go(func() {
						for range 30 {
							s.within(roundTrip+300*time.Millisecond, "a read", func() { s.expect(s.gw, "k1", "k1") })
						}
					})
					readers.Go(func() { s.put("a", "1") })
					s.t.Log(s.replaced(limit, sleeper))
					readers.Wait()
					sleeper.Wake()
					time.Sleep(5 * time.Minute)
					if st := s.Latest(); st.Epoch != before+1 || len(st.Seats) != 8 {
						s.t.Fatalf("after one sleep and a waking: %+v", st)
					}
					s.Await(15*time.Minute, "drift", func() bool { return slices.Contains(s.Seats(), sleeper) })
				})
			})
		}
	}
}

func TestIdlePartitionNoticesSleepers(t *testing.T) {
	play(t, indextest.Options{Homes: 9}, func(s scene) {
		s.put("a", "1")
		sleepers := s.Seats()[:2]
		for _, h := range sleepers {
			h.Sleep()
		}
		s.replaced(time.Minute, sleepers...)
	})
}

func TestEveryoneRestarts(t *testing.T) {
	for _, shape := range [][2]int{{2, 1}, {3, 1}, {3, 2}, {4, 1}, {7, 2}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			play(t, indextest.Options{Homes: shape[0], Laptops: shape[1], Hints: true}, func(s scene) {
				s.put("a", "1")
				for _, h := range s.Hosts {
					h.Kill()
				}
				for _, h := range s.Hosts {
					time.Sleep(300 * time.Millisecond)
					h.Start()
				}
				s.within(4*time.Second, "a read after a power cut", func() { s.expect(s.gw, "a", "1") })
				s.Await(time.Minute, "all seats", func() bool { return s.Converged() && len(s.Seats()) == min(shape[0], 6) })
			})
		})
	}
}

func TestAllPartitionsStartAndRestart(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3, AllPartitions: true, Commit: 10 * time.Millisecond}, func(s scene) {
		serving := func() bool {
			return !slices.ContainsFunc(s.Hosts, func(h *indextest.Host) bool {
				seats := h.Server.Seats()
				return len(seats) != index.Partitions || slices.ContainsFunc(seats, func(st indexhost.SeatStatus) bool { return !st.Serving })
			})
		}
		s.put("a", "1")
		for _, h := range s.Hosts {
			h.Start()
		}
		s.within(2*time.Second, "a read after a restart", func() { s.expect(s.gw, "a", "1") })
		s.Bucket.Salt[0]++
		s.within(2*time.Second, "a read of an empty partition", func() { s.expect(s.gw, "a", "") })
		s.t.Log(s.Await(3*time.Minute, "all partitions", serving))
	})
}

func TestThreeHomesServeWithAnyTwo(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		for i, h := range s.Hosts {
			h.Sleep()
			time.Sleep(time.Minute)
			s.put("a", fmt.Sprint(i))
			h.Wake()
		}
		s.Hosts[0].Sleep()
		s.expect(s.gw, "a", "2")
		s.Hosts[1].Sleep()
		s.within(11*time.Second, "a refusal", func() { s.refuses(s.gw, "a") })
	})
}

func TestGatewayFindsSeatsWhenAllItKnowsSleep(t *testing.T) {
	play(t, indextest.Options{Homes: 15, Hints: true}, func(s scene) {
		s.put("a", "1")
		known := s.Seats()
		for _, h := range known {
			h.Sleep()
			s.replaced(15*time.Second, h) // ten seats wait for further lids
		}
		s.within(3*roundTrip, "an old epoch", func() { s.expect(s.gw, "a", "1") })
		known[7].Wake() // a search asks three hosts at once, and must find one in its first
		s.Await(time.Hour, "its return", func() bool { return slices.Contains(s.Seats(), known[7]) && s.Converged() })
		s.Hints = false
		s.within(time.Second, "no epoch and no hints", func() { s.expect(s.Gateway("owner"), "a", "1") })
	})
}

func TestHandover(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Laptops: 2}, func(s scene) {
		s.put("a", "1")
		for _, h := range s.Seats() {
			s.within(2*time.Second, "a handover", func() {
				if err := h.Server.Handover(s.t.Context()); err != nil {
					s.t.Fatal(err)
				}
			})
			h.Sleep()
		}
		s.expect(s.gw, "a", "1")
		time.Sleep(time.Minute)
		if err := s.Seats()[0].Server.Handover(s.t.Context()); err == nil {
			s.t.Fatal("handed a seat over to nobody")
		}
	})
}

func TestFullDiskGivesUpItsSeat(t *testing.T) {
	play(t, indextest.Options{Homes: 7}, func(s scene) {
		full := s.Seats()[0]
		full.SetFull(true)
		s.put("a", "1")
		s.replaced(30*time.Second, full)
	})
}

func TestGrowthFromThreeHomesToFifty(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3, Hints: true, Generation: time.Hour}, func(s scene) {
		for i := range 47 {
			s.Grow(1)
			for j := range 5 {
				value := fmt.Sprint(i, j)
				s.within(2*time.Second, "a write and a read", func() {
					s.put("a", value)
					s.expect(s.gw, "a", value)
				})
			}
		}
		s.Await(3*time.Minute, "seats follow the ranking", func() bool {
			for _, host := range layout.Of(s.Roster.Current()).Partition(s.Bucket.Partition(), 5) {
				if !slices.Contains(s.Latest().Seats, host.Key) {
					return false
				}
			}
			return s.Converged()
		})
		s.expect(s.Gateway("owner"), "a", "46 4")
	})
}

func TestRottenRecordStopsNeitherReadsNorMoves(t *testing.T) {
	play(t, indextest.Options{Homes: 6, Hints: true}, func(s scene) {
		s.put("a", "a value that rots")
		seats := s.Seats()
		for _, h := range s.Hosts {
			h.Kill()
		}
		for _, h := range s.Hosts {
			if !slices.Contains(seats, h) {
				h.Restore(nil)
			} else if h == seats[0] {
				h.Restore(bytes.ReplaceAll(h.Disk(), []byte("rots"), []byte("rats")))
			}
			if h != seats[4] {
				h.Start()
			}
		}
		s.judgeGone(seats[4])
		s.Await(time.Minute, "five seats", func() bool { return s.Converged() && len(s.Seats()) == 5 })
		s.expect(s.seeing("owner", seats[:3]...), "a", "a value that rots")
	})
}

func TestSeatMoveCopiesManyBuckets(t *testing.T) {
	play(t, indextest.Options{Homes: 4}, func(s scene) {
		const buckets = 600 // more than one page of the list
		empty := s.Seats()[3]
		empty.Restore(nil)
		var writers sync.WaitGroup
		for bucket, n := s.Bucket, 0; n < buckets; {
			binary.BigEndian.PutUint64(bucket.Salt[:], binary.BigEndian.Uint64(bucket.Salt[:])+1)
			if bucket := bucket; bucket.Partition() == s.Bucket.Partition() {
				n++
				writers.Go(func() {
					s.gw.Put(s.t.Context(), bucket, index.Record{Entry: index.Entry{Name: name("a"), Stamp: index.Lookup{}.Next()}}, 1)
				})
			}
		}
		writers.Wait()
		time.Sleep(time.Minute)
		empty.Start()
		s.Await(time.Minute, "a full copy", func() bool { st, _ := empty.Seat(); return st.Serving && st.Records == buckets })
	})
}

func TestWritesDoNotWaitForALaggingSeatDuringAMove(t *testing.T) {
	for _, laggard := range []int{0, 1} { // the proposer, and another
		t.Run(fmt.Sprint(laggard), func(t *testing.T) {
			play(t, indextest.Options{Homes: 6, Hints: true}, func(s scene) {
				seats := s.Seats()
				s.only(slices.Delete(slices.Clone(seats), laggard, laggard+1)...)
				s.fill("k", 1500)
				s.drop(func(_ identity.Key, call rpc.Call) bool {
					if call.Method == wire.Survey.Method && len(call.Body) > 200 {
						time.Sleep(5 * time.Second) // a large copy
					}
					var q wire.SurveyRequest // only the copies of a change name their source's run
					return call.Method == wire.Survey.Method && codec.Unmarshal(call.Body, &q) == nil && q.Source.Boot == 0
				})
				seats[4].Sleep()
				for i := 0; slices.Contains(s.Seats(), seats[4]); i++ {
					s.within(2*time.Second, "a write", func() { s.put(fmt.Sprint("new", i), "1") })
					if i > 300 {
						s.t.Fatal("the seat did not move")
					}
				}
				s.Await(time.Minute, "five seats", func() bool { return s.Converged() && len(s.Seats()) == 5 })
			})
		})
	}
}

func TestStalledCopyIsTriedAgain(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		seats := s.Seats()
		s.only(seats[:2]...)
		s.put("a", "1")
		for _, h := range seats[:2] {
			wire.Survey.Handle(h.Endpoint, func(ctx context.Context, _ identity.Key, _ wire.SurveyRequest) (wire.SurveyReply, error) {
				<-ctx.Done()
				return wire.SurveyReply{}, ctx.Err()
			})
		}
		var calls atomic.Int32
		s.drop(func(from identity.Key, call rpc.Call) bool {
			if call.Method == wire.Survey.Method && from == seats[2].Key {
				calls.Add(1)
			}
			return false
		})
		s.Await(time.Minute, "a second try", func() bool { return calls.Load() > 1 })
	})
}

func TestSeatsStillChangeWhenNoHostHasRoom(t *testing.T) {
	play(t, indextest.Options{Homes: 6, Generation: generation}, func(s scene) {
		s.fleeting = true
		s.put("a", "1", upload.ID)
		s.put("b", "1")
		for _, h := range s.Hosts {
			h.Server.SetCrowded(true)
		}
		time.Sleep(time.Minute)
		s.put("a", "")
		s.age(3)
		s.garbage(true)
		for _, h := range s.Hosts {
			h.Kill()
		}
		for _, h := range s.Hosts {
			h.Start()
			h.Server.SetCrowded(true)
		}
		s.expect(s.gw, "b", "1")
	})
}

// An earlier release could leave a partition so.
func TestOneSeatAcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := indextest.New(t, indextest.Options{Homes: 1})
		gw := c.Gateway("owner")
		if _, err := gw.Get(t.Context(), c.Bucket, name("a")); err != nil {
			t.Fatal(err)
		}
		if _, err := gw.Reserve(t.Context(), c.Bucket, name("a")); !errors.Is(err, index.ErrNoQuorum) {
			t.Fatalf("a write begins with %v", err)
		}
		c.Grow(1)
		time.Sleep(3 * time.Minute)
		if _, err := gw.Reserve(t.Context(), c.Bucket, name("a")); err != nil {
			t.Fatal(err)
		}
	})
}
