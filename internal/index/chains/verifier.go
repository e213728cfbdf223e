// Package chains decides which epochs a host believes, and keeps the ranked hosts informed of them.
package chains

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// tellsAtOnce is how many of one host's batches are heard at once, as each epoch in them takes a goroutine.
	tellsAtOnce = 2
	// consideredAtOnce is enough hearings to use all the calls that a jury allows.
	consideredAtOnce = 8
)

// Seats is what a Verifier needs of the code that changes seats.
type Seats interface {
	// Adopted says that the host has stored an epoch. If idle, the host has a seat in it that does not serve.
	Adopted(p uint16, idle bool)
	// LookAt says that the host may now be able to end the partition's epoch.
	LookAt(p uint16)
	// Outrun starts to end an epoch, because a rival branch has as high a number.
	Outrun(own seat.Config) error
}

// Verifier is safe for concurrent use.
type Verifier struct {
	host        *local.Host
	copier      *copies.Copier
	seats       Seats
	comparison  comparison
	hearings    singleflight.Group
	considering *semaphore.Weighted

	mu      sync.Mutex
	trails  [record.Partitions]seat.Chain  // see package jury
	telling map[identity.Key]chan struct{} // a slot for each of a host's batches of news
}

// New makes a Verifier, which does nothing before Found.
func New(h *local.Host, copier *copies.Copier) *Verifier {
	return &Verifier{
		host: h, copier: copier, considering: semaphore.NewWeighted(consideredAtOnce),
		telling: map[identity.Key]chan struct{}{},
	}
}

// Found notes the partitions whose epoch 0 names this host, unless it knows a later one.
func (s *Verifier) Found(seats Seats) {
	s.seats = seats
	s.loadComparison() // before a new file holds any partition; if it fails, compareRescues tries again
	var group sync.WaitGroup
	for p := range uint16(record.Partitions) {
		if (s.host.Founds == nil || s.host.Founds(p)) && !s.host.Store.Status(p).Known() && s.host.Ranking.Founding(p).Has(s.host.Self.Key) {
			group.Go(func() { _ = s.Learn(p, nil) }) // if the disk fails, the other founders will tell it
		}
	}
	group.Wait()
}

// Serve registers the handlers.
func (s *Verifier) Serve() {
	wire.Inventory.Handle(s.host.Endpoint, func(context.Context, identity.Key, struct{}) (holdings []wire.Holding, _ error) {
		for _, p := range s.host.Store.Partitions((*seat.State).Known) {
			st := s.host.Store.Status(p)
			news := wire.News{Partition: p, Epoch: st.Config.Epoch, Chain: st.Chain}
			holding := wire.Holding{
				News: news, Boot: s.host.Self.Boot, Earlier: s.host.Store.Lineage(), Blank: st.Blank, Sum: st.Sum,
				Uncompared: !s.MayEnd(st.State),
			}
			if st.Accepted != nil {
				holding.Accepted = &st.Accepted.Link.Config
			}
			holdings = append(holdings, holding)
		}
		return holdings, nil
	})

	wire.Ailing.Handle(s.host.Endpoint, func(context.Context, identity.Key, struct{}) (bool, error) { return s.host.Ailing(), nil })
	wire.Trail.Handle(s.host.Endpoint, s.trail)
	wire.PastRescues.Handle(s.host.Endpoint, s.tellRescues)

	wire.Exchange.Handle(s.host.Endpoint, func(_ context.Context, _ identity.Key, news wire.News) (seat.Chain, error) {
		if news.Partition >= record.Partitions {
			return nil, local.ErrNotSeat
		}
		s.Hear(news.Partition, news.Chain)
		return local.Newer(s.host.Store.Status(news.Partition).State, news.Epoch), nil
	})

	s.handleNews()
}

// Run keeps the ranked hosts informed until ctx ends.
func (s *Verifier) Run(ctx context.Context) {
	s.host.Tasks.Go(s.acquit)
	s.host.Tasks.Go(s.regain)
	s.host.Tasks.Go(s.compareRescues)
	for wake.After(ctx, local.Jitter(local.CheckEvery)) {
		s.host.Paused(ctx)
		s.brief(ctx, true)
		s.host.Tasks.Go(func(ctx context.Context) { s.brief(ctx, false) })
	}
}

func (s *Verifier) handleNews() {
	wire.Tell.Handle(s.host.Endpoint, func(ctx context.Context, from identity.Key, batch []wire.News) (none struct{}, _ error) {
		if len(batch) > wire.MaxTold {
			return none, rpc.ErrTooLarge
		}
		s.mu.Lock()
		if s.telling[from] == nil {
			s.telling[from] = make(chan struct{}, tellsAtOnce)
		}
		telling := s.telling[from]
		s.mu.Unlock()
		select {
		case telling <- struct{}{}:
			defer func() { <-telling }()
		case <-ctx.Done():
			return none, ctx.Err()
		}
		var group sync.WaitGroup
		for _, news := range batch {
			group.Go(func() { s.Hear(news.Partition, news.Chain) })
		}
		group.Wait()
		return none, nil
	})
}

// Teach tells a host of an epoch. If that fails, the next check or gateway will.
func (s *Verifier) Teach(ctx context.Context, to identity.Key, p uint16, chain seat.Chain) {
	news := wire.News{Partition: p, Epoch: chain.Epoch(), Chain: chain}
	if later, err := local.Call(ctx, s.host, wire.Exchange, rpc.Call{To: to, Class: pace.Index}, news); err == nil {
		s.Hear(p, later)
	}
}

// Hear learns from a chain that came unasked.
func (s *Verifier) Hear(p uint16, chain seat.Chain) {
	if len(chain) == 0 {
		return
	}
	if err := s.Learn(p, chain); err != nil {
		s.host.Log.Debug("epoch not learnt", "partition", p, "error", err)
	}
}
