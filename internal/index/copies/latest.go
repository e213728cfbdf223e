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
		reply.Stamps = append(reply.Stamps, tx.Stamp(key))
	}
	for serial, key := range tx.Latest(q.Below) {
		if len(reply.Latest) >= min(q.Most, wire.MaxLatest) || time.Since(start) > replyTime {
			reply.Next = serial + 1
			break
		}
		reply.Latest = append(reply.Latest, wire.KeyStamp{Key: key, Stamp: tx.Stamp(key)})
	}
	return reply
}

// followLatest fetches those of the source's latest writes that this host lacks. It reports whether the two copies
// differed in nothing else.
func (pl *puller) followLatest(ctx context.Context) (whole bool, err error) {
	for range latestRounds {
		var keys []record.Key
		before := pl.host.Store.Status(pl.source.Partition).Sum
		keys, whole, err = pl.missedLately(ctx)
		if err != nil {
			return false, err
		}
		// What another pull has brought meanwhile was not asked about, and so looks like an older difference.
		disturbed := pl.mode == Gather && pl.host.Store.Status(pl.source.Partition).Sum != before
		// The oldest go first, so that a pull which is cut off still lacks only the latest.
		slices.Reverse(keys)
		err = pl.fetch(ctx, keys, latest)
		if err != nil || whole || len(keys) == 0 && !disturbed {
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
	if err != nil {
		return nil, false, err
	}
	m := &missed{mode: pl.mode, seen: map[record.Key]bool{}}
	for listed := uint64(0); listed <= 2*store.Remembered(pl.theirs); {
		reply, err := counted(ctx, pl, pl.how.To, wire.Latest, request)
		if err != nil {
			return nil, false, err
		}
		pl.theirs = reply.Sum
		var goesOn bool
		err = pl.host.Store.View(pl.source.Partition, func(tx *store.Tx) (err error) {
			goesOn, err = m.add(tx, request, reply)
			return err
		})
		if err != nil || m.hoped.Sum().Matches(m.theirs) {
			return m.keys, true, err
		}
		listed += uint64(request.Most)
		// Seats store writes in slightly different orders, so a few may be missing well before the rest.
		stray := m.theirs.Ahead(m.hoped.Checksum()) > 0 && listed < wire.MaxLatest
		if reply.Next == 0 || (!goesOn && !stray) {
			break
		}
		request = wire.LatestRequest{Source: pl.remote, Below: reply.Next, Most: min(4*request.Most, wire.MaxLatest)}
	}
	return m.keys, false, nil
}

// missed is what the source's latest writes have shown so far.
type missed struct {
	mode   Mode
	seen   map[record.Key]bool // that differ
	keys   []record.Key        // to fetch
	theirs record.Sum          // the source's digest at the first page
	hoped  record.Tally        // this copy's then, with the listed stamps in place of its own
}

// add takes a page. It reports whether this host lacks some of its oldest, and so probably earlier ones too.
func (m *missed) add(tx *store.Tx, request wire.LatestRequest, reply wire.LatestReply) (goesOn bool, _ error) {
	if len(reply.Stamps) != len(request.Keys) || len(reply.Latest) > request.Most {
		return false, errBadReply
	}
	if request.Below == 0 {
		m.theirs, m.hoped = reply.Sum, tx.Sum().Tally()
	}
	for i, theirs := range reply.Latest {
		if m.compare(tx, theirs) && i >= len(reply.Latest)*3/4 {
			goesOn = true
		}
	}
	for i, key := range request.Keys {
		m.compare(tx, wire.KeyStamp{Key: key, Stamp: reply.Stamps[i]})
	}
	return goesOn, nil
}

func (m *missed) compare(tx *store.Tx, theirs wire.KeyStamp) (wanted bool) {
	ours := tx.Stamp(theirs.Key)
	if ours == theirs.Stamp || m.seen[theirs.Key] {
		return false
	}
	m.seen[theirs.Key] = true
	m.hoped.Change(theirs.Key, ours, theirs.Stamp)
	if !m.mode.wants(ours, theirs.Stamp) {
		return false
	}
	m.keys = append(m.keys, theirs.Key)
	return true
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
