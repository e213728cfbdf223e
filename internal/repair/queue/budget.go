package queue

import (
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
)

// Blocks are sent behind all other traffic, but their calls and first contacts are not, and every host may have
// optional work at once. So each host rests from that work in proportion to the reads that it sees.
const (
	// A host that sees one read a second rests for restTime for each block's worth that it fetches. At an evening's
	// peak that leaves it about 70 KB a second.
	restTime = 4 * time.Second
	// planBytes is what the calls for one plan count as.
	planBytes = 256 << 10
	// Moves may fill moveShare of a host's disk in a day. They start only once there is an hour's worth to spend,
	// as each start costs a plan.
	moveShare, hoursInDay = 0.02, 24
	// dawnLook is how often moves look for the day, in case no waking tells of it.
	dawnLook = time.Minute
)

// allowance is the budget for optional work.
type allowance struct {
	day       time.Duration
	restUntil time.Time
	moves     float64 // bytes that moves may still take
	moving    bool    // moves have not run out since there was last an hour's worth

	// These are as of the step in progress.
	now     time.Time
	reads   float64
	daily   float64
	daytime func() bool
}

// begin starts a step.
func (a *allowance) begin(now time.Time, world World) {
	a.reads = world.Reads()
	a.daytime = sync.OnceValue(world.Daytime)
	a.daily = moveShare * float64(world.Capacity())
	if a.now.IsZero() { // a whole day's worth would let a host that restarts often pass its budget
		a.moves = a.daily / hoursInDay
	} else {
		a.moves = min(a.moves+a.daily*float64(now.Sub(a.now))/float64(a.day), a.daily)
	}
	a.moving = a.moving || a.moves >= a.daily/hoursInDay
	a.now = now
	if a.reads == 0 || a.restUntil.Before(now) {
		a.restUntil = now
	}
}

// wait is how long to leave work of a rank before asking again. It is zero if the work may start.
func (a *allowance) wait(rank Rank) time.Duration {
	switch {
	case rank == Move && (!a.moving || !a.daytime()):
		return max(min(dawnLook, a.day/hoursInDay), lookAgain)
	case rank.rests():
		return min(a.restUntil.Sub(a.now), lookAgain) // the readers may leave sooner
	}
	return 0
}

func (a *allowance) plan(rank Rank) { a.rest(rank, planBytes) }

// spend takes the bytes of an order. A negative number gives back those that never came.
func (a *allowance) spend(rank Rank, bytes int) {
	a.rest(rank, bytes)
	if rank == Move {
		a.moves -= float64(bytes)
		a.moving = a.moves > 0
	}
}

func (a *allowance) rest(rank Rank, bytes int) {
	if rank.rests() {
		a.restUntil = a.restUntil.Add(time.Duration(a.reads * float64(restTime) * float64(bytes) / block.MaxSize))
	}
}
