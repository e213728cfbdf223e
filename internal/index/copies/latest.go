package copies

// Digests are stored for 256 ranges of a bucket. To find one difference in a large bucket, both hosts must scan
// thousands of records. But two copies nearly always differ in their latest writes, so a pull looks there first.

import (
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// largePartition is the size from which a search by digests has to scan more than a few pages for each difference.
	largePartition = 4096
	// The first page of the latest writes has at least firstLatest keys, which covers those in flight to a busy seat.
	firstLatest = 128
	// latestRounds is how often a pull goes back to the latest writes, for those that came while it fetched.
	latestRounds = 3
)

func (s *Copier) latest(_ context.Context, _ identity.Key, q wire.LatestRequest) (reply wire.LatestReply, err error) {
	err = s.asSource(q.Source, func(tx *store.Tx) { reply = listLatest(tx, q) })
	return reply, err
}

func listLatest(tx *store.Tx, q wire.LatestRequest) wire.LatestReply {
	reply, start := wire.LatestReply{Sum: tx.Sum()}, time.Now()
	for _, key := range q.Keys[:min(len(q.Keys), firstLatest)] {
		reply.Stamps = append(reply.Stamps, tx.Get(key).Stamp)
	}
	for serial, key := range tx.Latest(q.Below) {
		if len(reply.Latest) >= min(q.Most, wire.MaxLatest) || time.Since(start) > replyTime {
			reply.Next = serial + 1
			break
		}
		reply.Latest = append(reply.Latest, wire.KeyStamp{Key: key, Stamp: tx.Get(key).Stamp})
	}
	return reply
}

// followLatest fetches those of the source's latest writes that this host lacks. It reports whether the two copies
// differed in nothing else.
func (pl *puller) followLatest(ctx context.Context) (whole bool, err error) {
	for range latestRounds {
		var keys []record.Key
		keys, whole, err = pl.missedLately(ctx)
		if err != nil {
			return false, err
		}
		// The oldest go first, so that a pull which is cut off still lacks only the latest.
		slices.Reverse(keys)
		err = pl.fetch(ctx, keys, latest)
		if err != nil || whole || len(keys) == 0 {
			return whole, err
		}
	}
	return false, nil
}

// missedLately goes back through the source's writes until it comes to those that this host has. It returns the keys
// to fetch, newest first, and whether those are all.
func (pl *puller) missedLately(ctx context.Context) (keys []record.Key, all bool, err error) {
	request := wire.LatestRequest{Source: pl.remote}
	err = pl.host.Store.View(pl.source.Partition, func(tx *store.Tx) error {
		lacking := pl.theirs.Count - min(pl.theirs.Count, tx.Sum().Count)
		request.Most = firstLatest + int(min(lacking+lacking/2, wire.MaxLatest))
		ours := slices.Collect(tx.Recent())
		request.Keys = ours[:min(len(ours), firstLatest)]
		return nil
	})
	for listed := uint64(0); err == nil && listed <= 2*store.Remembered(pl.theirs); {
		var page latestPage
		page, err = pl.readLatest(ctx, request)
		keys = append(keys, page.keys...)
		if page.explains && request.Below == 0 {
			return keys, true, err
		}
		if !page.goesOn {
			break
		}
		listed += uint64(request.Most)
		request = wire.LatestRequest{Source: pl.remote, Below: page.next, Most: min(4*request.Most, wire.MaxLatest)}
	}
	return keys, false, err
}

// latestPage is what one page of the source's latest writes shows.
type latestPage struct {
	keys     []record.Key // to fetch
	explains bool         // with the page's stamps in place of its own, this copy would have the source's digest
	goesOn   bool         // this host lacks some of the page's oldest, and so probably earlier ones too
	next     uint64
}

func (pl *puller) readLatest(ctx context.Context, request wire.LatestRequest) (page latestPage, _ error) {
	reply, err := counted(ctx, pl, wire.Latest, request)
	if err != nil {
		return page, err
	}
	if len(reply.Stamps) != len(request.Keys) || len(reply.Latest) > request.Most {
		return page, errBadReply
	}
	pl.theirs, page.next = reply.Sum, reply.Next
	theirs := reply.Latest
	for i, key := range request.Keys {
		theirs = append(theirs, wire.KeyStamp{Key: key, Stamp: reply.Stamps[i]})
	}
	err = pl.host.Store.View(pl.source.Partition, func(tx *store.Tx) error {
		sum, seen := tx.Sum(), map[record.Key]bool{}
		for i, held := range theirs {
			if seen[held.Key] {
				continue
			}
			seen[held.Key] = true
			ours := tx.Get(held.Key).Stamp
			sum = sum.Add(record.Change(held.Key, ours, held.Stamp))
			if !pl.mode.wants(ours, held.Stamp) {
				continue
			}
			page.keys = append(page.keys, held.Key)
			if i >= len(reply.Latest)*3/4 && i < len(reply.Latest) {
				page.goesOn = reply.Next != 0
			}
		}
		page.explains = sum == reply.Sum
		return nil
	})
	return page, err
}

// wants reports whether a pull must fetch a key of which the two hosts have these stamps.
func (m Mode) wants(ours, theirs record.Stamp) bool {
	switch order := theirs.Compare(ours); {
	case order >= 0:
		return order > 0
	case m == Gather:
		return !theirs.IsZero()
	}
	return m == Mirror
}
