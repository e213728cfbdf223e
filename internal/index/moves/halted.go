package moves

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// doubtsAtOnce is how many partitions that no seat can speak for are asked after at each check. One that has stopped is
	// enough for a report, and most turn out to have moved on.
	doubtsAtOnce = 2
	// doubtFor is how long such a partition must stay as it is. A morning takes less.
	doubtFor = time.Minute
)

// Halts says why partitions cannot go on.
type Halts struct {
	// Awaited are silent laptops, and Ailing those whose disks take no writes, of which a quorum needs some.
	Awaited, Ailing []identity.Key
	// NeedsWord says that this laptop has rebooted, and that its keeper's word would help some to a quorum.
	NeedsWord bool
	// Hopeless counts the partitions that would have no quorum even if every seat that is not lost were awake.
	Hopeless int
	// Uncarried counts the parked ones whose wardens are awake, and have not been brought the records.
	Uncarried int
	// Uncompared says that this laptop has been upgraded, and cannot yet rule out that it has missed a rescue.
	Uncompared bool
	// Checking says that some may be only on removed laptops that are off.
	Checking bool
}

// doubt is an epoch that seems to have stopped, and after which the ranking knew of none.
type doubt struct {
	epoch uint64
	since time.Time
}

// Halts sends nothing.
func (s *Mover) Halts() (h Halts) {
	s.mu.Lock()
	doubts := s.doubts
	s.mu.Unlock()
	rebooted := false
	for _, p := range s.Store.Partitions((*seat.State).Known) {
		st := s.Store.Status(p)
		d, asked := doubts[p]
		if asked = asked && d.epoch == st.Config.Epoch && time.Since(d.since) >= doubtFor; !asked && !st.Config.Has(s.Self.Key) {
			continue
		}
		reports := s.standing(st)
		prospect := st.Config.Prospect(reports, s.Lost)
		rebooted = rebooted || slices.Contains(prospect.Rebooted, s.Self.Key)
		switch {
		case prospect.Able:
			if asked && s.unaccounted(st) && !s.succeeded(p) {
				h.Uncarried++
			}
		case st.Sum.Count == 0 && len(reports.Voters(st.Config)) < st.Config.Majority(): // this host may just not have heard
		case len(prospect.Silent)+len(prospect.Ailing) == 0:
			if awaited, hope := s.mayAcquit(st, reports); hope {
				h.Awaited = append(h.Awaited, awaited...)
			} else if !s.succeeded(p) {
				h.Hopeless++
			}
		case !st.Config.Parked():
			h.Awaited, h.Ailing = append(h.Awaited, prospect.Silent...), append(h.Ailing, prospect.Ailing...)
		}
	}
	if rebooted {
		word, err := s.Word()
		h.NeedsWord = err == nil && word.Seats > 0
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
func (s *Mover) mayAcquit(st store.Status, reports seat.Reports) (awaited []identity.Key, hope bool) {
	keys := st.Config.Keys()
	if st.Config.Parked() || st.Frozen() || slices.ContainsFunc(keys, s.Lost) {
		return nil, false
	}
	fresh := time.Since(s.Started) < doubtFor
	for _, key := range keys {
		if _, answers := reports[key]; !answers {
			awaited = append(awaited, key)
		}
		fresh = fresh || time.Since(s.BeliefOf(key).Steady) < doubtFor
	}
	return awaited, fresh || len(awaited) > 0
}

// standing is believed, with the blank disks that this host knows of.
func (s *Mover) standing(st store.Status) seat.Reports {
	reports := s.believed(st.Config)
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, report := range reports {
		report.Blank = slices.Contains(s.duty(st.Config.Partition).blank, key) || key == s.Self.Key && st.Blank
		reports[key] = report
	}
	return reports
}

// noteBlank remembers what a host has reported to this one, as no belief covers it.
func (s *Mover) noteBlank(p uint16, key identity.Key, r seat.Report) {
	if !r.Blank {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if d := s.duty(p); d.epoch == r.Epoch && !slices.Contains(d.blank, key) {
		d.blank = append(d.blank, key)
	}
}

// askWhoIsBlank asks the other seats of the fullest partitions in which this host is blank. If all are, none proposes.
func (s *Mover) askWhoIsBlank(ctx context.Context) {
	blank := s.Store.Partitions(func(state *seat.State) bool {
		return state.Blank && state.Config.Has(s.Self.Key) && !state.Config.Parked()
	})
	slices.SortStableFunc(blank, func(a, b uint16) int { return cmp.Compare(s.Store.Status(b).Sum.Count, s.Store.Status(a).Sum.Count) })
	for _, p := range blank[:min(len(blank), doubtsAtOnce)] {
		for _, key := range s.Store.Status(p).Config.Keys() {
			if key == s.Self.Key || s.BeliefOf(key).Absent() {
				continue
			}
			if report, err := s.verifier.ReportOf(ctx, key, p); err == nil {
				s.noteBlank(p, key, report)
			}
		}
	}
}

// unaccounted reports whether a partition may have stopped with no seat there to say so: all are away while this host has
// a copy, or it is parked and lacks only its records.
func (s *Mover) unaccounted(st store.Status) bool {
	c := st.Config
	if c.Parked() {
		return c.Has(s.Self.Key) && !c.Carries(st.Sum) && c.Prospect(s.standing(st), nil).Able
	}
	return st.Sum.Count > 0 && !slices.ContainsFunc(c.Keys(), func(key identity.Key) bool { return !s.Jury.Asleep(key) && !s.Lost(key) })
}

// keepDoubting asks the ranking after such partitions, as this host may only be behind.
func (s *Mover) keepDoubting(ctx context.Context) {
	for wake.After(ctx, local.Jitter(local.CheckEvery)) {
		s.Paused(ctx)
		s.askWhoIsBlank(ctx)
		s.mu.Lock()
		before := s.doubts
		s.mu.Unlock()
		doubts, room := map[uint16]doubt{}, doubtsAtOnce
		known := s.Store.Partitions((*seat.State).Known)
		rand.Shuffle(len(known), func(i, j int) { known[i], known[j] = known[j], known[i] })
		for _, p := range known {
			switch st := s.Store.Status(p); {
			case st.Config.Epoch == 0 || s.Removed() || !s.unaccounted(st):
			case before[p].epoch == st.Config.Epoch:
				doubts[p] = before[p]
			case room > 0:
				room--
				s.verifier.Refresh(ctx, p)
				doubts[p] = doubt{st.Config.Epoch, time.Now()}
			}
		}
		s.mu.Lock()
		s.doubts = doubts
		s.mu.Unlock()
	}
}
