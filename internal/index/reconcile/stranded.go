package reconcile

// A removed laptop answers, but may call nobody. So it cannot propose, feed a standby, or bring a parked partition to
// its restart voters. If an epoch rests on such laptops, nobody else need even know of it. Every host therefore asks them.
// A ranked host that hears of a stranded epoch becomes its outside proposer: it copies the records, and proposes without a seat.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/chains"
	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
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
	// outsideProposers is how many candidates copy a removed laptop's records before any change asks them to.
	outsideProposers = 4
)

// Visitor is safe for concurrent use.
type Visitor struct {
	host     *local.Host
	copier   *copies.Copier
	verifier *chains.Verifier
	observer *outlook.Observer
	checker  *Checker

	mu     sync.Mutex
	visits map[identity.Key]*visit // to the removed laptops
}

// NewVisitor makes the Visitor of the checker's host, which does nothing before Serve.
func NewVisitor(checker *Checker) *Visitor {
	return &Visitor{
		host: checker.host, copier: checker.copier, verifier: checker.verifier, observer: checker.observer, checker: checker,
		visits: map[identity.Key]*visit{},
	}
}

type visit struct {
	again  chan struct{} // it should be asked soon
	claims []wire.Claim  // as it last answered, of the partitions that rank this host
}

// Serve registers the handlers.
func (s *Visitor) Serve() {
	wire.Stranded.Handle(s.host.Endpoint, func(context.Context, identity.Key, struct{}) (wire.Claims, error) {
		var partitions []uint16
		if s.host.Removed() {
			partitions = slices.DeleteFunc(s.host.Store.Partitions((*seat.State).Known), func(p uint16) bool {
				return !s.claims(s.host.Store.Status(p))
			})
		}
		return s.checker.claims(partitions), nil
	})

	wire.Suspect.Handle(s.host.Endpoint, func(_ context.Context, _ identity.Key, suspect identity.Key) (struct{}, error) {
		if _, ok := roster.Laptop(s.host.Roster.Current(), suspect); ok && suspect != s.host.Self.Key {
			s.host.Peers.Ping(suspect)
			s.visitSoon(suspect)
		}
		return struct{}{}, nil
	})
}

// claims reports whether a removed laptop tells the partition's ranked hosts that it rests here.
func (s *Visitor) claims(st store.Status) bool {
	return st.Config.Carries(st.Sum) || st.Config.Has(s.host.Self.Key) && s.host.Ranking.Stranded(st.Config)
}

// Witnesses lists the hosts that would know if a partition still needed this laptop, which has been removed. It is empty if
// the partition cannot need it.
func (s *Visitor) Witnesses(p uint16) []identity.Key {
	switch st := s.host.Store.Status(p); {
	case s.claims(st):
		return s.host.Ranking.Of(p).Hosts
	case st.Config.Has(s.host.Self.Key) && !st.Config.Parked():
		return st.Config.Keys()
	}
	return nil
}

// Start has removed laptops visited until the host stops.
func (s *Visitor) Start() {
	s.host.Roster.Watch(func(roster.View) { s.followRemovals(false) })
	s.followRemovals(false)
}

// Woke has them all visited soon.
func (s *Visitor) Woke() { s.followRemovals(true) }

// followRemovals has every removed laptop asked soon after a removal, which may strand the epochs of the others, or
// after this host has slept.
func (s *Visitor) followRemovals(slept bool) {
	removed := s.host.Roster.Current().Removed()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slept && !slices.ContainsFunc(removed, func(laptop roster.Device) bool { return s.visits[laptop.Key] == nil }) {
		return
	}
	for _, laptop := range removed {
		if v := s.visits[laptop.Key]; v != nil {
			wake.Signal(v.again)
			continue
		}
		v := &visit{again: make(chan struct{}, 1)}
		s.visits[laptop.Key] = v
		s.host.Tasks.Go(func(ctx context.Context) { s.keepVisiting(ctx, laptop.Key, v) })
	}
}

// visitSoon follows word that a laptop, if it is a removed one, has something to hand over.
func (s *Visitor) visitSoon(laptop identity.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.visits[laptop]; v != nil {
		wake.Signal(v.again)
	}
}

// keepVisiting ends when the laptop is no longer among the removed.
func (s *Visitor) keepVisiting(ctx context.Context, laptop identity.Key, v *visit) {
	for pause := time.Duration(0); ctx.Err() == nil; {
		s.host.Paused(ctx)
		s.mu.Lock()
		view := s.host.Roster.Current()
		if !slices.ContainsFunc(view.Removed(), func(d roster.Device) bool { return d.Key == laptop }) {
			delete(s.visits, laptop)
			s.mu.Unlock()
			return
		}
		s.mu.Unlock()
		if !s.host.Removed() {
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

// Ask brings Stranded up to date about one removed laptop, as visits may be an hour apart. It reports whether that has worked.
func (s *Visitor) Ask(ctx context.Context, laptop identity.Key) bool {
	s.mu.Lock()
	v := s.visits[laptop]
	s.mu.Unlock()
	if v == nil {
		return false
	}
	claims, err := s.ask(ctx, laptop, v)
	if len(claims) > 0 {
		wake.Signal(v.again)
	}
	_, refused := errors.AsType[*rpc.RemoteError](err) // it does not run this successor
	return err == nil || refused
}

// ask notes which of the partitions that rank this host rest on a removed laptop.
func (s *Visitor) ask(ctx context.Context, laptop identity.Key, v *visit) ([]wire.Claim, error) {
	ctx, cancel := context.WithTimeout(ctx, local.CheckEvery)
	defer cancel()
	theirs, err := wire.Stranded.Call(ctx, s.host.Endpoint, rpc.Call{To: laptop, Class: pace.Index}, struct{}{})
	if err != nil {
		return nil, err
	}
	if len(theirs.Claims) > record.Partitions {
		return nil, rpc.ErrLongReply
	}
	s.host.Peers.Claimed(laptop, theirs)
	claims := slices.DeleteFunc(theirs.Claims, func(c wire.Claim) bool {
		p := c.News.Partition
		return p >= record.Partitions || s.outlived(c) || !s.host.Ranking.Of(p).Has(s.host.Self.Key)
	})
	rand.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
	s.mu.Lock()
	defer s.mu.Unlock()
	v.claims = claims
	return claims, nil
}

// visit takes on what rests on a removed laptop. Partitions with records go first.
func (s *Visitor) visit(ctx context.Context, laptop identity.Key, v *visit) {
	claims, _ := s.ask(ctx, laptop, v) // the next visit tries again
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

func (s *Visitor) outlived(c wire.Claim) bool {
	return s.host.Store.Status(c.News.Partition).Config.Epoch > c.News.Epoch
}

// takeOn learns the epoch that a removed laptop claims, and does for it what the laptop cannot.
func (s *Visitor) takeOn(ctx context.Context, laptop identity.Key, claim wire.Claim) {
	p := claim.News.Partition
	// The ranking is heard first. The laptop may be far behind, or have been removed for signing chains of its own.
	if !s.observer.Tends(p) {
		s.verifier.Refresh(ctx, p)
	}
	if st := s.host.Store.Status(p); st.Config.Epoch < claim.News.Epoch {
		s.verifier.Teach(ctx, laptop, p, st.Chain)
	} else if !st.Known() {
		_ = s.verifier.Learn(p, nil) // if the disk fails, the next visit tries again
	}
	st := s.host.Store.Status(p)
	if !st.Known() || st.Config.Epoch != claim.News.Epoch {
		return
	}
	if s.host.Ranking.Stranded(st.Config) {
		s.observer.NoteStranded(st.Config, claim.Sum.Count > 0)
		s.checker.lookAt(p)
	}
	if st.Sum == claim.Sum {
		return
	}
	self := s.host.Self.Key
	if st.Config.Has(self) || slices.Contains(s.observer.Assess(p).Spares(outsideProposers), self) {
		s.copier.InUse(p)
		s.copier.CatchUp(laptop, st, claim.Sum, func() {
			s.checker.lookAt(p)
			s.checker.Adopted(p, false)
		})
	}
}

// Stranded counts the partitions that this host knows to rest on removed laptops, which must keep running meanwhile.
// Any in which one still has a seat does, as the other seats may need its disk after a restart.
func (s *Visitor) Stranded() int {
	partitions := map[uint16]bool{}
	runsRemoved := func(key identity.Key) bool {
		if s.host.Ranking.Admitted(key) {
			return false
		}
		_, laptop := roster.Laptop(s.host.Roster.Current(), key)
		return laptop && !s.host.BeliefOf(key).Absent()
	}
	for _, p := range s.host.Held() {
		// A host that can store nothing does not keep up with the epochs.
		c := s.host.Store.Status(p).Config
		if !c.Parked() && slices.ContainsFunc(c.Keys(), runsRemoved) && !s.host.Ailing() {
			partitions[p] = true
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.visits {
		for _, claim := range v.claims {
			if !s.outlived(claim) {
				partitions[claim.News.Partition] = true
			}
		}
	}
	return len(partitions)
}
