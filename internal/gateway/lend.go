package gateway

import (
	"context"
	"math"
	"path/filepath"
	"sync/atomic"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/read"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/lid"
	"keyroute.example/keyroute/internal/repair/lend"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/safefile"
)

// uplink is an endpoint that counts the member's blocks that are on their way.
type uplink struct {
	rpc.Endpoint
	blocks atomic.Int64
}

func (u *uplink) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	if call.Method.ID == block.PutMethod.ID {
		u.blocks.Add(1)
		defer u.blocks.Add(-1)
	}
	return u.Endpoint.Call(ctx, call)
}

// device implements lend.Device.
type device struct {
	cfg    Config
	reader *read.Reader
	uplink *uplink
}

// openBlocks makes the reader, the writer and the lender, which share one line.
func (g *Gateway) openBlocks(cfg Config) {
	line := &uplink{Endpoint: cfg.Endpoint}
	cfg.Endpoint = line
	blocks, reader := newBlocks(cfg)
	g.Blocks, g.reader = blocks, reader
	g.Lender = lend.New(lend.Config{
		Dir: filepath.Join(cfg.Dir, "lent"), Offer: cfg.Settings.LendBytes(), Device: device{cfg, reader, line},
		Endpoint: cfg.Endpoint, Roster: cfg.Roster, Presence: cfg.Presence, Log: cfg.Log, Metrics: cfg.Metrics,
	})
	reader.ServeToo(g.Lender)
}

func (d device) Rest(ctx context.Context) lend.Rest {
	switch {
	case d.cfg.Settings.Metered:
		return lend.Metered
	case d.Cost() == serve.HostLine:
		return lend.SharedLine
	case !lid.OnMains(ctx):
		return lend.OnBattery
	}
	return lend.Working
}

func (d device) Cost() serve.Cost { return d.reader.Cost() }

func (d device) Busy() bool { return d.uplink.blocks.Load() > 0 || d.cfg.Contested() }

func (d device) Free() int64 {
	free, err := safefile.FreeSpace(d.cfg.Dir)
	if err != nil { // only the offer then bounds it
		return math.MaxInt64 / 4
	}
	return min(free, math.MaxInt64/4)
}
