package rescue

// A version's labels are what a client can change of it: its tags and its lock.

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

func tagsOf(c format.Content) string { return c.Detail.Attributes[format.TagsAttribute] }

// needLabels compares a version that the bucket has with the found one. No lock gets weaker. What a client has set in
// the bucket stays, unless a compliance lock is at stake.
func (t *transfer) needLabels(ctx context.Context, n *need, found foundKey, r object.Reinstatement) error {
	present, tags := r.Over, tagsOf(r.Version)
	lock := stronger(present.Detail.Lock, r.Version.Detail.Lock, t.from.now.UnixMilli())
	if lock == present.Detail.Lock && tags == tagsOf(present) {
		return nil
	}
	states, err := found.statesOf(r.Version.ID())
	if err != nil {
		return err
	}
	retagged, relocked, err := t.relabelledByClient(ctx, n.held, present.ID())
	if err != nil {
		return err
	}
	hadPresentTags := func(c format.Content) bool { return !c.Deleted && tagsOf(c) == tagsOf(present) }
	r.Version = present
	if !retagged && slices.ContainsFunc(states, hadPresentTags) {
		r.Version.Detail.Attributes = present.Detail.Attributes.WithTags(tags)
	}
	if !relocked {
		r.Version.Detail.Lock = lock
	} else if lock.Mode == index.Compliance {
		r.Version.Detail.Lock.Mode, r.Version.Detail.Lock.Until = lock.Mode, lock.Until
	}
	n.overruled = n.overruled || r.Version.Detail.Lock != lock || tagsOf(r.Version) != tags
	if !object.IsUnchanged(r.Version, present) {
		n.versions = append(n.versions, r)
	}
	return nil
}

// stronger adds to a lock what a found one has beyond it, at a time in Unix milliseconds.
func stronger(lock, found index.Lock, now int64) index.Lock {
	lock.Hold = lock.Hold || found.Hold
	exceeds := lock.Until < now || found.Mode > lock.Mode || found.Mode == lock.Mode && found.Until > lock.Until
	if found.Until >= now && exceeds {
		lock.Mode, lock.Until = found.Mode, found.Until
	}
	return lock
}

// relabelledByClient goes by the key's heads, as every change of a version passes through one.
func (t *transfer) relabelledByClient(
	ctx context.Context, held *object.Holding, id format.VersionID,
) (tags, lock bool, _ error) {
	if t.relation == itself { // the stamps have shown that the found record is the later one
		return false, false, nil
	}
	writes, err := held.Writes(ctx)
	var before *format.Content
	for _, w := range slices.Backward(writes) {
		word, said := format.HeadOf(w.Content).Word(id)
		switch {
		case !said:
			continue
		case word.Deleted: // what comes after that is a new copy
			tags, lock = false, false
		case !isRescued(w):
			tags = tags || before == nil || tagsOf(word) != tagsOf(*before)
			lock = lock || before == nil || word.Detail.Lock != before.Detail.Lock
		}
		before = &word
	}
	return tags, lock, err
}
