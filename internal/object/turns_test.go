package object_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc"
)

// shuffle makes requests for a turn that are sent in one instant reach each seat in an order of its own.
func shuffle(ctx context.Context, e rpc.Endpoint, call rpc.Call) ([]byte, error) {
	if call.Method.ID == wire.Turn.ID {
		early := rand.N(time.Millisecond)
		time.Sleep(early)
		defer time.Sleep(time.Millisecond - early)
	}
	return e.Call(ctx, call)
}

func TestOneOfTheGatewaysThatAskAtOnceGetsTheTurn(t *testing.T) {
	inAlbum(t, 5, func(a *album) {
		a.fill(a.owner, bucket, snapshot.MinRecords)
		time.Sleep(time.Minute)
		a.relay(shuffle)
		var asking sync.WaitGroup
		var given atomic.Int32
		ctx, cancel := context.WithCancel(a.t.Context())
		defer cancel()
		for range 40 {
			g := a.Gateway("owner")
			asking.Go(func() {
				if end, _ := g.TakeTurn(ctx, a.Bucket, true); end != nil {
					given.Add(1)
				}
			})
		}
		if asking.Wait(); given.Load() != 1 {
			a.t.Fatalf("%d gateways got the turn", given.Load())
		}
	})
}

func TestGatewaysThatListAtOnceAreAllAnswered(t *testing.T) {
	skipIfShort(t)
	inAlbum(t, 5, func(a *album) {
		a.tap(noTurns)
		a.fill(a.owner, bucket, snapshot.MaxChanges+100)
		time.Sleep(time.Minute)
		a.tap(nil)
		a.relay(shuffle)
		ctx, cancel := context.WithTimeout(a.t.Context(), 10*time.Second)
		defer cancel()
		var listers sync.WaitGroup
		var failed atomic.Int32
		for range 40 {
			g, _ := a.gateway("owner")
			listers.Go(func() {
				if _, err := g.List(ctx, bucket, object.Query{Max: 1}); err != nil {
					failed.Add(1)
				}
			})
		}
		if listers.Wait(); failed.Load() > 0 {
			a.t.Errorf("%d of 40 listings had no answer in 10 s", failed.Load())
		}
		if a.settle(); len(a.copiers) > 2 {
			a.t.Errorf("%d gateways read every record", len(a.copiers))
		}
	})
}
