package object

import (
	"context"
	"sync"

	"keyroute.example/keyroute/internal/index"
)

// turns has one gateway's edits of a head follow each other. No answer depends on that, but they would otherwise keep
// outranking each other.
type turns struct {
	mu     sync.Mutex
	queues map[turnKey]*turnQueue
}

type turnKey struct {
	bucket index.Bucket
	key    string
}

type turnQueue struct {
	taken chan struct{} // full while somebody has the turn
	users int
}

// take waits for the key's turn.
func (t *turns) take(ctx context.Context, bucket index.Bucket, key string) (end func(), _ error) {
	at := turnKey{bucket, key}
	q := t.count(at, 1)
	select {
	case q.taken <- struct{}{}:
		return func() {
			<-q.taken
			t.count(at, -1)
		}, nil
	case <-ctx.Done():
		t.count(at, -1)
		return nil, ctx.Err()
	}
}

// count adds to the users of a queue, which lasts for as long as it has any.
func (t *turns) count(at turnKey, users int) *turnQueue {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.queues == nil {
		t.queues = map[turnKey]*turnQueue{}
	}
	q := t.queues[at]
	if q == nil {
		q = &turnQueue{taken: make(chan struct{}, 1)}
		t.queues[at] = q
	}
	q.users += users
	if q.users == 0 {
		delete(t.queues, at)
	}
	return q
}
