package index_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
)

// chainCounter counts the answers to reads that bring a chain, and can lose them.
type chainCounter struct {
	rpc.Endpoint
	chains *atomic.Int32
	lose   *atomic.Bool
}

func (c chainCounter) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	body, err := c.Endpoint.Call(ctx, call)
	var reply wire.Reply[wire.GetReply]
	if call.Method.ID != wire.Get.ID || codec.Unmarshal(body, &reply) != nil || len(reply.Header.Chain) == 0 {
		return body, err
	}
	if c.chains.Add(1); c.lose.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return body, err
}

func TestOnlyAFewSeatsOfAWideEpochSendTheNextOnesChain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var chains atomic.Int32
		var lose atomic.Bool
		wrap := func(e rpc.Endpoint) rpc.Endpoint { return chainCounter{e, &chains, &lose} }
		s := scene{t: t, Cooperative: indextest.New(t, indextest.Options{Homes: 28, Hints: true, Delay: delay, Wrap: wrap})}
		s.gw = s.Gateway("owner")
		s.put("k", "1")
		s.Await(time.Hour, "a wide epoch", func() bool { return len(s.Seats()) == 14 && s.Converged() })
		s.expect(s.gw, "k", "1")
		moveSeats := func() {
			sleeper := s.Seats()[0]
			sleeper.Sleep()
			s.replaced(time.Minute, sleeper)
			chains.Store(0)
		}

		moveSeats()
		s.within(roundTrip, "a read in the next epoch", func() { s.expect(s.gw, "k", "1") })
		if time.Sleep(time.Second); chains.Load() > 3 {
			t.Errorf("%d seats sent the chain", chains.Load())
		}

		moveSeats()
		lose.Store(true)
		s.within(200*time.Millisecond+2*roundTrip, "a read without those seats", func() { s.expect(s.gw, "k", "1") })
	})
}
