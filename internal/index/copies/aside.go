package copies

// A record that a host has and its partition lacks may be a write that was never acknowledged. But it may also be one
// that lying seats or old disks have left out, and the host cannot tell. It never becomes current by itself, as that
// could undo a later write. The host sets it aside if it must take a seat without it, and keeps it and its blocks for
// KeptGenerations, so that its owner can find it.

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// vetoPatience is how long a host tries to catch up before it holds a collection back with a stale copy.
const vetoPatience = 1500 * time.Millisecond

// errCannotCatchUp lets a collection go on without this host. Its stale copy would hold every one up, that of its own
// disk too.
var errCannotCatchUp = errors.New(wire.Abstention)

func (s *Copier) handleAny() {
	view := func(source wire.Source, read func(*store.Tx)) error {
		if !shelved(source.Partition, shelves) {
			return local.ErrNotSeat
		}
		return s.host.Store.View(source.Partition, func(tx *store.Tx) error { read(tx); return nil })
	}
	wire.SurveyAny.Handle(s.host.Endpoint, func(_ context.Context, _ identity.Key, q wire.SurveyRequest) (reply wire.SurveyReply, err error) {
		err = view(q.Source, func(tx *store.Tx) { reply = survey(tx, q) })
		return reply, err
	})
	wire.FetchAny.Handle(s.host.Endpoint, func(_ context.Context, _ identity.Key, q wire.FetchRequest) (items []record.Item, err error) {
		err = view(q.Source, func(tx *store.Tx) {
			var b batch
			for _, key := range q.Keys {
				if !b.add(tx.Get(key)) {
					break
				}
			}
			items = b.items
		})
		return items, err
	})
	wire.Needed.Handle(s.host.Endpoint, s.needed)
}

// Absorb merges the records of a seat that may be blank, but for those whose blocks may have been collected.
func (s *Copier) Absorb(ctx context.Context, from identity.Key, epoch seat.Config) error {
	ctx, cancel := context.WithTimeout(ctx, local.CopyTimeout)
	defer cancel()
	p := epoch.Partition
	pl := s.puller(from, wire.Source{Partition: p, Epoch: s.host.Store.Status(p).Config.Epoch}, Merge, pace.Copy)
	pl.blank, pl.remote = true, wire.Source{Partition: p}
	pl.take = func(_ *store.Tx, item record.Item) bool {
		signed, _ := record.Decode(item.Body) // it has been verified
		return item.Key.IsKept() || item.Stamp.Epoch() >= epoch.Epoch || !epoch.Expired(signed.Generation)
	}
	return pl.run(ctx)
}

// setAside keeps the records that the items are about to undo.
func (s *Copier) setAside(p uint16, items []record.Item) error {
	var undone batch
	err := s.host.Store.View(p, func(tx *store.Tx) error {
		expiry := &judge{tx: tx, view: s.host.Roster.Current(), returned: s.host.Returned}
		for _, item := range items {
			held := tx.Get(item.Key)
			if item.Key.IsKept() && (!item.Stamp.IsZero() || expiry.spent(held)) { // it only gets another stamp, or is due to go
				continue
			}
			if item.Key.Bucket != record.Releases && item.Stamp.Compare(held.Stamp) < 0 {
				undone.add(held)
			}
		}
		return nil
	})
	if err != nil || len(undone.items) == 0 {
		return err
	}
	return s.host.Store.Update(s.filling(p).of(p), func(tx *store.Tx) error {
		for _, item := range undone.items {
			tx.Follow(item)
		}
		return nil
	})
}

// tidyAside forgets the records set aside that the partition has since replaced.
func (s *Copier) tidyAside(p uint16) (err error) {
	for _, on := range asides {
		err = errors.Join(err, s.tidy(p, on))
	}
	return err
}

func (s *Copier) tidy(p uint16, on shelf) error {
	if s.host.Store.Status(on.of(p)).Sum.Count == 0 {
		return nil
	}
	var items []record.Item
	err := s.host.Store.View(on.of(p), func(tx *store.Tx) error {
		for bucket := range tx.Buckets(record.BucketID{}) {
			for row := range tx.Rows(bucket.Range) {
				items = append(items, record.Item{Key: row.Key, Stamp: row.Stamp})
			}
		}
		return nil
	})
	// Only a higher stamp will do: an equal one may be on its way out at this moment.
	err = errors.Join(err, s.host.Store.View(p, func(tx *store.Tx) error {
		items = slices.DeleteFunc(items, func(item record.Item) bool { return tx.Stamp(item.Key).Compare(item.Stamp) <= 0 })
		return nil
	}))
	if err != nil || len(items) == 0 {
		return err
	}
	return s.host.Store.Update(on.of(p), func(tx *store.Tx) error {
		for _, item := range items {
			if tx.Stamp(item.Key) == item.Stamp {
				tx.Replace(record.Item{Key: item.Key})
			}
		}
		return nil
	})
}

// needed answers a collector with the uploads that a record on this host names.
func (s *Copier) needed(ctx context.Context, _ identity.Key, q wire.NeededRequest) ([][16]byte, error) {
	p := q.News.Partition % record.Partitions
	named, err := s.named(p, shelves, q.Uploads)
	if err != nil || len(named) == 0 {
		return nil, err
	}
	// Most likely this copy is only stale.
	ctx, cancel := context.WithTimeout(ctx, vetoPatience)
	defer cancel()
	s.host.Tasks.Go(func(context.Context) {
		defer cancel()
		s.epochs.Hear(p, q.News.Chain)
		config := s.host.Store.Status(p).Config
		for _, key := range config.Keys() {
			pl := s.puller(key, wire.Source{Partition: p, Epoch: config.Epoch}, Merge, pace.Index)
			if s.host.Crowded.Load() {
				pl.take = func(tx *store.Tx, item record.Item) bool { return !tx.Stamp(item.Key).IsZero() }
			}
			if !s.host.BeliefOf(key).Absent() && pl.run(ctx) == nil {
				break
			}
		}
	})
	<-ctx.Done()
	if s.tidyAside(p) == nil {
		named, err = s.named(p, shelves, named)
	}
	if len(named) > 0 && s.host.Ailing() {
		named, err = s.named(p, asides, named) // these are known to be more than stale
		if len(named) == 0 && err == nil {
			return nil, errCannotCatchUp
		}
	}
	if len(named) > 0 {
		s.disputed[p].Store(true)
	}
	return named, err
}

func (s *Copier) named(p uint16, among []shelf, uploads [][16]byte) (named [][16]byte, err error) {
	for _, on := range among {
		err = errors.Join(err, s.host.Store.View(on.of(p), func(tx *store.Tx) error {
			for _, upload := range uploads {
				if tx.Names(upload) || tx.Kept(upload) {
					named = append(named, upload)
				}
			}
			return nil
		}))
	}
	return named, err
}
