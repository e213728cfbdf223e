package successor

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/roster"
)

// Origin finds the index under which a record or a block of a partition was written, by its generation.
// It fails for a successor that the roster has yet to hear of.
func Origin(view roster.View, partition uint16, generation uint64) (index roster.Successor, known bool) {
	if index.Counts(generation) {
		return index, true
	}
	for _, s := range view.Successors() {
		if s.Counts(generation) && s.Covers(partition) {
			return s, true
		}
	}
	return index, false
}

// GivenUp reports whether a record's owner has let go of the index in which it was written, or has forfeited it.
func GivenUp(view roster.View, partition uint16, signed record.Signed) bool {
	origin, known := Origin(view, partition, signed.Generation)
	if !known {
		return view.Forfeited(signed.Owner())
	}
	return roster.GivenUp(view, signed.Owner(), origin, partition)
}
