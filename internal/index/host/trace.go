package host

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

// traceBytes bounds the records that one search reads.
const traceBytes = 32 << 20

// trace answers a reservation's question about an earlier write. It must follow the reservation's barrier, so that the seat
// takes no record of that write after it has said that it has none.
func (r *request) trace(key record.Key, sought wire.Sought) (found wire.Trace, err error) {
	if sought.Write == 0 {
		return found, nil
	}
	epoch := r.header.Epoch
	err = r.Store.View(r.partition, func(tx *store.Tx) error {
		found = search(tx, key, sought)
		return r.enter(tx, tx.State().Readable(r.Self) && tx.State().Config.Epoch == epoch)
	})
	return found, err
}

// search follows a name's records back from the current one. It reads none that a trail has already accounted for.
func search(tx *store.Tx, key record.Key, sought wire.Sought) wire.Trace {
	highest, looked, read := tx.Stamp(key), 0, 0
	for version := range tx.Versions(key.Bucket, record.NameStamp{Name: key.Name, Stamp: record.Top}) {
		if version.Name != key.Name || version.Stamp.Compare(sought.From) < 0 {
			break
		}
		if looked++; looked > wire.MaxLooked || read > traceBytes {
			return wire.Trace{}
		}
		if version.Stamp.Compare(highest) > 0 {
			continue
		}
		body := version.Item().Body
		read += len(body)
		signed, err := record.Decode(body)
		stamp, included := signed.Record.Includes(sought.Write)
		switch {
		case err != nil:
			return wire.Trace{}
		case included && stamp == version.Stamp:
			return wire.Trace{Fate: wire.Stored, Stamp: stamp}
		case included:
			return wire.Trace{Fate: wire.Succeeded, Stamp: stamp}
		case version.Stamp != sought.From && signed.Record.Recalls(sought.From):
			return wire.Trace{Fate: wire.PassedOver}
		}
		highest = signed.Record.Oldest()
	}
	// The owner's leave to forget is written in a later epoch than those whose records it lets go.
	if tx.Stamp(record.Key{Bucket: key.Bucket, Name: record.ForgetName}).Epoch() > sought.From.Epoch() {
		return wire.Trace{}
	}
	return wire.Trace{Fate: wire.NeverStored}
}
