package outlook

// An objection ends by a change of seats, which first asks its device again. Only a request that it has refused calls for one.

import (
	"time"

	"keyroute.example/keyroute/internal/index/seat"
)

// askFor is how long after a refused request the devices that object are asked again.
const askFor = 15 * time.Second

// NoteRefused remembers that an objection has refused a request.
func (s *Observer) NoteRefused(epoch seat.Config) {
	s.note(epoch.Partition, epoch.Epoch, func(f *Facts) { f.Refused = time.Now() })
}

// reviewDue reports whether a change might end an objection.
func reviewDue(epoch seat.Config, facts Facts) bool {
	return len(epoch.Objections) > 0 && !epoch.Parked() && time.Since(facts.Refused) < askFor
}
