package reconcile

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/outlook"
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
	// askSleepers: a host that is said to sleep is pinged at one check in this many.
	askSleepers = 4
	// refreshPoll is how often the checks look whether refresh has ended.
	refreshPoll = 100 * time.Millisecond
	// recheckGap is the least time between checks.
	recheckGap = time.Second
	// epochsAtOnce is how many epochs are learnt from, or taught to, one host at once. In a small cooperative
	// a host with a new disk hears of 850 from each of the others, and each waits for a commit on a stack of its own.
	epochsAtOnce = 48
)

// Serve registers the handler.
func (s *Checker) Serve() {
	wire.Check.Handle(s.host.Endpoint, func(_ context.Context, from identity.Key, theirs wire.Claims) (wire.Claims, error) {
		s.noteClaims(from, theirs)
		ours := s.claims(nil)
		for _, claim := range theirs.Claims {
			p := claim.News.Partition
			if p >= record.Partitions {
				continue
			}
			st := s.host.Store.Status(p)
			if st.Known() && st.Config.Epoch == claim.News.Epoch {
				s.copier.InUse(p)
				s.mu.Lock()
				s.checked[p] = time.Now()
				s.mu.Unlock()
				s.compare(from, st, claim)
				if st.Sum == claim.Sum && !st.Diverged {
					continue
				}
			}
			news := wire.News{Partition: p, Epoch: st.Config.Epoch, Chain: local.Newer(st.State, claim.News.Epoch)}
			ours.Claims = append(ours.Claims, wire.Claim{News: news, Sum: st.Sum, Diverged: st.Diverged})
		}
		return ours, nil
	})
}

// noteClaims takes what a host says of itself. If this host hears of a restart only from one that has gone on to later epochs, it
// has been out of touch, and does not wait for its next round of checks.
func (s *Checker) noteClaims(from identity.Key, theirs wire.Claims) {
	known := s.host.BeliefOf(from).Boot
	s.host.Peers.Claimed(from, theirs)
	isLater := func(c wire.Claim) bool {
		return c.News.Partition < record.Partitions && c.News.Epoch > s.host.Store.Status(c.News.Partition).Config.Epoch
	}
	if known != 0 && known != theirs.Boot && slices.ContainsFunc(theirs.Claims, isLater) {
		wake.Signal(s.recheck)
	}
}

func (s *Checker) claims(partitions []uint16) wire.Claims {
	claims := wire.Claims{
		Boot: s.host.Self.Boot, Earlier: s.host.Store.Lineage(), Leaving: s.host.Leaving(), Ailing: s.host.Ailing(),
		Soon: s.host.LeavingSoon(),
	}
	if claims.Ailing {
		return claims // or it would be sent every later epoch at every check, and store none
	}
	for _, p := range partitions {
		st := s.host.Store.Status(p)
		news := wire.News{Partition: p, Epoch: st.Config.Epoch}
		claims.Claims = append(claims.Claims, wire.Claim{News: news, Sum: st.Sum, Diverged: st.Diverged})
	}
	return claims
}

// Ping compares no partition.
func (s *Checker) Ping(ctx context.Context, to identity.Key) { s.check(ctx, to, nil) }

// keepChecking starts with every partition, which tells the other seats that this host has restarted.
func (s *Checker) keepChecking(ctx context.Context) {
	if s.refreshing.Load() > 0 {
		s.host.Tasks.Go(s.checkFirstSeats)
	}
	for due := s.host.Held(); ; due = slices.DeleteFunc(s.host.Held(), s.checkNotDue) {
		for s.refreshing.Load() > 0 && !s.host.Leaving() && wake.After(ctx, refreshPoll) {
		}
		due = slices.DeleteFunc(due, func(p uint16) bool { return !s.host.Holds(p) })
		s.host.Tasks.Go(func(ctx context.Context) { s.CheckAll(ctx, due) })
		if !wake.After(ctx, recheckGap) || !wake.AfterOr(ctx, local.Jitter(local.CheckEvery), s.recheck) {
			return
		}
		s.host.Paused(ctx)
		s.retryDisk()
	}
}

// checkFirstSeats tells one seat of each partition with records, without waiting for refresh. After a power cut the
// first seat then knows at once that all have restarted, and that the change falls to it.
func (s *Checker) checkFirstSeats(ctx context.Context) {
	shared := map[identity.Key][]uint16{}
	for _, p := range s.host.Held() {
		st := s.host.Store.Status(p)
		others := slices.DeleteFunc(st.Config.Keys(), func(key identity.Key) bool { return key == s.host.Self.Key })
		if st.Sum.Count > 0 && len(others) > 0 {
			shared[others[0]] = append(shared[others[0]], p)
		}
	}
	s.checkEach(ctx, shared)
}

// unchecked is how long ago the partition was last compared, or its epoch began. It needs s.mu.
func (s *Checker) unchecked(p uint16) time.Duration {
	return min(time.Since(s.checked[p]), s.observer.Facts(p).Began.Awake())
}

// restsEmpty spares most partitions of a small cooperative the cost of assess.
func (s *Checker) restsEmpty(p uint16) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.announce[p] && s.host.Store.Status(p).Sum.Count == 0 && s.unchecked(p) < local.CheckEvery*outlook.EmptySlowdown
}

// mayHaveMissedChange reports whether this host waits for a seat that has restarted to be seated again. That may have
// been done while this host was cut off, and it would report the seat as catching up until it heard.
func (s *Checker) mayHaveMissedChange(p uint16) bool {
	s.mu.Lock()
	comparedLately := s.unchecked(p) < local.CheckEvery
	s.mu.Unlock()
	if s.host.Store.Status(p).Sum.Count == 0 { // its first seat seldom checks, so that was most likely a seat that was cut off too
		comparedLately = s.observer.Facts(p).Began.Awake() < local.CheckEvery
	}
	if comparedLately || !s.observer.NamesEndedRun(s.host.Store.Status(p).Config) {
		return false
	}
	o := s.observer.Assess(p)
	return o.Wanted && o.Possible
}

func (s *Checker) checkNotDue(p uint16) bool {
	if s.mayHaveMissedChange(p) {
		return false
	}
	if !s.host.Leaving() && s.restsEmpty(p) {
		return true
	}
	o := s.observer.Assess(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	gap, since := local.CheckOverdue, s.unchecked(p)
	switch {
	case s.announce[p]:
		delete(s.announce, p)
		return false
	case s.host.Leaving() || o.Turn == 0 && o.Sum.Count > 0:
		return false
	case o.Turn == 0:
		gap = local.CheckEvery * outlook.EmptySlowdown
	case o.Sum.Count == 0:
		gap *= outlook.EmptySlowdown
	}
	if since >= gap && o.Turn == 0 {
		s.checked[p] = time.Now()
	}
	return since < gap
}

// retryDisk finds out whether a disk that failed has recovered.
func (s *Checker) retryDisk() {
	known := s.host.Store.Partitions((*seat.State).Known)
	if s.host.Store.Failure() == nil || len(known) == 0 {
		return
	}
	err := s.host.Store.Update(known[0], func(tx *store.Tx) error {
		tx.SetState(tx.State())
		return nil
	})
	if err != nil && !errors.Is(err, store.ErrDamaged) {
		s.host.Log.Warn("the index cannot be written, so its seats are moving to other laptops", "error", err)
	}
}

// CheckAll compares notes with the partitions' seats and standbys, and with any host that the
// ranking would rather see in a seat.
func (s *Checker) CheckAll(ctx context.Context, partitions []uint16) {
	shared := map[identity.Key][]uint16{}
	for _, p := range partitions {
		o := s.observer.Assess(p)
		keys := o.Config.Keys()
		if o.Turn == 0 && o.Sum.Count > 0 && !o.Config.Parked() {
			keys = append(keys, o.StandbyHosts()...)
		}
		for _, key := range keys {
			shared[key] = append(shared[key], p)
		}
		ideal := s.host.Ranking.Of(p).Ideal(o.Sum.Count > 0)
		short := len(o.Config.Seats) < min(ideal, o.Planner.Reserve(o.Planned))
		for i, c := range o.Planner.Candidates {
			wanted := i < ideal || short
			if o.Turn == 0 && wanted && shared[c.Key] == nil {
				shared[c.Key] = nil
			}
		}
	}
	delete(shared, s.host.Self.Key)
	s.checkEach(ctx, shared)
}

func (s *Checker) checkEach(ctx context.Context, shared map[identity.Key][]uint16) {
	ctx, cancel := context.WithTimeout(ctx, local.CheckOverdue)
	defer cancel()
	var group sync.WaitGroup
	for key, partitions := range shared {
		if b := s.host.Peers.Belief(key); b.Hinted {
			if rand.N(askSleepers) == 0 { // there should be a hint when it wakes
				s.host.Peers.Ping(key)
			}
			continue
		}
		group.Go(func() {
			s.host.Window.Errand(ctx, func() {
				// A host that was away mostly learns from its first few calls that it has lost its seats.
				if len(partitions) > 0 && !slices.ContainsFunc(partitions, s.host.Holds) {
					return
				}
				defer time.AfterFunc(s.host.Peers.Patience(true)*2, func() { s.host.Peers.Ping(key) }).Stop()
				s.check(ctx, key, partitions)
			})
		})
	}
	group.Wait()
}

// check reports whether the host already agreed on every epoch and digest.
func (s *Checker) check(ctx context.Context, to identity.Key, partitions []uint16) (agreed bool) {
	asked := time.Now()
	ctx, cancel := context.WithTimeout(ctx, local.CheckEvery)
	defer cancel()
	theirs, err := wire.Check.Call(ctx, s.host.Endpoint, rpc.Call{To: to, Class: pace.Index}, s.claims(partitions))
	if err != nil {
		s.FollowUp(to, partitions...)
		return false
	}
	s.host.Peers.Timed(time.Since(asked))
	s.noteClaims(to, theirs)
	s.noteCopies(to, partitions, theirs)
	var disputed []wire.Claim
	for _, claim := range theirs.Claims {
		p := claim.News.Partition
		if _, asked := slices.BinarySearch(partitions, p); !asked {
			continue
		}
		s.FollowUp(to, p)
		switch st := s.host.Store.Status(p); {
		case claim.News.Epoch != st.Config.Epoch:
			disputed = append(disputed, claim)
		default:
			s.compare(to, st, claim)
		}
	}
	if len(disputed) > 0 {
		s.host.Tasks.Go(func(ctx context.Context) { s.agreeOnEpochs(ctx, to, disputed) })
	}
	return len(theirs.Claims) == 0
}

// noteCopies follows a standby's copies, as one that has caught up may be given a seat.
func (s *Checker) noteCopies(standby identity.Key, partitions []uint16, theirs wire.Claims) {
	differing := map[uint16]record.Sum{}
	for _, claim := range theirs.Claims {
		differing[claim.News.Partition] = claim.Sum
	}
	for _, p := range partitions {
		st := s.host.Store.Status(p)
		sum, differs := differing[p]
		if !differs {
			sum = st.Sum
		}
		if !st.Config.Has(standby) && s.observer.NoteCopy(st, standby, sum) {
			s.lookAt(p)
		}
	}
}

// agreeOnEpochs learns the later epochs that a host claims, and teaches it the rest. Partitions with records go
// first. The others are shuffled, so that several hosts' news of them is not stored all in step.
func (s *Checker) agreeOnEpochs(ctx context.Context, with identity.Key, claims []wire.Claim) {
	rand.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
	var group errgroup.Group
	group.SetLimit(epochsAtOnce)
	for _, stocked := range []bool{true, false} {
		for _, claim := range claims {
			p := claim.News.Partition
			if stocked != (claim.Sum.Count > 0 || s.host.Store.Status(p).Sum.Count > 0) || ctx.Err() != nil {
				continue
			}
			group.Go(func() error {
				if st := s.host.Store.Status(p); claim.News.Epoch > st.Config.Epoch {
					s.verifier.Hear(p, claim.News.Chain)
				} else if claim.News.Epoch < st.Config.Epoch {
					s.verifier.Teach(ctx, with, p, st.Chain)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // none fails
}

// compare acts on what another host in the same epoch has claimed.
func (s *Checker) compare(with identity.Key, st store.Status, claim wire.Claim) {
	switch {
	case claim.Diverged && st.Config.Has(with):
		s.observer.NoteDiverged(st.Config, with)
		s.lookAt(st.Config.Partition)
	case claim.Sum != st.Sum:
		s.catchUp(with, st, claim.Sum)
	}
}

// catchUp copies from a seat. The first seat passes on what it gains. One that has lost records leaves that to the
// change which it has asked for, whose copies would otherwise wait behind this one while writes wait for them.
func (s *Checker) catchUp(from identity.Key, st store.Status, theirs record.Sum) {
	if st.Blank && s.observer.Assess(st.Config.Partition).AsksForChange() {
		return
	}
	s.copier.CatchUp(from, st, theirs, func() {
		if st.Config.Parked() {
			s.lookAt(st.Config.Partition)
		} else if st.Holds(s.host.Self) && s.observer.Assess(st.Config.Partition).Turn == 0 {
			wake.Signal(s.recheck)
		}
	})
}
