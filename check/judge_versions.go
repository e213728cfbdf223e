//go:build linux

package main

// One order of a key's requests must explain its versions and locks.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"
)

// lockSlack is how exactly, in seconds, the manual says that laptops count a lock's time.
const lockSlack = 2

// nullVersion is the id of what is written while versioning is off or suspended. A key has at most one such version.
const nullVersion = "null"

// switched says whether a bucket's versioning may be off or suspended.
func switched(bucket string) bool { return strings.Contains(bucket, switchedPrefix) }

func addsVersion(o *Op) bool { return o.Kind == "V-PUT" || o.Kind == "V-MARK" }

func readsVersion(o *Op) bool {
	return o.Kind == "V-GET" || o.Kind == "V-CURRENT" || o.Kind == "V-TAGS"
}

// unanswered says that a request may or may not have taken effect.
func unanswered(o *Op) bool { return !o.ok() && o.Status/100 != 4 }

// inDoubt says the same of a request about a version. A 409 leaves that open too, and a 507 does not.
func inDoubt(o *Op) bool { return !o.ok() && !saysNoEffect(o) }

// copiesInPlace says that a copy's source is what it replaces, so that it must read and write in one step.
func copiesInPlace(o *Op) bool {
	return o.How == byCopy && o.FromKey == o.Key && (o.FromVersion == "" || o.FromVersion == nullVersion)
}

// missedItsDate says that a PUT was refused after the date of its own retention had passed.
func missedItsDate(o *Op) bool {
	forItsDate := o.Code == "InvalidArgument" && strings.Contains(o.Message, "date must be in the future")
	return o.Kind == "V-PUT" && forItsDate && o.Until > 0 && o.End > o.Until
}

func searchVersions(steps []porcupine.Operation, locks bool) porcupine.CheckResult {
	model := porcupine.NondeterministicModel{
		Init:  func() []any { return []any{stack{}} },
		Equal: func(a, b any) bool { return slices.Equal(a.(stack), b.(stack)) },
		Step: func(state, input, _ any) []any {
			s := state.(stack)
			seen, ok := input.(sighting)
			if !ok {
				return s.step(input.(*Op), locks)
			}
			if seen.shown != slices.ContainsFunc(s, func(v version) bool { return v.made == seen.made }) {
				return nil
			}
			return []any{s}
		},
	}
	return porcupine.CheckOperationsTimeout(model.ToModel(), steps, searchTime)
}

// beyondTheKey says that a request had no effect, for a reason that the key's versions do not show.
func beyondTheKey(o *Op) bool {
	noAccess := o.Unsure && (o.Status == 403 || o.Code == "NoSuchBucket")
	shed := o.Kind == "V-PUT" && o.How == "" && o.Code == "SlowDown"
	return noAccess || shed || missedItsDate(o) || o.Status == 507 || o.Code == "NotRunning" || o.Code == "NoSuchUpload"
}

// versionSteps gives the requests that an order must explain, but for listings.
func versionSteps(requests []*Op) (steps []porcupine.Operation) {
	for _, o := range requests {
		if o.Kind == "V-LIST" || readsVersion(o) && unanswered(o) || beyondTheKey(o) {
			continue
		}
		end := o.End
		if inDoubt(o) && !o.conflicted() { // it may take effect late, but not after a later write
			end = never
			for _, later := range requests {
				if (addsVersion(later) || later.Kind == "V-DELETE") && later.ok() && later.Start > o.End {
					end = min(end, later.End)
				}
			}
		}
		steps = append(steps, porcupine.Operation{Input: o, Call: nanos(o.Start), Return: nanos(end)})
	}
	return steps
}

// isOf says whether a write may have made this entry of a listing.
func (entry Listed) isOf(made *Op) bool {
	if made.Version != "" {
		return entry == Listed{made.Version, made.Content}
	}
	return entry.Content == made.Content || made.Content == anyContent && entry.Content != 0
}

// judgeVersionList demands that each entry has a write of its own, and that no version stands above a later one.
func judgeVersionList(v *Verdict, list *Op, writes []*Op) {
	// An entry takes the write that says most about it, and so leaves the vaguer ones to the others.
	left := slices.Concat(
		only(writes, func(w *Op) bool { return w.Version != "" }),
		only(writes, func(w *Op) bool { return w.Version == "" && w.Content != anyContent }),
		only(writes, func(w *Op) bool { return w.Version == "" && w.Content == anyContent }),
	)
	var above *Op
	for _, entry := range list.Versions {
		at := slices.IndexFunc(left, entry.isOf)
		if at < 0 {
			v.fail("P69 a listing shows only versions that were written, once each", entry.ID, list)
			return
		}
		made := left[at]
		left = slices.Delete(left, at, at+1)
		if anonymous(made, writes) {
			continue
		}
		if above != nil && made.ok() && above.End < made.Start {
			v.fail("P69 versions are listed newest first", "", above, made, list)
		}
		above = made
	}
}

// anonymous says that a listing cannot tell this write's version from another's.
func anonymous(made *Op, writes []*Op) bool {
	if made.Version != "" && made.Version != nullVersion {
		return false
	}
	lookalike := func(w *Op) bool {
		alike := w.Content == made.Content || w.Content == anyContent
		return w != made && alike && (made.Version == "" || w.Version == "" || w.Version == nullVersion)
	}
	return made.Kind == "V-MARK" || made.Content == anyContent || slices.ContainsFunc(writes, lookalike)
}

// sightings gives what the listings say of one write.
func sightings(made *Op, lists []*Op) (steps []porcupine.Operation) {
	for _, list := range lists {
		seen := sighting{made, slices.ContainsFunc(list.Versions, func(e Listed) bool { return e.isOf(made) })}
		steps = append(steps, porcupine.Operation{Input: seen, Call: nanos(list.Start), Return: nanos(list.End)})
	}
	return steps
}

// judgeLockEnd demands that a retention ends once its bucket has served for as long as it had to run.
// Only time between two answers that came in quick succession counts as served.
func judgeLockEnd(v *Verdict, made *Op, requests []*Op) {
	const quick, rounding = 1.5, 1
	served, last := 0.0, made
	for _, o := range distinct(slices.Clone(requests)...) {
		if o.Kind != "V-DELETE" || o.Version != made.Version {
			continue
		}
		if o.Status == 403 && o.Punctual && served > made.Until-made.Start+rounding+lockSlack {
			v.fail("P70 a lock ends once its bucket has served its time", fmt.Sprintf("%.1f s", served), made, o)
			return
		}
		if !unanswered(last) && !unanswered(o) && o.End-last.End < quick {
			served += o.End - last.End
		}
		last = o
	}
	v.count("ends of locks timed", 1)
}

func judgeVersionsOfKey(v *Verdict, requests []*Op) {
	writes := only(requests, func(o *Op) bool { return addsVersion(o) && !saysNoEffect(o) })
	lists := only(requests, func(o *Op) bool { return o.Kind == "V-LIST" && o.ok() })
	for _, list := range lists {
		judgeVersionList(v, list, writes)
	}
	for _, made := range writes {
		if made.ok() && made.Punctual && made.Until > 0 && made.Until < never {
			judgeLockEnd(v, made, requests)
		}
	}
	judgeRivals(v, requests)
	steps := versionSteps(requests)
	// Each search adds the sightings of only one write, as those of all would have too many orders.
	searches := [][]porcupine.Operation{steps}
	for _, made := range writes {
		if !anonymous(made, writes) && len(lists) > 0 {
			searches = append(searches, slices.Concat(steps, sightings(made, lists)))
		}
	}
	for _, all := range searches {
		switch searchVersions(all, true) {
		case porcupine.Unknown:
			v.count("keys on which the search of versions timed out", 1)
			return
		case porcupine.Illegal:
			v.fail(blame(all), "no order explains these", distinct(shortestFailure(all, requests)...)...)
			return
		}
	}
	v.count("keys with versions searched in full", 1)
}

// shortestFailure gives the requests that had begun when the record could first not be explained.
func shortestFailure(steps []porcupine.Operation, requests []*Op) []*Op {
	for _, last := range distinct(slices.Clone(requests)...) {
		begun := only(steps, func(s porcupine.Operation) bool { return s.Call <= nanos(last.End) })
		if searchVersions(begun, true) == porcupine.Illegal {
			return only(requests, func(o *Op) bool { return o.Start <= last.End })
		}
	}
	return slices.Clone(requests)
}

// blame names the promise without which an order would explain the steps.
func blame(steps []porcupine.Operation) string {
	if searchVersions(steps, false) == porcupine.Ok {
		return "P70 a lock holds, and only a lock refuses"
	}
	explainedBy := func(excuse func(o *Op) (counts bool)) bool {
		var excused []porcupine.Operation
		copies := map[*Op]*Op{}
		for _, step := range steps { // sightings come last
			switch in := step.Input.(type) {
			case sighting:
				step.Input = sighting{copies[in.made], in.shown}
			case *Op:
				copies[in] = new(*in)
				if step.Input = copies[in]; !excuse(copies[in]) {
					continue
				}
			}
			excused = append(excused, step)
		}
		return searchVersions(excused, true) == porcupine.Ok
	}
	switch {
	case explainedBy(ignoringConditions):
		return "P67 a condition and its write are one step, under any name"
	case explainedBy(copyingLate):
		return "P2 a change of metadata undoes no write, under any name"
	}
	return "P69 a version stays until it is deleted by its id"
}

func ignoringConditions(o *Op) (counts bool) {
	refused := o.If != 0 && saysNoEffect(o)
	o.If = 0
	return !refused
}

func copyingLate(o *Op) (counts bool) {
	if copiesInPlace(o) && o.ok() {
		o.How = ""
	}
	return true
}

// judgeRivals demands a rival for each first attempt's 409, as judgeConflicts does for a key without versions.
func judgeRivals(v *Verdict, requests []*Op) {
	for _, o := range only(requests, (*Op).conflicted) {
		if !slices.ContainsFunc(requests, func(other *Op) bool {
			writes := !readsVersion(other) && other.Kind != "V-LIST" && other.Code != "NotRunning"
			undecided := inDoubt(other) && !other.conflicted()
			return other != o && writes && other.Start <= o.End && (other.End >= o.Start || undecided)
		}) {
			v.fail("P67 only a write with a rival gets 409", "", o)
		}
	}
}

// sourceRead gives the read with which an acknowledged copy began.
func sourceRead(o *Op) *Op {
	read := *o
	read.Kind, read.How, read.If, read.Write = "V-GET", "", 0, anyContent
	read.Bucket, read.Key, read.Version = o.FromBucket, o.FromKey, o.FromVersion
	return &read
}

// mayLackSource says whether somebody had begun to delete a copy's source by the time that it ended.
func mayLackSource(o *Op, source []*Op) bool {
	return slices.ContainsFunc(source, func(d *Op) bool {
		hits := o.FromVersion == "" || d.Version == o.FromVersion || o.FromVersion == nullVersion
		return (d.Kind == "V-DELETE" || d.Kind == "V-MARK") && hits && d.Start < o.End
	})
}

func judgeVersions(v *Verdict, ops []*Op) {
	ops = only(ops, func(o *Op) bool { return strings.HasPrefix(o.Kind, "V-") })
	all := map[string][]*Op{}
	for _, o := range ops {
		all[o.Key] = append(all[o.Key], o)
	}
	keys := map[string][]*Op{}
	for _, o := range ops {
		if o.Status == 403 {
			v.count("refusals by locks", 1)
		}
		readsFirst := o.How == byCopy && !copiesInPlace(o)
		if readsFirst && saysNoEffect(o) && o.Status != 412 && mayLackSource(o, all[o.FromKey]) {
			continue
		}
		keys[o.Key] = append(keys[o.Key], o)
		if readsFirst && o.ok() {
			keys[o.FromKey] = append(keys[o.FromKey], sourceRead(o))
		}
	}
	parallel(slices.Collect(maps.Values(keys)), 4, func(requests []*Op) { judgeVersionsOfKey(v, requests) })
}
