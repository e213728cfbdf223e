package judge

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"keyroute.example/keyroute/lab/witness/record"
)

const (
	never  = time.Duration(math.MaxInt64)
	always = time.Duration(math.MinInt64)
)

// register is all that happened to one key.
type register struct {
	key       string
	versions  map[string]*version // by ETag
	copies    []*record.Op        // to this key, and not yet among the versions
	deletions []*record.Op
	absences  []*record.Op
	sightings int
}

// version is a write and the reads that returned it. It had taken effect by
// settled, and was still current at some moment after current. So it precedes
// any version whose current is later than its own settled, and the replies can be
// ordered exactly if no two versions each precede the other (Gibbons and Korach).
type version struct {
	record.Object
	write, first, last *record.Op // first and last set the two times
	settled, current   time.Duration
}

// written allows a write that failed to take effect at any later time, or never. See outdates for the one limit.
func written(op *record.Op, object record.Object) *version {
	v := &version{Object: object, write: op, first: op, last: op, settled: op.End, current: op.Start}
	if !op.Accepted() {
		v.settled = never
	}
	return v
}

func (v *version) seenBy(op *record.Op, end time.Duration) {
	if end < v.settled {
		v.settled, v.first = end, op
	}
	if op.Start > v.current {
		v.current, v.last = op.Start, op
	}
}

// outdates reports whether a write is one that the failed write must not replace. Earlier releases did not promise that.
func outdates(write, failed *record.Op) bool {
	return write.Accepted() && !failed.Accepted() && !failed.Abandoned && write.Start > failed.End && (!write.Old || !failed.Old)
}

// barring returns a version that had taken effect before a time, and that a failed write must not replace, or nil.
func (t timeline) barring(failed *record.Op, before time.Duration) *version {
	if failed == nil || failed.Accepted() {
		return nil
	}
	for _, v := range t.versions {
		if v.settled < before && outdates(v.write, failed) {
			return v
		}
	}
	return nil
}

// timeline is versions in the order in which they settled.
type timeline struct {
	versions []*version
	latest   []*version // of versions[:i+1], the one that was current last
}

func newTimeline(versions []*version) timeline {
	slices.SortFunc(versions, func(a, b *version) int {
		return cmp.Or(cmp.Compare(a.settled, b.settled), cmp.Compare(a.current, b.current))
	})
	t := timeline{versions, slices.Clone(versions)}
	for i := 1; i < len(versions); i++ {
		if t.latest[i-1].current > t.latest[i].current {
			t.latest[i] = t.latest[i-1]
		}
	}
	return t
}

// conflict returns one of the first n versions that must both precede and follow a version with these times, or nil.
func (t timeline) conflict(n int, settled, current time.Duration) *version {
	before := sort.Search(n, func(i int) bool { return t.versions[i].settled >= current })
	if before > 0 && t.latest[before-1].current > settled {
		return t.latest[before-1]
	}
	return nil
}

func (c *court) checkOrder(r *register) {
	var stored, deleted []*version
	for _, v := range r.versions {
		stored = append(stored, v)
	}
	for _, op := range r.deletions {
		deleted = append(deleted, written(op, record.Object{}))
	}
	all := newTimeline(slices.Concat(stored, deleted))
	for i, v := range all.versions {
		if u := all.conflict(i, v.settled, v.current); u != nil {
			c.find(Stale, r.key+": each of two versions was seen after the other", u.write, u.first, v.write, v.first, v.last, u.last)
			break
		}
	}
	for _, v := range stored {
		if u := all.barring(v.write, v.current); u != nil {
			c.find(FailedWon, r.key+": a write that had failed was seen after a later one", v.write, u.write, u.first, v.last)
			break
		}
	}
	c.checkAbsences(r, newTimeline(stored), deleted)
}

// checkAbsences finds a deletion, or the key's beginning, for each reply that showed no object. Deletions look alike,
// so any that fits will do. One that failed can take effect only once, and is spent only when nothing else fits.
// The one that failed first is spent first, since it can explain the least.
func (c *court) checkAbsences(r *register, stored timeline, deleted []*version) {
	slices.SortFunc(deleted, func(a, b *version) int { return cmp.Compare(a.write.End, b.write.End) })
	deleted = append(deleted, &version{settled: always, current: always})
	slices.SortFunc(r.absences, func(a, b *record.Op) int { return cmp.Compare(a.End, b.End) })
	n := len(stored.versions)
	for _, op := range r.absences {
		fits := func(d *version) bool {
			return d.current <= op.End && stored.conflict(n, min(d.settled, op.End), max(d.current, op.Start)) == nil && stored.barring(d.write, op.Start) == nil
		}
		if slices.ContainsFunc(deleted, func(d *version) bool { return d.settled != never && fits(d) }) {
			continue
		}
		if i := slices.IndexFunc(deleted, fits); i >= 0 {
			deleted[i].settled, deleted[i].current = op.End, always
			continue
		}
		v := stored.conflict(n, always, op.Start)
		c.find(Lost, r.key+" was absent, though no deletion explains it", v.write, v.first, op, v.last)
		return
	}
}
