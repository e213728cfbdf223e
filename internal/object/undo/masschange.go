package undo

// This file finds the mass changes in a sample. Each author is judged alone, so that one's change hides no other's.

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"keyroute.example/keyroute/internal/object"
)

// candidate is a mass change that begins as one life ends.
type candidate struct {
	began                          time.Time
	deleted, overwritten, existing int
}

func (c candidate) ended() int { return c.deleted + c.overwritten }

// massChanges returns each author's largest, and also the largest of their last day if that is another one.
func massChanges(sample []life, now time.Time) (changes []MassChange) {
	all := map[object.Author][]candidate{}
	// Objects and their older versions are judged apart, as either may far outnumber the other. So are those that have
	// lasted a day, as an attack may first add junk.
	for _, filed := range []bool{false, true} {
		alike := slices.DeleteFunc(slices.Clone(sample), func(l life) bool { return l.filed != filed })
		for _, age := range []time.Duration{0, massWithin} {
			addCandidates(all, alike, age, now)
		}
	}
	for author, candidates := range all {
		slices.SortStableFunc(candidates, func(a, b candidate) int { return a.began.Compare(b.began) })
		// Of equal ones the earliest is taken, as an attack may first overwrite and then delete.
		bySize := func(a, b candidate) int { return cmp.Compare(a.ended(), b.ended()) }
		reported := []candidate{slices.MaxFunc(candidates, bySize)}
		last := candidates[len(candidates)-1].began
		candidates = slices.DeleteFunc(candidates, func(c candidate) bool {
			return c.began.Sub(reported[0].began) <= massWithin || last.Sub(c.began) > massWithin
		})
		if len(candidates) > 0 {
			reported = append(reported, slices.MaxFunc(candidates, bySize))
		}
		for _, c := range reported {
			changes = append(changes, MassChange{
				Author: author, Began: c.began, Percent: 100 * c.ended() / c.existing,
				Deleted: c.deleted, Overwritten: c.overwritten,
			})
		}
	}
	return changes
}

// addCandidates tries the end of each life as the start of a mass change. It counts the objects that then had at least
// the given age, and those of them that the same author ended soon after.
func addCandidates(all map[object.Author][]candidate, sample []life, age time.Duration, now time.Time) {
	var existing periods
	ended := map[object.Author][]life{}
	for _, l := range sample {
		existing.add(l.from.Add(age), cmp.Or(l.until, now))
		if !l.until.IsZero() && now.Sub(l.until) <= massLately {
			ended[l.endedBy] = append(ended[l.endedBy], l)
		}
	}
	for author, lives := range ended {
		var deleted, overwritten periods // in which a life has less than a day left
		for _, l := range lives {
			doomed := &overwritten
			if l.deleted {
				doomed = &deleted
			}
			doomed.add(slices.MaxFunc([]time.Time{l.from.Add(age), l.until.Add(-massWithin)}, time.Time.Compare), l.until)
		}
		for _, l := range lives {
			c := candidate{began: l.until, deleted: deleted.at(l.until), overwritten: overwritten.at(l.until)}
			c.existing = existing.at(l.until)
			if c.ended() >= massLeast && c.ended()*massShare >= c.existing {
				all[author] = append(all[author], c)
			}
		}
	}
}

// periods counts how many of some periods include a time. Each includes its end, and not its start.
type periods struct {
	starts, ends []time.Time
	sorted       bool
}

func (p *periods) add(start, end time.Time) {
	if start.Before(end) {
		p.starts, p.ends, p.sorted = append(p.starts, start), append(p.ends, end), false
	}
}

func (p *periods) at(t time.Time) int {
	if !p.sorted {
		slices.SortFunc(p.starts, time.Time.Compare)
		slices.SortFunc(p.ends, time.Time.Compare)
		p.sorted = true
	}
	before := func(times []time.Time) int {
		return sort.Search(len(times), func(i int) bool { return !times[i].Before(t) })
	}
	return before(p.starts) - before(p.ends)
}
