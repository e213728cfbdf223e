package pace

import (
	"maps"
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

// MaxTurn is the longest that one announcement by a sibling holds. A closed lid costs no more.
const MaxTurn = 60 * time.Millisecond

// residentShare is most of the line, since residents have no other, while the hosts' readers have other holders.
const residentShare = 0.7

// siblings is which other devices of the home have said that they are sending. Delay shows that a round
// trip later, by when two photos sent at the full rate have already overflowed a short buffer.
//
// Equal parts would serve worst the people who give most laptops. So while both kinds send, the residents' own
// devices divide residentShare of the line, and the hosts the rest.
type siblings struct {
	resident bool // this device is one
	turns    map[identity.Key]turn
	last     time.Time
	changes  int // of their number
}

type turn struct {
	until    time.Time
	resident bool
	queued   int // bytes of live data
}

// SetResident says whether this device sends for someone who lives in the home, rather than as a host.
func (p *Pacer) SetResident(resident bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.siblings.resident = resident
}

// SiblingSends records that another device on the same line will be sending for so long, and has so many
// bytes of live data queued. Until then this one takes only its part of the home's rate, and its repair waits.
func (p *Pacer) SiblingSends(now time.Time, key identity.Key, resident bool, length time.Duration, queued int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s, end := &p.siblings, now.Add(min(length, MaxTurn))
	if s.turns == nil {
		s.turns = map[identity.Key]turn{}
	}
	if _, known := s.turns[key]; !known {
		s.changes++
	}
	s.turns[key] = (turn{end, resident, queued})
	if end.After(s.last) {
		s.last = end
	}
}

// SiblingBacklog is how long the whole line would take to send what the home's other hosts have queued.
func (p *Pacer) SiblingBacklog(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	queued := 0.0
	for _, t := range p.siblings.turns {
		if !t.resident && t.until.After(now) {
			queued += float64(t.queued)
		}
	}
	return time.Duration(queued * WireShare / p.uplink.line * float64(time.Second))
}

// crowd is the number that divides the home's rate into this device's part, if it sends.
func (s *siblings) crowd(now time.Time) float64 {
	before := len(s.turns)
	if before == 0 {
		return 1
	}
	maps.DeleteFunc(s.turns, func(_ identity.Key, t turn) bool { return !t.until.After(now) })
	s.changes += before - len(s.turns)
	alike, part := 1.0, 1.0
	for _, t := range s.turns {
		switch {
		case t.resident == s.resident:
			alike++
		case s.resident:
			part = residentShare
		default:
			part = 1 - residentShare
		}
	}
	return alike / part
}
