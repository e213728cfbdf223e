package listings

import (
	"slices"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

// Scan answers wire.Scan. The caller has checked that tx is a seat's. floor is the bucket's.
func Scan(tx *store.Tx, id record.BucketID, floor uint64, q wire.ScanRequest, lead bool) wire.ScanReply {
	span := record.Range{Bucket: id, First: q.First, Depth: q.Depth}
	reply := wire.ScanReply{Sum: tx.RangeSum(span)}
	if q.Have != nil && *q.Have == reply.Sum {
		return reply
	}
	if q.Since != (snapshot.Rank{}) && q.Since != tx.Snapshot(id).Rank {
		reply.Replaced = true
		return reply
	}
	tooLarge := func() wire.ScanReply { return wire.ScanReply{Sum: reply.Sum, Children: tx.Children(span)} }
	if q.Split || len(q.Cells) == 0 {
		return tooLarge()
	}
	stamps, fits := askedAbout(tx, span, reply.Sum.Count, floor, q)
	if !fits {
		return tooLarge()
	}
	for cell, hash := range wire.HashCells(stamps, len(q.Cells)) {
		reply.Differs = append(reply.Differs, hash != q.Cells[cell])
	}
	stamps = slices.DeleteFunc(stamps, func(s record.NameStamp) bool {
		return !reply.Differs[wire.CellOf(s.Name, len(q.Cells))]
	})
	entries, fits := entriesOf(tx, id, stamps)
	if !fits {
		return tooLarge()
	}
	reply.Hash = wire.HashEntries(entries)
	if lead {
		reply.Entries = entries
	}
	if q.Prints {
		for _, e := range entries {
			reply.Prints = append(reply.Prints, wire.EntryPrint{Name: e.Name, Stamp: e.Stamp, Print: snapshot.Fingerprint(e)})
		}
	}
	return reply
}

// askedAbout lists the names that a request is about, in a range of so many records, unless they are too many.
func askedAbout(
	tx *store.Tx, span record.Range, records, floor uint64, q wire.ScanRequest,
) (stamps []record.NameStamp, fits bool) {
	switch {
	case q.Since != snapshot.Rank{}:
		changes, more := tx.ChangesIn(span, wire.MaxScanned)
		for _, change := range changes {
			stamps = append(stamps, record.NameStamp{Name: change.Was.Name, Stamp: change.Now})
		}
		return stamps, !more
	case q.Closing != nil && records <= wire.MaxLooked:
		for row := range tx.Rows(span) {
			if isLive(tx, row, floor) {
				stamps = append(stamps, record.NameStamp{Name: row.Key.Name, Stamp: row.Stamp})
			}
		}
		return stamps, len(stamps) <= wire.MaxScanned
	case records <= wire.MaxScanned:
		return tx.NameStamps(span), true
	}
	return nil, false
}

// isLive counts a record that does not decode as live, so that somebody reads it from the other seats.
func isLive(tx *store.Tx, row store.Row, floor uint64) bool {
	if deleted := row.IsTombstone(); deleted || row.Stamp.Counter >= floor {
		return !deleted
	}
	signed, err := record.Decode(tx.Item(row).Body)
	return err != nil || !signed.Record.Ended(floor)
}

func entriesOf(tx *store.Tx, id record.BucketID, stamps []record.NameStamp) (entries []record.Entry, fits bool) {
	size := 0
	for _, s := range stamps {
		entry := record.Entry{Name: s.Name, Stamp: s.Stamp, Deleted: s.Stamp.IsZero()}
		signed, err := record.Decode(tx.Get(record.Key{Bucket: id, Name: s.Name}).Body)
		if err == nil {
			entry = signed.Record.Entry
		}
		size += len(entry.Summary)
		if size > wire.MaxScanBytes {
			return nil, false
		}
		entries = append(entries, entry)
	}
	return entries, true
}
