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
	"keyroute.example/keyroute/internal/rpc"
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
