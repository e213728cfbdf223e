package fence

import (
	"context"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
)

// knownNote holds Fence.known. An epoch does not show that its rescue's wait is over, as it can end during the wait.
const knownNote = "fenced"

// recall returns what an earlier run stored of Fence.known. With less, a host only waits again. A file with no such note is
// an earlier stamp's, in which a rescue served from its second epoch.
func recall(db *store.Store) (known wire.Rescues, stored bool) {
	known = wire.Rescues{}
	err := db.View(0, func(tx *store.Tx) error {
		if note := tx.Note(knownNote); note != nil {
			stored = true
			return codec.Unmarshal(note, &known)
		}
		return nil
	})
	if stored || err != nil {
		return known, true
	}
	for _, p := range db.Partitions(func(state *seat.State) bool { return state.Config.Rescued() }) {
		if st := db.Status(p); !st.Chain[len(st.Chain)-1].Recovery() {
			known[p] = st.Config.Rescues()
		}
	}
	return known, false
}

// learn notes that the epoch's rescues are all that there have been, and that their wait is over. It adds the partition to
// relearnt if it was forgotten. It needs f.mu.
func (f *Fence) learn(epoch seat.Config, relearnt *wire.PartitionSet) {
	p := epoch.Partition
	if forgotten := wire.PartitionSet(f.Store.Forgotten()); forgotten.Has(p) {
		relearnt.Add(p)
	}
	if f.known[p] != epoch.Rescues() {
		f.known[p] = epoch.Rescues()
		wake.Signal(f.unstored)
	}
}

// keepStoring keeps the note of known up to date.
func (f *Fence) keepStoring(ctx context.Context) {
	for {
		select {
		case <-f.unstored:
		case <-ctx.Done():
			return
		}
		f.mu.Lock()
		note := codec.Marshal(f.known)
		f.mu.Unlock()
		if f.Store.Update(0, func(tx *store.Tx) error { tx.SetNote(knownNote, note); return nil }) != nil && wake.After(ctx, quietGap) {
			wake.Signal(f.unstored)
		}
	}
}
