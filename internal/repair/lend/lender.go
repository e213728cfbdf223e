// Package lend puts to use the disk that a member's own device lends.
//
// A lender keeps the small objects of some volumes, as a spare host does and by the same calls of package spare. It chooses
// those itself (portfolio.go, market.go), and tells their brokers while it serves them (brokers.go).
package lend

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/repair/spare"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// tick is how soon a lender follows its battery, its line and its disk.
	tick = 10 * time.Second
	// A round begins up to gather after its cause.
	gather = 2 * time.Second
	// doubtGap bounds the reading that readers' doubts cause.
	doubtGap = 100 * time.Millisecond
	// ownersRoom is the free space that a lender leaves on its member's disk.
	ownersRoom = 5 << 30
)

// Rest says why a lender neither fetches nor serves. It keeps what it has.
type Rest string

// The reasons.
const (
	Working    Rest = ""
	Metered    Rest = "metered"
	OnBattery  Rest = "battery"
	SharedLine Rest = "shared_line" // a donated laptop uses this uplink already
)

// Device is the machine that a lender runs on.
type Device interface {
	Rest(context.Context) Rest
	// Cost is that of its line.
	Cost() serve.Cost
	// Busy reports whether its member or their household is using the uplink. It answers at once.
	Busy() bool
	// Free is the free space on its disk.
	Free() int64
}

// Config is what a Lender is built from. Metrics may be nil.
type Config struct {
	Dir      string // belongs to the lender alone
	Offer    int64  // bytes of disk
	Device   Device
	Endpoint rpc.Endpoint
	Roster   roster.Source
	Presence presence.View
	Log      *slog.Logger
	Metrics  prometheus.Registerer
}

// Lending is how a lender stands.
type Lending struct {
	Offer  int64 `json:"offered_bytes"` // zero if it is switched off
	Held   int64 `json:"held_bytes"`
	Served int64 `json:"served_bytes"` // since the node started
	Rest   Rest  `json:"rest,omitempty"`
}

// Lender keeps spare copies on a member's device. It is a serve.Shelf, and is safe for concurrent use.
type Lender struct {
	cfg        Config
	replicator *transfer.Replicator
	store      atomic.Pointer[store.Store] // nil until there is something to keep
	brokers    brokers
	market     market // only Run uses it
	served     atomic.Int64
	news       chan struct{}
	doubts     chan block.Ref

	mu        sync.Mutex
	offer     int64
	rest      Rest
	loans     portfolio
	unsettled bool // the offer has changed, or lots have been taken, since it last found nothing to take
}

// New touches no disk.
func New(cfg Config) *Lender {
	l := &Lender{
		cfg: cfg, offer: cfg.Offer, loans: portfolio{}, unsettled: cfg.Offer > 0,
		market: market{swapped: clock.Now()},
		news:   make(chan struct{}, 1), doubts: make(chan block.Ref, 16),
	}
	l.replicator = transfer.New(transfer.Config{
		Endpoint: cfg.Endpoint, Roster: cfg.Roster, Presence: cfg.Presence, Day: roster.DefaultGeneration,
		Read: func(block.Ref) (block.Block, error) { return block.Block{}, block.ErrNotHeld },
	})
	cfg.Presence.Watch(func(identity.Key, bool) {
		if l.store.Load() != nil {
			wake.Signal(l.news)
		}
	})
	serve.DoubtMethod.Handle(cfg.Endpoint, func(_ context.Context, _ identity.Key, ref block.Ref) (struct{}, error) {
		l.doubt(ref)
		return struct{}{}, nil
	})
	metrics := promauto.With(cfg.Metrics)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keyroute_lent_pending", Help: "Steps that this device has yet to take to fill the disk that it lends.",
	}, func() float64 { return float64(l.Pending()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "keyroute_lent_held_bytes", Help: "Lent disk that is in use."},
		func() float64 { return float64(l.State().Held) })
	metrics.NewCounterFunc(prometheus.CounterOpts{Name: "keyroute_lent_served_bytes_total", Help: "Bytes read from it."},
		func() float64 { return float64(l.served.Load()) })
	return l
}

// SetOffer changes how much disk is lent. With zero, all that the lender keeps is deleted.
func (l *Lender) SetOffer(ctx context.Context, bytes int64) {
	rest := l.cfg.Device.Rest(ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.offer, l.rest, l.unsettled = bytes, rest, bytes > 0
	wake.Signal(l.news)
}

// State says how the lender stands.
func (l *Lender) State() Lending {
	state := Lending{Served: l.served.Load()}
	if held := l.Store(); held != nil {
		state.Held = held.Usage().Bytes
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	state.Offer, state.Rest = l.offer, l.rest
	return state
}

// Store is nil if the device has never lent.
func (l *Lender) Store() *store.Store { return l.store.Load() }

// Pending is zero once the lender has all that it means to keep, as far as that can be had now.
func (l *Lender) Pending() int {
	_, pending := l.replicator.Jobs(queue.Spares)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rest != Working {
		return 0
	}
	if l.unsettled {
		pending++
	}
	return pending
}

// Run works until ctx ends.
func (l *Lender) Run(ctx context.Context) error {
	l.replicator.Start()
	defer func() {
		l.replicator.Close()
		l.Withdraw(context.WithoutCancel(ctx))
		if held := l.Store(); held != nil {
			_ = held.Close() // it has nothing to write
		}
	}()
	for ctx.Err() == nil {
		l.round(ctx)
		wake.AfterOr(ctx, tick, l.news)
		// Many lids may close at once, and every lender hears of each.
		wake.After(ctx, rand.N(gather))
	}
	return nil
}

func (l *Lender) round(ctx context.Context) {
	offer := l.State().Offer
	held := l.open(offer)
	if held == nil {
		return
	}
	held.Recover()
	rest := l.cfg.Device.Rest(ctx)
	room := min(offer, held.Usage().Bytes+l.cfg.Device.Free()-ownersRoom)
	held.SetCapacity(max(room, 0))

	l.mu.Lock()
	l.rest = rest
	dropped := l.loans.shrink(room)
	l.mu.Unlock()
	l.update(dropped...)
	l.refillIfEmptied(held)
	for len(l.doubts) > 0 && wake.After(ctx, doubtGap) {
		l.check(<-l.doubts)
	}
	l.tellBrokers(ctx, rest == Working)
	if rest == Working && room > 0 {
		l.follow(ctx)
		l.shop(ctx, room)
	}
}

// open opens the store once there is an offer, or something left of an earlier one. What it holds is the loans.
func (l *Lender) open(offer int64) *store.Store {
	if held := l.Store(); held != nil {
		return held
	}
	if _, err := os.Stat(l.cfg.Dir); err != nil && offer == 0 {
		return nil
	}
	held, err := store.Open(store.Config{Dir: l.cfg.Dir, Expendable: true, Log: l.cfg.Log})
	if err != nil {
		l.cfg.Log.Warn("cannot open the disk that this device lends", "err", err)
		return nil
	}
	loans := portfolio{}
	for info, err := range held.All() {
		if err != nil {
			continue
		}
		if loans[info.Volume] == nil {
			loans[info.Volume] = &loan{Lot: spare.Lot{Volume: info.Volume}, hosts: l.hosts(info.Volume), ready: true}
		}
		loans[info.Volume].Bytes += store.Footprint(info.Size)
		loans[info.Volume].Sum += transfer.Hash(info)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.loans = loans
	l.store.Store(held)
	return held
}

// doubt has a block checked soon, if its volume is one of the loans.
func (l *Lender) doubt(ref block.Ref) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.loans[ref.Volume] == nil {
		return
	}
	select {
	case l.doubts <- ref:
	default: // another reader will
	}
}

// check replaces a block that a reader has found bad or missing, if it is.
func (l *Lender) check(ref block.Ref) {
	_, err := l.Store().Get(ref)
	lost := errors.Is(err, block.ErrDamaged) || errors.Is(err, block.ErrNotHeld)
	if lost && l.Store().Delete(ref) == nil {
		l.update(ref.Volume)
	}
}

// refillIfEmptied fetches all the loans again if the member has deleted their folder.
func (l *Lender) refillIfEmptied(held *store.Store) {
	if held.InSight() != nil || held.Usage().Bytes > 0 {
		return
	}
	var emptied []block.Volume
	l.mu.Lock()
	for v, lent := range l.loans {
		if lent.ready && lent.Bytes > 0 {
			lent.ready = false
			emptied = append(emptied, v)
		}
	}
	l.mu.Unlock()
	l.update(emptied...)
}

// hosts is a volume's required and spare hosts, as readers rank them.
func (l *Lender) hosts(v block.Volume) []identity.Key {
	return spare.HostsOf(l.cfg.Roster.Current(), v, nil)
}

// brokerOf is zero if all the hosts sleep. It is the volume's sponsor too, unless that sleeps.
func (l *Lender) brokerOf(hosts []identity.Key) identity.Key {
	return spare.Sponsor(slices.DeleteFunc(slices.Clone(hosts), l.cfg.Presence.Asleep))
}

// update has the replicator bring volumes up to date, or delete them if they are no longer loans.
func (l *Lender) update(volumes ...block.Volume) {
	for _, v := range volumes {
		need := queue.Need{Key: queue.KeyOf(queue.Spares, v), Rank: queue.Spare, Outdates: true}
		plan := func(ctx context.Context) queue.Plan { return l.plan(ctx, v) }
		l.replicator.Add(need, transfer.Work{Plan: plan, Store: l.keep})
	}
}

func (l *Lender) plan(ctx context.Context, v block.Volume) (plan queue.Plan) {
	l.mu.Lock()
	lent, rest := l.loans[v], l.rest
	l.mu.Unlock()
	hosts := l.hosts(v)
	var sponsor identity.Key
	if lent != nil {
		sponsor = l.brokerOf(hosts)
		if sponsor.IsZero() || rest != Working {
			return queue.Plan{Wait: followEvery}
		}
	}
	lacking, _, err := spare.Prune(ctx, l.cfg.Endpoint, l.Store(), v, sponsor)
	free := l.Store().Room(identity.Key{}).Free

	l.mu.Lock()
	defer l.mu.Unlock()
	if lent == nil {
		return queue.Plan{Failed: err != nil}
	}
	if err != nil { // its sponsor sleeps, and will be found to have another sum
		lent.Sum = 0
		return queue.Plan{}
	}
	lent.ready = lent.ready || len(lacking) == 0
	if len(lacking) > 0 && free < store.Footprint(int(lacking[0].Size)) {
		lent.Sum = 0 // its volume has grown, and it is fetched once another loan has made room
		return queue.Plan{}
	}
	sources := slices.DeleteFunc(hosts[:min(len(hosts), placement.Copies)], l.cfg.Presence.Asleep)
	for _, e := range lacking[:min(len(lacking), spare.PlanBlocks)] {
		plan.Wants = append(plan.Wants, e.Want(v, sources))
	}
	if len(sources) == 0 {
		return queue.Plan{Wait: followEvery}
	}
	return plan
}

func (l *Lender) keep(_ context.Context, _ identity.Key, b block.Block) error {
	member, err := spare.WriterOf(l.cfg.Roster.Current(), b)
	if err != nil {
		return err
	}
	held := l.shelf()
	if held == nil { // which ends the plan
		return block.ErrFull
	}
	return held.Put(b, member)
}

// shelf is the store while the lender works, and otherwise nil.
func (l *Lender) shelf() *store.Store {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rest != Working || l.offer == 0 {
		return nil
	}
	return l.Store()
}

// Has implements serve.Shelf.
func (l *Lender) Has(ref block.Ref, end int) bool {
	held := l.shelf()
	if held == nil {
		return false
	}
	has := held.Has(ref, end)
	if !has && serve.Lendable(ref.ID, end) { // a reader reports only bytes that are wrong
		l.doubt(ref)
	}
	return has
}

// ReadAt implements serve.Shelf.
func (l *Lender) ReadAt(ref block.Ref, p []byte, offset int) error {
	held := l.shelf()
	if held == nil {
		return block.ErrNotHeld
	}
	l.replicator.Disk.NoteRead()
	err := held.ReadAt(ref, p, offset)
	if err == nil {
		l.served.Add(int64(len(p)))
	}
	return err
}

// busyDelay sends every reader elsewhere, but for one who has no other source.
const busyDelay = 3 * time.Second

// Delay implements serve.Shelf.
func (l *Lender) Delay() time.Duration {
	held := l.shelf()
	switch {
	case held == nil:
		return 0
	case l.cfg.Device.Busy():
		return busyDelay
	}
	return held.Delay()
}
