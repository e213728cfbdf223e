package moves

// What becomes of the third seat when only two homes are awake. seat/sleeper.go has the rules.

import (
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// third returns the host of the seat of three that the planned ones leave out, unless it has reported.
func third(old seat.Config, planned []seat.Seat, reports seat.Reports) (identity.Key, bool) {
	left, ok := old.Third(planned)
	_, present := reports[left.Key]
	return left.Key, ok && !present
}

// thirdIsLost reports whether that host is not expected back. Without it, the other two outlast a power cut.
func (o outlook) thirdIsLost(planned []seat.Seat, reports seat.Reports) bool {
	key, away := third(o.Config, planned, reports)
	return away && o.lost(key)
}

// keepThird adds the sleeper to an epoch of two seats, unless a new generation can be put off no longer.
func (pr *proposer) keepThird(next seat.Config) seat.Config {
	old, longest := pr.outlook.Config, pr.generation*overdueGenerations
	key, away := third(old, next.Seats, pr.reports)
	if !away || pr.Lost(key) || !pr.Ranking.Admitted(key) || old.Due(pr.awake, longest) {
		return next
	}
	same := old.Next(pr.awake, longest)
	same.Seats = next.Seats
	return same.Keeping(old)
}
