package host

import (
	"math"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

// keepsLocks reports whether a new record respects the locks on its name. Its certificate has been checked.
//
// This seat may have missed the locked record, and the others would copy whatever it stores. So it also goes by what
// the certificate's seats held: any majority includes a holder of each acknowledged write.
func (r *request) keepsLocks(epoch seat.Config, tx *store.Tx, w write) bool {
	if !w.item.Key.Name.IsLockable() {
		return true
	}
	own := tx.Get(w.item.Key)
	seen := []wire.Seen{{Held: own.Stamp, Guard: guardOf(own)}}
	newest := own.Stamp
	for _, pledge := range w.Cert.Pledges {
		seen = append(seen, pledge.Seen)
		newest = higher(newest, pledge.Seen.Held)
	}
	now := w.Cert.Slowest(epoch, r.Generation())
	for _, s := range seen {
		// The owner may have waived an older record's lock, unless that is in compliance mode.
		counts := s.Held == newest || s.Guard.Lock.Mode == record.Compliance
		guard := s.Guard
		if s.Held != newest {
			guard.Lock.Hold, guard.Lock.ID = false, w.signed.Record.Lock.ID
		}
		if counts && !guard.Allows(w.Bucket, w.signed.Record, now) {
			return false
		}
	}
	return true
}

// outbid reports whether a locked record, which this seat has taken, may yet lose to a write that ignores the lock. That
// write's certificate would have a promise which this seat made before it held the lock. So a record that a majority do not
// call outbid is safe, and otherwise its writer stores it again under a higher stamp.
//
// A promise is noted before the store is read for it, and here the store is written first. So one sees the other.
func (r *request) outbid(w write) (outbid bool, _ error) {
	guard, epoch := w.signed.Record.Guard(), r.header.Epoch
	// A promise leaves memory only once as high a record is on disk, so memory is searched first.
	unwarned := r.promises.reservation(r.partition, epoch, w.item.Key).without(guard)
	err := r.Store.View(r.partition, func(tx *store.Tx) error {
		held := tx.Get(w.item.Key)
		outbid = higher(unwarned, held.Stamp).Compare(w.item.Stamp) > 0 || guardOf(held) != guard
		return r.enter(tx, tx.State().Config.Epoch == epoch)
	})
	return outbid, err
}

// missedLock reports whether a lock has been stored since a promise's view of the store began. See outbid.
func (r *request) missedLock(key record.Key, seen wire.Seen) (missed bool, _ error) {
	if !key.Name.IsLockable() {
		return false, nil
	}
	err := r.Store.View(r.partition, func(tx *store.Tx) error {
		held := tx.Get(key)
		missed = held.Stamp != seen.Held && guardOf(held) != seen.Guard
		return nil
	})
	return missed, err
}

// guardOf is zero unless the item is a locked record.
func guardOf(item record.Item) record.Guard {
	if !item.Key.Name.IsLockable() {
		return record.Guard{}
	}
	signed, _ := record.Decode(item.Body) // there may be none
	return signed.Record.Guard()
}

// locksTooLong reports whether a record is locked for longer than its bucket's owner allows.
func (r *request) locksTooLong(epoch seat.Config, w write) bool {
	stored := w.signed.Record
	latest := epoch.Moment(time.UnixMilli(stored.Taken), math.MaxInt64, r.Generation())
	return !stored.Lock.IsWithin(r.Roster.Current().LockYears(w.Bucket.Owner), latest)
}

// seen is what this seat signs with a promise. held is the name's record.
func (r *request) seen(tx *store.Tx, q wire.ReserveRequest, held record.Item) wire.Seen {
	concernsLocks := q.Barriers || q.Name.IsLockable() // a lock is decided in an update of its head
	return wire.Seen{Held: held.Stamp, Guard: guardOf(held)}.At(r.clocks(tx.State().Config, concernsLocks))
}

func (r *request) clocks(epoch seat.Config, concernsLocks bool) wire.Clocks {
	clocks := wire.Clocks{Time: r.Now().UnixMilli()}
	if concernsLocks {
		least, most := r.seats.observer.Lasted(epoch)
		clocks.Least, clocks.Most = least.Milliseconds(), most.Milliseconds()
	}
	return clocks
}

// hidesLock reports whether a record has taken the place of one that was under compliance at a time. Its own time may be
// earlier still, if it overtook that one, and an undo must not skip it for that.
func hidesLock(tx *store.Tx, current record.Item, millis int64) bool {
	key := current.Key
	if !key.Name.IsLockable() || guardOf(current).Lock.Mode == record.Compliance {
		return false
	}
	for version := range tx.Versions(key.Bucket, record.NameStamp{Name: key.Name, Stamp: record.Top}) {
		if version.Name != key.Name {
			break
		}
		signed, _ := record.Decode(version.Item().Body) // it was checked when it was stored
		lock := signed.Record.Lock
		if lock.Mode == record.Compliance && lock.Until >= millis {
			return true
		}
	}
	return false
}
