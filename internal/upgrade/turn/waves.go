package turn

// A release can pass its trial and fail later. So it spreads in three waves: one home, a tenth of the homes, and the
// rest. A wave begins once the release has worked for a day in most homes of the one before.

import "keyroute.example/keyroute/internal/roster"

// secondWave is the share of the homes that the second wave makes up.
const secondWave = 10

// The obstacles that waves put up.
const (
	Unproved Obstacle = "the release has worked for a day in the homes that have gone first. " +
		"If those are gone for good, `keyroute upgrade install --anyway` does without them"
	Unexamined Obstacle = "a laptop that already runs the release is awake"
	Misanswers Obstacle = "the laptops that already run the release give back what was stored on them, " +
		"which one has just failed to do. Tell the members who voted for it"
)

// Waves is how far a release has come. It is from the roster, so a laptop that the release has silenced still counts.
type Waves struct {
	Entered map[roster.HomeID]bool // a laptop there runs it, or has restarted for it and has not come back
	Proved  map[roster.HomeID]bool // it has worked there for a day
}

// AmongWaves says why the laptop's home may not take the release yet.
func (s Scene) AmongWaves(w Waves) Obstacle {
	own, tenth := s.Homes[s.Self], s.countHomes()/secondWave
	if w.Entered[own] || 2*len(w.Proved) > tenth {
		return None
	}
	room := tenth
	if len(w.Proved) == 0 {
		room = 1
	}
	if len(w.Entered) >= room {
		return Unproved
	}
	// A busy laptop may enter at any moment, and the roster shows that only later.
	entering := map[roster.HomeID]bool{}
	for laptop, answer := range s.Answers {
		if home := s.Homes[laptop]; answer.Busy && home != own && !w.Entered[home] {
			entering[home] = true
		}
	}
	if len(w.Entered)+len(entering) >= room {
		return Crowded
	}
	return None
}
