// Package host joins the parts that hold other members' ciphertext on a donated laptop.
package host

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyroute.example/keyroute/internal/block/holder"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/index"
	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/repair"
	"keyroute.example/keyroute/internal/repair/spare"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// Config is what a Host is built from.
type Config struct {
	Dir       string
	Settings  config.Config
	Secret    identity.Secret
	Endpoint  rpc.Endpoint
	Roster    roster.Source
	Presence  presence.View
	Summons   presence.Summons
	Collector index.Collector
	Namer     holder.Namer
	Capped    func() bool      // whether the home has reached its monthly cap; may be nil
	Now       func() time.Time // the corrected wall clock; nil means time.Now
	OnTrial   func() bool      // whether the program may yet be taken back; nil for never
	Log       *slog.Logger
	Metrics   prometheus.Registerer
}

// Host holds blocks and seats.
type Host struct {
	Store  *store.Store
	Spares *store.Store
	Blocks *holder.Server
	Index  *indexhost.Indexes
	Repair *repair.Service

	gauge *gauge
}

// Open opens the stores and starts answering calls. Run closes them again.
func Open(cfg Config) (*Host, error) {
	self, _ := cfg.Roster.Current().Device(cfg.Secret.Key())
	gauge := newGauge(cfg.Dir, func() int64 {
		self, _ := cfg.Roster.Current().Device(cfg.Secret.Key())
		return self.Capacity
	})
	held, err := store.Open(store.Config{
		Dir: filepath.Join(cfg.Dir, "blocks"), Disks: filepath.Join(cfg.Dir, "disks"),
		RanBefore: gauge.index.Load() > 0, Capacity: usable(self), Beside: gauge.index.Load, Log: cfg.Log,
	})
	if err != nil {
		return nil, err
	}
	// Repair bounds the room that spares take.
	spares, err := store.Open(store.Config{
		Dir: filepath.Join(cfg.Dir, "spares"), Capacity: math.MaxInt64, Expendable: true, Log: cfg.Log,
	})
	if err != nil {
		return nil, errors.Join(err, held.Close())
	}
	spares.Health().Follow(held.Health())
	shelf := &spare.Shelf{Required: held, Spares: spares}
	h := &Host{Store: held, Spares: spares, gauge: gauge}
	h.Index, err = indexhost.Open(indexhost.Config{
		Dir: filepath.Join(cfg.Dir, "index"), Memory: lineage.Memory(), Endpoint: cfg.Endpoint, Roster: cfg.Roster,
		Presence: cfg.Presence, Summons: cfg.Summons, Secret: cfg.Secret, Log: cfg.Log,
		Metrics: cfg.Metrics, Reserve: indexReserve(self), OnTrial: cfg.OnTrial, Now: cfg.Now,
	})
	if err != nil {
		return nil, errors.Join(err, held.Close(), spares.Close())
	}
	h.Blocks = holder.New(holder.Config{
		Store: held, Shelf: shelf, Index: cfg.Namer, Holdings: filepath.Join(cfg.Dir, "repair", "holdings.v1"),
		PeakQuota: filepath.Join(cfg.Dir, "repair", "peak-quota.v1"),
		Endpoint:  cfg.Endpoint, Roster: cfg.Roster, Secret: cfg.Secret, Log: cfg.Log,
	})
	h.Repair = repair.Open(repair.Config{
		Dir: filepath.Join(cfg.Dir, "repair"), Timers: cfg.Settings.Timers, Store: held, Shelf: shelf,
		Spare: cfg.Settings.SpareShare(), Lavish: cfg.Settings.Spare == nil,
		Blocks: h.Blocks, Collector: cfg.Collector, Namer: cfg.Namer,
		Endpoint: cfg.Endpoint, Roster: cfg.Roster, Presence: cfg.Presence, Secret: cfg.Secret, Log: cfg.Log,
		Metrics: cfg.Metrics, Capped: cfg.Capped,
		Index: h.Index,
	})
	h.Index.FollowVerdicts(h.Repair.Gone)
	cfg.Roster.Watch(func(view roster.View) {
		self, _ := view.Device(cfg.Secret.Key())
		held.SetCapacity(usable(self))
	})
	return h, nil
}

// Run does the host's background work until ctx ends.
func (h *Host) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var repairing sync.WaitGroup
	repairing.Go(func() { h.Repair.Run(ctx) })
	go h.watchSpace(ctx) // not waited for, as it may hang with the disk
	repairing.Go(func() { clock.OnResume(ctx, h.Index.Woke) })
	repairing.Go(func() { h.watchDisk(ctx) })
	indexing, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { h.Index.Depart(); stop() })
	err := h.Index.Run(indexing)
	cancel()
	// The stores close first, as repair may be minutes from the end of a listing.
	err = errors.Join(err, h.Store.Close(), h.Spares.Close())
	repairing.Wait()
	h.Repair.Close()
	return err
}
