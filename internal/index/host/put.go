package host

import (
	"bytes"
	"context"
	"errors"

	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

// write is a record on its way into the store.
type write struct {
	wire.PutRequest
	item     record.Item
	signed   record.Signed // not yet verified at first
	endorsed bool          // by two seats of this epoch, which is strict
}

// needsGrant reports whether the sender must be allowed to write. A reader may write back, and may propose an outcome.
func (w write) needsGrant() bool { return w.Holder == nil && !w.item.Key.Name.IsOutcome() }

func (r *request) put(ctx context.Context, q wire.PutRequest) (reply wire.PutReply, err error) {
	claimed, err := record.Decode(q.Body)
	entry := claimed.Record.Entry
	if err != nil || entry.Stamp.IsZero() || claimed.Understood() != nil {
		return reply, refusal(wire.Rejected)
	}
	w := write{PutRequest: q, signed: claimed, item: record.Item{Key: record.Key{Bucket: q.Bucket.ID(), Name: entry.Name}, Stamp: entry.Stamp, Body: q.Body}}
	defer func() {
		again := reply.Outranked || errors.Is(err, errUnready) || errors.Is(err, refusal(wire.Stale))
		if claimed.Record.Exact && q.Holder == nil && !again {
			r.queues.done(w.item.Key, r.from, entry.Stamp.Tie)
		}
	}()
	reply, err = r.take(ctx, w)
	if err != nil || reply.Outranked || !q.Secures || claimed.Record.Lock.IsZero() {
		return reply, err
	}
	reply.Outranked, err = r.outbid(w)
	return reply, err
}

// take checks a record and stores it.
func (r *request) take(ctx context.Context, w write) (reply wire.PutReply, err error) {
	q, claimed, entry := w.PutRequest, w.signed, w.signed.Record.Entry
	account := store.Account(w.item, claimed)
	var (
		config seat.Config
		held   record.Stamp
		usage  int64
		kept   int64 // the bytes of the writer's kept records
		twin   bool  // the stamp is held, with another body
		missed bool  // it is written back, and belongs in the history, which lacks it
	)
	r.onPolicy = w.item.Key.Name == record.PolicyName
	err = r.view(ctx, q.Bucket, w.needsGrant(), func(tx *store.Tx, _ record.BucketID) error {
		own := tx.Row(w.item.Key)
		if own.Stamp != entry.Stamp {
			tx.Item(own) // if that takes a seek, no commit should wait for it
		}
		config, held, usage = tx.State().Config, own.Stamp, tx.Usage(account)
		kept = tx.Usage(store.History(claimed.Writer))
		missed = q.Holder != nil && claimed.Record.Lasts() && !r.mustBeStored(tx, w) && !isKept(tx, w.item)
		twin = q.Holder != nil && r.isForgedTwin(tx, own, w)
		return nil
	})
	if twin {
		return wire.PutReply{Disowned: true}, err
	}
	if err != nil || held == entry.Stamp {
		return reply, err
	}
	// A record that is read must stay in the history, so a seat that has missed it takes it even now.
	if q.Holder != nil && held.Compare(entry.Stamp) > 0 && !missed {
		return r.superseded(config, w)
	}
	if w.signed, err = record.Verify(w.item); err != nil {
		r.Log.Debug("record rejected", "from", r.from.Short(), "error", err)
		return reply, refusal(wire.Rejected)
	}
	if q.Holder != nil {
		return r.writeBack(ctx, config, w)
	}
	w.endorsed = config.Strict && ranking.IsEndorsedIn(r.Roster.Current(), config, w.Body)
	if err := r.checkWriter(config, &w); err != nil {
		return reply, err
	}
	if config.Strict && !w.endorsed { // other seats might refuse to copy it
		return reply, refusal(wire.Rejected)
	}
	if w.signed.Record.Lock.Mode != record.NoRetention {
		r.seats.observer.StoreStaleSpells()
	}
	elsewhere := r.usageElsewhere(ctx, account, usage)
	kept = max(kept, r.usageElsewhere(ctx, store.History(w.signed.Writer), kept))
	err = r.store(config, w, func(tx *store.Tx) (bool, error) {
		if reply.Outranked = r.barred(tx, w.item); reply.Outranked {
			return false, nil
		}
		if err := r.checkRecord(tx, config, w); err != nil {
			return false, err
		}
		switch {
		case r.fitsUndo(tx, w):
		case !r.fitsPast(tx, w, kept):
			return false, refusal(wire.PastFull)
		case !r.fits(tx, w.item, w.signed, elsewhere):
			return false, refusal(wire.OverQuota)
		}
		return true, nil
	})
	return reply, err
}

// checkWriter refuses a new record unless its sender may write it just now.
func (r *request) checkWriter(config seat.Config, w *write) error {
	if r.claimsUnknownEra(*w) {
		return errUnready
	}
	return r.checkCert(config, w)
}

// checkRecord refuses a new record that does not fit the epoch, or what the name holds. Its certificate has been checked.
func (r *request) checkRecord(tx *store.Tx, config seat.Config, w write) error {
	entry, highest := w.signed.Record.Entry, r.highest(tx, w.item.Key)
	next, _ := record.NextCounter(highest.Counter, config.Epoch, r.policyOf(tx, w.item.Key.Bucket).floor)
	switch {
	case (len(w.signed.Record.Uploads) > 0 || entry.Deleted) && config.Expired(w.signed.Generation):
		return refusal(wire.Expired)
	case entry.Name != record.PolicyName && config.Forgets(w.signed.Generation): // a later deletion may have been forgotten
		return refusal(wire.Expired)
	case isAhead(config, w.signed), !record.Reaches(entry.Stamp.Counter, next):
		return refusal(wire.Rejected)
	case !r.keepsLocks(config, tx, w):
		return refusal(wire.Locked)
	case r.locksTooLong(config, w):
		return refusal(wire.LockTooLong)
	}
	return nil
}

// isAhead reports whether a record names a generation or an epoch that has not begun.
func isAhead(epoch seat.Config, signed record.Signed) bool {
	return signed.Generation > epoch.Generation || max(signed.Record.FloorEpoch(), signed.Record.Amended) > epoch.Epoch
}

// isForgedTwin reports whether a record that is written back under the stamp of this seat's own may be a forgery. A writer
// signs two bodies of one write if the seats move meanwhile, but never two writes.
func (r *request) isForgedTwin(tx *store.Tx, own store.Row, w write) bool {
	if own.Stamp != w.item.Stamp || !differs(own, record.PrintOf(w.Body)) {
		return false
	}
	held, err := record.Decode(tx.Item(own).Body)
	return err == nil && !held.IsSameWrite(w.signed) || r.copier.Doubts(tx, w.item)
}

func isKept(tx *store.Tx, item record.Item) bool {
	return !tx.Stamp(record.Keep(item, record.Since{}).Key).IsZero()
}

// superseded answers the write-back of a record that lies below the one which this seat holds. A plain record can count as
// written just before a higher plain one. A conditional record cannot: its epoch may have ended, and another have taken its
// place. Nor can a doubted one, as the seat does not know that it was ever written.
func (r *request) superseded(config seat.Config, w write) (reply wire.PutReply, err error) {
	// A barrier leaves memory only once its record is on disk, so memory is searched first.
	_, inMemory := r.promises.oldestBarrier(config, w.item)
	err = r.Store.View(r.partition, func(tx *store.Tx) error {
		reply.Outranked = r.mustBeStored(tx, w) || inMemory || tx.HasBarrierAbove(w.item.Key, w.item.Stamp)
		return r.enter(tx, tx.State().Config.Epoch == config.Epoch)
	})
	return reply, err
}

// mustBeStored reports whether a higher record cannot stand for one that is written back. See superseded.
func (r *request) mustBeStored(tx *store.Tx, w write) bool {
	return w.signed.Record.Exact || r.copier.Doubts(tx, w.item)
}

// writeBack stores a record for a reader, once another seat has shown that it holds the same bytes.
func (r *request) writeBack(ctx context.Context, config seat.Config, w write) (reply wire.PutReply, err error) {
	source := wire.Source{Partition: r.partition, Epoch: config.Epoch}
	held, err := r.copier.FetchOne(ctx, *w.Holder, source, w.item.Key)
	if err == nil && held.Stamp.Compare(w.item.Stamp) > 0 { // the reader must look again
		return wire.PutReply{Outranked: true}, nil
	}
	if err != nil || !bytes.Equal(held.Body, w.item.Body) || r.copier.Limit(ctx, *w.Holder, source, w.item) != nil {
		return reply, refusal(wire.Denied)
	}
	disowned, err := r.copier.Disowned(ctx, *w.Holder, source, w.item)
	if err != nil {
		return reply, errUnready
	}
	if disowned {
		return r.refuseWriteBack(w)
	}
	err = r.store(config, w, func(tx *store.Tx) (bool, error) {
		lost := tx.Stamp(w.item.Key).Compare(w.item.Stamp) > 0 && r.mustBeStored(tx, w)
		reply.Outranked = r.KeepsOut(tx, w.item) || r.barred(tx, w.item) || lost
		return !reply.Outranked, nil
	})
	return reply, err
}

// refuseWriteBack answers for a record that the seats disown. If this seat has a later one by now, the reader need only look again.
func (r *request) refuseWriteBack(w write) (reply wire.PutReply, _ error) {
	err := r.Store.View(r.partition, func(tx *store.Tx) error {
		reply.Outranked = tx.Stamp(w.item.Key).Compare(w.item.Stamp) > 0
		return nil
	})
	reply.Disowned = !reply.Outranked
	return reply, err
}

// store merges a record that was checked in the given epoch, if wanted agrees.
func (r *request) store(checked seat.Config, w write, wanted func(*store.Tx) (bool, error)) error {
	if r.Ranking.Stranded(checked) { // the gateway may not have heard of the removals
		return errUnready
	}
	defer r.copier.Writing(r.partition)()
	merged := false
	err := r.update(func(tx *store.Tx) error {
		if err := r.enter(tx, tx.State().Writable(r.Self) && tx.State().Config.Epoch == checked.Epoch); err != nil {
			return err
		}
		if err := r.admit(tx, w.Bucket, w.item.Key.Bucket, w.needsGrant()); err != nil {
			return err
		}
		if ok, err := wanted(tx); !ok || err != nil {
			return err
		}
		tx.Merge(w.item)
		merged = true
		return nil
	})
	if merged && err == nil {
		r.promises.redeem(r.partition, w.item.Key, w.item.Stamp)
		r.dropBarriers(checked, w)
		r.copier.Stored(w.item)
	}
	return err
}

// update hides a refusal that was decided in a commit that then failed.
func (r *request) update(write func(*store.Tx) error) error {
	var refused error
	if err := r.Store.Update(r.partition, func(tx *store.Tx) error { refused = write(tx); return nil }); err != nil {
		return err
	}
	return refused
}
