package host

// Conditional writes to one name bar each other, so rivals could go on for ever and a slow gateway would never win. A seat
// therefore has a reservation wait while an older update of the name is under way. All seats go by the same order, so no two
// updates wait for each other. The next one is answered as the last one's record is stored, which makes one write for each
// round trip.
//
// No answer rests on the queue. Barriers alone keep writes apart.

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// holdForTurn is how long one request waits. Its sender then asks again.
	holdForTurn = time.Second
	// claimLife is how long an update holds others up after its last request.
	claimLife = 2 * time.Second
	// queuedNames and maxClaims bound the memory. An update that is forgotten only loses its place.
	queuedNames, maxClaims = 1024, 128
)

// claim is an update's place in the queue of one name.
type claim struct {
	by      identity.Key
	began   int64  // see wire.ReserveRequest; zero once the update is done
	tie     uint64 // of its latest reservation
	expires time.Time
}

func (c claim) precedes(other claim) bool {
	return c.began != 0 && cmp.Or(cmp.Compare(c.began, other.began), c.by.Compare(other.by)) < 0
}

type queue struct {
	claims []claim
	moved  chan struct{} // closed when an update is done
}

type queues struct {
	mu     sync.Mutex
	byName *simplelru.LRU[record.Key, *queue]
}

func newQueues() *queues {
	byName, _ := simplelru.NewLRU[record.Key, *queue](queuedNames, nil) // fails only for a size below one
	return &queues{byName: byName}
}

// of returns a name's queue, without the claims that have expired. It needs qs.mu.
func (qs *queues) of(key record.Key) *queue {
	q, known := qs.byName.Get(key)
	if !known {
		q = &queue{moved: make(chan struct{})}
		qs.byName.Add(key, q)
	}
	now := time.Now()
	q.claims = slices.DeleteFunc(q.claims, func(c claim) bool { return !now.Before(c.expires) })
	return q
}

// add replaces any earlier claim of the same update or reservation.
func (q *queue) add(c claim) {
	c.expires = time.Now().Add(claimLife)
	q.claims = slices.DeleteFunc(q.claims, func(old claim) bool {
		return old.by == c.by && (old.tie == c.tie || old.began == c.began && c.began != 0)
	})
	if len(q.claims) == maxClaims {
		oldestDone := max(slices.IndexFunc(q.claims, func(old claim) bool { return old.began == 0 }), 0)
		q.claims = slices.Delete(q.claims, oldestDone, oldestDone+1)
	}
	q.claims = append(q.claims, c)
}

// isDone reports whether the claim's request has been overtaken by the end of its own update.
func (q *queue) isDone(c claim) bool {
	return slices.ContainsFunc(q.claims, func(old claim) bool { return old.by == c.by && old.tie == c.tie && old.began == 0 })
}

// await reports whether an update's turn has come within holdForTurn, and whether it had to wait.
func (qs *queues) await(ctx context.Context, key record.Key, c claim) (come, waited bool) {
	ctx, cancel := context.WithTimeout(ctx, holdForTurn)
	defer cancel()
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for ctx.Err() == nil {
		q := qs.of(key)
		if q.isDone(c) { // it would leave a barrier that nobody lifts
			return false, waited
		}
		q.add(c)
		ahead := slices.IndexFunc(q.claims, func(other claim) bool { return other.precedes(c) })
		if ahead < 0 {
			return true, waited
		}
		waited = true
		expires, moved := q.claims[ahead].expires, q.moved
		qs.mu.Unlock()
		wake.AfterOr(ctx, time.Until(expires), moved)
		qs.mu.Lock()
	}
	return false, waited
}

// keepPlace lets an update's claim outlast one of its reservations.
func (qs *queues) keepPlace(key record.Key, by identity.Key, tie uint64) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	claims := qs.of(key).claims
	for i, c := range claims {
		if c.by == by && c.tie == tie && c.began != 0 {
			claims[i].tie = ^tie // which no reservation has
		}
	}
}

// done ends the claim of the update that has made a reservation.
func (qs *queues) done(key record.Key, by identity.Key, tie uint64) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.of(key)
	q.add(claim{by: by, tie: tie})
	close(q.moved)
	q.moved = make(chan struct{})
}
