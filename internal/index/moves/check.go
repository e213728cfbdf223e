package moves

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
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

func (s *Mover) handleChecks() {
	wire.Check.Handle(s.Endpoint, func(_ context.Context, from identity.Key, theirs wire.Claims) (wire.Claims, error) {
		s.Peers.Claimed(from, theirs)
		ours := s.claims(nil)
		for _, claim := range theirs.Claims {
			p := claim.News.Partition
			if p >= record.Partitions {
				continue
			}
			st := s.Store.Status(p)
			if st.Known() && st.Config.Epoch == claim.News.Epoch {
				s.copier.InUse(p)
				s.mu.Lock()
				s.duty(p).checked = time.Now()
				s.mu.Unlock()
				s.compare(from, st, claim)
				if st.Sum == claim.Sum && !st.Unsure {
					continue
				}
			}
			news := wire.News{Partition: p, Epoch: st.Config.Epoch, Chain: local.Newer(st.State, claim.News.Epoch)}
			ours.Claims = append(ours.Claims, wire.Claim{News: news, Sum: st.Sum, Unsure: st.Unsure})
		}
		return ours, nil
	})

	wire.Suspect.Handle(s.Endpoint, func(_ context.Context, _ identity.Key, suspect identity.Key) (struct{}, error) {
		if _, ok := roster.Laptop(s.Roster.Current(), suspect); ok && suspect != s.Self.Key {
			s.Peers.Doubt(suspect)
			s.visitSoon(suspect)
		}
		return struct{}{}, nil
	})
}

func (s *Mover) claims(partitions []uint16) wire.Claims {
	claims := wire.Claims{Boot: s.Self.Boot, Earlier: s.Lineage(), Leaving: s.Leaving(), Ailing: s.Ailing(), Soon: s.LeavingSoon(), Stamina: s.Stamina()}
	if claims.Ailing {
		return claims // or it would be sent every later epoch at every check, and store none
	}
	for _, p := range partitions {
		st := s.Store.Status(p)
		claims.Claims = append(claims.Claims, wire.Claim{News: wire.News{Partition: p, Epoch: st.Config.Epoch}, Sum: st.Sum, Unsure: st.Unsure})
	}
	return claims
}

func (s *Mover) ping(ctx context.Context, to identity.Key) { s.check(ctx, to, nil) }

// keepChecking starts with every partition, which tells the other seats that this host has restarted.
func (s *Mover) keepChecking(ctx context.Context) {
	if s.refreshing.Load() > 0 {
		s.Tasks.Go(s.checkFirstSeats)
	}
	for due := s.Held(); ; due = slices.DeleteFunc(s.Held(), s.checkNotDue) {
		for s.refreshing.Load() > 0 && !s.Leaving() && wake.After(ctx, tellGap) {
		}
		due = slices.DeleteFunc(due, func(p uint16) bool { return !s.holds(p) })
		s.Tasks.Go(func(ctx context.Context) { s.checkPartitions(ctx, due) })
		if !wake.After(ctx, recheckGap) || !wake.AfterOr(ctx, local.Jitter(local.CheckEvery), s.recheck) {
			return
		}
		s.Paused(ctx)
		s.retryDisk()
	}
}

// checkFirstSeats tells one seat of each partition with records, without waiting for refresh. After a power cut the
// first seat then knows at once that all have restarted, and that the change falls to it.
func (s *Mover) checkFirstSeats(ctx context.Context) {
	shared := map[identity.Key][]uint16{}
	for _, p := range s.Held() {
		st := s.Store.Status(p)
		if others := slices.DeleteFunc(st.Config.Keys(), func(key identity.Key) bool { return key == s.Self.Key }); st.Sum.Count > 0 && len(others) > 0 {
			shared[others[0]] = append(shared[others[0]], p)
		}
	}
	s.checkEach(ctx, shared)
}

// restsEmpty spares most partitions of a small cooperative the cost of assess.
func (s *Mover) restsEmpty(p uint16) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.duty(p)
	return !d.announce && s.Store.Status(p).Sum.Count == 0 && min(time.Since(d.checked), time.Since(d.began)) < local.CheckEvery*emptySlowdown
}

func (s *Mover) checkNotDue(p uint16) bool {
	if !s.Leaving() && s.restsEmpty(p) {
		return true
	}
	o := s.assess(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.duty(p)
	gap, since := local.CheckOverdue, min(time.Since(d.checked), time.Since(d.began))
	switch {
	case d.announce:
		d.announce = false
		return false
	case s.Leaving() || o.turn == 0 && o.Sum.Count > 0:
		return false
	case o.turn == 0:
		gap = local.CheckEvery * emptySlowdown
	case o.Sum.Count == 0:
		gap *= emptySlowdown
	}
	if since >= gap && o.turn == 0 {
		d.checked = time.Now()
	}
	return since < gap
}

// retryDisk finds out whether a disk that failed has recovered.
func (s *Mover) retryDisk() {
	known := s.Store.Partitions((*seat.State).Known)
	if s.Store.Failure() == nil || len(known) == 0 {
		return
	}
	err := s.Store.Update(known[0], func(tx *store.Tx) error {
		tx.SetState(tx.State())
		return nil
	})
	if err != nil && !errors.Is(err, store.ErrDamaged) {
		s.Log.Warn("the index cannot be written, so its seats are moving to other laptops", "error", err)
	}
}

// checkPartitions compares notes with the partitions' seats and standbys, and with any host that the
// ranking would rather see in a seat, or that may have more stamina than its home's seat.
func (s *Mover) checkPartitions(ctx context.Context, partitions []uint16) {
	shared := map[identity.Key][]uint16{}
	for _, p := range partitions {
		o := s.assess(p)
		keys := o.Config.Keys()
		if o.turn == 0 && o.Sum.Count > 0 && !o.Config.Parked() {
			keys = append(keys, o.standbys()...)
		}
		for _, key := range keys {
			shared[key] = append(shared[key], p)
		}
		ideal := s.Ranking.Of(p).Ideal()
		for i, c := range o.planner.Candidates {
			if o.turn == 0 && (i < ideal || len(o.Config.Seats) < ideal || o.Sum.Count > 0 && o.seated(c.Home)) && shared[c.Key] == nil {
				shared[c.Key] = nil
			}
		}
	}
	delete(shared, s.Self.Key)
	s.checkEach(ctx, shared)
}

func (s *Mover) checkEach(ctx context.Context, shared map[identity.Key][]uint16) {
	ctx, cancel := context.WithTimeout(ctx, local.CheckOverdue)
	defer cancel()
	var group sync.WaitGroup
	for key, partitions := range shared {
		if b := s.Peers.Belief(key); b.Hinted {
			if rand.N(askSleepers) == 0 { // there should be a hint when it wakes
				s.Peers.Doubt(key)
			}
			continue
		}
		group.Go(func() {
			s.Window.Errand(ctx, func() {
				// A host that was away mostly learns from its first few calls that it has lost its seats.
				if len(partitions) > 0 && !slices.ContainsFunc(partitions, s.holds) {
					return
				}
				defer time.AfterFunc(s.Peers.Patience(true)*2, func() { s.Peers.Doubt(key) }).Stop()
				s.check(ctx, key, partitions)
			})
		})
	}
	group.Wait()
}

func (s *Mover) holds(p uint16) bool { return s.Store.Status(p).Config.Has(s.Self.Key) }

func (o outlook) seated(home int) bool {
	return !o.Config.Parked() && slices.ContainsFunc(o.planner.Candidates, func(c seat.Candidate) bool { return c.Home == home && o.Config.Has(c.Key) })
}

// standbys goes further down the ranking only if they all sleep.
func (o outlook) standbys() []identity.Key {
	keys := o.spares(1)
	n := 0
	for _, c := range o.planner.Candidates {
		if !o.Config.Has(c.Key) {
			if n++; n <= standbys && !slices.Contains(keys, c.Key) {
				keys = append(keys, c.Key)
			}
		}
	}
	return keys
}

// check reports whether the host already agreed on every epoch and digest.
func (s *Mover) check(ctx context.Context, to identity.Key, partitions []uint16) (agreed bool) {
	asked := time.Now()
	ctx, cancel := context.WithTimeout(ctx, local.CheckEvery)
	defer cancel()
	theirs, err := wire.Check.Call(ctx, s.Endpoint, rpc.Call{To: to, Class: pace.Index}, s.claims(partitions))
	if err != nil {
		s.followUp(to, partitions...)
		return false
	}
	s.Peers.Timed(time.Since(asked))
	s.Peers.Claimed(to, theirs)
	var disputed []wire.Claim
	for _, claim := range theirs.Claims {
		p := claim.News.Partition
		if _, asked := slices.BinarySearch(partitions, p); !asked {
			continue
		}
		s.followUp(to, p)
		switch st := s.Store.Status(p); {
		case claim.News.Epoch != st.Config.Epoch:
			disputed = append(disputed, claim)
		default:
			s.compare(to, st, claim)
		}
	}
	if len(disputed) > 0 {
		s.Tasks.Go(func(ctx context.Context) { s.agreeOnEpochs(ctx, to, disputed) })
	}
	return len(theirs.Claims) == 0
}

// agreeOnEpochs learns the later epochs that a host claims, and teaches it the rest. Partitions with records go
// first. The others are shuffled, so that several hosts' news of them is not stored all in step.
func (s *Mover) agreeOnEpochs(ctx context.Context, with identity.Key, claims []wire.Claim) {
	rand.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
	var group errgroup.Group
	group.SetLimit(epochsAtOnce)
	for _, stocked := range []bool{true, false} {
		for _, claim := range claims {
			p := claim.News.Partition
			if stocked != (claim.Sum.Count > 0 || s.Store.Status(p).Sum.Count > 0) || ctx.Err() != nil {
				continue
			}
			group.Go(func() error {
				if st := s.Store.Status(p); claim.News.Epoch > st.Config.Epoch {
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
func (s *Mover) compare(with identity.Key, st store.Status, claim wire.Claim) {
	switch {
	case claim.Unsure && st.Config.Has(with):
		s.noteUnsure(st.Config, with)
	case claim.Sum != st.Sum:
		s.catchUp(with, st, claim.Sum)
	}
}

// noteUnsure remembers that a seat serves nothing, which calls for a change.
func (s *Mover) noteUnsure(epoch seat.Config, key identity.Key) {
	s.lookAt(epoch.Partition, func(d *duty) {
		if d.epoch == epoch.Epoch && !slices.Contains(d.unsure, key) {
			d.unsure = append(d.unsure, key)
		}
	})
}

// catchUp copies from a seat. The first seat passes on what it gains. One that has lost records leaves that to the
// change which it has asked for, whose copies would otherwise wait behind this one while writes wait for them.
func (s *Mover) catchUp(from identity.Key, st store.Status, theirs record.Sum) {
	if st.Blank && s.asksForChange(s.assess(st.Config.Partition)) {
		return
	}
	s.copier.CatchUp(from, st, theirs, func() {
		if st.Config.Parked() {
			s.LookAt(st.Config.Partition)
		} else if st.Holds(s.Self) && s.assess(st.Config.Partition).turn == 0 {
			wake.Signal(s.recheck)
		}
	})
}
