package indexsim

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/index/reconfig/policy"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// whimShare is one over the share of questions that get a random answer. With many more, no change would get as far as a vote.
const whimShare = 4

// whims is a policy for changes of seats that answers at random while it is on. No answer of the index may be wrong for that.
type whims struct {
	policy.Usual
	on    atomic.Bool
	count atomic.Int64
}

func (w *whims) strikes() bool {
	strikes := w.on.Load() && rand.N(whimShare) == 0
	if strikes {
		w.count.Add(1)
	}
	return strikes
}

// some drops about a third.
func some[T any](all []T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(T) bool { return rand.N(3) == 0 })
}

func (w *whims) keys(s policy.Situation, usual []identity.Key) []identity.Key {
	if w.strikes() {
		return some(s.Config.Keys())
	}
	return usual
}

func (w *whims) wait(usual policy.Wait) policy.Wait {
	if w.strikes() {
		return []policy.Wait{policy.NoLonger, rand.N(100 * time.Millisecond), rand.N(3 * time.Second), policy.ForAll}[rand.N(4)]
	}
	return usual
}

func (w *whims) Excused(s policy.Situation, leavers []identity.Key) []identity.Key {
	if w.strikes() {
		return some(some(some(s.Config.Keys())))
	}
	return w.Usual.Excused(s, leavers)
}

func (w *whims) Suspects(s policy.Situation, failed []identity.Key) []identity.Key {
	return w.keys(s, w.Usual.Suspects(s, failed))
}

func (w *whims) Seats(s policy.Situation) []seat.Seat {
	if w.strikes() {
		s.Planner.Candidates = some(s.Planner.Candidates)
	}
	return w.Usual.Seats(s)
}

func (w *whims) Defers(s policy.Situation, planned []seat.Seat) error {
	if w.strikes() {
		return []error{nil, nil, policy.ErrDeferred}[rand.N(3)]
	}
	return w.Usual.Defers(s, planned)
}

func (w *whims) ToFreeze(s policy.Situation, lagging []identity.Key) []identity.Key {
	return w.keys(s, w.Usual.ToFreeze(s, lagging))
}

func (w *whims) ForProbes(s policy.Situation) policy.Wait { return w.wait(w.Usual.ForProbes(s)) }

func (w *whims) ForPromises(s policy.Situation, change *seat.Change, late int, elapsed time.Duration) policy.Wait {
	return w.wait(w.Usual.ForPromises(s, change, late, elapsed))
}

func (w *whims) ForInstalls(s policy.Situation, planned []seat.Seat, ready int, elapsed time.Duration) policy.Wait {
	return w.wait(w.Usual.ForInstalls(s, planned, ready, elapsed))
}

func (w *whims) ForVotes(s policy.Situation, decided seat.Link) policy.Wait {
	return w.wait(w.Usual.ForVotes(s, decided))
}
