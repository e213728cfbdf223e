package host

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

// sparseTime is when a search for changes ends its page, as a reader waits only a little longer. Only a cold disk takes so long.
const sparseTime = 1500 * time.Millisecond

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

// historyPage depends on the records alone, so seats that agree on those give the same page. Only a sparse one that takes
// long ends where its time is up.
func historyPage(tx *store.Tx, id record.BucketID, floor uint64, q wire.HistoryRequest) wire.HistoryReply {
	p := &pager{tx: tx, bucket: id, floor: floor, q: q}
	switch {
	case len(q.Only) > 0:
		for _, name := range q.Only[:min(len(q.Only), wire.MaxNominated)] {
			if !p.addName(name) {
				break
			}
		}
	case q.Sparse:
		p.addChanged()
	default:
		p.addAll()
	}
	return p.page
}

// pager fills one page. Its methods report whether that goes on.
type pager struct {
	tx     *store.Tx
	bucket record.BucketID
	floor  uint64
	q      wire.HistoryRequest

	page         wire.HistoryReply
	last         record.NameStamp
	size, looked int
}

func (p *pager) addAll() {
	unchanged := false
	for version := range p.tx.Versions(p.bucket, p.q.After) {
		if version.Name != p.last.Name && p.q.ChangedAfter != 0 {
			unchanged = p.isUnchanged(p.tx.Row(record.Key{Bucket: p.bucket, Name: version.Name}))
		}
		if !p.add(version, !unchanged) {
			return
		}
	}
}

// addChanged looks at the names whose rows are recent, and at those that have a past. Those may have no row, or hide a lock.
func (p *pager) addChanged() {
	first, began := p.q.After.Name, time.Now()
	rows := p.tx.RowsAfter(p.bucket, first, p.q.ChangedAfter)
	if p.floor > 0 { // a record of any age may have ended with its bucket
		rows = p.tx.Rows(record.Range{Bucket: p.bucket, First: first})
	}
	consider := func(row store.Row, hasPast bool) bool {
		name := row.Key.Name
		if (hasPast && p.q.OrKept || !p.isUnchanged(row)) && !p.addName(name) || p.isPastEnd(name) {
			return false
		}
		if name != first && time.Since(began) > sparseTime {
			p.page.Through = &record.NameStamp{Name: name}
		}
		return p.page.Through == nil
	}
	nextPast, stop := iter.Pull(p.tx.NamesWithPast(p.bucket, first))
	defer stop()
	past, more := nextPast()
	for row := range rows {
		for ; more && bytes.Compare(past[:], row.Key.Name[:]) < 0; past, more = nextPast() {
			if !consider(p.tx.Row(record.Key{Bucket: p.bucket, Name: past}), true) {
				return
			}
		}
		if (!more || past != row.Key.Name) && !consider(row, false) {
			return
		}
	}
	for more && consider(p.tx.Row(record.Key{Bucket: p.bucket, Name: past}), true) {
		past, more = nextPast()
	}
}

func (p *pager) addName(name record.Name) bool {
	after := record.NameStamp{Name: name, Stamp: record.Top}
	if after.Compare(p.q.After) < 0 {
		after = p.q.After
	}
	for version := range p.tx.Versions(p.bucket, after) {
		if version.Name != name {
			break
		}
		if !p.add(version, true) {
			return false
		}
	}
	return true
}

func (p *pager) isPastEnd(name record.Name) bool {
	return p.q.Last != nil && bytes.Compare(name[:], p.q.Last[:]) > 0
}

func (p *pager) add(version store.Version, listed bool) bool {
	if p.isPastEnd(version.Name) {
		return false
	}
	// The next page begins after a stamp, so this one must end with all the bodies that have it.
	full := p.size >= wire.HistoryPage || p.looked >= wire.MaxLooked
	if full && version.NameStamp != p.last {
		p.page.Through = &p.last
		return false
	}
	p.last = version.NameStamp
	p.looked++
	if listed && !version.Name.Guarded() {
		item := version.Item()
		one := wire.Version{Body: bytes.Clone(item.Body)}
		if item.Key.IsKept() {
			one.Since = item.Since()
		}
		p.page.Versions = append(p.page.Versions, one)
		p.size += len(item.Body)
	}
	return true
}

// isUnchanged takes a name's current row, and reads its body only if that leaves a doubt.
func (p *pager) isUnchanged(row store.Row) bool {
	millis, mayHideLock := p.q.ChangedAfter, row.Key.Name.IsLockable() && p.tx.HasPast(row.Key)
	if p.q.Sparse && row.Key.Name.Guarded() || !row.MayFollow(millis) && row.Stamp.Counter >= p.floor && !mayHideLock {
		return true
	}
	current := p.tx.Item(row)
	return standsSince(current, p.floor, millis) && !hidesLock(p.tx, current, millis)
}

// standsSince reports whether a name's current record was taken by the given time, even by its writer's clock, and still counts.
func standsSince(current record.Item, floor uint64, millis int64) bool {
	signed, err := record.Decode(current.Body)
	return err == nil && signed.Record.Taken <= millis-max(signed.Record.Dissent, 0) && !signed.Record.Ended(floor)
}
