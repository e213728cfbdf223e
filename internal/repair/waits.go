package repair

// A stand-in for a holder that is probably on holiday fetches only the blocks that package risk does not let wait. It
// remembers what it has left, so that the other holders neither offer that again and again, nor take it for unresponsive.

import (
	"context"
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/risk"
	"keyroute.example/keyroute/mesh/identity"
)

// Rows and spare copies may be dropped at any time, so a wait is checked again after one recheckShare of repair_wait,
// which is a day. New blocks cause a check only after one gatherShare, or ten minutes, as each costs whole lists.
const recheckShare, gatherShare = 2, 288

// Rows says how many rows each of a volume's blocks has, and how many of them are on steady laptops.
type Rows func(ctx context.Context, v block.Volume, ids []block.ID) map[block.ID]risk.Protection

// wait is what this host has left unfetched of a volume.
type wait struct {
	terms   risk.Wait
	sums    []uint64 // of the hosts of whose blocks it lacks only those
	checked time.Time
	// hopeful means that it counts on a host which was still fetching. That one may fill up first.
	hopeful bool
}

// absences tells the holidays from the losses.
func (s *Service) absences(o outlook) risk.Absences {
	a := risk.Absences{View: o.view, Gone: o.gone, Overdue: o.gone}
	if len(o.gone) == 0 || !risk.Applies(o.view) {
		return a
	}
	ages, resigned := s.lossAges(), s.court.Resigned()
	a.Overdue = maps.Clone(o.gone)
	maps.DeleteFunc(a.Overdue, func(host identity.Key, _ bool) bool {
		age, patience := ages[host], risk.Patience(s.repairWait())
		if back := o.view.AwayUntil(host); !back.IsZero() {
			patience = risk.Announced(s.repairWait(), time.Until(back)+age)
		}
		return age >= 0 && age < patience && !slices.Contains(resigned, host)
	})
	return a
}

// Overdue is the hosts that are gone, and for which nothing waits.
func (s *Service) Overdue() placement.Gone {
	if known := s.overdueHosts.Load(); known != nil && known.changes == s.changes.Load() && time.Since(known.at) < minStep {
		return known.hosts
	}
	o := s.outlook()
	known := &overdueHosts{hosts: s.absences(o).Overdue, changes: o.changes, at: time.Now()}
	s.overdueHosts.Store(known)
	return known.hosts
}

type overdueHosts struct {
	hosts   placement.Gone
	changes uint64
	at      time.Time
}

// knownAbsences may be up to minStep late in calling a host overdue.
func (s *Service) knownAbsences(o outlook) risk.Absences {
	return risk.Absences{View: o.view, Gone: o.gone, Overdue: s.Overdue()}
}

// awaited lists the holders for which a volume may wait.
func (s *Service) awaited(o outlook, v block.Volume) []identity.Key {
	if len(o.gone) == 0 {
		return nil
	}
	return s.knownAbsences(o).Awaited(uint16(v))
}

// waitTerms says whether this host stands in for an absent holder of a volume. A host that has counted the absence for
// longer than this one names that holder among the uncounted.
func (s *Service) waitTerms(o outlook, v block.Volume, uncounted []identity.Key) (terms risk.Wait, waits bool) {
	if len(o.gone) == 0 {
		return terms, false
	}
	self, _ := o.view.Device(s.self)
	terms, waits = s.knownAbsences(o).Wait(uint16(v), self)
	return terms, waits && !anyAmong(terms.Absent, uncounted)
}

func anyAmong(hosts, others []identity.Key) bool {
	return slices.ContainsFunc(hosts, func(host identity.Key) bool { return slices.Contains(others, host) })
}

// rowsOf implements Rows.
func (s *Service) rowsOf(ctx context.Context, v block.Volume, ids []block.ID) map[block.ID]risk.Protection {
	rows := map[block.ID]risk.Protection{}
	for id, cover := range s.rows.Cover(ctx, v, ids) {
		rows[id] = risk.Protection{Rows: cover.Rows, SteadyRows: cover.Steady}
	}
	return rows
}

// overdueHolders lists the gone that would hold a volume, and for which this host waits no more.
func (s *Service) overdueHolders(o outlook, v block.Volume) (hosts []identity.Key) {
	if len(o.gone) == 0 || !risk.Applies(o.view) {
		return nil
	}
	overdue := s.Overdue()
	for _, host := range placement.Holders(o.view, uint16(v), nil) {
		if overdue[host.Key] {
			hosts = append(hosts, host.Key)
		}
	}
	return hosts
}

// mayWait picks the wants that the terms allow to wait.
func (f *fetcher) mayWait(ctx context.Context, o outlook, v block.Volume, terms risk.Wait, wants []*want) map[*want]bool {
	spares, _ := f.cfg.Shelf.Spares.List(v) // what cannot be listed is fetched
	generations := make(map[block.ID]uint64, len(spares))
	for _, info := range spares {
		generations[info.ID] = info.Generation
	}
	hasSpare := func(w *want) bool {
		generation, held := generations[w.ID]
		return held && generation >= w.Generation
	}
	var others []block.ID
	for _, w := range wants {
		if !hasSpare(w) {
			others = append(others, w.ID)
		}
	}
	var rows map[block.ID]risk.Protection
	if len(others) > 0 {
		rows = f.cfg.Rows(ctx, v, others)
	}
	waiting := map[*want]bool{}
	for _, w := range wants {
		p := rows[w.ID]
		p.Spare, p.Homes = hasSpare(w), w.homesAbove
		// A laptop that is leaving waits for three others to have its blocks.
		leaving := slices.ContainsFunc(w.sources, func(host identity.Key) bool {
			laptop, _ := o.view.Device(host)
			return laptop.Weight == 0
		})
		if terms.Allows(p) && !leaving && !w.mending {
			waiting[w] = true
		}
	}
	return waiting
}

// noteWait takes what a plan has left waiting, and whether it has anything else to fetch. It needs f.mu.
func (f *fetcher) noteWait(v block.Volume, terms risk.Wait, waiting map[*want]bool, lists map[identity.Key]listing, fetching bool) {
	if len(waiting) == 0 {
		delete(f.waits, v)
		return
	}
	w := wait{terms: terms, checked: time.Now()}
	for deferred := range waiting {
		w.hopeful = w.hopeful || deferred.fetchingAbove
	}
	for _, l := range lists {
		if !l.partial && !fetching {
			w.sums = append(w.sums, l.sum)
		}
	}
	f.waits[v] = w
}

// waitsFor reports whether this host lacks only such blocks of a digest as may wait, and whether it has looked so lately
// that an offer of others should cause no new plan.
func (f *fetcher) waitsFor(d digest, uncounted []identity.Key) (all, lately bool) {
	f.mu.Lock()
	w, known := f.waits[d.Volume]
	f.mu.Unlock()
	if !known || len(w.sums) == 0 {
		return false, false
	}
	o := f.outlook()
	reliedOn := slices.Concat(w.terms.Absent, o.ranking(d.Volume, placement.Copies-1))
	if !slices.Equal(f.awaited(o, d.Volume), w.terms.Absent) || anyAmong(reliedOn, uncounted) {
		return false, false
	}
	return slices.Contains(w.sums, d.Sum), time.Since(w.checked) < f.repairWait()/gatherShare
}

// reviewWaits plans again each volume whose wait has ended, has other terms, or has not been checked for a day. Few
// rows can be seen at night, so that check waits for the day. A hopeful wait is checked at every review.
func (f *fetcher) reviewWaits() {
	f.mu.Lock()
	waits := maps.Clone(f.waits)
	f.mu.Unlock()
	if len(waits) == 0 {
		return
	}
	o := f.outlook()
	day := placement.Daytime(o.view, f.cfg.Presence.Asleep)
	for v, w := range waits {
		terms, stands := f.waitTerms(o, v, nil)
		age := time.Since(w.checked)
		recheck := age > f.repairWait() || day && age > f.repairWait()/recheckShare || w.hopeful && age > f.repairWait()/gatherShare
		if stands && slices.Equal(terms.Absent, w.terms.Absent) && terms.NightRows <= w.terms.NightRows && !recheck {
			continue
		}
		f.mu.Lock()
		delete(f.waits, v)
		f.mu.Unlock()
		if o.lostAHolder(v) {
			f.add(v, f.self, nil, false)
		}
	}
}
