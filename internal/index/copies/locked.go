package copies

import (
	"keyroute.example/keyroute/internal/index/record"
)

// staysLocked reports whether a kept item must stay for the sake of its compliance lock.
//
// Seats refuse to replace such a record early. But a lying seat can pass on a record that the others would have
// refused. The locked one is then hidden. It stays in the past until its time is up by the partition's uptime, which
// goes by no date, and an undo brings it back.
func (j *judge) staysLocked(kept record.Item, signed record.Signed) bool {
	was := signed.Record
	moment := record.Moment{Uptime: j.tx.State().Config.Uptime(), Generation: j.view.Generation()}
	if was.Lock.Mode != record.Compliance || was.Lock.IsServed(moment) {
		return false
	}
	current, _ := record.Decode(j.tx.Get(record.Unkeep(kept, signed).Key).Body) // there may be none
	now := current.Record
	goesOn := !was.Lock.Exceeds(now.Lock, moment) && now.Guard().Contents == was.Guard().Contents
	return !goesOn
}
