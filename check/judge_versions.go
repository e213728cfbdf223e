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

// switched says whether a bucket's versioning is started and suspended under load.
func switched(bucket string) bool { return strings.HasPrefix(bucket, switchedPrefix) }

func addsVersion(o *Op) bool { return o.Kind == "V-PUT" || o.Kind == "V-MARK" }

// unanswered says that a request may or may not have taken effect.
func unanswered(o *Op) bool { return !o.ok() && o.Status/100 != 4 }

// missedItsDate says that a PUT was refused after the date of its own retention had passed.
func missedItsDate(o *Op) bool {
	forItsDate := o.Code == "InvalidArgument" && strings.Contains(o.Message, "date must be in the future")
	return o.Kind == "V-PUT" && forItsDate && o.Until > 0 && o.End > o.Until
}

type version struct {
	made  *Op
	id    string // empty if no reply named it
	tag   int64
	mode  string
	until float64
	held  bool
}

func (v version) withLock(o *Op) version {
	if o.Lock == holdOn || o.Lock == holdOff {
		v.held = o.Lock == holdOn
	} else {
		v.mode, v.until = o.Lock, o.Until
	}
	return v
}

// resists says whether a lock must refuse a request, and whether it may. judgeLockEnd bounds a retention.
func (v version) resists(o *Op) (must, may bool) {
	running := o.End < v.until-lockSlack
	if o.Kind == "V-DELETE" {
		retained := v.mode == compliance || v.mode == governance && !o.Bypass
		return v.held || retained && running, v.held || retained
	}
	if o.Lock == holdOff { // only the owner ends a hold
		return v.held && !o.Bypass, v.held && !o.Bypass
	}
	weakens := v.mode == compliance && o.Lock == governance
	changesMode := v.mode == governance && o.Lock == compliance && !o.Bypass
	return weakens && running, weakens || changesMode
}

// stack is a key's versions, the oldest first.
type stack []version

// sighting is what a listing says of one version. A listing is no snapshot, so each has a moment of its own.
type sighting struct {
	made  *Op
	shown bool
}

// without removes the version with an id, if there is one.
func (s stack) without(id string) stack {
	return slices.DeleteFunc(slices.Clone(s), func(v version) bool { return id != "" && v.id == id })
}

// add gives the stacks that may follow a PUT, or a DELETE with no id.
func (s stack) add(o *Op) (next []any) {
	with := func(id string) stack { return append(s.without(id), version{made: o, id: id}.withLock(o)) }
	if unanswered(o) {
		next = append(next, s)
	}
	overtaken := slices.ContainsFunc(s, func(v version) bool { return v.made.ok() && v.made.Start > o.End })
	if o.Status/100 == 4 || overtaken {
		return next
	}
	if unanswered(o) && switched(o.Bucket) { // no reply says whether versioning was on
		next = append(next, with(nullVersion))
		if o.Kind == "V-MARK" {
			next = append(next, s.without(nullVersion))
		}
	}
	return append(next, with(o.Version))
}

// step gives the stacks that may follow a request. Without locks, any refusal passes, and so does any success.
func (s stack) step(o *Op, locks bool) []any {
	at := slices.IndexFunc(s, func(v version) bool { return o.Version != "" && v.id == o.Version })
	after := s
	var right bool
	switch {
	case addsVersion(o):
		return s.add(o)
	case o.Kind == "V-CURRENT":
		top := &Op{}
		if len(s) > 0 {
			top = s[len(s)-1].made
		}
		right = o.Write == top.Write && o.Content == top.Content
	case at < 0:
		right = o.Status == 404 || o.Kind == "V-DELETE" && o.ok() || o.Status == 403 && !locks
	case o.Kind == "V-GET":
		right = o.Write == s[at].made.Write && o.Content == s[at].made.Content
	case s[at].made.Kind == "V-MARK" && o.Kind != "V-DELETE":
		right = o.Status == 404 || o.Status == 405
	case o.Kind == "V-TAGS":
		right = o.ok() && o.Write == s[at].tag
	case o.Status == 403:
		_, may := s[at].resists(o)
		right = may || !locks
	default:
		must, _ := s[at].resists(o)
		right = o.Status/100 != 4 && (!must || !locks)
		after = slices.Clone(s)
		switch o.Kind {
		case "V-DELETE":
			after = slices.Delete(after, at, at+1)
		case "V-TAG":
			after[at].tag = o.Write
		default:
			after[at] = s[at].withLock(o)
		}
	}
	var next []any
	if right {
		next = append(next, after)
	}
	if unanswered(o) {
		next = append(next, s)
	}
	return next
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

// versionSteps gives the requests that an order must explain, but for listings.
func versionSteps(requests []*Op) (steps []porcupine.Operation) {
	for _, o := range requests {
		reads := o.Kind == "V-GET" || o.Kind == "V-CURRENT" || o.Kind == "V-TAGS"
		noAccess := o.Unsure && (o.Status == 403 || o.Code == "NoSuchBucket")
		noEffect := o.Code == "NotRunning" || o.Kind == "V-PUT" && o.Code == "SlowDown" || missedItsDate(o)
		if o.Kind == "V-LIST" || reads && unanswered(o) || noAccess || noEffect {
			continue
		}
		end := o.End
		if unanswered(o) { // it may take effect late, but not after a later write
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

func (entry Listed) isOf(made *Op) bool {
	if made.ok() {
		return entry == Listed{made.Version, made.Content}
	}
	return entry.Content == made.Content
}

// judgeVersionList demands that each entry has a write of its own, and that no version stands above a later one.
func judgeVersionList(v *Verdict, list *Op, writes []*Op) {
	left := slices.Clone(writes)
	var above *Op
	for _, entry := range list.Versions {
		at := slices.IndexFunc(left, func(w *Op) bool { return w.ok() && entry.isOf(w) })
		if at < 0 {
			at = slices.IndexFunc(left, entry.isOf)
		}
		if at < 0 {
			v.fail("P69 a listing shows only versions that were written, once each", entry.ID, list)
			return
		}
		made := left[at]
		left = slices.Delete(left, at, at+1)
		if anonymous(made) {
			continue
		}
		if above != nil && made.ok() && above.End < made.Start {
			v.fail("P69 versions are listed newest first", "", above, made, list)
		}
		above = made
	}
}

// anonymous says that a listing cannot tell this write's marker from another's.
func anonymous(made *Op) bool {
	return made.Kind == "V-MARK" && (!made.ok() || made.Version == nullVersion)
}

// sightings gives what the listings say of one write.
func sightings(made *Op, lists []*Op) (steps []porcupine.Operation) {
	if anonymous(made) {
		return nil
	}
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
	writes := slices.DeleteFunc(slices.Clone(requests), func(o *Op) bool { return !addsVersion(o) })
	lists := slices.DeleteFunc(slices.Clone(requests), func(o *Op) bool { return o.Kind != "V-LIST" || !o.ok() })
	for _, list := range lists {
		judgeVersionList(v, list, writes)
	}
	for _, made := range writes {
		if made.ok() && made.Punctual && made.Until > 0 && made.Until < never {
			judgeLockEnd(v, made, requests)
		}
	}
	steps := versionSteps(requests)
	// Each search adds the sightings of only one write, as those of all would have too many orders.
	for _, made := range writes {
		all := slices.Concat(steps, sightings(made, lists))
		switch searchVersions(all, true) {
		case porcupine.Unknown:
			v.count("keys on which the search of versions timed out", 1)
			return
		case porcupine.Illegal:
			promise := "P69 a version stays until it is deleted by its id"
			if searchVersions(all, false) == porcupine.Ok {
				promise = "P70 a lock holds, and only a lock refuses"
			}
			v.fail(promise, "no order explains these, with what is listed of "+made.String(), distinct(requests...)...)
			return
		}
	}
	v.count("keys with versions searched in full", 1)
}

func judgeVersions(v *Verdict, ops []*Op) {
	keys := map[string][]*Op{}
	for _, o := range ops {
		if !strings.HasPrefix(o.Kind, "V-") {
			continue
		}
		keys[o.Key] = append(keys[o.Key], o)
		if o.Status == 403 {
			v.count("refusals by locks", 1)
		}
	}
	parallel(slices.Collect(maps.Values(keys)), 4, func(requests []*Op) { judgeVersionsOfKey(v, requests) })
}
