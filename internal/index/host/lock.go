package host

import (
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

// keepsLocks reports whether a new record respects the locks on its name. Its ticket has been checked.
//
// This seat may have missed the locked record, and the others would copy whatever it stores. So it also goes by what
// the ticket's seats held: any majority includes a holder of each acknowledged write.
func keepsLocks(tx *store.Tx, w write) bool {
	if !w.item.Key.Name.IsLockable() {
		return true
	}
	own := tx.Get(w.item.Key)
	seen := []wire.Seen{{Held: own.Stamp, Guard: guardOf(own)}}
	newest := own.Stamp
	for _, pledge := range w.Ticket.Pledges {
		seen = append(seen, pledge.Seen)
		newest = higher(newest, pledge.Seen.Held)
	}
	for _, s := range seen {
		// The owner may have waived an older record's lock, unless that is in compliance mode.
		counts := s.Held == newest || s.Guard.Lock.Mode == record.Compliance
		guard := s.Guard
		if s.Held != newest {
			guard.Lock.Hold, guard.Lock.ID = false, w.signed.Record.Lock.ID
		}
		if counts && !guard.Allows(w.Bucket, w.signed.Record, w.Ticket.Slowest()) {
			return false
		}
	}
	return true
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
func (r *request) locksTooLong(w write) bool {
	stored := w.signed.Record
	return !stored.Lock.IsWithin(r.Roster.Current().LockYears(w.Bucket.Owner), time.UnixMilli(stored.Taken))
}
