package host

// A conditional write is made from the newest record that a majority held when they promised its stamp. No record
// between those two stamps may take effect afterwards, or the write would replace one that it was never compared with.
// So each of those seats sets a barrier at the stamp. It then counts towards no majority for a lower record, unless that is
// the one which it holds.
//
// A barrier is in memory until the write's record arrives. From then on the record is the barrier, whether current or kept.

import (
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// barrierPatience is how long a barrier may keep out a record that another seat has.
const barrierPatience = 2 * time.Second

// barrier is known by its stamp's tie-break, as seats may have promised different counters.
type barrier struct {
	stamp record.Stamp
	by    identity.Key
	since time.Time
}

// stops reports whether the barrier keeps a record out.
func (b barrier) stops(stamp record.Stamp) bool {
	return stamp.Compare(b.stamp) < 0 && stamp.Tie != b.stamp.Tie
}

// changeBarriers replaces a key's barriers, unless the epoch has ended.
func (ps *promises) changeBarriers(p uint16, epoch uint64, key record.Key, change func([]barrier) []barrier) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	present := ps.partitions[p]
	if present.barriers == nil || present.epoch != epoch {
		return
	}
	ps.count -= len(present.barriers[key])
	barriers := change(present.barriers[key])
	ps.count += len(barriers)
	if len(barriers) == 0 {
		delete(present.barriers, key)
	} else {
		present.barriers[key] = barriers
	}
}

// oldestBarrier returns the first barrier in memory that stops the item.
func (ps *promises) oldestBarrier(epoch seat.Config, item record.Item) (barrier, bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	present := ps.partitions[epoch.Partition]
	if present.epoch < epoch.Epoch {
		return barrier{}, false
	}
	for _, b := range present.barriers[item.Key] {
		if b.stops(item.Stamp) {
			return b, true
		}
	}
	return barrier{}, false
}

// setBarrier must follow the promise of the stamp.
func (r *request) setBarrier(key record.Key, stamp record.Stamp) {
	r.promises.changeBarriers(r.partition, r.header.Epoch, key, func(barriers []barrier) []barrier {
		if slices.ContainsFunc(barriers, func(b barrier) bool { return b.stamp == stamp && b.by == r.from }) {
			return barriers
		}
		return append(barriers, barrier{stamp: stamp, by: r.from, since: time.Now()})
	})
}

// lift ends the barrier of a writer that has sent no record under it, and never will.
func (r *request) lift(ctx context.Context, q wire.LiftRequest) (none struct{}, err error) {
	r.onPolicy = q.Name == record.PolicyName
	return none, r.view(ctx, q.Bucket, true, func(_ *store.Tx, id record.BucketID) error {
		key := record.Key{Bucket: id, Name: q.Name}
		r.promises.changeBarriers(r.partition, r.header.Epoch, key, func(barriers []barrier) []barrier {
			return slices.DeleteFunc(barriers, func(b barrier) bool { return b.stamp.Tie == q.Tie && b.by == r.from })
		})
		if q.Stays {
			r.queues.keepPlace(key, r.from, q.Tie)
		}
		r.queues.done(key, r.from, q.Tie)
		return nil
	})
}

// dropBarriers forgets the barriers for which a record on disk now stands. A fleeting one does not, as it leaves no trace once it
// is replaced.
func (s *Server) dropBarriers(epoch seat.Config, w write) {
	stored := w.signed.Record
	stands := stored.Exact && stored.Lasts() || w.item.Key.Name.Guarded()
	if !stands {
		return
	}
	stamp := w.item.Stamp
	s.promises.changeBarriers(epoch.Partition, epoch.Epoch, w.item.Key, func(barriers []barrier) []barrier {
		return slices.DeleteFunc(barriers, func(b barrier) bool { return !b.stops(stamp) })
	})
}

// barred reports whether this seat must not acknowledge an item. tx must be an update's, so that no barrier is on its way
// from memory to the disk unseen.
func (s *Server) barred(tx *store.Tx, item record.Item) bool {
	if tx.Stamp(item.Key) == item.Stamp {
		return false
	}
	_, inMemory := s.promises.oldestBarrier(tx.State().Config, item)
	return inMemory || tx.HasBarrierAbove(item.Key, item.Stamp)
}

// KeepsOut implements copies.Rules.
//
// A reader can neither return such an item nor pass it over, until the barrier's record arrives. If its writer has stopped,
// only the end of the epoch settles the matter. The next one begins with the item or without it, for good.
func (s *Server) KeepsOut(tx *store.Tx, item record.Item) bool {
	epoch := tx.State().Config
	oldest, stopped := s.promises.oldestBarrier(epoch, item)
	if !stopped || tx.Stamp(item.Key).Compare(item.Stamp) >= 0 {
		return false
	}
	if time.Since(oldest.since) >= barrierPatience {
		go func() { _ = s.endEpoch(epoch.Partition, epoch.Epoch) }() // if this fails, the next such item tries again
	}
	return true
}
