// Package link decides whether a standing link works in both directions.
package link

import (
	"time"

	"keyroute.example/keyroute/mesh/wire"
)

const (
	// grace is how late a keepalive may be: one tick of its sender, and some queueing.
	grace = 400 * time.Millisecond
	// Probes are spaced so that four of them outlast full buffers at both ends of a home line.
	probeGap  = 240 * time.Millisecond
	maxProbes = 4
	// A neighbour that is still heard is more likely congested than deaf, and gets more.
	maxHeardProbes = 12
	// ackSlack allows for the neighbour's scheduler, and for a burst of data ahead in either queue.
	ackSlack = 100 * time.Millisecond
	// maxNext bounds the silence that a neighbour may ask for.
	maxNext = 10 * time.Second
	// rttGuess stands in until a round trip has been measured.
	rttGuess = 100 * time.Millisecond
)

// Action is what a link needs now.
type Action uint8

// The actions.
const (
	Rest      Action = iota
	Keepalive        // send one
	Probe            // send one that asks for an answer
	Lost             // give the link up
)

// State is one end of a link. A link is up only once the neighbour has echoed this end's stamp, and
// stays up only while it goes on doing so: hearing a neighbour does not show that it hears us.
type State struct {
	Interval time.Duration // between this end's keepalives

	up          bool
	stalled     bool
	since       time.Duration // when it came up
	expect      time.Duration // by when the neighbour should be heard again
	confirmed   time.Duration // when the newest echoed stamp was made
	theirs      time.Duration // the neighbour's interval
	sent        time.Duration
	probes      int
	probed      time.Duration // when the present run of probes began
	stamp       uint32        // the neighbour's newest
	stampAt     time.Duration
	rtt         time.Duration
	least, last time.Duration // of round trips
	spread      time.Duration // of round trips
	traffic     time.Duration // when anything last came
}

// Up reports whether the link has come up.
func (s *State) Up() bool { return s.up }

// Usable reports whether the link is up and nothing sent on it is overdue.
func (s *State) Usable() bool { return s.up && !s.stalled }

// Since is when the link came up.
func (s *State) Since() time.Duration { return s.since }

// RTT is the smoothed round trip.
func (s *State) RTT() time.Duration {
	if s.rtt == 0 {
		return rttGuess
	}
	return s.rtt
}

// Sample takes a measured round trip.
func (s *State) Sample(rtt time.Duration) {
	rtt = min(max(rtt, time.Millisecond), time.Second)
	if s.rtt == 0 {
		s.rtt, s.least = rtt, rtt
	}
	// The least creeps up, in case the route has become longer for good.
	s.least, s.last = min(s.least+s.least/1024, rtt), rtt
	s.spread += ((rtt - s.rtt).Abs() - s.spread) / 4
	s.rtt += (rtt - s.rtt) / 8
}

// Least is the round trip without queues.
func (s *State) Least() time.Duration { return s.least }

// Excess is how much of the last round trip was spent in queues.
func (s *State) Excess() time.Duration { return s.last - s.least }

// Timeout is how long an acknowledgement may take.
func (s *State) Timeout() time.Duration { return s.RTT() + 4*s.spread + ackSlack }

// Traffic records that the neighbour has been heard.
func (s *State) Traffic(now time.Duration) { s.traffic = now }

// Stall takes the link out of use until it answers, and starts probing it.
func (s *State) Stall() { s.stalled = true }

// Reprieve gives a link that has been found lost another round of probes.
func (s *State) Reprieve() { s.probes = 0 }

// Acknowledged records other proof that the link works both ways.
func (s *State) Acknowledged() { s.stalled, s.probes = false, 0 }

// Due says what to do for a link that is up.
func (s *State) Due(now time.Duration) Action {
	doubtful := s.stalled || s.probes > 0 || now > s.expect || now > s.confirmed+s.Interval+s.theirs+2*grace+s.rtt
	switch {
	case !doubtful && now-s.sent >= s.Interval:
		return Keepalive
	case !doubtful || s.probes > 0 && now-s.sent < max(probeGap, s.rtt):
		return Rest
	case s.probes >= maxHeardProbes || s.probes >= maxProbes && s.traffic <= s.probed:
		return Lost
	}
	s.probes++
	if s.probes == 1 {
		s.probed = now
	} else if s.traffic <= s.probed || s.probes > maxProbes {
		s.stalled = true
	}
	return Probe
}

// Stamp fills in the times of a keepalive that is about to be sent.
func (s *State) Stamp(now time.Duration, k *wire.Keepalive) {
	s.sent = now
	k.Stamp, k.Next = millis(now), uint16(s.Interval.Milliseconds())
	if held := now - s.stampAt; held < maxNext {
		k.Echo, k.Held = s.stamp, uint16(held.Milliseconds())
	}
}

// Heard takes a keepalive, and reports whether the link has just come up.
func (s *State) Heard(now time.Duration, k *wire.Keepalive) bool {
	s.stamp, s.stampAt = k.Stamp, now
	s.theirs = min(time.Duration(k.Next)*time.Millisecond, maxNext)
	s.expect = now + s.theirs + grace
	age := time.Duration(millis(now)-k.Echo) * time.Millisecond
	if k.Echo == 0 || age > 2*maxNext {
		return false
	}
	s.Sample(age - time.Duration(k.Held)*time.Millisecond)
	s.confirmed = max(s.confirmed, now-age)
	if s.probes == 0 || now-age >= s.probed-time.Millisecond {
		s.Acknowledged()
	}
	if s.up {
		return false
	}
	s.up, s.since = true, now
	return true
}

// millis is a stamp. It wraps after 49 days, which the subtraction in Heard allows for.
func millis(t time.Duration) uint32 { return max(uint32(t.Milliseconds()), 1) }
