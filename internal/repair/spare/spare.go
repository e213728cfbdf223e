// Package spare fills free disk with further copies, so that more can be read while laptops sleep.
//
// Three jobs meet here. A volume's first holder is its sponsor: it reports what the volume holds, and tells the
// spare hosts what they should have (sponsor.go). One host in each pool adds up the reports, and works out the ration
// that fits the pool's budget (tally.go). A spare host fetches and drops what its sponsors say (fetch.go), within
// the room that it has (room.go).
//
// Striped uploads get rows in place of copies. Package rows makes those, and they share the room.
//
// Members' own devices may keep spare copies too (package lend).
//
// Spare copies live in a store of their own and count towards no promise, so nothing needs a receipt.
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
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/repair/queue"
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
	// LongGone is those of them for which no copy waits any longer.
	LongGone() placement.Gone
	// Lacks reports whether this host is still to get blocks of a volume.
	Lacks(block.Volume) bool
	// Lenders counts the members' devices, other than one, that keep a volume.
	Lenders(v block.Volume, except identity.Key) int
	// Corroborate says why a block that is not Final must not be taken from a source, if so.
	Corroborate(ctx context.Context, source identity.Key, h block.Header) error
	// Adopt stores a block as a required copy.
	Adopt(context.Context, block.Block) error
}

// Config is what a Service is built from. Metrics may be nil.
type Config struct {
	Dir        string        // for the tally's file
	Share      float64       // bytes of spare copies for each byte of data; zero keeps none here
	Lavish     bool          // use an empty disk beyond that, while the cooperative is young
	Pending    func() int    // work on rows, which counts among the pending steps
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
	checks  chan struct{}
}

// Open starts answering other hosts. Run does everything else.
func Open(cfg Config) *Service {
	s := &Service{tally: newTally(cfg), checks: make(chan struct{}, 1)}
	s.sponsor, s.fetcher = newSponsor(cfg), newFetcher(cfg)
	offerMethod.Handle(cfg.Endpoint, s.serveOffer)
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
	for _, part := range []func(context.Context){s.sponsor.run, s.tally.run, s.check, s.fetcher.room.run} {
		work.Go(func() { part(ctx) })
	}
	defer work.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.sponsor.Replans:
			s.sponsor.replan()
			wake.Signal(s.checks)
			wake.Signal(s.tally.wake)
		}
	}
}

// check looks over every volume that has something here or is to get some: at the start, after each
// change of the roster or the verdicts, and as a routine.
func (s *Service) check(ctx context.Context) {
	cfg := s.fetcher.Config
	for ctx.Err() == nil {
		volumes := map[block.Volume]bool{}
		jobs, _ := cfg.Replicator.Jobs(queue.Spares)
		for _, key := range jobs {
			volumes[block.Volume(key.Number)] = true
		}
		for info, err := range cfg.Shelf.Spares.All() {
			switch {
			case err != nil:
			case info.ID.IsParity():
				_ = cfg.Shelf.Spares.Delete(info.Ref) // the next check tries again
			case !info.ID.IsRow():
				volumes[info.Volume] = true
			}
		}
		for v := range volumes {
			s.fetcher.addAfter(v, newSponsorWait, false)
		}
		wake.AfterOr(ctx, cfg.Routine, s.checks)
	}
}

func (s *Service) serveOffer(_ context.Context, from identity.Key, o offer) (struct{}, error) {
	f := s.fetcher
	for _, v := range o.Volumes {
		if v >= layout.Volumes || f.sponsorOf(v) != from || f.place(v) < placement.Copies {
			return struct{}{}, errNotNow
		}
		f.addAfter(v, 0, slices.Contains(o.Popular, v))
	}
	return struct{}{}, nil
}

// Pending is how much this host still means to do. It is zero on every host once spare copies have settled.
func (s *Service) Pending() int {
	_, workable := s.sponsor.Replicator.Jobs(queue.Spares)
	return workable + s.sponsor.pending() + s.tally.pending() + s.sponsor.Pending()
}

// Rows is how many of a stripe's first rows are worth the room that this host has.
func (s *Service) Rows() int { return s.fetcher.room.rows() }

// Keep stores a row.
func (s *Service) Keep(row block.Block, member identity.Key) error {
	defer wake.Signal(s.fetcher.room.wake)
	return s.fetcher.Shelf.Spares.Put(row, member)
}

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

// Check reads a spare copy or a row, and has it replaced if it is damaged.
func (s *Service) Check(ref block.Ref) { s.fetcher.room.check(ref) }

// Doubt says that a reader found a block bad. It does not block.
func (s *Service) Doubt(ref block.Ref) {
	select {
	case s.fetcher.room.doubts <- ref:
	default: // another reader will
	}
}

// hosts is a volume's required and spare hosts. The first is its sponsor. A holiday moves no spare copy, so a
// host keeps its place while copies wait for it, and only stops being the sponsor.
func (c Config) hosts(v block.Volume) []identity.Key {
	hosts, gone := HostsOf(c.Roster.Current(), v, c.Repair.LongGone()), c.Repair.Gone()
	holders := hosts[:min(len(hosts), placement.Copies)]
	if at := slices.IndexFunc(holders, func(host identity.Key) bool { return !gone[host] }); at > 0 {
		hosts[0], hosts[at] = hosts[at], hosts[0]
	}
	return hosts
}

// HostsOf ranks the required and spare hosts of a volume.
func HostsOf(view roster.View, v block.Volume, gone placement.Gone) (keys []identity.Key) {
	for _, host := range placement.Ranking(view, uint16(v), gone, placement.Copies+placement.MostSpares) {
		keys = append(keys, host.Key)
	}
	return keys
}

// sponsorOf is zero if there are no hosts.
func (c Config) sponsorOf(v block.Volume) identity.Key { return Sponsor(c.hosts(v)) }

// Sponsor is the first of a volume's hosts, or zero if there are none.
func Sponsor(hosts []identity.Key) identity.Key {
	if len(hosts) == 0 {
		return identity.Key{}
	}
	return hosts[0]
}

// place is where this host stands among a volume's hosts, or -1.
func (c Config) place(v block.Volume) int { return slices.Index(c.hosts(v), c.Endpoint.Self()) }
