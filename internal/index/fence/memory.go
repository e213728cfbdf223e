package fence

import (
	"context"
	"maps"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

// knownNote holds Fence.known. An epoch does not show that its rescue's wait is over, as it can end during the wait.
const knownNote = "fenced"

// lesson is what one review has to store.
type lesson struct {
	partitions wire.PartitionSet // that are no longer forgotten
	rescues    bool              // known has grown
}

// recall returns what an earlier run stored of Fence.known. With less, a host only waits again.
func recall(db *store.Store) wire.Rescues {
	known := wire.Rescues{}
	_ = db.View(0, func(tx *store.Tx) error { return codec.Unmarshal(tx.Note(knownNote), &known) })
	return known
}

// learn notes that the epoch's rescues are all that there have been, and that their wait is over. It needs f.mu.
func (f *Fence) learn(epoch seat.Config, learnt *lesson) {
	p := epoch.Partition
	if forgotten := wire.PartitionSet(f.Store.Forgotten()); forgotten.Has(p) {
		learnt.partitions.Add(p)
	}
	if f.known[p] != epoch.Rescues() {
		f.known[p], learnt.rescues = epoch.Rescues(), true
	}
}

// remember stores a lesson. If that fails, the next run is only more careful.
func (f *Fence) remember(learnt lesson) {
	if learnt.partitions != (wire.PartitionSet{}) {
		f.Tasks.Go(func(context.Context) { _ = f.Store.Relearnt(learnt.partitions) })
	}
	if learnt.rescues {
		f.Tasks.Go(func(context.Context) {
			f.storing.Lock()
			defer f.storing.Unlock()
			f.mu.Lock()
			known := maps.Clone(f.known)
			f.mu.Unlock()
			_ = f.Store.Update(0, func(tx *store.Tx) error { tx.SetNote(knownNote, codec.Marshal(known)); return nil })
		})
	}
}
