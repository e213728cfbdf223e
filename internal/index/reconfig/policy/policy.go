// Package policy is the tuning of a change of seats: whom a proposer asks, whom it does without, and how long it waits.
//
// A policy can only delay or choose. It sends nothing and stores nothing, and no answer of the index rests on it. The
// rules that must hold are in packages seat and reconfig. The simulator shows that by running a policy that answers at random.
package policy

import (
	"errors"
	"math"
	"time"

	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// Wait is how much longer a round goes on at most. A round keeps the earliest end that it has been told.
type Wait = time.Duration

const (
	// NoLonger ends a round at once.
	NoLonger Wait = 0
	// ForAll lets it go on until every host has answered, or its call has failed.
	ForAll Wait = math.MaxInt64
)

// The reasons for which a change is put off.
var (
	ErrDeferred = errors.New("another seat is changing the epoch")
	ErrUnheard  = errors.New("the plan does without hosts that may yet answer")
)

// Situation is how an attempt stands. A policy must not change it.
type Situation struct {
	outlook.Outlook
	Self    identity.Key
	Reports seat.Reports  // what the hosts have answered so far
	Prompt  time.Duration // how soon a host that is awake answers
	// Ahead lists the seats that have a better claim to propose than this one, by some reports.
	Ahead func(seat.Reports) []identity.Key

	Unused    bool // the partition is one of hundreds here that are empty, and no request waits for it
	Streams   bool // writes keep coming
	Drained   bool // and this seat holds them up for the change
	Retrying  bool // an earlier attempt of this host to end the epoch has failed
	Stalled   bool // attempts have failed for so long that a seat may be lying
	Impatient bool // requests have waited for so long that another seat's claim to be at work counts no more
	Hurried   bool // a probe has not waited for every host
}

// Policy answers a proposer's questions. It must be safe for concurrent use.
type Policy interface {
	// Excused picks seats that the attempt will not ask. leavers are the hosts that are handing their seats over.
	Excused(s Situation, leavers []identity.Key) []identity.Key
	// Suspects lists the hosts that a stalled change should try to do without. failed did not take or give the records.
	Suspects(s Situation, failed []identity.Key) []identity.Key
	// Seats picks the next seats among the hosts that have reported. Voters refuse an unfair choice.
	Seats(s Situation) []seat.Seat
	// Defers returns why the attempt should end before it holds anything up, or nil.
	Defers(s Situation, planned []seat.Seat) error
	// ToFreeze picks the seats that are asked for a promise. lagging are far behind.
	ToFreeze(s Situation, lagging []identity.Key) []identity.Key

	// ForProbes is asked before a round of probes.
	ForProbes(s Situation) Wait
	// ForPromises is asked after each promise, so long after the round began.
	// late counts the seats that have answered the probe, and not yet the freeze.
	ForPromises(s Situation, change *seat.Change, late int, elapsed time.Duration) Wait
	// ForInstalls is asked whenever another of the planned hosts holds the records, so long after the round began.
	ForInstalls(s Situation, planned []seat.Seat, ready int, elapsed time.Duration) Wait
	// ForVotes is asked after each vote for an epoch that is decided. Below beyondDoubt votes, each host that is shown the
	// link first asks the other seats.
	ForVotes(s Situation, decided seat.Link) Wait
}

// Usual is the product's Policy.
type Usual struct{}
