//go:build linux

package main

// What S3 does with one key, one request at a time.

import "slices"

type version struct {
	made    *Op
	id      string // empty if no reply named it
	content int64  // zero for a marker
	tag     int64
	mode    string
	until   float64
	held    bool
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

// find gives the place of the version with an id, or with none that of the current one. It is negative if there is none.
func (s stack) find(id string) int {
	if id == "" {
		return len(s) - 1
	}
	return slices.IndexFunc(s, func(v version) bool { return v.id == id })
}

// contentOf is zero if there is no such version, or if it is a marker.
func (s stack) contentOf(id string) int64 {
	if at := s.find(id); at >= 0 {
		return s[at].content
	}
	return 0
}

// refusedRightly says whether a write was refused for a condition that does not hold of this content.
func refusedRightly(o *Op, content int64) bool {
	if holds(o.If, content) {
		return false
	}
	return o.Status == 412 && content != 0 || o.Status == 404 && content == 0
}

// add gives the stacks that may follow if a write of a version or a marker takes effect, or is refused, now.
func (s stack) add(o *Op) (next []any) {
	content := o.Content
	if copiesInPlace(o) {
		content = s.contentOf(o.FromVersion)
	}
	lacksSource := copiesInPlace(o) && content == 0
	if saysNoEffect(o) {
		ofMarker := o.FromVersion != "" && s.find(o.FromVersion) >= 0 && (o.Status == 400 || o.Status == 405)
		if refusedRightly(o, s.contentOf("")) || lacksSource && (o.Status == 404 || ofMarker) {
			return []any{s}
		}
		return nil
	}
	overtaken := slices.ContainsFunc(s, func(v version) bool { return v.made.ok() && v.made.Start > o.End })
	copiedAnother := o.Content != anyContent && o.Content != content
	if overtaken || lacksSource || copiedAnother || !holds(o.If, s.contentOf("")) {
		return nil
	}
	with := func(id string) stack {
		return append(s.without(id), version{made: o, id: id, content: content}.withLock(o))
	}
	if o.Version == "" && switched(o.Bucket) { // no reply says whether versioning was on
		next = append(next, with(nullVersion))
		if o.Kind == "V-MARK" {
			next = append(next, s.without(nullVersion))
		}
	}
	return append(next, with(o.Version))
}

// shows says whether a read is right. A copy's read of its source shows the content alone.
func (s stack) shows(o *Op) bool {
	at := s.find(o.Version)
	switch {
	case at < 0:
		return o.Status == 404
	case s[at].content == 0:
		return o.Status == 404 || o.Status == 405
	case o.Kind == "V-TAGS":
		return o.ok() && o.Write == s[at].tag
	}
	return o.Content == s[at].content && (o.Write == s[at].made.Write || o.Write == anyContent)
}

// amend gives the stack that follows a delete by id, a tag or a lock, and whether the answer is right.
// Without locks, any 403 passes, and so does any success.
func (s stack) amend(o *Op, locks bool) (after stack, right bool) {
	at := s.find(o.Version)
	deletes := o.Kind == "V-DELETE"
	switch {
	case o.Status == 403 && !locks:
		return s, true
	case at < 0:
		return s, o.Status == 404 || deletes && o.ok() && o.If == 0
	case o.Status == 403:
		_, may := s[at].resists(o)
		return s, may
	case s[at].content == 0 && !deletes:
		return s, o.Status == 404 || o.Status == 405
	case s[at].content == 0 && o.If != 0: // a marker has no ETag
		return s, o.Status == 404 || o.Status == 412
	case saysNoEffect(o) || !holds(o.If, s[at].content):
		return s, refusedRightly(o, s[at].content)
	}
	must, _ := s[at].resists(o)
	after = slices.Clone(s)
	switch o.Kind {
	case "V-DELETE":
		after = slices.Delete(after, at, at+1)
	case "V-TAG":
		after[at].tag = o.Write
	default:
		after[at] = s[at].withLock(o)
	}
	return after, !must || !locks
}

// step gives the stacks that may follow a request.
func (s stack) step(o *Op, locks bool) (next []any) {
	switch {
	case readsVersion(o):
		if s.shows(o) {
			next = []any{s}
		}
	case addsVersion(o):
		next = s.add(o)
	default:
		if after, right := s.amend(o, locks); right {
			next = []any{after}
		}
	}
	if inDoubt(o) {
		next = append(next, s)
	}
	return next
}
