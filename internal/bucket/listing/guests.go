package listing

// Seats cannot check what a snapshot's pages say. To know that no name is missing from them, a gateway must have opened
// every record, or believe somebody who has. So only the owner's devices make snapshots. What guests write stays among
// the changes, which a majority of the seats vouch for, until one of those devices adds it.
//
// A guest's own runs would save nobody anything: to check them, a reader would have to fetch the same changes.

import (
	"math/rand/v2"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/mesh/budget"
)

const (
	// askAt is at how many changes a guest asks the owner's devices for a new snapshot.
	askAt = 2 * foldAt
	// spreadPerRecord bounds how long a guest waits for the turn to read all the records. A crowd thus takes no longer
	// than the hosts' lines need.
	spreadPerRecord = 4 * time.Millisecond
	// crowdStalls is how often a listing carries on with a copy that has stalled, as some in a crowd do.
	crowdStalls = 3
	// replicaIdle is how long a replica outlasts the last listing from it.
	replicaIdle = 10 * time.Minute
)

// askAgain spaces a guest's requests while the snapshot stays the same, as the owner is then away.
var askAgain = budget.Backoff{First: restAfter, Max: 5 * time.Minute}

// asking is when a guest last asked the owner. It belongs to whoever has set Bucket.tidying.
type asking struct {
	at    time.Time
	rank  snapshot.Rank // of the snapshot then
	pause time.Duration
}

// needsOwner reports whether a guest should ask for a new snapshot.
func (v *view) needsOwner() bool {
	if v.Snapshot.Signed == nil && v.complete() {
		return len(v.Changes) >= snapshot.MinRecords
	}
	return v.Standing != index.Split && !v.complete() || len(v.settled()) >= askAt
}

func (v *view) askOwner() {
	b, last := v.bucket, &v.bucket.asked
	if last.rank != v.Snapshot.Rank {
		last.pause = 0
	}
	if time.Since(last.at) >= last.pause {
		*last = asking{at: time.Now(), rank: v.Snapshot.Rank, pause: askAgain.Next(last.pause)}
		b.shared.askOwner(b.id)
	}
}

// turnPatience is how long a guest waits for the turn to read the records, before it does without. Any other guest
// can keep the turn for ever.
func (v *view) turnPatience() time.Duration {
	return rand.N(v.perRecord(spreadPerRecord) + 1)
}

// keepReplica notes that a listing has used the replica.
func (b *Bucket) keepReplica() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.idle == nil {
		b.idle = time.AfterFunc(replicaIdle, func() {
			if b.tidying.Load() { // a long rebuild has the replica
				b.keepReplica()
			} else {
				b.replica.Store(nil)
			}
		})
	}
	b.idle.Reset(replicaIdle)
}
