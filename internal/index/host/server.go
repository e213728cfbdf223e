// Package host is a laptop's part of the index: it answers as a seat, and keeps its partitions' seats filled.
package host

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	defaultGeneration = 24 * time.Hour
	// keptReceipts covers the changes that a host takes part in at once.
	keptReceipts = 256
)

// Config configures the index on a node.
type Config struct {
	Dir        string // a Server's own directory
	Endpoint   rpc.Endpoint
	Roster     roster.Source
	Presence   presence.View // nil means no hints
	Secret     identity.Secret
	Generation time.Duration // awake time between generations; zero means a day
	Log        *slog.Logger
	Metrics    prometheus.Registerer

	// For simulations.
	Founds       func(partition uint16) bool // nil founds them all
	BeforeCommit func() error                // see store.Config
}

// SeatStatus describes one seat that a host holds.
type SeatStatus struct {
	Partition  uint16         `json:"partition"`
	Epoch      uint64         `json:"epoch"`
	Seats      []identity.Key `json:"seats"`
	Serving    bool           `json:"serving"`
	Generation uint64         `json:"generation"`
	Records    uint64         `json:"records"`
	Digest     string         `json:"digest"`
}

// Server is a host's part of the index.
type Server struct {
	Config
	self    seat.Seat
	started time.Time
	runs    []seat.Seat
	store   *store.Store
	ranking *ranking.Ranking
	peers   *peers
	tasks   *tasks

	concerns concerns
	court    jury.Court
	hearings singleflight.Group

	leaveUntil atomic.Pointer[time.Time]
	lookAtAll  atomic.Bool
	wake       chan struct{} // something may call for a change
	recheck    chan struct{} // the other seats should hear from this host soon
	bulk       chan struct{} // a slot for each background copy
	mending    chan struct{} // and for each seat that fetches a few writes
	storing    chan struct{} // held to commit a large batch
	refusals   *rate.Limiter
	quotas     *quotas
	receipts   *lru.Cache[seat.Holding, identity.Signature]

	mu        sync.Mutex
	duties    map[uint16]*duty
	looks     map[uint16]time.Time             // when the scheduler next needs to look at a partition
	untold    map[identity.Key][]wire.News     // see tell
	unsettled map[identity.Key]map[uint16]bool // see followUp
	owed      map[uint16]bool                  // see owe
	trails    [record.Partitions]seat.Chain    // see package jury

	moves, copied prometheus.Counter
	epochs        *prometheus.CounterVec
}

// New opens the store and registers the handlers.
func New(config Config) (*Server, error) {
	config.Generation = cmp.Or(config.Generation, defaultGeneration)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	self := seat.Seat{Key: config.Secret.Key(), Boot: seat.Boot(rand.Uint64() | 1)}
	db, err := store.Open(store.Config{Dir: config.Dir, Boot: self.Boot, Log: config.Log, BeforeCommit: config.BeforeCommit})
	if err != nil {
		return nil, err
	}
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{Name: "keyroute_index_" + name, Help: help})
	}
	s := &Server{
		Config: config, self: self, started: time.Now(), store: db, ranking: ranking.New(config.Roster), tasks: newTasks(),
		wake: make(chan struct{}, 1), recheck: make(chan struct{}, 1), storing: make(chan struct{}, 1), bulk: make(chan struct{}, maxBulkCopies),
		mending:  make(chan struct{}, maxBulkCopies),
		refusals: rate.NewLimiter(refusalsPerSecond, refusalsPerSecond), duties: map[uint16]*duty{}, looks: map[uint16]time.Time{},
		untold: map[identity.Key][]wire.News{}, unsettled: map[identity.Key]map[uint16]bool{},

		owed: map[uint16]bool{}, quotas: newQuotas(),
		moves: counter("seat_moves_total", "Seats that this host has moved from one host to another."),
		epochs: promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "keyroute_index_epochs_total", Help: "Epochs that this host has begun.",
		}, []string{"reason"}),
		copied: counter("catchup_bytes_total", "Bytes that this host has read from other seats."),
	}
	s.court = jury.NewCourt(config.Endpoint, s.ranking, config.Presence)
	s.receipts, _ = lru.New[seat.Holding, identity.Signature](keptReceipts) // only a size of zero fails
	for _, boot := range db.Boots() {
		s.runs = append(s.runs, seat.Seat{Key: self.Key, Boot: boot})
	}
	if err := s.found(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	s.peers = newPeers(s)
	config.Roster.Watch(func(roster.View) { s.poke() })
	s.handleGateways()
	s.handleSteps()
	s.handleNews()
	s.handleCopies()
	s.handleChecks()
	s.handleSalvage()
	s.handleUsage()
	return s, nil
}

// found notes the partitions whose epoch 0 names this host, unless it knows a later one.
func (s *Server) found() error {
	var group errgroup.Group
	for p := range uint16(record.Partitions) {
		if (s.Founds == nil || s.Founds(p)) && !s.store.Status(p).Known() && s.ranking.Founding(p).Has(s.self.Key) {
			group.Go(func() error { return s.learn(p, nil) })
		}
	}
	return group.Wait()
}

// Run keeps the seats filled until ctx ends, then closes the store.
func (s *Server) Run(ctx context.Context) error {
	s.tasks.Go(s.keepChecking)
	s.tasks.Go(s.keepSeats)
	s.tasks.Go(s.keepFaith)
	<-ctx.Done()
	s.tasks.stop()
	return s.store.Close()
}

// Seats lists the seats that this host holds.
func (s *Server) Seats() []SeatStatus {
	var seats []SeatStatus
	for _, p := range s.held() {
		if st := s.store.Status(p); st.Config.Has(s.self.Key) {
			seats = append(seats, SeatStatus{
				Partition: p, Epoch: st.Config.Epoch, Seats: st.Config.Keys(), Serving: st.Writable(s.self),
				Generation: st.Config.Generation, Records: st.Sum.Count, Digest: st.Sum.String(),
			})
		}
	}
	return seats
}

// held lists the partitions whose epoch names this host.
func (s *Server) held() []uint16 {
	return s.store.Partitions(func(state *seat.State) bool { return state.Config.Has(s.self.Key) })
}

func (s *Server) leaving() bool {
	until := s.leaveUntil.Load()
	return until != nil && time.Now().Before(*until) || s.store.Failure() != nil || s.quotas.crowded.Load()
}

// newer returns the state's chain if it proves a later epoch than the given one.
func newer(state seat.State, epoch uint64) seat.Chain {
	if state.Config.Epoch > epoch {
		return state.Chain
	}
	return nil
}

// tasks are the goroutines that must end before the store closes.
type tasks struct {
	ctx    context.Context
	cancel context.CancelFunc
	mu     sync.Mutex
	group  sync.WaitGroup
}

func newTasks() *tasks {
	t := &tasks{}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Go does nothing after stop.
func (t *tasks) Go(run func(context.Context)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() == nil {
		t.group.Go(func() { run(t.ctx) })
	}
}

func (t *tasks) stop() {
	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	t.group.Wait()
}
