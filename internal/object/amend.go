package object

// A copy of an object onto itself changes only its metadata. Its version lies below all that its epoch has reserved since
// the content was stored, so it undoes no write that is on its way. Package index says what keeps failed writes from
// replacing it.

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/format"
)

// amend stores c, which has source's content, in source's place.
func (b *objects) amend(ctx context.Context, source Object, c format.Content) (format.Summary, error) {
	from := source.stored
	base, origin := from.Stamp(), cmp.Or(from.Detail.Origin, from.Stamp())
	s, lifts, err := b.reserveAmendment(ctx, from, origin)
	if err != nil {
		return format.Summary{}, err
	}
	if lifts {
		origin = origin.Lifted(s.Stamp.Epoch())
		base, source.Settled = origin, false // it would undo a write that began after this request, too
	}
	stamp, ok := origin.Amended(s.Stamp)
	if source.Kept { // it repeats the metadata too, so it must lose to any other
		stamp, ok = base.Beside(), base.HasRoomBeside(origin)
	}
	if !ok || stamp.Compare(base) <= 0 {
		return format.Summary{}, fmt.Errorf("%w: the object has changed meanwhile, or has been copied onto itself too often today", ErrUnavailable)
	}
	c = s.Dated(c)
	c.Detail.Origin, c.Detail.Fenced = origin, from.Detail.Fenced
	if lifts || s.Prior.Compare(stamp) > 0 { // any lower is an earlier change of metadata
		if c.Detail.Fenced, err = b.fence(ctx, s, source); err != nil {
			return format.Summary{}, err
		}
	}
	if err = s.Put(ctx, stamp, c, from.Lookup.Generation); errors.Is(err, index.ErrOutranked) {
		return format.Summary{}, ErrChanged
	}
	return c.Summary, err
}

// reserveAmendment also reports whether the origin is to be lifted. If that is of an earlier epoch, it gives notice first.
func (b *objects) reserveAmendment(ctx context.Context, from *found, origin index.Stamp) (s *bucket.Slot, lifts bool, err error) {
	for noticed := uint64(0); ; noticed = s.Stamp.Epoch() {
		if s, err = b.ReserveBy(ctx, b.Index().ReserveBelow, from.Summary.Name); err != nil {
			return nil, false, err
		}
		epoch := s.Stamp.Epoch()
		if earlier := origin.Lifted(epoch) != origin; !earlier || epoch == noticed {
			return s, earlier, nil
		}
		if err := b.Index().Supersede(ctx, b.ID, from.Lookup.Record.Entry.Name, epoch); err != nil {
			return nil, false, bucket.Explain(err)
		}
	}
}

// fence has each write that the epoch has promised since source take effect now, or only if its client still waits. It
// returns the counter of the latest fence.
func (b *objects) fence(ctx context.Context, s *bucket.Slot, source Object) (uint64, error) {
	from := source.stored
	last := index.Stamp{Counter: from.Detail.Fenced}
	// A change of metadata may have passed the last fence, and outranks a copy that keeps the metadata.
	fenced := last.Epoch() == s.Stamp.Epoch() && s.Prior.Counter <= last.Counter && !source.Kept
	needless := s.Prior.Compare(from.Stamp()) <= 0 || source.Settled // then a first attempt has seen to earlier writes
	if needless || fenced {
		return last.Counter, nil
	}
	newest, err := b.Index().Fence(ctx, b.ID, from.Lookup.Record.Entry.Name, s.Stamp)
	if errors.Is(err, index.ErrOutranked) || err == nil && newest != from.Stamp() {
		return 0, ErrChanged
	}
	return s.Stamp.Counter, bucket.Explain(err)
}
