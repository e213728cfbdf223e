package outlook

// What becomes of the third seat when only two homes are awake. seat/sleeper.go has the rules.

import (
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// Third returns the host of the seat of three that the planned ones leave out, unless it has reported.
func Third(old seat.Config, planned []seat.Seat, reports seat.Reports) (identity.Key, bool) {
	left, ok := old.Third(planned)
	_, present := reports[left.Key]
	return left.Key, ok && !present
}

// thirdIsLost reports whether that host is not expected back. Without it, the other two outlast a power cut.
func (o Outlook) thirdIsLost(planned []seat.Seat, reports seat.Reports) bool {
	key, away := Third(o.Config, planned, reports)
	return away && o.lost(key)
}

// IsPair reports whether the planned seats are two of an epoch that has three at most. They can go on by themselves.
func (o Outlook) IsPair(planned []seat.Seat) bool {
	old := o.Config
	return len(planned) == seat.Fewest-1 && len(old.Seats) <= seat.Fewest && old.Has(planned[0].Key) && old.Has(planned[1].Key)
}
