package listing

// Seats cannot check what a snapshot's pages say, so a guest who may write can put anything there. To know that no name is
// missing, a gateway must have opened every record, or believe somebody who has. So it lists objects from a snapshot in which a
// guest had a hand only if it is a guest's too, and the bucket is too large for a crowd of those to read.

import (
	"math/rand/v2"
	"time"
)

const (
	// checkedRecords is the most records that a guest's gateway reads in place of a snapshot. They take about 0.5 MB.
	checkedRecords = 4096
	// spreadPerRecord bounds how long such a gateway waits for the turn. A crowd thus takes no longer than the hosts' lines need.
	spreadPerRecord = 4 * time.Millisecond
	// crowdStalls is how often a listing carries on with a copy that has stalled, as some in a crowd do.
	crowdStalls = 3
	// guestsFoldAt is how many changes guests leave to the owner in such a bucket, whose snapshot everybody believes.
	guestsFoldAt = 256
	// reclaimEvery is how often the owner's gateway replaces a snapshot that guests keep working on.
	reclaimEvery = time.Hour
	// replicaIdle is how long a replica outlasts the last listing from it.
	replicaIdle = 10 * time.Minute
)

func (v *view) checkable() bool { return v.Records <= checkedRecords }

// believed reports whether objects may be listed from the snapshot.
func (v *view) believed() bool { return !v.Guests || !v.access.Owner && !v.checkable() }

// leavesToOwner reports whether a guest's gateway keeps its hands off the snapshot for now.
func (v *view) leavesToOwner() bool {
	return !v.access.Owner && !v.Guests && v.checkable() && v.complete() && len(v.Changes) < guestsFoldAt
}

// turnPatience is how long a listing that does not believe the snapshot waits for the turn to read the records, before it does without.
// Any guest can keep the turn for ever.
func (v *view) turnPatience() time.Duration {
	if v.access.Owner {
		return 0
	}
	return rand.N(spreadPerRecord*time.Duration(min(v.Records, checkedRecords)) + 1)
}

// reclaims reports whether the owner's gateway should make the snapshot afresh. It does once it has read the records anyway.
func (v *view) reclaims() bool {
	b := v.bucket
	b.mu.Lock()
	defer b.mu.Unlock()
	return v.access.Owner && v.Guests && b.replica.Load() != nil && (b.reclaimed.IsZero() || time.Since(b.reclaimed) >= reclaimEvery)
}

func (b *Bucket) noteReclaim() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reclaimed = time.Now()
}

// keepReplica notes that a listing has used the replica.
func (b *Bucket) keepReplica() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.idle == nil {
		b.idle = time.AfterFunc(replicaIdle, func() {
			if b.tidying.Load() { // a long rebuild has it
				b.keepReplica()
			} else {
				b.replica.Store(nil)
			}
		})
	}
	b.idle.Reset(replicaIdle)
}
