// Package spare keeps copies beyond the third in free disk, so that more can be read while laptops sleep.
//
// Three jobs meet here. A volume's first holder is its sponsor: it reports what the volume holds, and tells the
// spare hosts what they should have (sponsor.go). One host in each pool adds up the reports, and works out the ration
// that fits the pool's budget (tally.go). A spare host fetches and drops what its sponsors say (fetch.go), within
// the room that it has (room.go).
//
// Spare copies live in a store of their own and count towards no promise, so nothing here needs a receipt.
package spare

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// gather lets changes collect before each round of work.
	gather = 2 * time.Second
	// calls is how many hosts are called at once.
	calls = 8
)

// retry spaces the attempts at work that could not be finished.
var retry = budget.Backoff{First: 2 * time.Second, Max: 10 * time.Minute}

// Repair is what spare copies need of the host's repair, which always goes first.
type Repair interface {
	// Gone is the verdicts in force.
	Gone() placement.Gone
	// Lacks reports whether this host is still to get blocks of a volume.
	Lacks(block.Volume) bool
	// Adopt stores a block as a required copy.
	Adopt(context.Context, block.Block) error
}

// Config is what a Service is built from. Metrics may be nil.
type Config struct {
	Dir        string        // for the tally's file
	Share      float64       // bytes of spare copies for each byte of data; zero keeps none here
	Routine    time.Duration // between checks that no event has called for
	Shelf      *Shelf
	Repair     Repair
	Replicator *transfer.Replicator
	Index      Namer           // nil takes every upload for live
	Replans    <-chan struct{} // signalled when the roster or the verdicts change
	Endpoint   rpc.Endpoint
	Roster     roster.Source
	Presence   presence.View
	Log        *slog.Logger
	Metrics    prometheus.Registerer
}

// Service is one host's part in keeping spare copies. It is safe for concurrent use.
type Service struct {
	sponsor *sponsor
	tally   *tally
	fetcher *fetcher
}

// Open starts answering other hosts. Run does everything else.
func Open(cfg Config) *Service {
	s := &Service{tally: newTally(cfg)}
	s.sponsor, s.fetcher = newSponsor(cfg), newFetcher(cfg)
	cfg.Presence.Watch(func(_ identity.Key, asleep bool) {
		if !asleep {
			wake.Signal(s.sponsor.wake)
			wake.Signal(s.tally.wake)
		}
	})
	metrics := promauto.With(cfg.Metrics)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keyroute_spare_pending", Help: "Steps that this host has yet to take to make or drop spare copies, with hosts that are awake.",
	}, func() float64 { return float64(s.Pending()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "keyroute_spare_held_bytes", Help: "Disk that spare copies take on this host."},
		func() float64 { return float64(cfg.Shelf.Spares.Usage().Bytes) })
	return s
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var work sync.WaitGroup
	for _, part := range []func(context.Context){s.sponsor.run, s.tally.run, s.fetcher.run, s.fetcher.room.run} {
		work.Go(func() { part(ctx) })
	}
	defer work.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.sponsor.Replans:
			s.sponsor.replan()
			wake.Signal(s.fetcher.replans)
			wake.Signal(s.tally.wake)
		}
	}
}

// Pending is how much this host still means to do. It is zero on every host once spare copies have settled.
func (s *Service) Pending() int { return s.sponsor.pending() + s.tally.pending() + s.fetcher.pending() }

// Changed says that this host's required copies of a volume have changed, or that it no longer lacks any.
func (s *Service) Changed(v block.Volume) {
	s.sponsor.changed(v)
	wake.Signal(s.fetcher.room.wake)
}

// Read says that a gateway is reading a block. lent says whether another gateway could serve it.
func (s *Service) Read(ref block.Ref, lent bool) {
	s.sponsor.Replicator.Disk.NoteRead()
	s.sponsor.read(ref, lent)
}

// Promote turns this host's spare copies of a volume into required ones, so that repair need not send them.
func (s *Service) Promote(ctx context.Context, v block.Volume) { s.fetcher.promote(ctx, v) }

// Doubt says that a reader found a block bad. It does not block.
func (s *Service) Doubt(ref block.Ref) {
	select {
	case s.fetcher.room.doubts <- ref:
	default: // another reader will
	}
}

// hosts is a volume's required and spare hosts. The first is its sponsor.
func (c Config) hosts(v block.Volume) (keys []identity.Key) {
	for _, host := range placement.Ranking(c.Roster.Current(), uint16(v), c.Repair.Gone(), placement.Copies+placement.Spares) {
		keys = append(keys, host.Key)
	}
	return keys
}

// place is where this host stands among a volume's hosts, or -1.
func (c Config) place(v block.Volume) int { return slices.Index(c.hosts(v), c.Endpoint.Self()) }
