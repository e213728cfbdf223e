package reconfig

// A proposer that was starting, cut off or overloaded has given up many hosts that are there. The other seats
// would refuse a plan without them, and once one seat has accepted it, it must be proposed again and again.

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// awaitSkippedFor is how long a proposer goes on asking such hosts before it does without them. It starts
	// again if it comes back to the partition after awaitSkippedAgain.
	awaitSkippedFor   = 12 * time.Second
	awaitSkippedAgain = time.Minute
)

// awaitSkipped reports whether the plan should wait, as it passes over many hosts that presence calls awake, or parks
// though those are enough. They are then asked again in the next attempt.
func (pr *attempt) awaitSkipped(planned []seat.Seat, parking bool) bool {
	old, next, judge := pr.Config, seat.Config{Seats: planned}, pr.host.Jury
	if pr.host.Presence == nil {
		return false
	}
	panel := judge.Open(old.Partition).Panel
	asked := panel.List.Front(panel.List.Leading())
	if parking {
		asked = slices.Clone(panel.List.Hosts)
	}
	awake := slices.DeleteFunc(asked, func(key identity.Key) bool {
		lacks := slices.ContainsFunc(pr.Planner.Candidates, func(c seat.Candidate) bool { return c.Key == key && c.Lacks })
		return lacks || judge.Asleep(key) || pr.host.BeliefOf(key).Leaving
	})
	if parking && pr.Planner.Dwindles(panel.Voices(awake)) ||
		!parking && panel.List.PassedOver(next.Keys(), slices.DeleteFunc(next.Keys(), old.Has), awake) <= seat.PassOver {
		return false
	}
	c := pr.contests.lock(old.Partition)
	if time.Since(c.awaitsSkipped) >= awaitSkippedAgain {
		c.awaitsSkipped = time.Now()
	}
	waits := time.Since(c.awaitsSkipped) < awaitSkippedFor
	pr.contests.unlock()
	if !waits {
		return false
	}
	for _, key := range awake {
		pr.host.Peers.ForgetMissedPing(key)
	}
	return true
}
