package object

import (
	"context"
	"errors"
	"maps"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
)

// Holding is what a bucket has under one key, as a client would read it. An undo or a rescue compares that with what
// it wants. A deleted bucket holds nothing.
type Holding struct {
	format.Head
	Record   *bucket.Record // as it was read
	NoBucket bool
	in       *objects
}

func (b *objects) holding(ctx context.Context, name string) (*Holding, error) {
	record, err := b.Read(ctx, name)
	// A tombstone will still be there when the bucket is made again.
	noBucket := errors.Is(err, ErrNoBucket) && record != nil
	if err != nil && !noBucket {
		return nil, err
	}
	return &Holding{Head: headOf(record), Record: record, NoBucket: noBucket, in: b}, nil
}

func (b *objects) emptyHolding(key string) *Holding {
	absent := &bucket.Record{Content: format.Content{Summary: format.Summary{Name: format.KindObject + key}}}
	return &Holding{Head: headOf(absent), Record: absent, in: b}
}

// Version is Deleted if there is none. A change that the head still carries counts as made, even against a lock, as
// the next reader will file it.
func (h *Holding) Version(ctx context.Context, id format.VersionID) (format.Content, error) {
	version, outvoted, err := h.in.weigh(ctx, h.Head, id)
	switch {
	case errors.Is(err, ErrNoBucket):
		return format.Gone(h.Key, id), nil
	case outvoted:
		return format.AsVersion(h.Key, h.Change(id).Content), nil
	}
	return version, err
}

// Locate returns a version that once had the ID, if is accepts one. Otherwise it returns what is in the place that the
// version would take.
//
// All that was stored without versioning has the zero ID, and a thief can lock junk under any. So a version whose ID
// is in use goes beside that, where a later search finds it. claimed has the places that other versions are to take.
func (h *Holding) Locate(
	ctx context.Context, id format.VersionID, claimed map[format.VersionID]bool, is func(format.Content) bool,
) (present format.Content, found bool, err error) {
	for ; ; id = id.Beside() {
		if claimed[id] {
			continue
		}
		present, err = h.Version(ctx, id)
		if err != nil {
			return present, false, err
		}
		if !present.Deleted && is(present) {
			return present, true, nil
		}
		another := !present.Deleted && id.Serial() == 0
		if !another && present.Detail.Lock.IsZero() {
			return present, false, nil
		}
	}
}

// IsOneVersion reports whether two versions differ at most in what a client can change: their tags and their locks.
func IsOneVersion(a, b format.Content) bool {
	return a.HasContentsOf(b) && maps.Equal(a.Detail.Attributes.WithTags(""), b.Detail.Attributes.WithTags(""))
}

// IsUnchanged reports whether a version is still as it was seen.
func IsUnchanged(now, seen format.Content) bool {
	if now.Deleted || seen.Deleted {
		return now.Deleted == seen.Deleted
	}
	return now.ID() == seen.ID() && now.Repeats(seen) && now.Detail.Lock == seen.Detail.Lock
}
