package outlook

import (
	"time"

	"keyroute.example/keyroute/internal/index/seat"
)

// Lasted bounds how long an epoch's generation has lasted. This host has counted least. Another seat may have stayed
// awake while it slept, and could then hand the next epoch a count of most.
func (s *Observer) Lasted(epoch seat.Config) (least, most time.Duration) {
	least = time.Duration(epoch.Age) * time.Second
	spell := s.spell(epoch.Partition)
	if spell.Epoch != epoch.Epoch { // it has just ended
		return least, max(least, s.host.Generation())
	}
	least += spell.Awake
	began := s.Facts(epoch.Partition).Began
	slept := began.Elapsed() - began.Awake()
	return least, max(least, min(least+slept, s.host.Generation()))
}
