package write_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/write"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/pace"
)

// crowded reaches hosts that are too full of others' calls to take a block, until a time.
type crowded struct {
	rpc.Endpoint
	until time.Time
}

func (e crowded) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	if call.Method.ID == block.PutMethod.ID && time.Now().Before(e.until) {
		time.Sleep(2 * blocktest.OneWay)
		return nil, rpc.ErrBusy
	}
	return e.Endpoint.Call(ctx, call)
}

func TestABlockWaitsForBusyHolders(t *testing.T) {
	for busy, want := range map[time.Duration]error{2 * time.Minute: nil, time.Hour: block.ErrBusy} {
		bothWays(t, 3, func(c *blocktest.Cooperative) {
			secret := fixture.SecretOf("gateway", len(c.Devices))
			g := c.Gateway()
			g.Writer = write.New(write.Config{Endpoint: crowded{g.Endpoint, time.Now().Add(busy)}, Roster: c.Roster, Secret: secret})
			if _, err := c.TryPut(g, 100_000); !errors.Is(err, want) {
				c.Errorf("with holders busy for %v: %v", busy, err)
			}
			time.Sleep(2 * holderCheck)
		})
	}
}

// unpassing reaches hosts whose lines are too slow to pass a block on.
type unpassing struct{ rpc.Endpoint }

func (e unpassing) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	var request block.StoreRequest
	if call.Method.ID != block.PutMethod.ID || codec.Unmarshal(call.Body, &request) != nil || request.Duty != block.MakeSecond {
		return e.Endpoint.Call(ctx, call)
	}
	request.Duty = block.CheckThird
	call.Body = codec.Marshal(request)
	_, _ = e.Endpoint.Call(ctx, call)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAWriterCarriesTheCopiesThatHoldersAreSlowToPassOn(t *testing.T) {
	withBusyLines(t, 3, func(c *blocktest.Cooperative) {
		secret := fixture.SecretOf("gateway", len(c.Devices))
		g := c.Gateway()
		g.Writer = write.New(write.Config{Endpoint: unpassing{g.Endpoint}, Roster: c.Roster, Secret: secret})
		b := c.Put(g, 100_000)
		if time.Sleep(2 * holderCheck); c.Copies(b.Ref) != 3 || c.HostBytes() > 10_000 {
			c.Errorf("%d copies, and the hosts sent %d bytes", c.Copies(b.Ref), c.HostBytes())
		}
		for _, h := range c.Hosts {
			if sent := h.Endpoint.Sent(pace.Copy); sent > 10_000 {
				c.Errorf("a host sent %d bytes of needless copies", sent)
			}
		}
	})
}
