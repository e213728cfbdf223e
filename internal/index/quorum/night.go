package quorum

import (
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

// sleepPatience is how long a round waits for seats that are said to sleep. Hints may be wrong, and the seats
// may have moved, but a client is better off with a prompt refusal than with the whole of Patience.
const sleepPatience = 3 * time.Second

// hopeless reports whether a majority sleeps, and the ranking has been asked for a later epoch in vain.
func (r *run[Q, A]) hopeless() bool {
	if min(time.Since(r.found), r.idle()) < sleepPatience || !r.mostlyAsleep() {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.current.searchedSince(r.found.Add(-Patience))
}

func (r *run[Q, A]) mostlyAsleep() bool {
	return len(r.current.Seats)-r.sleepers() < r.current.Majority()
}

// searchedSince reports whether enough of the ranking has been asked, lately, for a round to give up. It needs Directory.mu.
func (e *epoch) searchedSince(t time.Time) bool {
	return e.searchFrom > searchWidth && e.searched.After(t)
}

// sleepers counts the seats that are said to sleep and have not answered.
func (r *run[Q, A]) sleepers() int {
	return len(slices.DeleteFunc(r.current.Keys(), func(key identity.Key) bool {
		c := r.contact(key)
		return r.has(c) || c.unready || !r.jury.Asleep(key)
	}))
}

// refusal names the reason why a round has no quorum.
func (r *run[Q, A]) refusal() error {
	seats, answers, unready, busy := len(r.current.Seats), len(r.answers().Answers), 0, 0
	for _, key := range r.current.Keys() {
		if c := r.contact(key); c.unready && !r.has(c) {
			unready++
		} else if c.busy && !r.has(c) {
			busy++
		}
	}
	if err := r.objection(); err != nil {
		return err
	}
	var cause string
	switch asleep := r.sleepers(); {
	case r.current.Parked():
		cause = "it was parked for the night: try again in the morning, when about three laptops in five are awake"
	case r.ranking.Stranded(r.current.Config) && answers+unready > 0, answers >= r.need() && r.restsOnRemoved(r.answers().Answers):
		cause = "it is still on removed laptops: enough admitted homes must be awake while those run"
	case answers >= r.need():
		cause = "enough laptops answer, but none has sent the contents in time"
	case seats-asleep < r.need():
		cause = fmt.Sprintf("%d of its %d laptops are asleep, and %d must answer: try again in the morning",
			asleep, seats, r.need())
	case answers+unready >= r.need():
		cause = fmt.Sprintf("%d of its %d laptops are handing over, have restarted or have a failing disk: try again soon",
			unready, seats)
		if away := seats - answers - unready - busy; away > 0 {
			cause = fmt.Sprintf("%d of its %d laptops are handing over, have restarted, have a failing disk or wait for the %d that "+
				"do not answer: try again soon, and if that lasts, `keyroute status` names those to wake", unready, seats, away)
		}
	case answers+unready+busy >= r.need():
		cause = fmt.Sprintf("%d of its %d laptops are too busy to answer: try again soon", busy, seats)
	default:
		cause = fmt.Sprintf("%d of its %d laptops answer, and %d must: if that lasts, run `keyroute doctor`",
			answers, seats, r.need())
	}
	return fmt.Errorf("%w (%s)", ErrNoQuorum, cause)
}
