package quorum

import "time"

// overdrawGap is how often a round may ask one seat although the budget for repeats is spent.
const overdrawGap = 4 * time.Second

// affords reports whether a round may make a call that counts as a repeat.
//
// All rounds share the budget, so one may find it empty for its whole life. It must not then fail without having asked the
// seats that would answer. So it may overdraw, slowly, while its answers and its open calls could make no quorum. Seats
// that are only late, or that have said that they are busy, get no more calls for that.
func (r *run[Q, A]) affords(c *contact[A], now time.Time) bool {
	if r.repeats.Left(now) >= 1 {
		return true
	}
	if c.busy || min(now.Sub(r.began), now.Sub(c.asked)) < overdrawGap {
		return false
	}
	expected := 0
	for _, s := range r.current.Seats {
		if other := r.contact(s.Key); r.has(other) || other.calls > 0 && !r.jury.Asleep(s.Key) {
			expected++
		}
	}
	return expected < r.need()
}
