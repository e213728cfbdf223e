// Package host is a laptop's part of the index. It answers gateways as a seat, and runs the host's other jobs:
// packages watch, reconfig, reconcile, halts, copies and chains.
package host

import (
	"context"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/index/chains"
	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/found"
	"keyroute.example/keyroute/internal/index/halts"
	"keyroute.example/keyroute/internal/index/listings"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/parcel"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// firstScrub leaves the disk to the catching up that follows a start.
const firstScrub = 2 * time.Minute

// Config configures the index on a node.
type Config = local.Config

// SeatStatus describes one seat that a host holds.
type SeatStatus struct {
	Partition  uint16         `json:"partition"`
	Epoch      uint64         `json:"epoch"`
	Seats      []identity.Key `json:"seats"`
	Serving    bool           `json:"serving"`
	Parked     bool           `json:"parked,omitempty"` // for the night; the seats are then its restart voters
	Generation uint64         `json:"generation"`
	Records    uint64         `json:"records"`
	Digest     string         `json:"digest"`
	Successor  uint16         `json:"successor,omitempty"` // its number, unless the seat is in the original index
}

// Server is a host's part of the index.
type Server struct {
	*local.Host
	copier     *copies.Copier
	verifier   *chains.Verifier
	seats      *seats
	refusals   *rate.Limiter
	rechecks   *lru.Cache[record.BucketID, *wake.Rounds]
	quotas     *quotas
	listings   *listings.Server
	promises   promises
	queues     *queues
	policies   *lru.Cache[record.BucketID, policy]
	spareBytes *rate.Limiter
	calls      *rate.Limiter // see hotCalls
	depot      *parcel.Depot
	heat       *lru.Cache[uint16, heat]

	reading, writing work
}

// New opens the store and registers the handlers.
func New(config Config) (*Server, error) {
	h, err := local.Open(config)
	if err != nil {
		return nil, err
	}
	s := &Server{Host: h, copier: copies.New(h), refusals: rate.NewLimiter(refusalsPerSecond, refusalsPerSecond), quotas: newQuotas()}
	s.promises.partitions = map[uint16]epochPromises{}
	s.queues = newQueues()
	s.policies, _ = lru.New[record.BucketID, policy](cachedPolicies) // fails only for a size below one
	s.rechecks, _ = lru.New[record.BucketID, *wake.Rounds](cachedPolicies)
	s.heat, _ = lru.New[uint16, heat](countedPartitions)
	s.spareBytes = rate.NewLimiter(spareBytesPerSecond, spareBytesPerSecond)
	s.calls = rate.NewLimiter(hotCalls, hotCalls)
	s.verifier = chains.New(h, s.copier)
	s.seats = serveSeats(h, s.copier, s.verifier)
	s.copier.Serve(s.verifier, s)
	s.verifier.Serve()
	s.depot = parcel.NewDepot(s.Endpoint, s.awakeSeats)
	s.handleGateways()
	s.handleUsage()
	found.Serve(s.Endpoint, s.Roster, s.Store)
	wire.Vouch.Handle(s.Endpoint, s.vouch)
	s.listings = s.handleListings()
	promauto.With(h.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keyroute_index_records", Help: "Records on this host, with tombstones and the copies of former seats.",
	}, func() float64 { return s.records(false) })
	promauto.With(h.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keyroute_index_former_records", Help: "Records on this host of partitions in which it has no seat.",
	}, func() float64 { return s.records(true) })
	return s, nil
}

// awakeSeats lists those of a partition that are not said to sleep.
func (s *Server) awakeSeats(p uint16) []identity.Key {
	if p >= record.Partitions || s.Removed() { // nobody takes a removed laptop's calls
		return nil
	}
	return slices.DeleteFunc(s.Store.Status(p).Config.Keys(), func(key identity.Key) bool { return s.BeliefOf(key).Hinted })
}

func (s *Server) records(onlyFormer bool) (count float64) {
	for _, p := range s.Store.Stocked() {
		if status := s.Store.Status(p); !onlyFormer || !status.Config.Has(s.Self.Key) {
			count += float64(status.Sum.Count)
		}
	}
	return count
}

// Run keeps the seats filled until ctx ends, then closes the store.
func (s *Server) Run(ctx context.Context) error {
	s.seats.start()
	s.Tasks.Go(s.copier.Run)
	s.Tasks.Go(s.listings.Run)
	s.Tasks.Go(s.verifier.Run)
	s.Tasks.Go(s.keepScrubbing)
	s.Tasks.Go(s.Store.CompleteHashes)
	for ctx.Err() == nil {
		select {
		case <-s.Store.Ailing():
			s.seats.reconsider()
		case <-ctx.Done():
		}
	}
	s.Tasks.Stop()
	return s.Store.Close()
}

// keepScrubbing reads the index file soon after the start, and then once in each generation.
func (s *Server) keepScrubbing(ctx context.Context) {
	for due := wake.After(ctx, local.Jitter(firstScrub)); due; due = s.AfterShare(ctx, 1, firstScrub) {
		if err := s.Store.Scrub(ctx); err != nil && ctx.Err() == nil {
			s.Log.Debug("the scrub of the index file ended early", "error", err)
		}
	}
}

// Handover gives this host's seats to others, before its lid closes or it retires. It fails if some have
// nowhere to go.
func (s *Server) Handover(ctx context.Context) error { return s.seats.scheduler.Handover(ctx) }

// Depart prepares for a clean stop, while Run goes on.
func (s *Server) Depart() {
	defer s.Store.Hurry()()
	s.seats.observer.StoreSpells()
}

// Stranded counts the partitions that this host knows to rest on removed laptops.
func (s *Server) Stranded() int { return s.seats.visitor.Stranded() }

// Reseating counts the partitions that lack a seat after a restart, a loss or a removal, until a change that is due.
func (s *Server) Reseating() int { return s.seats.reporter.Reseating() }

// Halts says why partitions cannot go on.
func (s *Server) Halts() halts.Report { return s.seats.reporter.Report() }

// Woke tells the host that its laptop has just come out of a sleep.
func (s *Server) Woke() { s.seats.woke() }

// SetCrowded says whether the host has all but used up the space that it offers. It then gives up its seats
// where others can take them, stops being a standby, and takes from gateways no record that needs more room.
func (s *Server) SetCrowded(crowded bool) {
	if s.Crowded.Swap(crowded) != crowded {
		s.seats.reconsider()
	}
}

// SetSick says whether the host's disk is failing. It then gives up its seats, and refuses requests at once.
func (s *Server) SetSick(sick bool) {
	if s.Sick.Swap(sick) != sick {
		s.seats.reconsider()
	}
}

// Seats lists the seats that this host holds.
func (s *Server) Seats() []SeatStatus {
	var seats []SeatStatus
	for _, p := range s.Held() {
		if status, held := s.SeatIn(p); held {
			seats = append(seats, status)
		}
	}
	return seats
}

// SeatIn describes this host's seat in one partition, if it has one.
func (s *Server) SeatIn(p uint16) (status SeatStatus, held bool) {
	st := s.Store.Status(p)
	if !st.Config.Has(s.Self.Key) {
		return SeatStatus{}, false
	}
	return SeatStatus{
		Partition: p, Epoch: st.Config.Epoch, Seats: st.Config.Keys(), Serving: st.Writable(s.Self), Parked: st.Config.Parked(),
		Generation: st.Config.Generation, Records: st.Sum.Count, Digest: st.Sum.String(), Successor: s.Index().Number,
	}, true
}
