// Package spare fills free disk with further copies and with parity, so that more can be read while laptops sleep.
//
// Three jobs meet here. A volume's first holder is its sponsor: it reports what the volume holds, and tells the
// spare hosts what they should have (sponsor.go). One host in each pool adds up the reports, and works out the ration
// that fits the pool's budget (tally.go). A spare host fetches and drops what its sponsors say (fetch.go), within
// the room that it has (room.go).
//
// Large uploads get parity in place of copies. Sponsors tell the maker of each group which blocks to cover. It works
// out the rows (maker.go, group.go), and entrusts them to bearers (bearer.go). It also rebuilds any
// block that has lost all its copies (revive.go).
//
// Members' own devices may keep spare copies too (lender.go).
//
// Spare copies and parity live in a store of their own and count towards no promise, so nothing needs a receipt.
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
	"keyroute.example/keyroute/internal/block/parity"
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
	// LongGone is those of them that have stood for longer than a holiday lasts.
	LongGone() placement.Gone
	// Lacks reports whether this host is still to get blocks of a volume.
	Lacks(block.Volume) bool
	// Revive gives a block to its required hosts. It fails if none takes it.
	Revive(context.Context, block.Block) error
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
	Routine    time.Duration // between checks that no event has called for
	Shelf      *Shelf
	Repair     Repair
	Replicator *transfer.Replicator
	Index      Namer           // nil takes every upload for live
	Replans    <-chan struct{} // signalled when the roster or the verdicts change
	Endpoint   rpc.Endpoint
	Roster     roster.Source
	Presence   presence.View
	Secret     identity.Secret
	Log        *slog.Logger
	Metrics    prometheus.Registerer
}

// Service is one host's part in keeping spare copies. It is safe for concurrent use.
type Service struct {
	sponsor *sponsor
	tally   *tally
	fetcher *fetcher
	bearer  *bearer
	maker   *maker
	checks  chan struct{}
}

// Open starts answering other hosts. Run does everything else.
func Open(cfg Config) *Service {
	s := &Service{tally: newTally(cfg), checks: make(chan struct{}, 1)}
	s.sponsor, s.fetcher = newSponsor(cfg), newFetcher(cfg)
	s.bearer = newBearer(cfg, s.fetcher.room)
	s.maker = newMaker(cfg, s.bearer, s.sponsor.setUnspent)
	changedMethod.Handle(cfg.Endpoint, s.maker.serveChanged)
	offerMethod.Handle(cfg.Endpoint, s.serveOffer)
	parity.FindMethod.Handle(cfg.Endpoint, s.serveFind)
	cfg.Presence.Watch(func(_ identity.Key, asleep bool) {
		if !asleep {
			s.maker.hostWoke()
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

// check looks over every volume and group that has something here or is to get some: at the start, after each
// change of the roster or the verdicts, and as a routine.
func (s *Service) check(ctx context.Context) {
	cfg := s.fetcher.Config
	for ctx.Err() == nil {
		volumes, groups := map[block.Volume]bool{}, map[placement.Group]bool{}
		jobs, _ := cfg.Replicator.Jobs(queue.Spares)
		for _, key := range jobs {
			volumes[block.Volume(key.Number)] = true
		}
		for _, g := range s.maker.known() {
			groups[g] = true
		}
		for info, err := range cfg.Shelf.Spares.All() {
			switch {
			case err != nil:
			case info.ID.IsParity():
				groups[placement.GroupAt(uint16(info.Volume))] = true
			default:
				volumes[info.Volume] = true
			}
		}
		for v := range volumes {
			s.fetcher.addAfter(v, newSponsorWait, false)
		}
		for g := range groups {
			s.bearer.check(g)
			s.maker.check(g)
		}
		wake.AfterOr(ctx, cfg.Routine, s.checks)
	}
}

func (s *Service) serveFind(_ context.Context, _ identity.Key, ref block.Ref) (parity.Finding, error) {
	return parity.Finding{Location: s.bearer.locate(ref), Depth: s.sponsor.depth()}, nil
}

func (s *Service) serveOffer(_ context.Context, from identity.Key, o offer) (struct{}, error) {
	f := s.fetcher
	for _, v := range o.Volumes {
		if v >= layout.Volumes || f.sponsorOf(v) != from || f.place(v) < placement.Copies {
			return struct{}{}, errNotNow
		}
		f.addAfter(v, 0, slices.Contains(o.Popular, v))
	}
	for _, c := range o.Covers {
		if c.Volume >= layout.Volumes || c.Group.Depth().Group(uint16(c.Volume)) != c.Group {
			return struct{}{}, errNotNow
		}
		if f.sponsorOf(c.Volume) != from || f.makerOf(c.Group) != f.Endpoint.Self() {
			return struct{}{}, errNotNow
		}
		s.maker.offered(c.Group, c.Volume)
	}
	return struct{}{}, nil
}

// Pending is how much this host still means to do. It is zero on every host once spare copies have settled.
func (s *Service) Pending() int {
	pending := 0
	for _, kind := range []queue.Kind{queue.Spares, queue.Stripes, queue.Rows} {
		_, workable := s.sponsor.Replicator.Jobs(kind)
		pending += workable
	}
	return pending + s.sponsor.pending() + s.tally.pending()
}

// Parity returns a row or a manifest that another host pulls.
func (s *Service) Parity(ref block.Ref) (block.Block, error) {
	b, err := s.maker.read(ref)
	if err != nil {
		return s.bearer.Shelf.Spares.Get(ref)
	}
	return b, nil
}

// StripeOf is the stripe of which a block here is a row. It is empty for any other block.
func (s *Service) StripeOf(ref block.Ref) parity.Stripe { return s.bearer.stripeOf(ref) }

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

// Check reads a spare copy or a row of parity, and has it replaced if it is damaged.
func (s *Service) Check(ref block.Ref) { s.fetcher.room.check(ref) }

// Doubt says that a reader found a block bad. It does not block.
func (s *Service) Doubt(ref block.Ref) {
	select {
	case s.fetcher.room.doubts <- ref:
	default: // another reader will
	}
}

// hosts is a volume's required and spare hosts. The first is its sponsor.
func (c Config) hosts(v block.Volume) []identity.Key {
	return hostsOf(c.Roster.Current(), v, c.Repair.Gone())
}

func hostsOf(view roster.View, v block.Volume, gone placement.Gone) (keys []identity.Key) {
	for _, host := range placement.Ranking(view, uint16(v), gone, placement.Copies+placement.Spares) {
		keys = append(keys, host.Key)
	}
	return keys
}

func (c Config) holders(v block.Volume) []identity.Key {
	hosts := c.hosts(v)
	return hosts[:min(len(hosts), placement.Copies)]
}

// sponsorOf is zero if there are no hosts.
func (c Config) sponsorOf(v block.Volume) identity.Key { return first(c.hosts(v)) }

// circle is the hosts that may keep a group's parity. The first is its maker.
func (c Config) circle(g placement.Group, gone placement.Gone) (keys []identity.Key) {
	for _, host := range placement.Circle(c.Roster.Current(), g, gone) {
		keys = append(keys, host.Key)
	}
	return keys
}

// makerOf is zero if there are no hosts, or no such group.
func (c Config) makerOf(g placement.Group) identity.Key { return first(c.circle(g, c.Repair.Gone())) }

func first(hosts []identity.Key) identity.Key {
	if len(hosts) == 0 {
		return identity.Key{}
	}
	return hosts[0]
}

// place is where this host stands among a volume's hosts, or -1.
func (c Config) place(v block.Volume) int { return slices.Index(c.hosts(v), c.Endpoint.Self()) }
