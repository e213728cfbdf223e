package moves

// A removed laptop answers, but may call nobody. So it cannot propose, feed a standby, or bring a parked partition to
// its wardens. If an epoch rests on such laptops, nobody else need even know of it. Every host therefore asks them.
// A ranked host that hears of a stranded epoch becomes its steward: it copies the records, and proposes without a seat.

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A removed laptop is asked at doubling intervals from firstVisit. They end at visitGap for each host, as all hosts
	// ask and most such laptops never answer again, but within leastVisit and lastVisit.
	firstVisit, visitGap  = 2 * time.Second, 10 * time.Second
	leastVisit, lastVisit = 30 * time.Second, time.Hour
)

// visits is what this host knows of the removed laptops. The zero value is ready.
type visits struct {
	mu sync.Mutex
	to map[identity.Key]*visit
}

type visit struct {
	again  chan struct{} // it should be asked soon
	claims []wire.Claim  // as it last answered, of the partitions that rank this host
}

func (s *Mover) handleStranded() {
	wire.Stranded.Handle(s.Endpoint, func(context.Context, identity.Key, struct{}) (wire.Claims, error) {
		var partitions []uint16
		if s.Removed() {
			partitions = slices.DeleteFunc(s.Store.Partitions((*seat.State).Known), func(p uint16) bool {
				st := s.Store.Status(p)
				return !st.Config.Carries(st.Sum) && !(st.Config.Has(s.Self.Key) && s.Ranking.Stranded(st.Config))
			})
		}
		return s.claims(partitions), nil
	})
}

// followRemovals has every removed laptop asked soon after a removal, which may strand the epochs of the others, or
// after this host has slept.
func (s *Mover) followRemovals(slept bool) {
	removed := s.Roster.Current().Removed()
	s.visits.mu.Lock()
	defer s.visits.mu.Unlock()
	if s.visits.to == nil {
		s.visits.to = map[identity.Key]*visit{}
	}
	if !slept && !slices.ContainsFunc(removed, func(laptop roster.Device) bool { return s.visits.to[laptop.Key] == nil }) {
		return
	}
	for _, laptop := range removed {
		if v := s.visits.to[laptop.Key]; v != nil {
			wake.Signal(v.again)
			continue
		}
		v := &visit{again: make(chan struct{}, 1)}
		s.visits.to[laptop.Key] = v
		s.Tasks.Go(func(ctx context.Context) { s.keepVisiting(ctx, laptop.Key, v) })
	}
}

// visitSoon follows word that a laptop, if it is a removed one, has something to hand over.
func (s *Mover) visitSoon(laptop identity.Key) {
	s.visits.mu.Lock()
	defer s.visits.mu.Unlock()
	if v := s.visits.to[laptop]; v != nil {
		wake.Signal(v.again)
	}
}

// keepVisiting ends when the laptop is no longer among the removed.
func (s *Mover) keepVisiting(ctx context.Context, laptop identity.Key, v *visit) {
	for pause := time.Duration(0); ctx.Err() == nil; {
		s.Paused(ctx)
		s.visits.mu.Lock()
		view := s.Roster.Current()
		if !slices.ContainsFunc(view.Removed(), func(d roster.Device) bool { return d.Key == laptop }) {
			delete(s.visits.to, laptop)
			s.visits.mu.Unlock()
			return
		}
		s.visits.mu.Unlock()
		if !s.Removed() {
			s.visit(ctx, laptop, v)
		}
		most := min(max(visitGap*time.Duration(len(view.Hosts())), leastVisit), lastVisit)
		pause = budget.Backoff{First: firstVisit, Max: most}.Next(pause)
		wake.After(ctx, firstVisit/2)
		wait, began := local.Jitter(pause), time.Now()
		if wake.AfterOr(ctx, wait, v.again); time.Since(began) < wait {
			pause = 0
		}
	}
}

// visit asks a removed laptop what rests on it, and takes that on. Partitions with records go first.
func (s *Mover) visit(ctx context.Context, laptop identity.Key, v *visit) {
	limited, cancel := context.WithTimeout(ctx, local.CheckEvery)
	defer cancel()
	theirs, err := wire.Stranded.Call(limited, s.Endpoint, rpc.Call{To: laptop, Class: pace.Index}, struct{}{})
	if err != nil || len(theirs.Claims) > record.Partitions {
		return
	}
	s.Peers.Claimed(laptop, theirs)
	claims := slices.DeleteFunc(theirs.Claims, func(c wire.Claim) bool {
		return c.News.Partition >= record.Partitions || s.outlived(c) || !s.Ranking.Of(c.News.Partition).Has(s.Self.Key)
	})
	rand.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
	s.visits.mu.Lock()
	v.claims = claims
	s.visits.mu.Unlock()
	var group errgroup.Group
	group.SetLimit(epochsAtOnce)
	for _, stocked := range []bool{true, false} {
		for _, claim := range claims {
			if stocked == (claim.Sum.Count > 0) && ctx.Err() == nil {
				group.Go(func() error { s.takeOn(ctx, laptop, claim); return nil })
			}
		}
	}
	_ = group.Wait() // none fails
}

func (s *Mover) outlived(c wire.Claim) bool {
	return s.Store.Status(c.News.Partition).Config.Epoch > c.News.Epoch
}

// takeOn learns the epoch that a removed laptop claims, and does for it what the laptop cannot.
func (s *Mover) takeOn(ctx context.Context, laptop identity.Key, claim wire.Claim) {
	p := claim.News.Partition
	// The ranking is heard first. The laptop may be far behind, or have been removed for signing chains of its own.
	if !s.tends(p) {
		s.verifier.Refresh(ctx, p)
	}
	if st := s.Store.Status(p); st.Config.Epoch < claim.News.Epoch {
		s.verifier.Teach(ctx, laptop, p, st.Chain)
	} else if !st.Known() {
		_ = s.verifier.Learn(p, nil) // if the disk fails, the next visit tries again
	}
	st := s.Store.Status(p)
	if !st.Known() || st.Config.Epoch != claim.News.Epoch {
		return
	}
	if s.Ranking.Stranded(st.Config) {
		s.lookAt(p, func(d *duty) {
			if d.epoch == claim.News.Epoch {
				d.steward, d.stocked = true, d.stocked || claim.Sum.Count > 0
			}
		})
	}
	if st.Sum != claim.Sum && (st.Config.Has(s.Self.Key) || slices.Contains(s.assess(p).spares(standbys), s.Self.Key)) {
		s.copier.InUse(p)
		s.copier.CatchUp(laptop, st, claim.Sum, func() { s.Adopted(p, false) })
	}
}

// takeWord has a removed laptop believe a proposer's chain that gives it a seat. It may have missed that epoch, can hold
// no hearing, and may be needed for a quorum. It has no rank, so its belief sways nobody. But it keeps to a stranded
// epoch whose records it holds, which a forged chain would leave without a quorum.
func (s *Mover) takeWord(from identity.Key, news wire.News) error {
	if len(news.Chain) == 0 || news.Partition >= record.Partitions || !s.Removed() {
		return nil
	}
	known, link := s.Store.Status(news.Partition), news.Chain[len(news.Chain)-1]
	needed := known.Config.Epoch > 0 && known.Holds(s.Self) && s.Ranking.Stranded(known.Config)
	if needed || link.Config.Epoch <= known.Config.Epoch || link.Recovery() || !link.Config.Has(s.Self.Key) ||
		news.Chain.Verify(s.Ranking.Trust(news.Partition), known.Chain) != nil || !s.Ranking.MayPropose(link.Config, from) {
		return nil
	}
	return s.verifier.Adopt(news.Partition, news.Chain)
}

// tends reports whether this host is a seat or a steward of the partition.
func (s *Mover) tends(p uint16) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.holds(p) || s.stewards(p)
}

// stewards needs s.mu.
func (s *Mover) stewards(p uint16) bool { return s.duties[p] != nil && s.duty(p).steward }

// Stranded counts the partitions that this host knows to rest on removed laptops, which must keep running meanwhile.
// Any in which one still has a seat does, as the other seats may need its disk after a restart.
func (s *Mover) Stranded() int {
	partitions := map[uint16]bool{}
	runsRemoved := func(key identity.Key) bool {
		if s.Ranking.Admitted(key) {
			return false
		}
		_, laptop := roster.Laptop(s.Roster.Current(), key)
		return laptop && !s.BeliefOf(key).Absent()
	}
	for _, p := range s.Held() {
		// A host that can store nothing does not keep up with the epochs.
		if c := s.Store.Status(p).Config; !c.Parked() && slices.ContainsFunc(c.Keys(), runsRemoved) && !s.Ailing() {
			partitions[p] = true
		}
	}
	s.visits.mu.Lock()
	defer s.visits.mu.Unlock()
	for _, v := range s.visits.to {
		for _, claim := range v.claims {
			if !s.outlived(claim) {
				partitions[claim.News.Partition] = true
			}
		}
	}
	return len(partitions)
}
