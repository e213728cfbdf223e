package quorum

import (
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

// hearOut waits for the calls that are under way after most seats have found no room. Each seat judges its room by
// itself, and the others copy a record that one has taken. So only the last answer shows that none has.
func (r *run[Q, A]) hearOut(ctx context.Context) Result[A] {
	late := time.After(writeLinger)
	for len(r.answers().Answers) == 0 && r.awaitsAny() {
		select {
		case o := <-r.outcomes:
			r.take(o)
		case <-late:
			return r.answers()
		case <-ctx.Done():
			return r.answers()
		}
	}
	return r.answers()
}

func (r *run[Q, A]) awaitsAny() bool {
	for _, c := range r.contacts {
		if c.calls > 0 {
			return true
		}
	}
	return false
}

// isWhole is Result.Whole.
func (r *run[Q, A]) isWhole() bool {
	for _, c := range r.contacts {
		if c.calls > 0 || c.untold || c.reply != nil && !r.has(c) {
			return false
		}
	}
	unasked := func(key identity.Key) bool { return r.contact(key).asked.IsZero() }
	return !slices.ContainsFunc(r.current.Keys(), unasked)
}
