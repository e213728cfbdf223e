// Package halts finds out why partitions cannot go on, for a status report. It changes nothing.
package halts

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/chains"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// askedAtOnce is how many partitions that no seat can speak for are asked after at each check. One that has stopped is
	// enough for a report, and most turn out to have moved on.
	askedAtOnce = 2
	// haltAfter is how long such a partition must stay as it is. A morning takes less.
	haltAfter = time.Minute
)

// Reporter is safe for concurrent use.
type Reporter struct {
	host     *local.Host
	verifier *chains.Verifier
	observer *outlook.Observer

	mu      sync.Mutex
	lulls   map[uint16]lull // replaced, and never changed
	orphans orphans
}

// New makes a Reporter.
func New(host *local.Host, verifier *chains.Verifier, observer *outlook.Observer) *Reporter {
	return &Reporter{host: host, verifier: verifier, observer: observer}
}

// Run asks after partitions that no seat can speak for, until ctx ends.
func (s *Reporter) Run(ctx context.Context) {
	s.host.Tasks.Go(s.keepSeekingOrphans)
	s.keepAsking(ctx)
}

// Report says why partitions cannot go on.
type Report struct {
	// Awaited are silent laptops, and Ailing those whose disks take no writes, of which a quorum needs some.
	Awaited, Ailing []identity.Key
	// Hopeless counts the partitions that would have no quorum even if every seat that is not lost were awake.
	Hopeless int
	// Uncarried counts the parked ones whose restart voters are awake, and have not been brought the records.
	Uncarried int
	// Uncompared says that this laptop has been upgraded, and cannot yet rule out that it has missed a rescue.
	Uncompared bool
	// Checking says that some may be only on removed laptops that are off.
	Checking bool
}

// lull is an epoch that seems to have stopped, and after which the ranking knew of none.
type lull struct {
	epoch uint64
	since time.Time
}

// Report sends nothing.
func (s *Reporter) Report() (h Report) {
	h.Uncompared = s.verifier.Uncompared()
	s.mu.Lock()
	lulls := s.lulls
	s.mu.Unlock()
	for _, p := range s.host.Store.Partitions((*seat.State).Known) {
		st := s.host.Store.Status(p)
		d, asked := lulls[p]
		asked = asked && d.epoch == st.Config.Epoch && time.Since(d.since) >= haltAfter
		if !asked && !st.Config.Has(s.host.Self.Key) {
			continue
		}
		reports := s.observer.Standing(st)
		prospect := st.Config.Prospect(reports, s.host.Lost)
		switch {
		case prospect.Able:
			h.Awaited = append(h.Awaited, s.host.AwaitedWitnesses(st.Config)...)
			if asked && s.unaccounted(st) && !s.observer.Succeeded(p) {
				h.Uncarried++
			}
		case s.observer.Succeeded(p): // members have stopped waiting, and each is told whether they have yet to restore
		case st.Sum.Count == 0 && len(reports.Voters(st.Config)) < st.Config.Majority(): // this host may just not have heard
		case len(prospect.Silent)+len(prospect.Ailing) == 0:
			if awaited, hope := s.mayAcquit(st, reports); hope {
				h.Awaited = append(h.Awaited, awaited...)
			} else {
				h.Hopeless++
			}
		case !st.Config.Parked():
			h.Awaited, h.Ailing = append(h.Awaited, prospect.Silent...), append(h.Ailing, prospect.Ailing...)
		}
	}
	s.countOrphans(&h)
	for _, keys := range []*[]identity.Key{&h.Awaited, &h.Ailing} {
		slices.SortFunc(*keys, identity.Key.Compare)
		*keys = slices.Compact(*keys)
	}
	return h
}

// mayAcquit reports whether an epoch with no quorum may yet get one, as blank seats whose files were only moved count again
// soon after all seats answer. It lists those that have yet to.
func (s *Reporter) mayAcquit(st store.Status, reports seat.Reports) (awaited []identity.Key, hope bool) {
	keys := st.Config.Keys()
	if st.Config.Parked() || st.Frozen() || slices.ContainsFunc(keys, s.host.Lost) {
		return nil, false
	}
	fresh := time.Since(s.host.Started) < haltAfter
	for _, key := range keys {
		if _, answers := reports[key]; !answers {
			awaited = append(awaited, key)
		}
		fresh = fresh || time.Since(s.host.BeliefOf(key).Steady) < haltAfter
	}
	return awaited, fresh || len(awaited) > 0
}

// askWhoIsBlank asks the other seats of the fullest partitions in which this host is blank. If all are, none proposes.
func (s *Reporter) askWhoIsBlank(ctx context.Context) {
	blank := s.host.Store.Partitions(func(state *seat.State) bool {
		return state.Blank && state.Config.Has(s.host.Self.Key) && !state.Config.Parked()
	})
	slices.SortStableFunc(blank, func(a, b uint16) int {
		return cmp.Compare(s.host.Store.Status(b).Sum.Count, s.host.Store.Status(a).Sum.Count)
	})
	for _, p := range blank[:min(len(blank), askedAtOnce)] {
		for _, key := range s.host.Store.Status(p).Config.Keys() {
			if key == s.host.Self.Key || s.host.BeliefOf(key).Absent() {
				continue
			}
			if report, err := s.host.ReportOf(ctx, key, p); err == nil {
				s.observer.NoteBlank(p, key, report)
			}
		}
	}
}

// unaccounted reports whether a partition may have stopped with no seat there to say so: all are away while this host has
// a copy, or it is parked and lacks only its records.
func (s *Reporter) unaccounted(st store.Status) bool {
	c := st.Config
	if c.Parked() {
		return c.Has(s.host.Self.Key) && !c.Carries(st.Sum) && c.Prospect(s.observer.Standing(st), nil).Able
	}
	there := func(key identity.Key) bool { return !s.host.Jury.Asleep(key) && !s.host.Lost(key) }
	return st.Sum.Count > 0 && !slices.ContainsFunc(c.Keys(), there)
}

// keepAsking asks the ranking after such partitions, as this host may only be behind.
func (s *Reporter) keepAsking(ctx context.Context) {
	for wake.After(ctx, local.Jitter(local.CheckEvery)) {
		s.host.Paused(ctx)
		s.askWhoIsBlank(ctx)
		s.mu.Lock()
		before := s.lulls
		s.mu.Unlock()
		lulls, room := map[uint16]lull{}, askedAtOnce
		known := s.host.Store.Partitions((*seat.State).Known)
		rand.Shuffle(len(known), func(i, j int) { known[i], known[j] = known[j], known[i] })
		for _, p := range known {
			switch st := s.host.Store.Status(p); {
			case st.Config.Epoch == 0 || s.host.Removed() || !s.unaccounted(st):
			case before[p].epoch == st.Config.Epoch:
				lulls[p] = before[p]
			case room > 0:
				room--
				s.verifier.Refresh(ctx, p)
				lulls[p] = lull{st.Config.Epoch, time.Now()}
			}
		}
		s.mu.Lock()
		s.lulls = lulls
		s.mu.Unlock()
	}
}
