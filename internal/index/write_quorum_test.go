package index_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// widen stocks the partition, and returns its seats once there are so many.
func (s scene) widen(seats int) []*indextest.Host {
	s.put("a", "1")
	s.awaitSeats(seats)
	time.Sleep(time.Minute)
	return s.Seats()
}

// majority is how many of the present seats a request takes.
func (s scene) majority() int {
	return s.Seats()[0].Server.Store.Status(s.Bucket.Partition()).Config.Majority()
}

// writers are the ways to set "a" to "2".
var writers = map[string]func(ctx context.Context, s scene) error{
	"a plain write": func(ctx context.Context, s scene) error { return s.putAfter(ctx, s.gw.Reserve) },
	"a batch":       func(ctx context.Context, s scene) error { return s.putAfter(ctx, s.gw.ReserveInBatch) },
	"a conditional write": func(ctx context.Context, s scene) error {
		_, err := s.gw.Update(ctx, s.Bucket, name("a"), index.Edit{Next: func(r index.Reservation) (index.Record, uint64, error) {
			return index.Record{Entry: index.Entry{Name: name("a"), Stamp: r.Stamp, Summary: []byte("2")}}, r.Generation, nil
		}})
		return err
	},
}

func (s scene) putAfter(ctx context.Context, reserve func(context.Context, index.Bucket, index.Name) (index.Reservation, error)) error {
	r, err := reserve(ctx, s.Bucket, name("a"))
	if err != nil {
		return err
	}
	_, err = s.gw.Put(ctx, s.Bucket, index.Record{Entry: index.Entry{Name: name("a"), Stamp: r.Stamp, Summary: []byte("2")}}, r.Generation)
	return err
}

// isUpkeep reports whether a call would have the seats catch up, or change.
func isUpkeep(call rpc.Call) bool {
	return call.Method == wire.Survey.Method || call.Method == wire.Probe.Method
}

// writeToFewest has a write reach as few of the seats as will acknowledge it.
func (s scene) writeToFewest(seats []*indextest.Host, write func(context.Context, scene) error) {
	for reached := len(seats)/2 + 1; reached <= len(seats); reached++ {
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			puts := call.Method == wire.Put.Method || call.Method == wire.PutBatch.Method
			return isUpkeep(call) || puts && !among(seats[:reached], call.To)
		})
		ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Second)
		err := write(ctx, s)
		cancel()
		if err == nil {
			return
		}
	}
	s.t.Fatal("the write is never acknowledged")
}

// readPastAForgetfulSeat has a reader hear a bare majority: the seats that a write has missed, and a few that have it, of which
// one says that it has never seen it.
func (s scene) readPastAForgetfulSeat(write func(context.Context, scene) error) {
	seats, reader := s.Seats(), s.Gateway("owner")
	old, err := reader.Get(s.t.Context(), s.Bucket, name("a"))
	s.want(err, nil)
	s.writeToFewest(seats, write)
	heard := seats[len(seats)-s.majority():]
	answerWith(heard[0], wire.Get, func(identity.Key, uint64, wire.GetRequest) wire.GetReply {
		return wire.GetReply{Stamp: old.Record.Entry.Stamp}
	})
	s.drop(func(_ identity.Key, call rpc.Call) bool { return isUpkeep(call) })
	s.confine(reader, heard...)
	s.expect(reader, "a", "2")
}

func TestOneSeatThatForgetsAWriteMakesNoReadStale(t *testing.T) {
	for homes, width := range map[int]int{4: 4, 6: 6, 8: 6, 10: 8, 40: 16} {
		for how, write := range writers {
			t.Run(fmt.Sprintf("%d homes, %s", homes, how), func(t *testing.T) {
				play(t, indextest.Options{Homes: homes}, func(s scene) {
					s.widen(width)
					s.readPastAForgetfulSeat(write)
				})
			})
		}
	}
}

// An honest proposer leaves an odd number only when it is pressed, but a liar may at any time.
func TestOneOfSevenSeatsThatForgetsAWriteMakesNoReadStale(t *testing.T) {
	play(t, indextest.Options{Homes: 10}, func(s scene) {
		s.widen(8)
		l := s.corrupt()
		chain, _ := l.offer(l.prove(l.recruit(l.honest), seat.Ballot{Round: 1, Boot: 1}), l.honest)
		l.tellOnly(chain, l.honest)
		if len(s.Seats()) != 7 {
			s.t.Fatal("the seats are", s.Seats())
		}
		s.readPastAForgetfulSeat(writers["a plain write"])
	})
}

// No presence hints tell the seats that the others have gone.
func TestABareMajorityTakesAWriteAtOnce(t *testing.T) {
	for _, c := range []struct{ homes, seats, firstLost int }{{6, 6, 0}, {10, 8, 0}, {10, 8, 4}, {28, 14, 0}, {40, 16, 3}, {150, 24, 0}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			if c.homes > 40 {
				long(t)
			}
			play(t, indextest.Options{Homes: c.homes}, func(s scene) {
				each(s.widen(c.seats)[c.firstLost:][:c.seats/2-1], (*indextest.Host).Sleep)
				began := time.Now()
				s.within(6*time.Second, "the write", func() { s.put("a", "2") })
				s.t.Log("the write took", time.Since(began))
			})
		})
	}
}

// No other laptop is awake to take the sleepers' seats.
func TestABareMajorityGoesOnWritingByItself(t *testing.T) {
	play(t, indextest.Options{Homes: 10}, func(s scene) {
		each(s.besides(s.widen(8)[:5]), (*indextest.Host).Sleep)
		s.put("a", "2")
		s.expect(s.Gateway("owner"), "a", "2")
	})
}

func TestBelowLevelFourAMajorityOfSevenWrites(t *testing.T) {
	play(t, indextest.Options{Homes: 10, Level: level.Checks}, func(s scene) {
		s.only(s.widen(7)[:4]...)
		s.put("a", "2")
	})
}

func TestALyingProposerGetsNoNarrowEpochWhileSixHomesAreAwake(t *testing.T) {
	for _, seats := range []int{3, 5} {
		t.Run(fmt.Sprint(seats, " seats"), func(t *testing.T) {
			play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
				s.widen(6)
				l := s.corrupt()
				s.drop(func(_ identity.Key, call rpc.Call) bool { // voters may ask who is there, but nobody else proposes
					var order wire.Order
					return call.Method == wire.Probe.Method && codec.Unmarshal(call.Body, &order) == nil && order.Boot != 0
				})
				proposal := l.recruit(l.honest[:seats])
				for _, then := range []func(){func() {}, l.spares[0].Slander, func() { time.Sleep(time.Minute) }} {
					then()
					time.Sleep(indextest.HintDelay)
					if _, voted := l.decide(proposal); voted {
						s.t.Fatal("a seat has voted for it")
					}
				}
			})
		})
	}
}

func TestFiveHomesOutlastTheSuddenLossOfTwo(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		kill(s.widen(5)[:2]...)
		s.put("a", "2")
	})
}

func TestOneOfFiveSeatsThatForgetsAWriteMakesNoReadStale(t *testing.T) {
	if knownbug.Open(t, "one-liar-among-five", `a is "1", <nil>; want "2"`) {
		return
	}
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.widen(5)
		s.readPastAForgetfulSeat(writers["a plain write"])
	})
}

func TestALyingProposerGetsNoThreeSeatsWhileFourHomesAreAwake(t *testing.T) {
	if knownbug.Open(t, "one-liar-among-five", "a seat has voted for three") {
		return
	}
	play(t, indextest.Options{Homes: 4}, func(s scene) {
		s.widen(4)
		l := s.corrupt()
		if _, voted := l.decide(l.recruit(l.honest)); voted {
			s.t.Fatal("a seat has voted for three")
		}
	})
}
