package host

// A conditional write is made from the newest record that a majority held when they promised its stamp. No record
// between those two stamps may take effect afterwards, or the write would replace one that it was never compared with.
// So each of those seats sets a bar at the stamp. It then counts towards no majority for a lower record, unless that is
// the one which it holds.
//
// A bar is in memory until the write's record arrives. From then on the record is the bar, whether current or kept.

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

// barPatience is how long a bar may keep out a record that another seat has.
const barPatience = 2 * time.Second

// bar is known by its stamp's tie-break, as seats may have promised different counters.
type bar struct {
	stamp record.Stamp
	by    identity.Key
	since time.Time
}

// stops reports whether the bar keeps a record out.
func (b bar) stops(stamp record.Stamp) bool {
	return stamp.Compare(b.stamp) < 0 && stamp.Tie != b.stamp.Tie
}

// changeBars replaces a key's bars, unless the epoch has ended.
func (ps *promises) changeBars(p uint16, epoch uint64, key record.Key, change func([]bar) []bar) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	present := ps.partitions[p]
	if present.bars == nil || present.epoch != epoch {
		return
	}
	ps.count -= len(present.bars[key])
	bars := change(present.bars[key])
	ps.count += len(bars)
	if len(bars) == 0 {
		delete(present.bars, key)
	} else {
		present.bars[key] = bars
	}
}

// oldestBar returns the first bar in memory that stops the item.
func (ps *promises) oldestBar(epoch seat.Config, item record.Item) (bar, bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	present := ps.partitions[epoch.Partition]
	if present.epoch < epoch.Epoch {
		return bar{}, false
	}
	for _, b := range present.bars[item.Key] {
		if b.stops(item.Stamp) {
			return b, true
		}
	}
	return bar{}, false
}

// setBar must follow the promise of the stamp.
func (r *request) setBar(key record.Key, stamp record.Stamp) {
	r.promises.changeBars(r.partition, r.head.Epoch, key, func(bars []bar) []bar {
		if slices.ContainsFunc(bars, func(b bar) bool { return b.stamp == stamp && b.by == r.from }) {
			return bars
		}
		return append(bars, bar{stamp: stamp, by: r.from, since: time.Now()})
	})
}

// lift ends the bar of a writer that has sent no record under it, and never will.
func (r *request) lift(ctx context.Context, q wire.LiftRequest) (none struct{}, err error) {
	r.onPolicy = q.Name == record.PolicyName
	return none, r.view(ctx, q.Bucket, true, func(_ *store.Tx, id record.BucketID) error {
		key := record.Key{Bucket: id, Name: q.Name}
		r.promises.changeBars(r.partition, r.head.Epoch, key, func(bars []bar) []bar {
			return slices.DeleteFunc(bars, func(b bar) bool { return b.stamp.Tie == q.Tie && b.by == r.from })
		})
		if q.Stays {
			r.queues.keepPlace(key, r.from, q.Tie)
		}
		r.queues.done(key, r.from, q.Tie)
		return nil
	})
}

// dropBars forgets the bars for which a record on disk now stands. A fleeting one does not, as it leaves no trace once it
// is replaced.
func (s *Server) dropBars(epoch seat.Config, w write) {
	stored := w.signed.Record
	stands := stored.Exact && stored.Lasts() || w.item.Key.Name.Guarded()
	if !stands {
		return
	}
	stamp := w.item.Stamp
	s.promises.changeBars(epoch.Partition, epoch.Epoch, w.item.Key, func(bars []bar) []bar {
		return slices.DeleteFunc(bars, func(b bar) bool { return !b.stops(stamp) })
	})
}

// barred reports whether this seat must not acknowledge an item. tx must be an update's, so that no bar is on its way
// from memory to the disk unseen.
func (s *Server) barred(tx *store.Tx, item record.Item) bool {
	if tx.Stamp(item.Key) == item.Stamp {
		return false
	}
	_, inMemory := s.promises.oldestBar(tx.State().Config, item)
	return inMemory || tx.Bars(item.Key, item.Stamp)
}

// KeepsOut implements copies.Rules.
//
// A reader can neither return such an item nor pass it over, until the bar's record arrives. If its writer has stopped,
// only the end of the epoch settles the matter. The next one begins with the item or without it, for good.
func (s *Server) KeepsOut(tx *store.Tx, item record.Item) bool {
	epoch := tx.State().Config
	oldest, stopped := s.promises.oldestBar(epoch, item)
	if !stopped || tx.Stamp(item.Key).Compare(item.Stamp) >= 0 {
		return false
	}
	if time.Since(oldest.since) >= barPatience {
		go func() { _ = s.endEpoch(epoch.Partition, epoch.Epoch) }() // if this fails, the next such item tries again
	}
	return true
}
