package outlook

import (
	"slices"

	"keyroute.example/keyroute/internal/index/seat"
)

// NamesEndedRun reports whether one of an epoch's seats is awake, and has restarted since the epoch began.
func (s *Observer) NamesEndedRun(c seat.Config) bool {
	if c.Epoch == 0 || c.Parked() {
		return false
	}
	reports := s.Believed(c)
	return slices.ContainsFunc(c.Seats, func(held seat.Seat) bool {
		report, awake := reports[held.Key]
		return awake && report.Boot != held.Boot
	})
}
