package index_test

// Each test here fails when one guard is taken out of the code. lab/indexsim's TestGuards shows that.

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// forgetful writes "new" over "old" on a bare majority, and returns the first seat's disk from before.
func (s scene) forgetful() (seats []*indextest.Host, oldDisk []byte) {
	s.put("a", "old")
	synctest.Wait()
	seats = s.Seats()
	oldDisk = seats[0].Disk()
	s.only(seats[:len(seats)/2+1]...)
	s.put("a", "new")
	s.gw.Forget() // or it would warn the seats
	return seats, oldDisk
}

func TestRestartedSeatDoesNotVote(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		seats, oldDisk := s.forgetful()
		seats[1].Sleep()
		seats[0].Restore(oldDisk)
		seats[0].Start()
		s.drop(nil)
		s.refuses(s.gw, "a")
		seats[1].Wake()
		s.expect(s.gw, "a", "new")
	})
}

func TestPowerCutWithAnOldDisk(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		seats, oldDisk := s.forgetful()
		for _, h := range seats {
			h.Kill()
		}
		s.drop(nil)
		seats[0].Restore(oldDisk)
		for _, i := range []int{0, 3, 4} {
			seats[i].Start()
		}
		s.judgeGone(seats[1:3]...)
		s.refuses(s.gw, "a")
		seats[1].Start()
		s.judgeGone(seats[2])
		s.expect(s.gw, "a", "new")
	})
}

func TestPowerCutWithTwoEmptyDisks(t *testing.T) {
	playAtBothLevels(t, indextest.Options{Homes: 5}, func(s scene) {
		seats, _ := s.forgetful()
		for _, h := range seats {
			h.Kill()
		}
		s.drop(nil)
		seats[0].Restore(nil)
		seats[1].Restore(nil)
		for _, i := range []int{0, 1, 3, 4} {
			seats[i].Start()
		}
		s.judgeGone(seats[2])
		s.refuses(s.gw, "a")
		seats[2].Start()
		s.expect(s.gw, "a", "new")
	})
}

func TestWipedFoundersDoNotFoundAgain(t *testing.T) {
	play(t, indextest.Options{Homes: 9}, func(s scene) {
		s.put("a", "1")
		founders := s.Seats()
		for _, h := range founders {
			h.Restore(nil)
		}
		for _, h := range founders {
			h.Start()
		}
		s.refuses(s.Gateway("owner"), "a")
	})
}

func TestOldSeatsThatWakeDoNotAnswer(t *testing.T) {
	play(t, indextest.Options{Homes: 9}, func(s scene) {
		s.put("a", "old")
		stale := s.Gateway("owner")
		s.expect(stale, "a", "old")
		// Three seats vote to end the epoch, and never hear that it has ended.
		old := s.Seats()[2:]
		var voting atomic.Bool // from then on, a check would bring them the news
		s.drop(func(from identity.Key, call rpc.Call) bool {
			if call.Method == wire.Accept.Method {
				voting.Store(true)
			}
			return among(old, call.To) && call.Method == wire.Exchange.Method || among(old, from) && (call.Method != wire.Check.Method || voting.Load())
		})
		for _, h := range old {
			go h.Server.Handover(s.t.Context())
		}
		s.replaced(5*time.Second, old...)
		s.drop(func(from identity.Key, call rpc.Call) bool {
			return among(old, from) || among(old, call.To) && from != stale.Key
		})
		s.put("a", "new")
		s.confine(stale, old...)
		s.refuses(stale, "a")
		s.Net.Heal()
		s.expect(stale, "a", "new")
	})
}

func TestFrozenSeatsStoreNoWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 14}, func(s scene) {
		s.put("a", "old")
		r, generation := s.next(s.gw, "a", "new")
		old, epoch, merged := s.Seats(), s.Latest().Epoch, make(chan struct{})
		var once atomic.Bool
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			if call.Method == wire.Accept.Method {
				if !once.Swap(true) {
					close(merged)
				}
				time.Sleep(3 * roundTrip)
			}
			return false
		})
		for _, h := range old {
			go h.Server.Handover(s.t.Context())
		}
		<-merged
		if _, err := s.gw.Put(s.t.Context(), s.Bucket, r, generation); err != nil {
			s.t.Fatal(err)
		}
		if s.Latest().Epoch == epoch {
			s.t.Fatal("a frozen epoch acknowledged a write")
		}
		s.replaced(time.Minute, old...)
		s.expect(s.gw, "a", "new")
	})
}

func TestProposerThatMissedAWriteMergesIt(t *testing.T) {
	play(t, indextest.Options{Homes: 14}, func(s scene) {
		old := s.Seats()
		s.only(old[2:]...)
		s.put("a", "1")
		// Only the first seat may propose, and it cannot catch up in the background.
		s.drop(func(from identity.Key, call rpc.Call) bool {
			switch proposer := old[0].Key; call.Method {
			case wire.Probe.Method:
				return from != proposer
			case wire.CopyAhead.Method:
				return true
			case wire.Survey.Method:
				return call.To != proposer && (from != proposer || call.Class != pace.Index)
			}
			return false
		})
		for _, h := range old {
			go h.Server.Handover(s.t.Context())
		}
		s.replaced(5*time.Second, old...) // too soon for a standby to have caught up by itself
		s.expect(s.gw, "a", "1")
	})
}

func TestCutOffMinorityMovesNoSeat(t *testing.T) {
	playAtBothLevels(t, indextest.Options{Homes: 15}, func(s scene) {
		s.put("a", "old")
		seats := s.Seats()
		minority := slices.Clone(seats[:3])
		for _, h := range s.Hosts {
			if !slices.Contains(seats, h) && len(minority) < 7 {
				minority = append(minority, h)
			}
		}
		cutOff, epoch := s.seeing("owner", minority...), s.Latest().Epoch
		for _, h := range s.Hosts {
			for _, m := range minority {
				if !slices.Contains(minority, h) {
					s.Net.Partition([]identity.Key{h.Key, s.gw.Key}, []identity.Key{m.Key})
				}
			}
		}
		time.Sleep(10 * time.Minute)
		if st, _ := minority[0].Seat(); st.Epoch != epoch {
			s.t.Error("the minority has begun an epoch")
		}
		s.put("a", "new")
		s.refuses(cutOff, "a")
		s.Net.Heal()
		s.expect(cutOff, "a", "new")
	})
}

func TestHintAloneMovesNoSeat(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		time.Sleep(5 * time.Second)
		before, slow := s.Latest().Epoch, s.Seats()[3]
		s.Net.SetDelayFunc(func(from, _ identity.Key) time.Duration {
			if from == slow.Key {
				return delay + 250*time.Millisecond // a full buffer
			}
			return delay
		})
		slow.Slander()
		time.Sleep(time.Minute)
		if after := s.Latest().Epoch; after != before {
			s.t.Fatalf("epoch %d became %d", before, after)
		}
	})
}

func TestReadsAndListingsNeverGoBack(t *testing.T) {
	reads := map[string]func(s scene, gw *indextest.Gateway) string{
		"get": func(s scene, gw *indextest.Gateway) string { got, _ := s.get(gw, "a"); return got },
		"list": func(s scene, gw *indextest.Gateway) string {
			var l listing
			s.follow(gw, &l)
			return string(l.entries[name("a")].Summary)
		},
	}
	for kind, read := range reads {
		t.Run(kind, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3}, func(s scene) {
				s.put("a", "old")
				seats := s.Seats()
				s.abandon(seats[0], "a", "new")
				s.only(seats...)
				for range 6 { // gateways pick different leads
					first := read(s, s.seeing("owner", seats[:2]...))
					s.expect(s.seeing("owner", seats[1:]...), "a", first)
				}
			})
		})
	}
}

func TestDeletedStaysDeletedWhenASleeperReturns(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("a", "1")
		seats := s.Seats()
		s.only(seats[1:]...)
		s.put("a", "")
		s.drop(nil)
		seats[0].Sleep()
		time.Sleep(time.Hour)
		seats[0].Wake()
		s.expect(s.seeing("owner", seats[:2]...), "a", "")
		s.Await(time.Minute, "convergence", s.Converged)
		s.expect(s.gw, "a", "")
	})
}

func TestSeatsConvergeWithoutReads(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		seats := s.Seats()
		s.only(seats[2:]...)
		s.fill("k", 700)
		s.abandon(seats[1], "a", "1")
		s.drop(nil)
		s.Await(time.Minute, "convergence", s.Converged)
		if records := s.Latest().Records; records != 701 {
			s.t.Fatalf("%d records", records)
		}
	})
}

func TestWriteWaitsForItsCommit(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Commit: 200 * time.Millisecond}, func(s scene) {
		r, generation := s.next(s.gw, "a", "1")
		ctx, cancel := context.WithTimeout(s.t.Context(), roundTrip+100*time.Millisecond)
		defer cancel()
		if _, err := s.gw.Put(ctx, s.Bucket, r, generation); err == nil {
			s.t.Fatal("acknowledged before the commit")
		}
	})
}
