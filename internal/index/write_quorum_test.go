package index_test

import (
	"context"
	"fmt"
	"testing"
	"time"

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

// writeQuorum is how many of the present seats a write takes.
func (s scene) writeQuorum() int {
	return seat.Scene{Homes: s.Homes}.WriteQuorum(seat.Config{Seats: make([]seat.Seat, len(s.Seats()))})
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

// writeToFewest has a write reach as few of the seats as will acknowledge it.
func (s scene) writeToFewest(seats []*indextest.Host, write func(context.Context, scene) error) {
	for reached := len(seats)/2 + 1; reached <= len(seats); reached++ {
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			puts := call.Method == wire.Put.Method || call.Method == wire.PutBatch.Method
			return call.Method == wire.Survey.Method || puts && !among(seats[:reached], call.To)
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

// readPastAForgetfulSeat has a reader hear a bare majority: the seats that a majority's write would miss, and one that says
// it has never seen it.
func (s scene) readPastAForgetfulSeat(width int, write func(context.Context, scene) error) {
	seats, reader := s.widen(width), s.Gateway("owner")
	old, err := reader.Get(s.t.Context(), s.Bucket, name("a"))
	s.want(err, nil)
	s.writeToFewest(seats, write)
	answerWith(seats[width/2], wire.Get, func(identity.Key, uint64, wire.GetRequest) wire.GetReply {
		return wire.GetReply{Stamp: old.Record.Entry.Stamp}
	})
	s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Method == wire.Survey.Method })
	s.confine(reader, seats[width/2:]...)
	s.expect(reader, "a", "2")
}

func TestOneSeatThatForgetsAWriteMakesNoReadStale(t *testing.T) {
	for homes, width := range map[int]int{10: 7, 40: 13} {
		for how, write := range writers {
			t.Run(fmt.Sprintf("%d seats, %s", width, how), func(t *testing.T) {
				play(t, indextest.Options{Homes: homes}, func(s scene) { s.readPastAForgetfulSeat(width, write) })
			})
		}
	}
}

// No presence hints tell the seats that the others have gone.
func TestAWriteThatLacksOneSeatHasTheSeatsChanged(t *testing.T) {
	for _, c := range []struct{ homes, seats, firstLost int }{{10, 7, 0}, {10, 7, 4}, {28, 11, 0}, {40, 13, 0}, {40, 13, 3}, {150, 19, 0}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			if c.homes > 40 {
				long(t)
			}
			play(t, indextest.Options{Homes: c.homes}, func(s scene) {
				each(s.widen(c.seats)[c.firstLost:][:c.seats/2], (*indextest.Host).Sleep)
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
		each(s.besides(s.widen(7)[:4]), (*indextest.Host).Sleep)
		s.put("a", "2")
		s.expect(s.Gateway("owner"), "a", "2")
	})
}

func TestAFalseReportOfABareMajorityEndsNoEpoch(t *testing.T) {
	play(t, indextest.Options{Homes: 10}, func(s scene) {
		seats, epoch := s.widen(7), s.Latest().Epoch
		news := wire.News{Partition: s.Bucket.Partition(), Epoch: epoch}
		_, err := wire.BareMajority.Call(s.t.Context(), s.Gateway("stranger").Endpoint, rpc.Call{To: seats[0].Key}, news)
		s.want(err, nil)
		time.Sleep(time.Minute)
		if s.Latest().Epoch != epoch {
			s.t.Fatal("the epoch has ended")
		}
	})
}

func TestBelowLevelFourAMajorityWrites(t *testing.T) {
	play(t, indextest.Options{Homes: 10, Level: level.Checks}, func(s scene) {
		s.only(s.widen(7)[:4]...)
		s.put("a", "2")
	})
}

func TestOneOfFiveSeatsThatForgetsAWriteMakesNoReadStale(t *testing.T) {
	if knownbug.Open(t, "one-seat-forgets", `a is "1", <nil>; want "2"`) {
		return
	}
	play(t, indextest.Options{Homes: 8}, func(s scene) { s.readPastAForgetfulSeat(5, writers["a plain write"]) })
}
