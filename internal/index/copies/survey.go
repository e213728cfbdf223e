package copies

import (
	"bytes"
	"context"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// ReplyBudget is the size at which a reply stops growing: a quarter of a second of a home's uplink.
	ReplyBudget = 512 << 10
	// replyTime is when it stops anyway. From a cold, slow disk a full one would outlast stallTimeout.
	replyTime = time.Second
	// warmPatience is how long a whole copy waits for the store to warm before each reply, also within stallTimeout.
	warmPatience = 4 * time.Second
	leafSize     = 24  // names in a range that is listed, not split: they fit one packet
	pageSize     = 512 // records in a range that is sent whole to a host that has none of it; also buckets in a list
	FewWrites    = 500 // how far behind a host may be for the latest writes to be worth trying
	StampSize    = 36  // roughly, encoded
	// Busy seats store writes in slightly different orders, so those that one lacks are not quite another's latest. While
	// writes wait for a change, reordered more are sent. That saves three round trips and a commit.
	reordered = 32
)

// handleCopies answers another host's pull.
func (s *Copier) handleCopies() {
	wire.Survey.Handle(s.host.Endpoint, func(ctx context.Context, _ identity.Key, q wire.SurveyRequest) (reply wire.SurveyReply, err error) {
		if warm := s.host.Store.Warming(); warm != nil && len(q.Ranges) > 1 && q.Ranges[0].Sum.Count == 0 {
			wake.AfterOr(ctx, warmPatience, warm)
		}
		err = s.asSource(q.Source, func(tx *store.Tx) { reply = survey(tx, q) })
		return reply, err
	})

	wire.Latest.Handle(s.host.Endpoint, s.latest)

	wire.Fetch.Handle(s.host.Endpoint, func(_ context.Context, _ identity.Key, q wire.FetchRequest) (items []record.Item, err error) {
		err = s.asSource(q.Source, func(tx *store.Tx) {
			b, start := batch{}, time.Now()
			for _, key := range q.Keys {
				if !b.add(tx.Get(key)) || time.Since(start) > replyTime {
					break
				}
			}
			items = b.items
		})
		return items, err
	})
}

func (s *Copier) asSource(source wire.Source, read func(*store.Tx)) error {
	if source.Partition >= record.Partitions || source.Boot != 0 && source.Boot != s.host.Self.Boot {
		return local.ErrNotSeat
	}
	return s.host.Store.View(source.Partition, func(tx *store.Tx) error {
		holds := tx.State().Source(s.host.Self, tx.Sum()) || source.Boot != 0 && s.host.Leads(tx.State(), tx.Sum())
		if tx.State().Config.Epoch != source.Epoch || !holds {
			return local.ErrNotSeat
		}
		if tx.State().Diverged && source.Boot == 0 && !source.Diverged { // it may hold a write that the epoch began without
			return local.ErrNotSeat
		}
		read(tx)
		return nil
	})
}

func survey(tx *store.Tx, q wire.SurveyRequest) wire.SurveyReply {
	reply := wire.SurveyReply{Sum: tx.Sum()}
	if len(q.Ranges) == 0 && reply.Sum != q.Sum {
		if behind := reply.Sum.Ahead(q.Sum); q.Recent && behind > 0 && behind <= FewWrites {
			if tx.State().Frozen() && reply.Sum.Count >= largePartition {
				behind += reordered
			}
			var b batch
			for key := range tx.Recent() {
				if !b.add(tx.Get(key)) || uint64(len(b.items)) > behind {
					break
				}
			}
			reply.Recent = b.items
		}
		if len(reply.Recent) == 0 {
			for bucket := range tx.Buckets(q.From) {
				if len(reply.Buckets) == pageSize {
					reply.Next = &bucket.Range.Bucket
					break
				}
				reply.Buckets = append(reply.Buckets, bucket)
			}
		}
	}
	size, start := 0, time.Now()
	for _, theirs := range q.Ranges {
		if size >= ReplyBudget || size > 0 && time.Since(start) > replyTime {
			break
		}
		var finding wire.Finding
		ours := tx.RangeSum(theirs.Range)
		if theirs.Sum.Count == 0 && ours.Count <= pageSize {
			var b batch
			for item := range tx.Items(theirs.Range) {
				if !b.add(item) {
					break
				}
			}
			if uint64(len(b.items)) == ours.Count {
				finding.Items, size = b.items, size+b.size
			}
		}
		if finding.Items == nil {
			finding.Outline = outline(tx, theirs.Range, ours)
			size += leafSize * StampSize
		}
		reply.Findings = append(reply.Findings, finding)
	}
	return reply
}

// outline describes a range to one whose digest of it differs.
func outline(tx *store.Tx, r record.Range, sum record.Sum) wire.Outline {
	if sum.Count <= leafSize {
		return wire.Outline{NameStamps: tx.NameStamps(r)}
	}
	return wire.Outline{Children: tx.Children(r)}
}

// batch copies items out of a transaction.
type batch struct {
	items []record.Item
	size  int
}

// add reports whether there is room for more.
func (b *batch) add(item record.Item) bool {
	item.Body = bytes.Clone(item.Body)
	b.items, b.size = append(b.items, item), b.size+len(item.Body)+StampSize
	return b.size < ReplyBudget
}
