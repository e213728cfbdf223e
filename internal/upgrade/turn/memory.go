package turn

import (
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

// Memory is what a laptop has seen of the others' turns. Its times are all counted from one moment of its choice.
//
// It only moves laptops between busy and silent. Nobody counts on either, so whatever it holds costs no data.
type Memory struct {
	longestTurn time.Duration
	asked       map[identity.Key]time.Duration // when each laptop last asked this one
	busySince   map[identity.Key]time.Duration // in every round of this one's since then
}

// NewMemory starts an empty one.
func NewMemory(trial time.Duration) Memory {
	return Memory{
		longestTurn: 2*trial + time.Minute, // a program may hang at the very end of its trial
		asked:       map[identity.Key]time.Duration{},
		busySince:   map[identity.Key]time.Duration{},
	}
}

// Asked notes another laptop's question, after which that may restart.
func (m Memory) Asked(laptop identity.Key, now time.Duration) { m.asked[laptop] = now }

// Amend corrects a round's answers.
func (m Memory) Amend(s Scene, now time.Duration) {
	for laptop := range s.Homes {
		// A laptop whose new program hangs is silent. If it passed for asleep, all the others would follow it.
		_, answered := s.Answers[laptop]
		asked, hasAsked := m.asked[laptop]
		if !answered && hasAsked && now-asked < m.longestTurn {
			s.Answers[laptop] = Answer{Busy: true}
		}
		since, wasBusy := m.busySince[laptop]
		switch {
		case !s.Answers[laptop].Busy:
			delete(m.busySince, laptop)
		case !wasBusy:
			m.busySince[laptop] = now
		case now-since > m.longestTurn: // it counts as asleep, or it could hold everybody up for ever
			delete(s.Answers, laptop)
		}
	}
}
