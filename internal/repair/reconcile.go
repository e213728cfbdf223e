package repair

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/risk"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// startWait lets the mesh, presence and the verdicts catch up after a start.
	startWait = 10 * time.Second
	// changeWait gathers the verdicts on a home's laptops, and lets other hosts hear of a change too.
	changeWait = 2 * time.Second
	// A census of the store and a routine comparison are at least minStep apart, whatever the timers say.
	minStep = 15 * time.Second
	// censusShare makes a census, which needs no network, that many times as frequent as a comparison.
	censusShare = 12
	// Waits are reviewed after each change, and reviewShare times in a repair_wait.
	reviewShare = 48
	// routinePeers bounds the hosts that one routine step calls.
	routinePeers = 6
	// samples is how many of its volumes a host checks after a sleep, to see whether it has missed much.
	samples = 3
	// A start compares all of a host's volumes, as its disk may be blank or an old image, and most volumes may be empty
	// everywhere. That calls many other hosts, so it is put off by up to sweepSpread for each.
	sweepSpread = 100 * time.Millisecond
	// napLength is how much longer than planned a wait must take to count as a sleep.
	napLength = time.Minute
)

// reconciler decides which volumes to compare. One goroutine owns it.
type reconciler struct {
	*Service
	known      map[block.Volume]censusEntry // nil before the first census
	knownUnder outlook                      // of the last census
	cursor     block.Volume                 // of the routine
	credit     float64                      // volumes that the routine owes
	sweptAt    time.Time
	censusAt   time.Time

	reviewedAt      time.Time // these are of the last review of the waits
	reviewedChanges uint64
	reviewedOverdue placement.Gone
}

type censusEntry struct {
	summary
	hosts [placement.Copies + placement.Spares]identity.Key // the holders, and those likeliest to stand in for them
}

func (s *Service) reconcile(ctx context.Context) {
	s.schedule.blank.Store(s.cfg.Store.Usage().Blocks == 0)
	sweepAt := time.Now().Add(rand.N(sweepSpread*time.Duration(len(s.cfg.Roster.Current().Hosts())) + 1))
	if !wake.After(ctx, startWait/2+rand.N(startWait/2)) {
		return
	}
	r := reconciler{Service: s, cursor: block.Volume(rand.N(layout.Volumes)), credit: rand.Float64()}
	s.schedule.woke.Store(true)
	period := time.Duration(s.cfg.Timers.Reconcile)
	routineAt := time.Now().Add(rand.N(minStep))
	timer := time.NewTimer(minStep)
	defer timer.Stop()
	for {
		changed := r.knownUnder.changes != s.changes.Load()
		if (changed || r.known != nil && s.schedule.woke.Load()) && !wake.After(ctx, changeWait) {
			return
		}
		if changed || time.Since(r.censusAt) >= max(period/censusShare, minStep) || r.maySeeMore() {
			r.census()
		}
		if s.schedule.woke.Swap(false) {
			r.checkOwn(samples)
		}
		if !sweepAt.IsZero() && time.Now().After(sweepAt) {
			sweepAt = time.Time{}
			r.checkOwn(layout.Volumes)
		}
		if s.schedule.sweep.Swap(false) && time.Since(r.sweptAt) > max(period/censusShare, retry.Max) {
			r.sweptAt = time.Now()
			r.checkOwn(layout.Volumes)
		}
		if !time.Now().Before(routineAt) {
			routineAt = time.Now().Add(minStep)
			s.compare(ctx, append(r.routine(period), s.dueForAudit()...), true)
		}
		r.reviewWaits()
		due, next := s.schedule.take(routineAt)
		s.compare(ctx, due, false)
		s.saveShortfall()

		idleFrom := clock.Now()
		timer.Reset(max(time.Until(next), time.Millisecond))
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-s.schedule.wake:
		}
		if idleFrom.Elapsed() > minStep+napLength {
			s.woke()
		}
	}
}

// reviewWaits follows the end of each wait for an absent holder, as a stand-in and as one of the other holders.
func (r *reconciler) reviewWaits() {
	overdue := r.Overdue()
	overdueChanged := !maps.Equal(overdue, r.reviewedOverdue)
	if r.reviewedChanges == r.changes.Load() && !overdueChanged && time.Since(r.reviewedAt) < r.repairWait()/reviewShare {
		return
	}
	o := r.outlook()
	r.reviewedChanges, r.reviewedOverdue, r.reviewedAt = o.changes, overdue, time.Now()
	r.fetcher.reviewWaits()
	if overdueChanged && risk.Applies(o.view) { // spare hosts and the bearers of rows follow only now
		wake.Signal(r.replans)
		r.rows.Replan()
	}
	for _, v := range r.short.waitingVolumes() {
		if len(r.awaited(o, v)) == 0 || len(r.overdueHolders(o, v)) > 0 && overdueChanged {
			r.short.endWait(v)
			r.schedule.soon(v)
		}
	}
}

// maySeeMore reports whether blocks that a census or a comparison could not see may have come into sight.
func (r *reconciler) maySeeMore() bool {
	if r.stock.failure() != nil {
		return r.schedule.woke.Load() || time.Since(r.censusAt) >= partLife
	}
	return r.short.overlooked() && !r.Blind()
}

// census lists the store, and makes due every volume with a reason not to wait for its turn.
func (r *reconciler) census() {
	r.recheck()
	r.saveLosses()
	o := r.outlook()
	r.saveUnresponsive(o)
	r.saveArrears(o)
	sees := r.trustDisk() == nil
	all, deleted := r.stock.census()
	sees = sees && !r.Blind()
	known := make(map[block.Volume]censusEntry, len(all))
	for v, now := range all {
		e := censusEntry{summary: now}
		copy(e.hosts[:], o.ranking(v, len(e.hosts)))
		last, had := r.known[v]
		known[v] = e
		belongs := slices.Contains(e.hosts[:placement.Copies], r.self)
		switch {
		case r.known == nil: // third copies that were owed are forgotten in a restart
		case had && e.hosts != last.hosts:
		case !had && o.changes != r.knownUnder.changes:
		case now.blocks > last.blocks && (!belongs || o.lostAHolder(v)):
		default:
			continue
		}
		r.schedule.soon(v)
	}
	for v, last := range r.known {
		if all[v].blocks < last.blocks-deleted[v] { // files have gone missing
			r.schedule.soon(v)
		}
	}
	if r.known != nil { // since the last census, volumes have been begun and repairs have ended
		r.notePastHolders(r.knownUnder, known)
	}
	for _, v := range r.short.review(o, known, sees) {
		r.schedule.soon(v)
	}
	r.saveShortfall()
	r.known, r.knownUnder, r.censusAt = known, o, time.Now()
	r.notePastHolders(o, known)
}

// checkOwn makes due n of the volumes that belong here, whether or not they have any blocks.
func (r *reconciler) checkOwn(n int) {
	o, start := r.outlook(), rand.N(layout.Volumes)
	if self, _ := o.view.Device(r.self); self.Weight == 0 {
		return
	}
	// With no more homes than copies there are no stand-ins to bring a sleeper what it missed.
	if layout.Of(o.view).Homes() <= placement.Copies {
		n = layout.Volumes
	}
	for i := 0; i < layout.Volumes && n > 0; i++ {
		if v := block.Volume((start + i) % layout.Volumes); o.holds(v, r.self) {
			r.schedule.soon(v)
			n--
		}
	}
}

// routine returns the next volumes in turn, at a pace that visits each once in a period.
func (r *reconciler) routine(period time.Duration) (volumes []block.Volume) {
	held := r.stock.volumes()
	r.credit = min(r.credit+float64(len(held))*float64(minStep)/float64(period), float64(max(len(held), 1)))
	peers := map[identity.Key]bool{r.self: true}
	at, _ := slices.BinarySearch(held, r.cursor)
	for ; r.credit >= 1 && len(volumes) < len(held); at++ {
		v := held[at%len(held)]
		hosts := r.known[v].hosts
		for _, host := range hosts[:placement.Copies] {
			peers[host] = true
		}
		if len(peers) > routinePeers+1 {
			break
		}
		volumes, r.cursor, r.credit = append(volumes, v), v+1, r.credit-1
	}
	return volumes
}
