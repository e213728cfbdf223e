package store

// A seat tells devices how far its disk has got, by the number of a commit. After a reboot, the disk shows how far it has
// got by the last commit of that run. If that is lower, the disk has gone back in time. See package acks.

import (
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/seat"
)

// endsNote has the last commit of each earlier run. obsoleteRunsNote is where release 0.6 dated them.
const endsNote, obsoleteRunsNote = "ends", "runs"

// Position is a number that does not fall in this run, and is never zero. A disk that has Reached it has all of the
// partition's records that can be read now.
func (s *Store) Position(number uint16) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.renumbered {
		return seat.Whole
	}
	return max(s.partition(number).commit, 1)
}

// Reached is the last commit that the file has of a run, or zero if that is not known.
func (s *Store) Reached(run seat.Boot) uint64 {
	if run == s.config.Boot || s.Lineage().Has(run) {
		return seat.Whole
	}
	var ends map[seat.Boot]uint64
	s.Recall(endsNote, &ends) // there is none at first
	return ends[run]
}

// noteEnd keeps the commit with which the last of the earlier runs has left the file. A file that has been mended has new
// numbers, and may have lost its last commits.
func (s *Store) noteEnd(t *Tx, earlier []seat.Boot, commit uint64) {
	ends := map[seat.Boot]uint64{}
	if len(earlier) > 0 && !s.rewritten {
		_ = codec.Unmarshal(t.Note(endsNote), &ends) // there is none at first
		ends[earlier[len(earlier)-1]] = commit
	}
	maps.DeleteFunc(ends, func(run seat.Boot, _ uint64) bool { return !slices.Contains(earlier, run) })
	t.SetNote(endsNote, codec.Marshal(ends))
	t.SetNote(obsoleteRunsNote, nil)
}
