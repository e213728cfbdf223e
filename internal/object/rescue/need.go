package rescue

// This file compares what has been found of a name with what a bucket has. `lacking` and `restore --as` both go by it.

import (
	"context"
	"maps"
	"reflect"
	"slices"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

// need is what a bucket lacks of one found record.
type need struct {
	opened
	history history
	held    *object.Holding // nil if the bucket has not been read

	whole    bool                   // the record itself, which has no versions
	versions []object.Reinstatement // or those that are absent, or lack their tags or locks
	mayCover index.Stamp            // see object.Holding.CopyVersion
	// overruled says that some of it is absent because the member has written or deleted it since.
	overruled bool
}

func (n need) lacks() bool { return n.whole || len(n.versions) > 0 }

// Switches says what a transfer switches on in its bucket. Neither can be switched off again.
type Switches struct {
	Versioning bool `json:"switches_versioning,omitempty"`
	Locking    bool `json:"switches_locking,omitempty"`
}

func (s *Switches) add(more Switches) {
	s.Versioning, s.Locking = s.Versioning || more.Versioning, s.Locking || more.Locking
}

func (t *transfer) switches(n need) Switches {
	isLocked := func(r object.Reinstatement) bool { return !r.Version.Detail.Lock.IsZero() }
	return Switches{
		Versioning: len(n.versions) > 0 && t.versioning.Status == object.Unversioned,
		Locking:    slices.ContainsFunc(n.versions, isLocked) && !t.versioning.Locking,
	}
}

// step names what is stored, and what that replaces.
func (t *transfer) step(n need) consent.Step {
	if n.held == nil {
		return n.step(t.from.bucket)
	}
	if n.whole {
		return n.step(t.from.bucket, n.held.Record.Stamp())
	}
	facts := []any{t.switches(n)}
	for _, r := range n.versions {
		facts = append(facts, r.Over.ID(), r.Over.Deleted, r.Over.Detail.Lock, tagsOf(r.Over))
	}
	return n.step(t.from.bucket, facts...)
}

// need is about the first of some records of a name.
func (t *transfer) need(ctx context.Context, h history) (need, error) {
	if t.relation == madeUp {
		return need{opened: h[0], history: h, whole: true}, nil
	}
	return t.compare(ctx, h)
}

func (t *transfer) compare(ctx context.Context, h history) (n need, err error) {
	n.opened, n.history = h[0], h
	name := n.Summary.Name
	key, isObject := n.objectKey()
	if isObject {
		name = format.KindObject + key
	}
	if n.held, err = t.objects.Holding(ctx, t.into, name); err != nil {
		return n, err
	}
	if t.relation == itself {
		if n.overruled, err = t.outranks(ctx, n); err != nil || n.overruled {
			return n, err
		}
	}
	// In a bucket with versioning, what was stored before that is a version too.
	if n.IsVersioned() || isObject && t.from.versioning().Status != object.Unversioned {
		return n, t.needVersions(ctx, &n)
	}
	now := n.held.Record
	relabelled := !maps.Equal(now.Detail.Attributes, n.Detail.Attributes)
	if hasBytesOf(now, n.Content) && !relabelled {
		return n, nil
	}
	n.whole, err = t.isEarlier(ctx, n.held, h)
	n.overruled = !n.whole
	return n, err
}

// outranks reports whether a record's own bucket has ended, or has a later write of its name. A rescue's copy does not
// count, as that may be of an earlier record.
func (t *transfer) outranks(ctx context.Context, n need) (_ bool, err error) {
	held := n.held
	if format.IsVersion(n.Summary.Name) {
		if held, err = t.objects.Holding(ctx, t.into, n.Summary.Name); err != nil {
			return false, err
		}
	}
	order := held.Record.Stamp().Compare(n.Record.Entry.Stamp)
	return held.NoBucket || order == 0 || order > 0 && !isRescued(held.Record), nil
}

// isEarlier reports whether the bucket's record is from before the first of some found ones.
func (t *transfer) isEarlier(ctx context.Context, held *object.Holding, h history) (bool, error) {
	now, newest := held.Record, h[0]
	switch {
	case now.Stamp().IsZero() || now.Lookup.Leftover:
		return true, nil
	case t.relation == itself && now.Stamp().Compare(newest.Record.Entry.Stamp) < 0:
		return true, nil
	case isRescued(now): // it has the date of its source, and dates decide only if that has not been found
		isSource := func(o opened) bool {
			return o.Summary.Modified == now.Summary.Modified && (o.Deleted && !now.Live || hasBytesOf(now, o.Content))
		}
		return slices.ContainsFunc(h, isSource) || newest.Summary.Modified > now.Summary.Modified, nil
	case t.relation == renamed, t.relation == madeUp:
		return (!now.Live || now.Summary.IsMarker()) && t.precedes(now), nil
	}
	if newest.Record.Taken > now.Lookup.Record.Taken {
		return true, nil
	}
	return onlyCaughtUp(ctx, held, h)
}

// isPlainWriteEarlier is isEarlier for the key's last write without versioning.
func (t *transfer) isPlainWriteEarlier(ctx context.Context, held object.Holding, h history) (bool, error) {
	if !held.Record.IsVersioned() {
		return t.isEarlier(ctx, &held, h)
	}
	writes, err := held.Writes(ctx)
	if err != nil {
		return false, err
	}
	last := slices.IndexFunc(writes, func(w *bucket.Record) bool { return !w.IsVersioned() })
	if last < 0 || t.precedes(writes[last]) { // only its contents can tell
		isFound := func(o opened) bool { return hasBytesOf(held.Record, o.Content) }
		return !held.Record.Live || slices.ContainsFunc(h, isFound), nil
	}
	held.Record = writes[last]
	return t.isEarlier(ctx, &held, h)
}

// precedes reports whether a record is from before its bucket began to be a copy.
func (t *transfer) precedes(r *bucket.Record) bool { return r.Stamp().Epoch() < t.since }

// onlyCaughtUp reports whether the member's writes of a name have merely relabelled what was restored, or copied later
// found versions back, short of the newest. Any other write, even a return to earlier contents, is their own word.
func onlyCaughtUp(ctx context.Context, held *object.Holding, h history) (bool, error) {
	place := func(r *bucket.Record) int {
		return slices.IndexFunc(h, func(o opened) bool { return o.Summary.Size > 0 && hasBytesOf(r, o.Content) })
	}
	reached := place(held.Record)
	if reached <= 0 {
		return false, nil
	}
	writes, err := held.Writes(ctx)
	for _, w := range writes {
		if at := place(w); isRescued(w) {
			return at < 0 || at >= reached, err
		} else if at < reached {
			return false, err
		}
	}
	return true, err
}

// isRescued reports whether a restore or a transfer has written the record, and no client since.
func isRescued(r *bucket.Record) bool {
	return r.Detail.AccessKey == bucket.ByRestore && !r.Lookup.Guest
}

func hasBytesOf(now *bucket.Record, found format.Content) bool {
	return now.Live && isCopyOf(now.Content, found)
}

// isCopyOf reports whether one has the bytes of a found record. A transfer joins an object's parts, which changes its
// digest, but it keeps the date.
func isCopyOf(c, found format.Content) bool {
	a, b := c.Summary, found.Summary
	switch {
	case found.Deleted || a.Size != b.Size || a.IsMarker() != b.IsMarker():
		return false
	case a.Parts == b.Parts:
		return a.MD5 == b.MD5
	}
	return a.Modified == b.Modified || reflect.DeepEqual(c.Detail.Segments, found.Detail.Segments)
}

// needVersions compares each version that a record has the word on.
func (t *transfer) needVersions(ctx context.Context, n *need) error {
	found, err := t.from.keyOf(n.held.Key)
	if err != nil {
		return err
	}
	heads := found.heads
	if !format.IsVersion(n.Summary.Name) || len(heads) == 0 {
		heads = n.history
	}
	if object.ShowsPlainWrite(n.held.Record) {
		earlier, err := t.isPlainWriteEarlier(ctx, *n.held, heads)
		if err != nil {
			return err
		}
		if earlier {
			n.mayCover = n.held.Record.Stamp()
		}
	}
	versions, err := found.decidedBy(n.opened)
	if err != nil {
		return err
	}
	for _, version := range versions {
		if err := t.needVersion(ctx, n, found, version); err != nil {
			return err
		}
	}
	return nil
}

func (t *transfer) needVersion(ctx context.Context, n *need, found foundKey, version format.Content) error {
	isIt := func(c format.Content) bool {
		unique := version.ID().Serial() != 0
		return unique || isCopyOf(c, version) &&
			maps.Equal(c.Detail.Attributes.WithTags(""), version.Detail.Attributes.WithTags(""))
	}
	present, exists, err := n.held.Locate(ctx, version.ID(), nil, isIt)
	if err != nil {
		return err
	}
	r := object.Reinstatement{Version: version, Over: present, Null: found.head().NullID()}
	if exists {
		return t.needLabels(ctx, n, found, r)
	}
	// Release 0.5 noted no start, and copied a plain object under a new ID. So it has copied each whose key has a record.
	if t.relation == renamed && t.since == 0 && !n.IsVersioned() && !n.held.Record.Stamp().IsZero() {
		n.overruled = !hasBytesOf(n.held.Record, version)
		return nil
	}
	deletion, err := n.held.DeletedBy(ctx, present.ID())
	if err != nil {
		return err
	}
	if deletion != nil && t.isLaterWord(deletion, n.opened) {
		n.overruled = true
		return nil
	}
	r.Version.Summary.Label.ID = present.ID()
	if version.ID() == r.Null {
		r.Null = present.ID()
		r.Substitute, err = substituteOfNull(ctx, n, found)
	}
	n.versions = append(n.versions, r)
	return err
}

// substituteOfNull returns the ID of the bucket's version "null", if that is a rescue's copy of one that was "null" earlier.
// A copy keeps its source's date, so a client's write of the same bytes does not pass for one.
func substituteOfNull(ctx context.Context, n *need, found foundKey) (*format.VersionID, error) {
	holder, err := n.held.Version(ctx, n.held.NullID())
	if err != nil || holder.Deleted {
		return nil, err
	}
	isSource := func(c format.Content) bool {
		return c.Summary.Modified == holder.Summary.Modified && isCopyOf(holder, c)
	}
	for _, earlier := range slices.Concat(found.heads, n.history) {
		if slices.ContainsFunc(append(earlier.Versions(), earlier.Content), isSource) {
			return new(n.held.NullID()), nil
		}
	}
	return nil, nil //nolint:nilnil // there is none
}

// isLaterWord reports whether the member has deleted a version after a found record had it. A restore only repeats
// the deletions that it has found, and an undo may have followed those.
func (t *transfer) isLaterWord(deletion *bucket.Record, found opened) bool {
	if t.relation != itself {
		return !isRescued(deletion) && !t.precedes(deletion)
	}
	sameName := deletion.Lookup.Record.Entry.Name == found.Record.Entry.Name
	return !sameName || deletion.Stamp().Compare(found.Record.Entry.Stamp) > 0
}
