package copies

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/roster"
)

// givenUp reports whether an item's owner has forfeited it, or has let go of the index that it was written in.
func (j *judge) givenUp(item record.Item, signed record.Signed) bool {
	p := item.Key.Bucket.Partition()
	if item.Key.IsKept() {
		return successor.GivenUp(j.view, p, signed)
	}
	return roster.GivenUp(j.view, signed.Owner(), successor.Of(j.view), p)
}

// isFiled reports whether a kept record was written in an earlier index.
func isFiled(view roster.View, signed record.Signed) bool {
	own := successor.Of(view)
	return own.Number > 0 && !own.Counts(signed.Generation)
}

// awaitsOwner reports whether an item has been filed from an earlier index that has not returned. It may be the last copy
// of an acknowledged write, so it stays whatever its age.
func (j *judge) awaitsOwner(item record.Item, signed record.Signed) bool {
	p := item.Key.Bucket.Partition()
	if !item.Key.IsKept() || !isFiled(j.view, signed) {
		return false
	}
	origin, known := successor.Origin(j.view, p, signed.Generation)
	return !known || j.returned == nil || !j.returned(origin.ID, p)
}

// isRelic reports whether this host has, without a seat, a copy of a partition that has a successor and has not
// returned. Its records stay although their owners have let go, as only they tell collectors whose the blocks are.
func (s *Copier) isRelic(config seat.Config) bool {
	view := s.host.Roster.Current()
	if !successor.Succeeded(view, config.Partition) || config.Has(s.host.Self.Key) {
		return false
	}
	return s.host.Returned == nil || !s.host.Returned(successor.Of(view).ID, config.Partition)
}
