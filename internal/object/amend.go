package object

// A copy of an object onto itself changes only its metadata. Its version lies just above that of the write which stored
// the content, so it undoes no write that is on its way. But it outranks none that has failed either.

import (
	"context"
	"fmt"

	"keyroute.example/keyroute/internal/object/format"
)

// amend stores c, which has source's content, in source's place.
func (s *slot) amend(ctx context.Context, source Object, c format.Content) (format.Summary, error) {
	from := source.stored
	if !source.Settled && !s.Version.Follows(max(from.version().Counter, from.Detail.Reserved)) {
		// Another write has been reserved. If it has failed and lies on some seat, it must not appear after this one.
		newest, err := s.bucket.g.Index.Surface(ctx, s.bucket.id, from.lookup.Record.Entry.Name)
		if err != nil {
			return format.Summary{}, explain(err)
		} else if newest != from.version() {
			return format.Summary{}, ErrChanged
		}
	}
	c = s.stamp(c)
	if c.Detail.Origin, c.Detail.Reserved = from.Detail.Origin, s.Version.Counter; c.Detail.Origin.IsZero() {
		c.Detail.Origin = from.version()
	}
	version, ok := c.Detail.Origin.Amended(s.Version)
	if source.Kept && from.version().HasRoomBeside(c.Detail.Origin) { // it repeats the metadata too, so it must lose to any other
		version, ok = from.version().Beside(), true
	}
	if !ok || version.Compare(from.version()) <= 0 {
		return format.Summary{}, fmt.Errorf("%w: the object has changed meanwhile, or its metadata too often today", ErrUnavailable)
	}
	return c.Summary, s.put(ctx, version, c, from.lookup.Generation)
}
