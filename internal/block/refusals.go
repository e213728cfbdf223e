package block

import (
	"context"
	"errors"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
)

const (
	// retryWithin covers clients' first pause after a 503, of which s3cmd's 3 s is the longest.
	retryWithin = 5 * time.Second
	// refusalsKept is that long of a gateway's refusals at its busiest.
	refusalsKept = 2048
	// A gateway takes on maxRetries retries at once, more than even a tuned client runs. All but retryTurns
	// of them wait in the gateway, where they delay nobody else, for at most turnPatience.
	maxRetries, retryTurns, turnPatience = 128, 4, 20 * time.Second
)

// refusals makes sure that shedding costs a client one retry and never its transfer. The aws cli tries
// only three times, so with half of all reads refused it would lose one file in eight.
type refusals struct {
	at           *lru.Cache[any, time.Time] // by readStart, or by the name of a write
	taken, turns *semaphore.Weighted
}

type readStart struct {
	block  ID
	offset int
}

func newRefusals() *refusals {
	at, _ := lru.New[any, time.Time](refusalsKept) // fails only for a size below one
	return &refusals{at: at, taken: semaphore.NewWeighted(maxRetries), turns: semaphore.NewWeighted(retryTurns)}
}

func (r *refusals) add(request any) { r.at.Add(request, time.Now()) }

func (r *refusals) lately(request any) bool {
	at, ok := r.at.Peek(request)
	return ok && time.Since(at) < retryWithin
}

// admit runs a read. One that was refused a moment ago waits its turn, and is not shed again.
func (r *refusals) admit(ctx context.Context, read Read, run func(context.Context, Read) ([]byte, error)) ([]byte, error) {
	start := readStart{read.Block, read.Offset}
	if !read.Patient && r.lately(start) && r.taken.TryAcquire(1) {
		defer r.taken.Release(1)
		waiting, cancel := context.WithTimeout(ctx, turnPatience)
		defer cancel()
		if r.turns.Acquire(waiting, 1) == nil {
			defer r.turns.Release(1)
		}
		read.retried = true
	}
	data, err := run(ctx, read)
	if errors.Is(err, ErrBusy) {
		r.add(start)
	}
	return data, err
}
