package ledger

import "keyroute.example/keyroute/mesh/identity"

// GuestWeeks is how long guests can still read a member's buckets after that member's removal is settled.
const GuestWeeks = 13

// OpenToGuests implements View.
func (s *State) OpenToGuests(owner identity.Key) bool {
	return s.WasMember(owner) && s.GuestWeeksLeft(owner) > 0
}

// GuestWeeksLeft is what is left of GuestWeeks. It is all of them until a removal is settled.
func (s *State) GuestWeeksLeft(owner identity.Key) int {
	return max(GuestWeeks-int(s.weeksGone(owner)), 0)
}
