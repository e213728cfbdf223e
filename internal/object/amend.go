package object

// A copy of an object onto itself changes only its metadata. Its version lies below all that its epoch has reserved since
// the content was stored, so it undoes no write that is on its way. Package index says what keeps failed writes from
// replacing it.

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/format"
)

// amend stores c, which has source's content, in source's place.
func (s *slot) amend(ctx context.Context, source Object, c format.Content) (format.Summary, error) {
	from := source.stored
	c = s.stamp(c)
	var err error
	if c.Detail.Reserved, err = s.fence(ctx, source); err != nil {
		return format.Summary{}, err
	}
	base, origin := from.version(), cmp.Or(from.Detail.Origin, from.version())
	if lifted := origin.Lifted(s.Version.Epoch()); lifted != origin && origin.Epoch() >= s.Whole {
		newest, err := s.bucket.g.Index.Supersede(ctx, s.bucket.id, from.lookup.Record.Entry.Name, s.Version)
		switch {
		case err != nil:
			return format.Summary{}, explain(err)
		case newest != base && newest.Compare(lifted) < 0:
			return format.Summary{}, ErrChanged
		case newest == base || !source.Kept:
			base, origin = lifted, lifted
		}
	}
	c.Detail.Origin = origin
	version, ok := origin.Amended(s.Version)
	if source.Kept && base.HasRoomBeside(origin) { // it repeats the metadata too, so it must lose to any other
		version, ok = base.Beside(), true
	}
	if !ok || version.Compare(base) <= 0 {
		return format.Summary{}, fmt.Errorf("%w: the object has changed meanwhile, or its metadata too often today", ErrUnavailable)
	}
	return c.Summary, s.put(ctx, version, c, from.lookup.Generation)
}

// fence has each write that the epoch has reserved since source take effect now, or only if its client still waits. It
// returns the counter up to which that holds.
func (s *slot) fence(ctx context.Context, source Object) (uint64, error) {
	from := source.stored
	switch {
	case s.Prior.Compare(from.version()) <= 0 || s.Prior.Counter <= from.Detail.Reserved:
		return s.Version.Counter, nil
	case source.Settled: // the first attempt has seen to those that began before this request
		return from.Detail.Reserved, nil
	}
	newest, err := s.bucket.g.Index.Fence(ctx, s.bucket.id, from.lookup.Record.Entry.Name, s.Version)
	if errors.Is(err, index.ErrOutranked) || err == nil && newest != from.version() {
		return 0, ErrChanged
	}
	return s.Version.Counter, explain(err)
}
