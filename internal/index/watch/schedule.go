package watch

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/reconfig"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// A change that fails is tried again after firstRetry, then at doubling intervals up to lastRetry.
	firstRetry = 100 * time.Millisecond
	lastRetry  = 8 * time.Second
	// lookGap makes one look at the partitions serve a burst of events.
	lookGap = 20 * time.Millisecond
	// startGrace is how long after its own start a host lets an empty partition wait for a silent seat,
	// which may be starting too. After a restart they all wait, so that those with records go first.
	startGrace = 20 * time.Second
	// hastyStagger replaces the stagger of an endangered epoch, whose first seat may be one more that has gone.
	hastyStagger = 600 * time.Millisecond
	// loneWait is how long a seat that has frozen itself gives the others to do the same, before the turns become hasty.
	loneWait = 5 * time.Second
	// ampleWait lets one change of a wide epoch serve for several lids. Each costs every seat three commits.
	ampleWait = 8 * time.Second
	// stuckGap is how often a partition without a quorum asks after its silent seats.
	stuckGap = 5 * time.Second
	// urgentFor is how long a partition stays urgent after a request found it unready.
	urgentFor = 3 * time.Second
	// awaitGap spaces the looks that waiting requests cause. Hundreds may wait for one partition.
	awaitGap = 500 * time.Millisecond
	// handoverAtOnce is how many empty partitions one host changes at once for a seat that is leaving.
	// The laptop has seconds, and changes that run together share their commits.
	handoverAtOnce = 32
	// An optional change looks every sluggishGap whether the disk has recovered. It goes ahead anyway after a part of a
	// generation, two hours of a day.
	sluggishGap, sluggishShare = 2 * time.Second, 12
	// idleGap spaces the changes of empty partitions that could wait, over the whole cooperative. A new laptop or a
	// morning calls for a thousand of those.
	idleGap = 60 * time.Millisecond
)

// urgency orders changes. In a small cooperative a host has hundreds of seats, most of them empty, and
// changing them all at once would hold up the few that someone is waiting for. With outlook.FewSeatsFrom laptops it has few, and
// all count as stocked.
type urgency int

const (
	awaited urgency = iota
	stocked
	// exposed is empty, with several seats asleep or removed, one that leaves a bare majority, or one that has diverged. No
	// bucket could be made in it if it stopped.
	exposed
	empty
	urgencies
)

// pacing says how many changes of an urgency one host runs at once, and how long each seat leaves such a
// change to the seat before it, so that proposers do not duel.
var pacing = [urgencies]struct {
	atOnce  int
	stagger time.Duration
}{
	awaited: {32, 1500 * time.Millisecond},
	stocked: {16, 3 * time.Second},
	exposed: {16, 3 * time.Second},
	empty:   {3, time.Minute},
}

// Run starts each change that is called for, when this host's turn comes, until ctx ends. Its loop turns after every step
// of every change, so a pass touches only the partitions that are due.
func (s *Scheduler) Run(ctx context.Context) {
	var running [urgencies]atomic.Int32
	var swept time.Time
	for sweeps := uint16(0); ; {
		s.host.Paused(ctx)
		now, touched := time.Now(), s.concerns.take()
		all, sweep := s.lookAtAll.Swap(false), now.Sub(swept) >= local.CheckEvery
		if sweep {
			all = s.enrolled.Swap(false) || all || sweeps%outlook.EmptySlowdown == 0
			swept, sweeps = now, sweeps+1
		}
		if all || sweep {
			rests := func(p uint16) bool { return !all && s.host.Store.Status(p).Sum.Count == 0 }
			touched = append(touched, slices.DeleteFunc(s.host.Held(), rests)...)
		}
		due, next := s.due(now, touched, swept.Add(local.CheckEvery))
		for u, partitions := range due {
			var leavers []identity.Key
			if urgency(u) >= exposed && len(partitions) > 0 {
				leavers = s.leavers()
			}
			for _, p := range partitions {
				// The end of a running change wakes this loop.
				if n := int(running[u].Load()); n >= min(pacing[u].atOnce, s.host.Window.Size()) {
					if len(leavers) == 0 || n >= handoverAtOnce {
						break
					} else if !slices.ContainsFunc(leavers, s.host.Store.Status(p).Config.Has) {
						continue
					}
				}
				if look, start := s.schedule(p, urgency(u)); start {
					running[u].Add(1)
					s.host.Tasks.Go(func(ctx context.Context) { s.tend(ctx, p, urgency(u), &running[u]) })
				} else if !look.IsZero() && look.Before(next) {
					next = look
				}
			}
		}
		if !wake.After(ctx, lookGap) || !wake.AfterOr(ctx, time.Until(next), s.wake) {
			return
		}
	}
}

func (s *Scheduler) mayBeStarting(key identity.Key) bool {
	b := s.host.BeliefOf(key)
	return b.Absent() && !b.Leaving
}

func (s *Scheduler) goesSoon(key identity.Key) bool { return s.host.BeliefOf(key).Soon }

// leavers lists the hosts that have only seconds to hand their seats over.
func (s *Scheduler) leavers() []identity.Key {
	hosts := append(s.host.Peers.Leavers(), s.host.Self.Key)
	return slices.DeleteFunc(hosts, func(key identity.Key) bool { return !s.goesSoon(key) })
}

// due lists the held partitions that need a look now, which the touched ones do. It also returns when the
// next one will, if that is before limit.
func (s *Scheduler) due(now time.Time, touched []uint16, limit time.Time) (due [urgencies][]uint16, next time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range touched {
		s.looks[p] = now
		delete(s.queued, p)
	}
	for p := range s.idle { // any one of them
		if s.nextIdle.After(now) {
			limit = slices.MinFunc([]time.Time{limit, s.nextIdle}, time.Time.Compare)
		} else {
			delete(s.idle, p)
			s.looks[p], limit = now, now
		}
		break
	}
	for p, look := range s.looks {
		if look.After(now) {
			if look.Before(limit) {
				limit = look
			}
			continue
		}
		if u, queued := s.queued[p]; queued {
			due[u] = append(due[u], p)
		} else if s.observer.Tends(p) {
			u := s.urgency(p, now)
			due[u] = append(due[u], p)
			if u >= exposed {
				s.queued[p] = u
			}
		} else {
			delete(s.looks, p)
			delete(s.rushes, p)
			s.concerns.forget(p)
		}
	}
	return due, limit
}

// urgency needs s.mu.
func (s *Scheduler) urgency(p uint16, now time.Time) urgency {
	d, st, facts := s.duties[p], s.host.Store.Status(p), s.observer.Facts(p)
	switch {
	case d != nil && now.Sub(d.awaited) < urgentFor:
		return awaited
	case st.Sum.Count > 0 || facts.Stocked || s.host.Scene().Laptops >= outlook.FewSeatsFrom:
		return stocked
	case facts.OutsideProposer, len(facts.Diverged) > 0, !st.Config.Parked() && s.thinned(st.Config):
		return exposed
	}
	return empty
}

func (s *Scheduler) thinned(c seat.Config) bool {
	asleep := len(c.Seats) - len(slices.DeleteFunc(c.Keys(), s.host.Jury.Asleep))
	return asleep > 1 || asleep == 1 && len(c.Seats)-asleep == c.Majority()
}

// schedule says whether to start a change now, and when to look again, if at all.
func (s *Scheduler) schedule(p uint16, u urgency) (look time.Time, start bool) {
	s.mu.Lock()
	delete(s.looks, p)
	delete(s.idle, p)
	delete(s.queued, p)
	s.mu.Unlock()
	s.concerns.open(p)
	o := s.observer.Assess(p)
	s.concerns.settle(p, o)
	for _, key := range o.Config.Keys() {
		// Seats that come back announce themselves, unless it was the network that failed.
		b := s.host.BeliefOf(key)
		needed := b.Absent() && !o.Possible
		unconfirmed := b.Hinted && !b.Silent && o.Turn == 0 && u != empty
		if (needed || unconfirmed) && !o.Config.Parked() {
			s.host.Peers.Ping(key)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	d, now := s.duty(p), time.Now()
	s.noteRush(o, u)
	if o.Possible && u >= exposed {
		d.refreshed = time.Time{}
	}
	switch {
	case d.busy:
	case o.Blank && slices.Contains(o.Config.Seats, s.host.Self) && s.host.Store.Failure() == nil:
		// Only a new epoch lets this seat serve again, and the others cannot tell that it needs one.
		if look = now.Add(local.Jitter(stuckGap)); o.AsksForChange() && now.After(d.retry) {
			d.retry = now.Add(stuckGap / 2)
			s.host.Tasks.Go(func(ctx context.Context) { s.proposer.AskForChange(ctx, o.Config) })
		}
	case !o.Able || !o.Wanted || !o.Possible:
		d.wanted, d.retry, d.backoff = time.Time{}, time.Time{}, 0
		if o.Config.Parked() { // it is looked at when a restart voter wakes, or the records come
			break
		}
		if !o.Possible {
			look = s.askAfter(o, u, d)
		} else if left := o.Config.Left(o.Awake, o.Length); left > 0 {
			look = now.Add(left)
		}
	default:
		if d.wanted.IsZero() {
			d.wanted = now
		}
		wait := time.Duration(o.Turn) * pacing[u].stagger
		if o.Endangered() && u < exposed {
			wait = time.Duration(o.Turn) * hastyStagger
		} else if u == empty && o.Stopped() { // the seats ahead may have lost their disks, and then never propose
			wait = time.Duration(o.Turn) * startGrace
		}
		if o.Promised.Boot == s.host.Self.Boot { // it has frozen itself, and the seats ahead may know of no reason for a change
			wait = min(wait, loneWait+time.Duration(o.Turn)*hastyStagger)
		}
		atRisk := o.Shrunken() && o.Absent() > 0 || slices.ContainsFunc(o.Config.Keys(), s.goesSoon)
		if o.Ample() && !o.Config.Due(o.Awake, o.Length) && !atRisk {
			wait += ampleWait
		}
		self := s.host.Self
		restarted := o.Config.Epoch > 0 && o.Config.Has(self.Key) && !slices.Contains(o.Config.Seats, self) && !s.host.Leaving()
		starting := restarted || slices.ContainsFunc(o.Config.Keys(), s.mayBeStarting)
		if u >= exposed && starting && !slices.ContainsFunc(o.Config.Keys(), s.goesSoon) {
			wait = max(wait, s.host.Started.Add(startGrace).Sub(d.wanted))
		}
		retry := d.retry
		if d.backoff > 0 { // the seats take their turns again, or all would probe beside a slow proposer
			retry = retry.Add(time.Duration(o.Turn) * hastyStagger)
		}
		look = later(d.wanted.Add(wait), retry)
		need := s.need(o, u)
		idle := u == empty && need != pressing || u == stocked && need == relief
		if need == optional && u < exposed && len(o.Planned) == len(o.Config.Seats) && !o.Config.Due(o.Awake, o.Length) {
			// Hosts settle one by one after a morning or an admission, and one change can seat them all.
			look = later(look, now.Add(o.Length/outlook.SettleShare-s.observer.Facts(p).Began.Awake()))
		}
		if need == optional {
			look = later(look, later(s.risersReady(o, d), s.planSettled(o, d)))
		}
		if need == optional && s.sparesDisk(d) {
			if idle {
				s.nextIdle = later(s.nextIdle, now.Add(sluggishGap))
			} else {
				look = later(look, now.Add(sluggishGap))
			}
		}
		if idle && s.nextIdle.After(look) && s.nextIdle.After(now) {
			if look = s.nextIdle; u == empty { // there may be hundreds, of which one is looked at then
				s.concerns.narrow(p)
				s.idle[p] = true
				return look, false
			}
		}
		if start = !look.After(now); start {
			d.busy, look = true, time.Time{}
			if idle {
				s.nextIdle = now.Add(idleGap * time.Duration(o.Planner.Laptops))
			}
		}
	}
	if _, asked := s.looks[p]; !asked && !look.IsZero() {
		s.looks[p] = look
	}
	return look, start
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// sparesDisk reports whether an optional change should wait for the disk. Writes are held up from the freeze to the
// next epoch, which is three commits in a row, each behind the one in progress. It needs s.mu.
func (s *Scheduler) sparesDisk(d *duty) bool {
	return s.host.Store.Sluggish() && time.Since(d.wanted) < s.host.Generation()/sluggishShare
}

// askAfter asks the ranking whether a partition without a quorum has moved on, and says when to look again. An unused
// partition waits first: a host that is cut off for a moment has hundreds. It needs s.mu.
func (s *Scheduler) askAfter(o outlook.Outlook, u urgency, d *duty) (look time.Time) {
	gap, now := stuckGap, time.Now()
	if u >= exposed {
		if gap = startGrace; d.refreshed.IsZero() {
			d.refreshed = now
		}
	}
	if o.Planner.Large() && now.Sub(d.refreshed) >= gap/2 {
		d.refreshed = now
		s.host.Tasks.Go(func(ctx context.Context) { s.verifier.Refresh(ctx, o.Config.Partition) })
	}
	return now.Add(local.Jitter(gap))
}

func (s *Scheduler) tend(ctx context.Context, p uint16, u urgency, running *atomic.Int32) {
	epoch := s.host.Store.Status(p).Config.Epoch
	err := s.proposer.Change(ctx, p, u >= exposed, func(o outlook.Outlook) bool {
		s.mu.Lock()
		spares := s.sparesDisk(s.duty(p))
		s.mu.Unlock()
		return spares && s.need(o, u) == optional
	})
	if err != nil && ctx.Err() == nil {
		s.host.Log.Debug("seat change failed", "partition", p, "epoch", epoch, "error", err)
	}
	running.Add(-1)
	s.lookAt(p, func(d *duty) {
		d.busy = false
		if d.epoch == epoch && !errors.Is(err, reconfig.ErrAwake) { // that was news, and no setback
			d.backoff = min(max(2*d.backoff, firstRetry), lastRetry)
			d.retry = time.Now().Add(local.Jitter(d.backoff))
		}
	})
}
