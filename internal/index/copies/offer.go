package copies

// A host may hold a record that its partition lacks. It may be a write that lying seats or a rescue left out, but
// more often it is one that failed, and that nobody expects any more. It may also come from the thief of a revoked
// device. A write that was acknowledged reached two homes at least. So a record that would replace another, that a
// thief or a former guest could have signed, or that may have outlived its tombstone, counts only once two homes show it. The last
// kind does not count at all from a copy that is old enough to have missed the deletion.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

var errNotRanked = errors.New("the sender is not in the partition's ranking")

// takeOffer copies from a host the records that this seat may still take, and reports whether some wait for
// a second home. What a seat holds needs none, unless catch-up would doubt it too.
func (s *Copier) takeOffer(ctx context.Context, from identity.Key, news wire.News) (waiting bool, err error) {
	return s.takeFrom(ctx, from, news, nil)
}

// takeFrom is takeOffer, and looks for a second home among the others too, beside the ranked hosts.
func (s *Copier) takeFrom(ctx context.Context, from identity.Key, news wire.News, others []identity.Key) (waiting bool, err error) {
	p := news.Partition % record.Partitions
	st, panel := s.Store.Status(p), s.Jury.Open(p).Panel
	if st.Config.Epoch != news.Epoch || !st.Writable(s.Self) || st.Config.Sleeper(s.Self.Key) { // which may lack what an offer yields to
		return false, local.ErrNotSeat
	}
	if !st.Config.Salvaging() && !panel.Has(from) {
		return false, errNotRanked
	}
	ctx, cancel := context.WithTimeout(ctx, local.CopyTimeout)
	defer cancel()
	// Homes that show a name past its tombstone at different times are more likely to have missed its deletion.
	seen, outlived := sightings{}, sightings{}
	datesOf := s.datesOf
	if st.Config.Stale() {
		datesOf = s.askDates
	}
	copyFrom := func(key identity.Key) error {
		ctx, cancel := context.WithTimeout(ctx, local.CopyTimeout/3) // so that a long offer leaves time for its second home
		defer cancel()
		dates, err := datesOf(ctx, key, st.Config)
		if err != nil {
			return err
		}
		pl := s.salvager(key, p)
		pl.asked = true
		return pl.salvage(ctx, func(tx *store.Tx, item record.Item, on shelf) bool {
			signed, err := record.Decode(item.Body)
			view, config := s.Roster.Current(), tx.State().Config
			switch held, unseated := !tx.Get(item.Key).Stamp.IsZero(), on != inPlace || !config.Has(key); {
			case err != nil || !welcome(tx, item, signed, dates.shows(signed, on)):
				return false
			case s.fenced(tx, item, signed.Record) || pl.passed(tx, item):
				waiting = true
				return false
			case unseated && !held && config.Outlived(signed.Generation):
				return !dates.revives(signed, on, config) && outlived.second(view, key, item)
			case view.Exposed(signed.Writer) && !config.Has(key), s.Doubts(tx, item), byFormerGuest(tx, item, signed), unseated && held && !config.Salvaging():
				return seen.second(view, key, item)
			}
			return true
		})
	}
	if err = copyFrom(from); st.Config.Salvaging() {
		seconded, failure := s.pool(seen)
		if seconded {
			err = copyFrom(from)
		}
		err = errors.Join(err, failure)
	}
	rand.Shuffle(len(panel.Hosts), func(i, j int) { panel.Hosts[i], panel.Hosts[j] = panel.Hosts[j], panel.Hosts[i] })
	for i, key := range slices.Concat(others, panel.Hosts) {
		if len(seen)+len(outlived) > 0 && key != from && (i < len(others) || !s.BeliefOf(key).Hinted) {
			_ = copyFrom(key) // another may have them
		}
	}
	return waiting || len(seen)+len(outlived) > 0, err
}

// welcome reports whether a seat takes an offered record. The record must be newer than the one held, and its writer
// must still be allowed to write, unless the partition is salvaging. It must also be too young for its blocks to have been
// collected. A salvaging partition waives that for a name that has no record. A stale one also does if the sender has
// shown that the record had replaced the one held.
func welcome(tx *store.Tx, item record.Item, signed record.Signed, shown bool) bool {
	config, held := tx.State().Config, tx.Get(item.Key)
	missed := config.Salvaging() && held.Stamp.IsZero() || config.Stale() && shown
	next, _ := record.NextCounter(held.Stamp.Counter, config.Epoch, policyOf(tx, item).Floor)
	if item.Stamp.Compare(held.Stamp) <= 0 || undoneDeletion(signed.Record, config.Rescues()) || !record.Reaches(item.Stamp.Counter, next) ||
		!config.Intact(signed.Generation) && !missed {
		return false
	}
	if config.Undated() && !held.Stamp.IsZero() && item.Stamp.Epoch() < seat.RecoveryLeap {
		return false
	}
	if later, err := record.Decode(held.Body); err == nil && yields(signed, later, config) {
		return false
	}
	// A change of metadata that failed must not undo a write which came back afterwards.
	if !config.Salvaging() && item.Stamp.Passes(held.Stamp) && item.Stamp.Counter < held.Stamp.Lifted(item.Stamp.Epoch()+1).Counter {
		return false
	}
	return config.Salvaging() || !byFormerGuest(tx, item, signed)
}

// byFormerGuest reports whether the record's writer is a guest who may no longer write. It may be from when they could.
func byFormerGuest(tx *store.Tx, item record.Item, signed record.Signed) bool {
	return signed.Permit != nil && !record.Allows(policyOf(tx, item).Grants, signed.Writer, true)
}

// policyOf is that of the item's bucket, or a zero one.
func policyOf(tx *store.Tx, item record.Item) record.Record {
	policy, _ := record.Decode(tx.Get(record.Key{Bucket: item.Key.Bucket, Name: record.PolicyName}).Body)
	return policy.Record
}

// yields reports whether an offered record must leave one with a lower stamp in place, as that was written later.
func yields(offered, held record.Signed, config seat.Config) bool {
	amended, epoch := held.Record.Amended, max(offered.Record.Entry.Stamp.Epoch(), offered.Record.Amended)
	if rescue := config.Rescues() * seat.RecoveryLeap; epoch >= rescue && epoch < amended {
		return true // no write since the rescue is missing, so this one had failed
	}
	return (held.Generation > offered.Generation+1 || epoch/seat.RecoveryLeap < amended/seat.RecoveryLeap) && !outlasts(offered.Record, held.Record)
}

// undoesAmendment reports whether the record yields to a change of metadata that was made after a rescue, and is in item.
func undoesAmendment(offered record.Signed, item record.Item, config seat.Config) bool {
	held, err := record.Decode(item.Body)
	return err == nil && held.Record.Amended != 0 && yields(offered, held, config)
}

// fenced reports whether an offered record must wait, as a change of metadata that it would yield to may be on its way.
func (s *Copier) fenced(tx *store.Tx, item record.Item, offered record.Record) bool {
	config := tx.State().Config
	held, err := record.Decode(tx.Get(item.Key).Body)
	missed := item.Stamp.Epoch()/seat.RecoveryLeap < config.Rescues() && outlasts(offered, held.Record)
	return err == nil && !missed && s.promises.Fenced(config, item.Key)
}

// passed reports whether a seat must leave a record out for the rest of its epoch. A reader could otherwise see it, just before
// a change of metadata puts older contents back.
func (pl *puller) passed(tx *store.Tx, item record.Item) bool {
	return tx.State().Writable(pl.Self) && pl.promises.Passed(tx.State().Config, item)
}

// outlasts reports whether a returning record replaces one that has a lower stamp, but was written after the rescue.
// The first releases wrote any record so. Otherwise it is a change of metadata, which yields only to other contents.
func outlasts(returning, later record.Record) bool {
	stamp := returning.Entry.Stamp
	return stamp.Epoch() > 0 && !returning.Entry.Deleted && !(stamp.IsLifted() && slices.Equal(returning.Uploads, later.Uploads))
}

// undoneDeletion reports whether a record deletes its bucket, and is from before the last of so many rescues. A bucket is
// deleted only while it is empty, and that one may have taken writes since. A closing alone is harmless: with no verdict,
// whoever meets it keeps the bucket.
func undoneDeletion(r record.Record, rescues uint64) bool {
	return (r.Deletes() || r.Entry.Name == record.PolicyName && r.Entry.Deleted) && r.Entry.Stamp.Epoch()/seat.RecoveryLeap < rescues
}

// undone returns the policies that deletions among the items carry, for the buckets that still exist here. Such a deletion
// may be refused, but it also stands for every end of a grant up to then.
func (pl *puller) undone(items []record.Item) (policies []record.Item, _ error) {
	for _, item := range items {
		if policy, ok := record.Undone(item); ok {
			policies = append(policies, policy)
		}
	}
	if len(policies) == 0 {
		return nil, nil
	}
	err := pl.Store.View(pl.source.Partition, func(tx *store.Tx) error {
		policies = slices.DeleteFunc(policies, func(policy record.Item) bool {
			held := policyOf(tx, policy).Entry
			return held.Deleted || held.Stamp.IsZero() || held.Stamp.Compare(policy.Stamp) >= 0
		})
		return nil
	})
	return policies, err
}
