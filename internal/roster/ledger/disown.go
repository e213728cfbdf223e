package ledger

import (
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// Disowned is the IDs of the statements that shut a member's revoked devices out, and keep new keys from them.
func (s *State) Disowned(member identity.Key) (ids []roster.Hash) {
	for _, d := range s.DevicesOf(member) {
		if id, ok := s.Revocation(d.Key); ok {
			ids = append(ids, id)
		}
	}
	return append(ids, s.PresentEra(member)...)
}

// MergeDisowned is Merge for what Disowned lists, from a member who has no say now. It takes nothing that would change
// a decision, as a revocation does that voids a ballot. It reports whether all the devices are then revoked.
func (s *Store) MergeDisowned(member identity.Key, encoded [][]byte) (bool, error) {
	fresh, err := s.State().decode(encoded)
	if err != nil {
		return false, err
	}
	s.publish(func(now *State) *State {
		next := now.with(slices.DeleteFunc(slices.Clone(fresh), func(r record) bool { return !now.disowns(member, r) }))
		if next.settled.head != now.settled.head || !maps.Equal(next.carried, now.carried) {
			return now
		}
		return next
	})
	return !slices.ContainsFunc(fresh, func(r record) bool {
		revocation, ok := r.(*revokeRecord)
		if !ok {
			return false
		}
		d, _ := s.State().Enrolled(revocation.device)
		return !d.Revoked
	}), nil
}

// disowns reports whether a record revokes a device that is the member's now, or begins a later era of theirs.
func (s *State) disowns(member identity.Key, r record) bool {
	switch r := r.(type) {
	case *revokeRecord:
		d, _ := s.Enrolled(r.device)
		return r.by.member == member && s.now.speaksFor(*r.by) && d.Member == member && !d.Revoked
	case *eraRecord:
		number, _ := s.Era(member)
		return r.by.member == member && s.now.speaksFor(*r.by) && int(r.number) > number
	}
	return false
}
