package host

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// checkEvery is how often a partition's first seat compares notes with the others. It finds the
	// silent seats and missed writes that nothing else has. Each pair of hosts takes one call.
	checkEvery = 15 * time.Second
	// checkOverdue is when the other seats stop waiting for that, and check for themselves.
	checkOverdue = checkEvery * 3 / 2
	// emptySlowdown stretches both for a partition that has no records here, as most have in a small cooperative.
	emptySlowdown = 8
	// askSleepers: a host that is said to sleep is pinged at one check in this many.
	askSleepers = 4
	// recheckGap is the least time between checks.
	recheckGap = time.Second
	// standbys is how many candidates are kept up to date, so that a seat moves without a long copy. They
	// are chosen by rank, awake or not: replacing each one that sleeps would copy a partition at every lid.
	standbys = 4
	// epochsAtOnce is how many epochs are learnt from, or taught to, one host at once. In a small cooperative
	// a host with a new disk hears of 850 from each of the others, and each waits for a commit on a stack of its own.
	epochsAtOnce = 48
)

func (s *Server) handleChecks() {
	wire.Check.Handle(s.Endpoint, func(_ context.Context, from identity.Key, theirs wire.Claims) (wire.Claims, error) {
		s.peers.heard(from, theirs.Boot, theirs.Leaving)
		ours := s.claims(nil)
		for _, claim := range theirs.Claims {
			p := claim.News.Partition
			if p >= record.Partitions {
				continue
			}
			st := s.store.Status(p)
			if st.Known() && st.Config.Epoch == claim.News.Epoch {
				s.mu.Lock()
				s.duty(p).checked = time.Now()
				s.mu.Unlock()
				if st.Sum == claim.Sum {
					continue
				}
				s.catchUp(from, st, claim.Sum)
			}
			news := wire.News{Partition: p, Epoch: st.Config.Epoch, Chain: newer(st.State, claim.News.Epoch)}
			ours.Claims = append(ours.Claims, wire.Claim{News: news, Sum: st.Sum})
		}
		return ours, nil
	})

	wire.Suspect.Handle(s.Endpoint, func(_ context.Context, _ identity.Key, suspect identity.Key) (struct{}, error) {
		if host, ok := s.Roster.Current().Device(suspect); ok && host.IsHost() && suspect != s.self.Key {
			s.peers.doubt(suspect)
		}
		return struct{}{}, nil
	})

	wire.Inventory.Handle(s.Endpoint, func(context.Context, identity.Key, struct{}) (holdings []wire.Holding, _ error) {
		for _, p := range s.store.Partitions((*seat.State).Known) {
			st := s.store.Status(p)
			news := wire.News{Partition: p, Epoch: st.Config.Epoch, Chain: st.Chain}
			holdings = append(holdings, wire.Holding{News: news, Boot: s.self.Boot, Blank: st.Blank, Records: st.Sum.Count})
		}
		return holdings, nil
	})

	wire.Trail.Handle(s.Endpoint, s.trail)

	wire.Exchange.Handle(s.Endpoint, func(_ context.Context, _ identity.Key, news wire.News) (seat.Chain, error) {
		if news.Partition >= record.Partitions {
			return nil, errNotSeat
		}
		s.hear(news.Partition, news.Chain)
		return newer(s.store.Status(news.Partition).State, news.Epoch), nil
	})
}

func (s *Server) claims(partitions []uint16) wire.Claims {
	claims := wire.Claims{Boot: s.self.Boot, Leaving: s.leaving()}
	for _, p := range partitions {
		st := s.store.Status(p)
		claims.Claims = append(claims.Claims, wire.Claim{News: wire.News{Partition: p, Epoch: st.Config.Epoch}, Sum: st.Sum})
	}
	return claims
}

func (s *Server) ping(ctx context.Context, to identity.Key) { s.check(ctx, to, nil) }

// keepChecking starts with every partition, which tells the other seats that this host has restarted.
func (s *Server) keepChecking(ctx context.Context) {
	for due := s.held(); ; due = slices.DeleteFunc(s.held(), s.checkNotDue) {
		s.tasks.Go(func(ctx context.Context) { s.checkPartitions(ctx, due) })
		if !wake.After(ctx, recheckGap) || !wake.AfterOr(ctx, jitter(checkEvery), s.recheck) {
			return
		}
		s.retryDisk()
	}
}

// restsEmpty spares most partitions of a small cooperative the cost of assess.
func (s *Server) restsEmpty(p uint16) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.duty(p)
	return !d.announce && s.store.Status(p).Sum.Count == 0 && min(time.Since(d.checked), time.Since(d.began)) < checkEvery*emptySlowdown
}

func (s *Server) checkNotDue(p uint16) bool {
	if !s.leaving() && s.restsEmpty(p) {
		return true
	}
	o := s.assess(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.duty(p)
	gap, since := checkOverdue, min(time.Since(d.checked), time.Since(d.began))
	switch {
	case d.announce:
		d.announce = false
		return false
	case s.leaving() || o.turn == 0 && o.Sum.Count > 0:
		return false
	case o.turn == 0:
		gap = checkEvery * emptySlowdown
	case o.Sum.Count == 0:
		gap *= emptySlowdown
	}
	if since >= gap && o.turn == 0 {
		d.checked = time.Now()
	}
	return since < gap
}

// retryDisk finds out whether a disk that failed has recovered.
func (s *Server) retryDisk() {
	known := s.store.Partitions((*seat.State).Known)
	if s.store.Failure() == nil || len(known) == 0 {
		return
	}
	err := s.store.Update(known[0], func(tx *store.Tx) error {
		tx.SetState(tx.State())
		return nil
	})
	if err != nil {
		s.Log.Warn("the index cannot be written, so its seats are moving to other laptops", "error", err)
	}
}

// checkPartitions compares notes with the partitions' seats and standbys, and with any host that the
// ranking would rather see in a seat.
func (s *Server) checkPartitions(ctx context.Context, partitions []uint16) {
	shared := map[identity.Key][]uint16{}
	for _, p := range partitions {
		o := s.assess(p)
		keys := o.Config.Keys()
		if o.turn == 0 && o.Sum.Count > 0 {
			keys = append(keys, o.standbys()...)
		}
		for _, key := range keys {
			shared[key] = append(shared[key], p)
		}
		_, ideal := s.ranking.Hosts(p)
		for i, c := range o.candidates {
			if o.turn == 0 && (i < ideal || len(o.Config.Seats) < ideal) && shared[c.Key] == nil {
				shared[c.Key] = nil
			}
		}
	}
	delete(shared, s.self.Key)
	var group sync.WaitGroup
	for key, partitions := range shared {
		if b := s.peers.belief(key); b.hinted {
			if rand.N(askSleepers) == 0 { // there should be a hint when it wakes
				s.peers.doubt(key)
			}
			continue
		}
		group.Go(func() {
			defer time.AfterFunc(s.peers.patience(true)*2, func() { s.peers.doubt(key) }).Stop()
			s.check(ctx, key, partitions)
		})
	}
	group.Wait()
}

// standbys goes further down the ranking only if they all sleep.
func (o outlook) standbys() []identity.Key {
	keys := o.spares(1)
	n := 0
	for _, c := range o.candidates {
		if !o.Config.Has(c.Key) {
			if n++; n <= standbys && !slices.Contains(keys, c.Key) {
				keys = append(keys, c.Key)
			}
		}
	}
	return keys
}

func (s *Server) check(ctx context.Context, to identity.Key, partitions []uint16) {
	asked := time.Now()
	theirs, err := wire.Check.Call(ctx, s.Endpoint, rpc.Call{To: to, Class: pace.Index}, s.claims(partitions))
	if err != nil {
		s.followUp(to, partitions...)
		return
	}
	s.peers.timed(time.Since(asked))
	s.peers.heard(to, theirs.Boot, theirs.Leaving)
	var disputed []wire.Claim
	for _, claim := range theirs.Claims {
		p := claim.News.Partition
		if _, asked := slices.BinarySearch(partitions, p); !asked {
			continue
		}
		s.followUp(to, p)
		switch st := s.store.Status(p); {
		case claim.News.Epoch != st.Config.Epoch:
			disputed = append(disputed, claim)
		case claim.Sum != st.Sum:
			s.catchUp(to, st, claim.Sum)
		}
	}
	if len(disputed) > 0 {
		s.tasks.Go(func(ctx context.Context) { s.agreeOnEpochs(ctx, to, disputed) })
	}
}

// agreeOnEpochs learns the later epochs that a host claims, and teaches it the rest. Partitions with records go
// first. The others are shuffled, so that several hosts' news of them is not stored all in step.
func (s *Server) agreeOnEpochs(ctx context.Context, with identity.Key, claims []wire.Claim) {
	rand.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
	var group errgroup.Group
	group.SetLimit(epochsAtOnce)
	for _, stocked := range []bool{true, false} {
		for _, claim := range claims {
			p := claim.News.Partition
			if stocked != (claim.Sum.Count > 0 || s.store.Status(p).Sum.Count > 0) || ctx.Err() != nil {
				continue
			}
			group.Go(func() error {
				if st := s.store.Status(p); claim.News.Epoch > st.Config.Epoch {
					s.hear(p, claim.News.Chain)
				} else if claim.News.Epoch < st.Config.Epoch {
					s.teach(ctx, with, p, st.Chain)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // none fails
}

// catchUp merges a seat's records into this host's, in the background.
func (s *Server) catchUp(from identity.Key, st store.Status, theirs record.Sum) {
	if !st.Config.Has(from) || s.quotas.crowded.Load() && !st.Config.Has(s.self.Key) {
		return
	}
	p := st.Config.Partition
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.duty(p)
	if d.sources[from] || d.flow.explains(theirs.Ahead(st.Sum)) {
		return
	}
	d.sources[from] = true
	class, slots := pace.Copy, s.bulk
	if st.Holds(s.self) && theirs.Ahead(st.Sum) <= fewWrites { // a seat's few missed writes wait for no copy
		class, slots = pace.Live, s.mending
	}
	s.tasks.Go(func(ctx context.Context) {
		defer func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(d.sources, from)
		}()
		for _, slot := range []chan struct{}{d.catching, slots} {
			select {
			case slot <- struct{}{}:
				defer func() { <-slot }()
			case <-ctx.Done():
				return
			}
		}
		ctx, cancel := context.WithTimeout(ctx, copyTimeout)
		defer cancel()
		before := s.store.Status(p).Sum
		if err := s.pull(ctx, from, wire.Source{Partition: p, Epoch: st.Config.Epoch}, merge, class); err != nil {
			s.Log.Debug("catch-up failed", "partition", p, "error", err)
		}
		if s.store.Status(p).Sum != before && st.Holds(s.self) && s.assess(p).turn == 0 {
			wake.Signal(s.recheck) // pass it on
		}
	})
}
