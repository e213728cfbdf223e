package copies

// No honest host gives a record up. One that its partition lacks may be a write that was never acknowledged,
// but it may also be one that lying seats, a second branch or a rescue have left out, and the host cannot tell.
// So it offers the record to the seats, sets it aside if it must take a seat without it, and keeps its blocks.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// vetoPatience is how long a host tries to catch up before it holds a collection back with a stale copy.
	vetoPatience = 1500 * time.Millisecond
	// offerAgain is how soon an offer is repeated that waits for a second home, which may be asleep.
	offerAgain = 5 * time.Minute
	// offerRest is how many times as long as each offer a host rests. In the morning every host has dozens to make, and
	// nearly all bring nothing.
	offerRest = 9
)

// errCannotCatchUp makes a host count as a sleeper does. Its stale copy would hold every collection up, that of its own disk too.
var errCannotCatchUp = errors.New("this host cannot store the records that would tell")

func (s *Copier) handleSalvage() {
	view := func(source wire.Source, read func(*store.Tx)) error {
		if !shelved(source.Partition, shelves) {
			return local.ErrNotSeat
		}
		return s.Store.View(source.Partition, func(tx *store.Tx) error { read(tx); return nil })
	}
	wire.SurveyKept.Handle(s.Endpoint, func(_ context.Context, _ identity.Key, q wire.SurveyRequest) (reply wire.SurveyReply, err error) {
		err = view(q.Source, func(tx *store.Tx) { reply = survey(tx, q) })
		return reply, err
	})
	wire.FetchKept.Handle(s.Endpoint, func(_ context.Context, _ identity.Key, q wire.FetchRequest) (items []record.Item, err error) {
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
	wire.Offer.Handle(s.Endpoint, s.takeOffer)
	wire.Needed.Handle(s.Endpoint, s.needed)
}

func (s *Copier) salvager(from identity.Key, p uint16) *puller {
	return s.puller(from, wire.Source{Partition: p, Epoch: s.Store.Status(p).Config.Epoch}, Merge, pace.Copy)
}

// salvage merges what another host has of a partition, with or without a seat. take picks the records.
func (pl *puller) salvage(ctx context.Context, take func(tx *store.Tx, item record.Item, from shelf) bool) error {
	p := pl.source.Partition
	for _, from := range shelves {
		pl.kept, pl.remote = true, wire.Source{Partition: from.of(p)}
		pl.take = func(tx *store.Tx, item record.Item) bool { return take(tx, item, from) }
		if err := pl.run(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Absorb merges the records of a seat that may be blank, but for those whose blocks may have been collected.
func (s *Copier) Absorb(ctx context.Context, from identity.Key, epoch seat.Config) error {
	ctx, cancel := context.WithTimeout(ctx, local.CopyTimeout)
	defer cancel()
	pl := s.salvager(from, epoch.Partition)
	pl.seated = true
	return pl.salvage(ctx, func(tx *store.Tx, item record.Item, on shelf) bool {
		signed, _ := record.Decode(item.Body) // it has been verified
		return on == inPlace && !undoneDeletion(signed.Record, epoch.Rescues()) && !undoesAmendment(signed, tx.Get(item.Key), epoch) &&
			(item.Stamp.Epoch() >= epoch.Epoch || epoch.Intact(signed.Generation))
	})
}

// setAside keeps the records that the items are about to undo.
func (s *Copier) setAside(p uint16, items []record.Item) error {
	var undone batch
	err := s.Store.View(p, func(tx *store.Tx) error {
		for _, item := range items {
			if held := tx.Get(item.Key); item.Key.Bucket != record.Releases && item.Stamp.Compare(held.Stamp) < 0 {
				undone.add(held)
			}
		}
		return nil
	})
	if err != nil || len(undone.items) == 0 {
		return err
	}
	s.Owe(p)
	date, sorted := s.dateOf(p), map[shelf][]record.Item{}
	date.Agreed = s.agreedUpTo(p)
	for _, item := range undone.items {
		to := aside
		if signed, err := record.Decode(item.Body); err == nil && date.Shows(signed.Generation) {
			to = proven
		}
		sorted[to] = append(sorted[to], item)
	}
	for to, items := range sorted {
		err = errors.Join(err, s.Store.Update(to.of(p), func(tx *store.Tx) error {
			for _, item := range items {
				tx.Merge(item)
			}
			return nil
		}))
	}
	return err
}

// tidyAside forgets the records set aside that the partition has since got back, or has replaced.
func (s *Copier) tidyAside(p uint16) (err error) {
	for _, on := range asides {
		err = errors.Join(err, s.tidy(p, on))
	}
	return err
}

func (s *Copier) tidy(p uint16, on shelf) error {
	if s.Store.Status(on.of(p)).Sum.Count == 0 {
		return nil
	}
	var items []record.Item
	err := s.Store.View(on.of(p), func(tx *store.Tx) error {
		for bucket := range tx.Buckets(record.BucketID{}) {
			for item := range tx.Items(bucket.Range) {
				items = append(items, record.Item{Key: item.Key, Stamp: item.Stamp})
			}
		}
		return nil
	})
	// Only a higher stamp will do: an equal one may be on its way out at this moment.
	err = errors.Join(err, s.Store.View(p, func(tx *store.Tx) error {
		items = slices.DeleteFunc(items, func(item record.Item) bool { return tx.Get(item.Key).Stamp.Compare(item.Stamp) <= 0 })
		return nil
	}))
	if err != nil || len(items) == 0 {
		return err
	}
	return s.Store.Update(on.of(p), func(tx *store.Tx) error {
		for _, item := range items {
			if tx.Get(item.Key).Stamp == item.Stamp {
				tx.Replace(record.Item{Key: item.Key})
			}
		}
		return nil
	})
}

// Owe notes that this host may have records that the seats lack.
func (s *Copier) Owe(p uint16) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.owed[p], s.unoffered[p] = true, true
}

// Owing counts the salvaging partitions whose seats have yet to look at this host's records.
func (s *Copier) Owing() (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for p, unoffered := range s.unoffered {
		if unoffered && s.Store.Status(p).Config.Salvaging() {
			n++
		}
	}
	return n
}

// Run offers the seats the records that they may lack, until ctx ends.
func (s *Copier) Run(ctx context.Context) {
	s.Tasks.Go(s.keepSweeping)
	for _, p := range s.Store.Partitions((*seat.State).Known) { // what the last run may have owed
		if st := s.Store.Status(p); st.Config.Salvaging() && st.Sum.Count > 0 || s.hasAside(p) {
			s.Owe(p)
		}
	}
	s.Tasks.Go(s.keepExpiring)
	s.Tasks.Go(s.keepRecalling)
	s.Tasks.Go(s.keepAgreeing)
	waiting := map[uint16]time.Time{}
	for wake.After(ctx, local.Jitter(local.CheckEvery)) {
		s.Paused(ctx)
		for p, since := range waiting {
			if time.Since(since) >= offerAgain {
				delete(waiting, p)
				s.Owe(p)
			}
		}
		s.mu.Lock()
		owed := slices.Collect(maps.Keys(s.owed))
		clear(s.owed)
		s.mu.Unlock()
		var rest time.Duration
		for _, p := range owed {
			wake.After(ctx, rest)
			began := time.Now()
			if waits, err := s.handIn(ctx, p); err != nil {
				s.Log.Debug("records not handed in", "partition", p, "error", err)
				s.Owe(p)
			} else if s.offered(p); waits {
				waiting[p] = time.Now()
			}
			rest = min(offerRest*time.Since(began), local.CheckEvery)
		}
	}
}

func (s *Copier) offered(p uint16) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unoffered[p] = s.owed[p] || s.Store.Status(p).Config.Parked()
}

// handIn catches up with a majority of the seats, and has each copy from this host if they then still differ.
// It reports whether some records wait for a second home, or for the morning.
func (s *Copier) handIn(ctx context.Context, p uint16) (waiting bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, local.CopyTimeout)
	defer cancel()
	st := s.Store.Status(p)
	if !st.Config.Salvaging() && !s.Jury.Open(p).Has(s.Self.Key) {
		return false, nil
	}
	if st.Config.Parked() {
		return true, nil
	}
	keys, done := st.Config.Keys(), 0
	var failure error
	for _, key := range keys {
		if done == st.Config.Majority() {
			break
		}
		if s.BeliefOf(key).Hinted {
			continue
		}
		pl := s.puller(key, wire.Source{Partition: p, Epoch: st.Config.Epoch}, Merge, pace.Copy)
		var err error
		if !s.Crowded.Load() {
			err = errors.Join(pl.run(ctx), s.tidyAside(p))
		}
		if err == nil && (pl.theirs != s.Store.Status(p).Sum || s.hasAside(p)) {
			var waits bool
			waits, err = local.Call(ctx, s.Host, wire.Offer, rpc.Call{To: key, Class: pace.Copy}, wire.News{Partition: p, Epoch: st.Config.Epoch})
			waiting = waiting || waits
		}
		if err == nil {
			done++
		} else if failure = err; !s.BeliefOf(key).Silent {
			s.epochs.Teach(ctx, key, p, st.Chain) // one of the two may be in an old epoch
		}
	}
	if done < st.Config.Majority() {
		return waiting, fmt.Errorf("%w: %v", local.ErrNoQuorum, failure)
	}
	return waiting, nil
}

// needed answers a collector with the uploads that a record on this host names.
func (s *Copier) needed(ctx context.Context, _ identity.Key, q wire.NeededRequest) ([][16]byte, error) {
	p := q.News.Partition % record.Partitions
	named, err := s.named(p, q.Uploads)
	if err != nil || len(named) == 0 {
		return nil, err
	}
	// Most likely this copy is only stale.
	defer s.Owe(p)
	ctx, cancel := context.WithTimeout(ctx, vetoPatience)
	defer cancel()
	s.Tasks.Go(func(context.Context) {
		defer cancel()
		s.epochs.Hear(p, q.News.Chain)
		config := s.Store.Status(p).Config
		for _, key := range config.Keys() {
			pl := s.puller(key, wire.Source{Partition: p, Epoch: config.Epoch}, Merge, pace.Index)
			if s.Crowded.Load() {
				pl.take = func(tx *store.Tx, item record.Item) bool { return !tx.Get(item.Key).Stamp.IsZero() }
			}
			if !s.BeliefOf(key).Absent() && pl.run(ctx) == nil {
				break
			}
		}
	})
	<-ctx.Done()
	if s.tidyAside(p) == nil {
		named, err = s.named(p, named)
	}
	if len(named) > 0 && s.Ailing() {
		return nil, errCannotCatchUp
	}
	if len(named) > 0 {
		s.disputed[p].Store(true)
	}
	return named, err
}

func (s *Copier) named(p uint16, uploads [][16]byte) (named [][16]byte, err error) {
	for _, on := range shelves {
		err = errors.Join(err, s.Store.View(on.of(p), func(tx *store.Tx) error {
			for _, upload := range uploads {
				if tx.Names(upload) {
					named = append(named, upload)
				}
			}
			return nil
		}))
	}
	return named, err
}
