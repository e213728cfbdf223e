package rpc

import (
	"time"

	"keyroute.example/keyroute/mesh/pace"
)

const (
	// silenceLimit ends a call. It outlasts a full one-second buffer each way and a change of route.
	silenceLimit = 4 * time.Second
	// pollEvery is the longest that a caller stays quiet, so a server that hears nothing for
	// abandonAfter knows that the caller has gone.
	pollEvery    = time.Second
	abandonAfter = silenceLimit + pollEvery
)

// exchange is one call, as either end sees it.
//
// Silence is the sum of the waits that ran out, never a difference of clock readings. A process that
// was stopped for an hour therefore counts one wait, and asks again before it blames its peer.
type exchange struct {
	peer     *peer
	id       uint64
	run      uint32
	class    pace.Class
	in       *inbound
	out      *outbound
	due      bool // see downlink.expect
	ended    bool
	stranger bool // the caller is not admitted

	alarms     *alarms
	place      int // among them, from 1; zero while it has no deadline
	onDeadline func(now time.Time)
	wait       time.Duration
	deadline   time.Time
	silence    time.Duration
	asked      time.Time     // when the open question was last put; zero if there is none
	unanswered time.Duration // the part of silence spent on it
	tries      int
	held       bool // the question waits in the mesh for a session
}

func (x *exchange) arm(now time.Time, wait time.Duration) {
	x.wait, x.deadline = wait, now.Add(wait)
	x.alarms.set(now, x)
}

// ask starts the wait for an answer to what was just sent.
func (n *Node) ask(now time.Time, x *exchange) {
	x.asked = now
	x.arm(now, n.timeout(x))
}

func (x *exchange) answered() { x.asked, x.unanswered, x.tries, x.held = time.Time{}, 0, 0, false }

// expired accounts for a timer that fired, and reports whether it is time to act.
func (n *Node) expired(now time.Time, x *exchange) bool {
	if x.ended {
		return false
	}
	x.silence += x.wait
	n.locate(x.peer)
	if x.asked.IsZero() || x.silence >= silenceLimit {
		return true
	}
	x.unanswered += x.wait
	n.missed(now, x)
	return n.retry(now, x)
}

// end releases what an exchange holds.
func (n *Node) end(x *exchange) {
	x.ended = true
	n.alarms.clear(x)
	x.peer.exchanges--
	n.downlink.expect(x, false)
	n.dequeue(x)
}
