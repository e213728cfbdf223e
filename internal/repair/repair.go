// Package repair keeps every block in three homes, with no operator: it replaces lost and damaged
// copies, moves blocks as the roster changes, and frees the space of those that nothing names.
//
// A holder compares digests with the hosts that should share a volume (reconcile.go). One that lacks
// blocks plans which to fetch (plan.go), and the replicator pulls them (packages queue and transfer). A new block's
// third copy is fetched in the same way, at once (third.go), and removed laptops are asked too (salvage.go).
// Only two places delete: handoff.go, on receipts, and package collect, on the index's word.
package repair

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/holder"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/repair/collect"
	"keyroute.example/keyroute/internal/repair/rows"
	"keyroute.example/keyroute/internal/repair/scrub"
	"keyroute.example/keyroute/internal/repair/spare"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/repair/verdict"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// Config is what a Service is built from. Log and Metrics may be nil.
type Config struct {
	Dir       string // belongs to the service alone
	Timers    config.Timers
	Store     *store.Store
	Blocks    *holder.Server
	Shelf     *spare.Shelf // Store, and the store of spare copies
	Spare     float64      // bytes of spare copies for each byte of data
	Lavish    bool         // as in spare.Config
	Collector index.Collector
	Namer     spare.Namer // may be nil
	Rows      Rows        // nil asks their bearers
	Capped    func() bool // whether the home has reached its monthly cap; may be nil
	Index     Index       // may be nil
	Endpoint  rpc.Endpoint
	Roster    roster.Source
	Presence  presence.View
	Secret    identity.Secret
	Log       *slog.Logger
	Metrics   prometheus.Registerer
}

// Service is one host's part in repair. It is safe for concurrent use.
type Service struct {
	cfg               Config
	self              identity.Key
	court             *verdict.Court
	stock             *stock
	schedule          *schedule
	fetcher           *fetcher
	collector         *collect.Collector
	spares            *spare.Service
	rows              *rows.Service
	removals          chan struct{} // the roster has changed
	replans           chan struct{} // it or a verdict has
	lastHoldings      lastHoldings
	looking           singleflight.Group
	replicator        *transfer.Replicator
	thirds            *thirds
	mutes             *lru.Cache[mute, time.Time]         // until when
	unheard           *lru.Cache[version, []identity.Key] // see awaitsWord
	handingOff        *handoffQueue
	liars             liars
	unresponsiveHosts unresponsiveHosts
	arrears           arrears
	pastHolders       pastHolders
	dispensable       sync.Map // when each unreadable block was last found to be so: see unreadable.go
	losses            losses
	overdueHosts      atomic.Pointer[overdueHosts]
	relief            relief
	short             shortfall
	doubts            chan block.Ref
	rot               scrub.Rot
	damageNews        chan struct{}
	meters            *meters
	rosters           atomic.Uint64 // counts changes of the roster
	changes           atomic.Uint64 // and those together with changes of verdict
}

// Open starts answering other hosts and seeing to third copies, until Close. Run does everything else.
func Open(cfg Config) *Service {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		cfg.Log.Warn("repair will forget its progress at a restart", "err", err) // a full disk needs it most
	}
	s := &Service{
		cfg: cfg, self: cfg.Secret.Key(), stock: newStock(cfg.Store, cfg.Log), schedule: newSchedule(),
		handingOff: newHandoffQueue(), removals: make(chan struct{}, 1), replans: make(chan struct{}, 1), doubts: make(chan block.Ref, maxDoubts),
		damageNews: make(chan struct{}, 1),
	}
	if cfg.Rows == nil {
		s.cfg.Rows = s.rowsOf
	}
	s.mutes, _ = lru.New[mute, time.Time](maxMutes) // fails only for a size below one
	s.unheard, _ = lru.New[version, []identity.Key](maxAwaited)
	s.fetcher, s.thirds = newFetcher(s), newThirds(s)
	s.meters = newMeters(s)
	s.collector = s.newCollector()
	s.replicator = transfer.New(transfer.Config{
		Endpoint: cfg.Endpoint, Roster: cfg.Roster, Presence: cfg.Presence, Day: time.Duration(cfg.Timers.Generation),
		Read: s.readToSend, Sent: s.meters.noteSent, Capped: cfg.Capped,
	})
	statefile.Recall(s.cfg.Log, s.lossesPath(), &s.losses.file)
	s.loadShortfall()
	statefile.Recall(s.cfg.Log, s.pastHoldersPath(), &s.pastHolders)
	s.loadDamage()
	s.loadUnresponsive()
	s.loadArrears()
	s.court = verdict.Open(verdict.Config{
		Path: filepath.Join(cfg.Dir, "verdicts.v1"), TickPath: filepath.Join(cfg.Dir, "tick.v1"), Wait: time.Duration(cfg.Timers.RepairWait),
		Endpoint: cfg.Endpoint, Roster: cfg.Roster, Presence: cfg.Presence, Secret: cfg.Secret, Log: cfg.Log, Changed: s.changed,
		Sick: func() bool { return cfg.Store.Health().Fault() != nil },
	})
	cfg.Store.Health().Watch(func(error) { s.woke() })
	s.openSpares()
	cfg.Blocks.SetOutlook(s)
	var placement atomic.Value
	placement.Store(cfg.Roster.Current().Placement())
	cfg.Roster.Watch(func(view roster.View) {
		wake.Signal(s.removals)
		if placement.Swap(view.Placement()) != view.Placement() {
			s.rosters.Add(1)
			s.changed()
		}
	})
	cfg.Presence.Watch(func(host identity.Key, asleep bool) {
		if host == s.self { // others thought that it slept
			s.woke()
		} else if !asleep {
			s.schedule.awake(host)
		}
	})
	cfg.Blocks.OnFresh(func(b holder.Fresh) {
		s.replicator.Disk.NoteWrite()
		s.thirds.add(b)
		s.rows.Fresh(b.Ref, !b.Third.IsZero())
	})
	cfg.Store.OnChange(func(v block.Volume) {
		s.replicator.Hasten(copiesOf(v))
		if s.spares.Changed(v); !s.Requires(v) { // it stands in for another host
			s.schedule.later(v, settleTime)
		}
	})
	cfg.Blocks.OnDoubt(func(ref block.Ref) {
		s.doubt(ref)
		s.spares.Doubt(ref)
	})
	cfg.Store.OnBadRead(s.doubt)
	cfg.Blocks.OnRead(s.spares.Read)
	s.replicator.Start() // only now, as the damage that was loaded has made jobs already
	compareMethod.Handle(cfg.Endpoint, s.serveCompare)
	listMethod.Handle(cfg.Endpoint, s.serveList)
	proveMethod.Handle(cfg.Endpoint, s.serveProve)
	headerMethod.Handle(cfg.Endpoint, s.serveHeader)
	fetchedMethod.Handle(cfg.Endpoint, func(_ context.Context, _ identity.Key, v block.Volume) (struct{}, error) {
		s.schedule.hasten(v)
		return struct{}{}, nil
	})
	urgeMethod.Handle(cfg.Endpoint, s.serveUrge)
	madeMethod.Handle(cfg.Endpoint, s.thirds.serveMade)
	vouchMethod.Handle(cfg.Endpoint, s.serveVouch)
	relieveMethod.Handle(cfg.Endpoint, s.serveRelieve)
	holdingsMethod.Handle(cfg.Endpoint, s.serveHoldings)
	return s
}

// Run works until ctx ends. Failures are logged and tried again, as nobody is there to be told.
func (s *Service) Run(ctx context.Context) {
	var work sync.WaitGroup
	parts := []func(context.Context){
		s.court.Run, s.reconcile, s.handoff, s.scrub, s.keepDamage, s.collector.Run, s.salvage, s.spares.Run,
		s.rows.Run, s.cfg.Blocks.Report,
	}
	for _, part := range parts {
		work.Go(func() { part(ctx) })
	}
	work.Wait()
	s.saveUnresponsive(s.outlook())
	s.saveArrears(s.outlook())
}

func (s *Service) changed() {
	s.changes.Add(1)
	s.replicator.Replan()
	wake.Signal(s.replans)
	s.rows.Replan()
	wake.Signal(s.schedule.wake)
}

func (s *Service) woke() {
	s.court.Woke()
	s.schedule.woke.Store(true)
	wake.Signal(s.schedule.wake)
}

// each runs f on every item, at most limit at a time.
func each[T any](items []T, limit int, f func(T)) {
	var (
		work sync.WaitGroup
		next atomic.Int64
	)
	for range min(limit, len(items)) {
		work.Go(func() {
			for i := int(next.Add(1)); i <= len(items); i = int(next.Add(1)) {
				f(items[i-1])
			}
		})
	}
	work.Wait()
}
