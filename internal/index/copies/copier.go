// Package copies brings records to the seats and standbys that lack them. It sets aside those that a host has and the
// seats lack.
package copies

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/quota"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// Epochs is how a Copier passes on the chains that it meets.
type Epochs interface {
	Refresh(ctx context.Context, p uint16)
	Hear(p uint16, chain seat.Chain)
	Teach(ctx context.Context, to identity.Key, p uint16, chain seat.Chain)
}

// Rules are those by which a seat takes writes.
type Rules interface {
	// Diverges says that another seat has a record which the others disown, and so will never have their digest in this epoch.
	Diverges(epoch wire.Source)
	// KeepsOut reports whether the seat must not make another seat's item its current record.
	KeepsOut(tx *store.Tx, item record.Item) bool
}

// Copier is safe for concurrent use.
type Copier struct {
	host      *local.Host
	epochs    Epochs
	rules     Rules
	bulk      chan struct{}    // a slot for each background copy
	mending   chan struct{}    // and for each seat that fetches writes that it missed
	striping  chan struct{}    // and for each stripe
	verifying chan struct{}    // and for each large batch whose signatures are being checked
	credits   quota.Allowances // by a source's keeper; see limit
	copied    prometheus.Counter
	following [record.Partitions]atomic.Bool   // see keepUp
	disputed  [record.Partitions]atomic.Bool   // a record here has held a collection up
	swept     [record.Partitions]atomic.Uint64 // the generation in which spent records were last dropped
	deleted   sync.Map                         // the buckets that are due a sweep of their own

	mu        sync.Mutex
	lanes     map[uint16]*lane
	countedOn [record.Partitions]time.Time // when InUse was last called
	used      map[uint16]bool              // since idle time was last counted
	left      map[uint16]passedOn          // by shelf
}

// lane orders the copies of one partition. Copier.mu guards it.
type lane struct {
	flow     flow
	catching chan struct{}         // held by the one catch-up that may take a bulk slot
	copying  chan struct{}         // held by the one pull that may run
	giveWay  context.CancelFunc    // ends that pull, if it is a catch-up
	sources  map[identity.Key]bool // of the catch-ups that are running or waiting
}

// New makes a Copier, which does nothing before Serve.
func New(h *local.Host) *Copier {
	return &Copier{
		host: h, bulk: make(chan struct{}, maxBulkCopies), mending: make(chan struct{}, maxBulkCopies),
		striping: make(chan struct{}, maxStripes), verifying: make(chan struct{}, max(runtime.GOMAXPROCS(0)-1, 1)),
		lanes: map[uint16]*lane{}, used: map[uint16]bool{}, left: map[uint16]passedOn{},
		copied: h.Counter("catchup_bytes_total", "Bytes that this host has read from other seats."),
	}
}

// Serve registers the handlers.
func (s *Copier) Serve(epochs Epochs, rules Rules) {
	s.epochs, s.rules = epochs, rules
	s.handleCopies()
	s.handleAny()
	wire.Leave.Handle(s.host.Endpoint, s.inherit)
}

// Run drops what has been kept for long enough, until ctx ends.
func (s *Copier) Run(ctx context.Context) {
	s.host.Tasks.Go(s.keepSweeping)
	s.keepExpiring(ctx)
}

// lane needs s.mu.
func (s *Copier) lane(p uint16) *lane {
	if s.lanes[p] == nil {
		s.lanes[p] = &lane{catching: make(chan struct{}, 1), copying: make(chan struct{}, 1), sources: map[identity.Key]bool{}}
	}
	return s.lanes[p]
}

// CatchUp merges a seat's records into this host's, in the background. It calls gained if that brought any.
// While the partition is parked, it takes a parked replica's records instead.
func (s *Copier) CatchUp(from identity.Key, st store.Status, theirs record.Sum, gained func()) {
	mode, wanted := Merge, st.Config.Has(from) && (!s.host.Crowded.Load() || st.Config.Has(s.host.Self.Key))
	if st.Config.Parked() {
		mode, wanted = Mirror, st.Config.Carries(theirs) && (!s.host.Crowded.Load() || st.Config.Has(s.host.Self.Key))
	}
	if !wanted {
		return
	}
	p := st.Config.Partition
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.lane(p)
	if l.sources[from] || l.flow.explains(theirs.Ahead(st.Sum)) {
		return
	}
	l.sources[from] = true
	class, slots := pace.Copy, s.bulk
	if mode == Mirror || st.Holds(s.host.Self) { // a seat's missed writes wait for no copy
		class, slots = pace.Live, s.mending
	}
	s.host.Tasks.Go(func(ctx context.Context) {
		defer func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(l.sources, from)
		}()
		for _, slot := range []chan struct{}{l.catching, slots} {
			select {
			case slot <- struct{}{}:
				defer func() { <-slot }()
			case <-ctx.Done():
				return
			}
		}
		before := s.host.Store.Status(p).Sum
		err := s.puller(from, wire.Source{Partition: p, Epoch: st.Config.Epoch}, mode, class).catchUp(ctx)
		if err != nil {
			s.host.Log.Debug("catch-up failed", "partition", p, "error", err)
		}
		if s.host.Store.Status(p).Sum != before {
			gained()
			s.keepUp(st, gained)
		}
	})
}
