package turn

// A release can pass its trial and fail later. So it spreads in three waves: one home, a tenth of the homes, and the
// rest. A wave begins once the release has worked for a day in most homes of the one before.

import (
	"maps"

	"keyroute.example/keyroute/internal/roster"
)

// secondWave is the share of the homes that the second wave makes up.
const secondWave = 10

// mostVanished is how many homes may go for good while they try a release, and still be replaced in their wave. Each
// may be gone because the release has silenced it, and three failures stop any rollout.
const mostVanished = 2

// The obstacles that waves put up.
const (
	Unproved   Obstacle = "the release has worked for a day in the homes that have gone first"
	Unexamined Obstacle = "a laptop that already runs the release is awake"
	Misanswers Obstacle = "the laptops that already run the release give back what was stored on them, " +
		"which one has just failed to do. Tell the members who voted for it"
)

// Waves is how far a release has come. It is from the roster, so a laptop that the release has silenced still counts.
type Waves struct {
	Entered map[roster.HomeID]bool // a laptop there runs it, or has restarted for it and has not come back
	Proved  map[roster.HomeID]bool // it has worked there for a day
}

// Entrant is another laptop that has announced the release.
type Entrant struct {
	Home   roster.HomeID
	Proved bool
	Gone   bool // there is a verdict on it, so its blocks are copied elsewhere
}

// WavesOf leaves out the laptops that have gone for good, as they can neither prove the release nor be examined.
func WavesOf(entrants []Entrant) Waves {
	w := Waves{Entered: map[roster.HomeID]bool{}, Proved: map[roster.HomeID]bool{}}
	vanished := map[roster.HomeID]bool{}
	for _, e := range entrants {
		switch {
		case e.Gone && e.Proved:
		case e.Gone:
			vanished[e.Home] = true
		case e.Proved:
			w.Entered[e.Home], w.Proved[e.Home] = true, true
		default:
			w.Entered[e.Home] = true
		}
	}
	if len(vanished) > mostVanished {
		maps.Copy(w.Entered, vanished)
	}
	return w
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
