package copies

import (
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
)

// staysLocked reports whether a kept item must stay for the sake of its compliance lock.
//
// Seats refuse to replace such a record early. But a majority of their clocks can be wrong, and a lying seat can pass
// on a record that the others would have refused. The locked one is then hidden. It stays in the past until its time
// is up by the count of generations, which goes by no date, and an undo brings it back.
func (j *judge) staysLocked(kept record.Item, signed record.Signed) bool {
	was := signed.Record
	if was.Lock.Mode != record.Compliance {
		return false
	}
	// The lock began at some time in the generation after the record's, at the latest.
	from, to := seat.Passed(signed.Generation)+2, seat.Passed(j.tx.State().Config.Generation)
	whole := int64(to) - int64(from) //nolint:gosec // they count days
	if was.Taken+whole*j.view.Generation().Milliseconds() > was.Lock.Until {
		return false
	}
	current, _ := record.Decode(j.tx.Get(record.Unkeep(kept, signed).Key).Body) // there may be none
	now := current.Record
	if now.Lock.Mode == record.Compliance && now.Lock.Until >= was.Lock.Until &&
		now.Guard().Contents == was.Guard().Contents {
		return false // the lock goes on
	}
	// Generations are slow where laptops sleep. The owner may go by the seats' clocks instead, with the recovery
	// phrase.
	forgotten := kept.Since().Compare(j.forgottenIn(signed)) <= 0
	return !forgotten || was.Lock.Retains(time.UnixMilli(now.Taken))
}
