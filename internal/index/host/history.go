package host

import (
	"bytes"
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

// history lists a bucket's versions for its owner. A guest must not read what was deleted before they were let in.
// It is shown only what it has written itself, from which it answers a repeated request.
func (r *request) history(ctx context.Context, q wire.HistoryRequest) (reply wire.HistoryReply, err error) {
	if !r.owns(q.Bucket) && !q.Own {
		return reply, refusal(wire.Denied)
	}
	err = r.read(ctx, q.Bucket, func(tx *store.Tx, id record.BucketID) {
		reply = historyPage(tx, id, r.policyOf(tx, id).floor, q)
	})
	if q.Own {
		caller, _ := r.Roster.Current().Device(r.from)
		reply.Versions = slices.DeleteFunc(reply.Versions, func(v wire.Version) bool {
			signed, err := record.Decode(v.Body)
			return err != nil || signed.Writer != caller.Member
		})
	}
	reply.Digest = reply.Hash()
	if !r.lead {
		reply.Versions = nil
	}
	return reply, err
}

// owns reports whether the caller is a device of the bucket's owner.
func (r *request) owns(bucket record.Bucket) bool {
	device, _ := r.Roster.Current().Device(r.from)
	return device.Member == bucket.Owner
}

// historyPage depends on the records alone, so seats that agree on those give the same page.
func historyPage(tx *store.Tx, id record.BucketID, floor uint64, q wire.HistoryRequest) (page wire.HistoryReply) {
	var (
		last         record.NameStamp
		unchanged    bool // last's name
		size, looked int
	)
	for version := range tx.Versions(id, q.After) {
		if q.Last != nil && bytes.Compare(version.Name[:], q.Last[:]) > 0 {
			break
		}
		// The next page begins after a stamp, so this one must end with all the bodies that have it.
		full := size >= wire.HistoryPage || looked >= wire.MaxLooked
		if full && version.NameStamp != last {
			page.Through = &last
			break
		}
		if version.Name != last.Name && q.ChangedAfter != 0 {
			current := tx.Get(record.Key{Bucket: id, Name: version.Name})
			unchanged = standsSince(current, floor, q.ChangedAfter) && !hidesLock(tx, current, q.ChangedAfter)
		}
		last = version.NameStamp
		looked++
		if !unchanged && !version.Name.Guarded() {
			item := version.Item()
			listed := wire.Version{Body: bytes.Clone(item.Body)}
			if item.Key.IsKept() {
				listed.Since = item.Since()
			}
			page.Versions = append(page.Versions, listed)
			size += len(item.Body)
		}
	}
	return page
}

// standsSince reports whether a name's current record was taken by the given time, even by its writer's clock, and still counts.
func standsSince(current record.Item, floor uint64, millis int64) bool {
	signed, err := record.Decode(current.Body)
	return err == nil && signed.Record.Taken <= millis-max(signed.Record.Dissent, 0) && !signed.Record.Ended(floor)
}
