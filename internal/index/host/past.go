package host

// Nothing is dropped from the past early, or a thief could flush it with junk. So its size is bounded by refusing
// writes. The limits rise in steps, so that whoever fills one step cannot stop the writes that repair the damage.

import (
	"keyroute.example/keyroute/internal/index/quota"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
)

// How many times the bound on a member's records their kept ones may take.
const (
	pastForObjects = 1
	pastForTidying = 3 // one bound may have been kept, and one more deleted since
	pastForLocks   = 4
)

// fitsPast reports whether the writer's kept records leave room for a write, which will join them sooner or later.
// kept is their bytes.
func (r *request) fitsPast(tx *store.Tx, w write, kept int64) bool {
	bound, old := quota.Records(r.Roster.Current()), tx.Get(w.item.Key)
	switch {
	case deletesNothing(old, w.item, w.signed) && !r.fitsSmallSeat(tx, w, kept):
		return false
	case w.item.Key.Name.Guarded(), kept <= pastForObjects*bound:
		return true
	case deletesLive(old, w.item, w.signed):
		return true
	case tidies(old, w.signed) && kept <= pastForTidying*bound:
		return true
	}
	// A backup program must still be able to lock its repository, in order to restore or prune. Seats cannot tell
	// a lock from any other object, so each device may write a few. The same goes for deletions of nothing.
	return kept <= pastForLocks*bound && r.quotas.locking.Spend(r.from, store.Cost(w.item), bound/quota.Steps, r.Generation())
}

// fitsSmallSeat slows deletions of nothing down, once the writer's kept records are much for the smallest seat. It never
// stops them, as plain overwrites may rightly have kept far more.
func (r *request) fitsSmallSeat(tx *store.Tx, w write, kept int64) bool {
	view := r.Roster.Current()
	small := quota.Fitting(view, tx.State().Config.Keys())
	if kept <= small || small == quota.Records(view) {
		return true
	}
	return r.quotas.idling.Spend(r.from, store.Cost(w.item), small/quota.Steps, r.Generation())
}

// tidies reports whether a write files or deletes versions. The first repeat of such a deletion counts too, as a client
// sends one after an interruption.
func tidies(old record.Item, signed record.Signed) bool {
	if signed.Record.Tidies || !signed.Record.Entry.Deleted {
		return signed.Record.Tidies
	}
	was, err := record.Decode(old.Body)
	return err == nil && was.Record.Entry.Deleted && was.Record.Tidies
}

// deletesLive reports whether a tombstone replaces a live record, and is not padded. Live records are bounded, so this
// cannot be repeated without end.
func deletesLive(old, item record.Item, signed record.Signed) bool {
	was, err := record.Decode(old.Body)
	if err != nil || was.Record.Entry.Deleted || !signed.Record.Entry.Deleted {
		return false
	}
	return old.Stamp.Compare(item.Stamp) < 0 && len(item.Body) <= 2*len(old.Body)
}

// fitsUndo reports whether a write puts an earlier version back, and fits the room that is set aside for that. A thief
// may have used up all other room. A stolen device can call any write an undo, so each device has only half.
func (r *request) fitsUndo(tx *store.Tx, w write) bool {
	if !w.signed.Record.Undoes || w.signed.Permit != nil || w.item.Key.Name.Guarded() {
		return false
	}
	bound, member, cost := quota.Records(r.Roster.Current()), w.signed.Writer, store.Cost(w.item)
	if tx.Usage(store.UndoingOn(member, w.signed.Record.By))+cost > bound || tx.Usage(store.Undoing(member))+cost > 2*bound {
		return false
	}
	return r.mayName(r.from, len(w.signed.Record.Uploads))
}
