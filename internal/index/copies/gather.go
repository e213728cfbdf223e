package copies

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

var errNotWhole = errors.New("the rescue claims a whole copy, and no host that answers has one")

// GatherAll copies every host's records, the latest copies first. A host that fails hands its records in when
// it hears of the rescue.
//
// Three kinds of record are doubtful, and are taken only from a seat of the last epoch or when a second home has them
// too.
//
// The first is so old that its blocks may have been collected, and would replace another record. If it had been
// acknowledged, nine homes would have it by now. The second may have been signed by a thief or a former guest. One
// home is enough for it only if that home gets a seat, or if no seat's copy is left. The third is of a name that a whole
// copy lacks, and may have outlived its tombstone. It is never taken from a copy that has lapsed. A rescue that claims a whole copy
// fails without one: a seat's, or else any that matched the seats' lately.
func (s *Copier) GatherAll(ctx context.Context, h jury.Hearing, next seat.Config) error {
	seen, view := sightings{}, s.Roster.Current()
	hosts := h.Answered()
	slices.SortFunc(hosts, func(a, b identity.Key) int { return cmp.Compare(h.Said[b].Epoch(), h.Said[a].Epoch()) })
	var before uint64 // the rescues of the last epoch
	for _, key := range hosts {
		if theirs := h.Said[key].Head(h.Founding).Rescues(); theirs < next.Rescues() {
			before = max(before, theirs)
		}
	}
	seated := func(key identity.Key) bool {
		theirs := h.Said[key].Head(h.Founding)
		return theirs.Has(key) && theirs.Epoch+(next.Rescues()-before)*seat.RecoveryLeap >= next.Epoch
	}
	intact := func(item record.Item) bool {
		signed, _ := record.Decode(item.Body) // it has been verified
		return next.Intact(signed.Generation)
	}
	whole := func(key identity.Key) bool {
		theirs := h.Said[key].Head(h.Founding)
		if !next.Whole() || !seated(key) || !theirs.GaveAll(key) && !theirs.Same(next) {
			return false
		}
		report, err := s.ReportOf(ctx, key, next.Partition)
		return err == nil && !report.Blank && report.Epoch >= theirs.Epoch
	}
	dates := map[identity.Key]dated{}
	for _, key := range slices.Clone(hosts) {
		if len(h.Said[key]) == 0 {
			continue
		}
		var err error
		if dates[key], err = s.datesOf(ctx, key, next); err != nil {
			hosts = slices.DeleteFunc(hosts, func(other identity.Key) bool { return other == key })
		}
	}
	var base identity.Key // has the whole copy
	recent := func(key identity.Key) bool { return !seated(base) && dates[key][inPlace].Whole(next) }
	if i := slices.IndexFunc(hosts, whole); i >= 0 {
		base, hosts = hosts[i], slices.Concat(hosts[i:i+1], hosts[:i], hosts[i+1:])
	} else if i := slices.IndexFunc(hosts, recent); i >= 0 {
		base = hosts[i]
	} else if next.Whole() {
		return errNotWhole
	}
	outlived := func(tx *store.Tx, item record.Item) bool {
		own, _ := record.Decode(tx.Get(item.Key).Body) // there may be none
		return item.Stamp.IsZero() && next.Outlived(own.Generation)
	}
	// After a stale rescue, the seats would take these from an offer too.
	ours := s.vouches(next.Partition)
	shown := func(own record.Signed, item record.Item) bool {
		theirs, _ := record.Decode(item.Body) // it has been verified
		return next.Stale() && ours.Shows(own.Generation) && !yields(own, theirs, next)
	}
	// This host's own such records must pass the same test, so it first sets them aside.
	setAside := func(from identity.Key, take func(*store.Tx, record.Item) bool) error {
		pl := s.puller(from, wire.Source{Partition: next.Partition, Epoch: h.Said[s.Self.Key].Epoch()}, Mirror, pace.Copy)
		pl.kept, pl.take = true, take
		return pl.run(ctx)
	}
	if recent(base) && !recent(s.Self.Key) && !seated(s.Self.Key) {
		if err := setAside(base, outlived); err != nil {
			return err
		}
	}
	if i := slices.IndexFunc(hosts, seated); i >= 0 && !seated(s.Self.Key) {
		err := setAside(hosts[i], func(tx *store.Tx, item record.Item) bool {
			held := tx.Get(item.Key)
			own, _ := record.Decode(held.Body) // there may be none
			return item.Stamp.Compare(held.Stamp) > 0 || undoneDeletion(own.Record, before) || undoesAmendment(own, item, next) ||
				hosts[i] == base && outlived(tx, item) || !item.Stamp.IsZero() && !intact(held) && !shown(own, item)
		})
		if err != nil && hosts[i] == base {
			return err
		} else if err != nil {
			s.Log.Debug("no seat to compare with for a rescue", "partition", next.Partition, "error", err)
		}
	}
	if next.Stale() && !seated(s.Self.Key) {
		// With no seat's copy, an old record may be the last of an acknowledged write. It has failed only if a copy
		// that would have it has an earlier one instead.
		matched := s.latestFirst(ctx, hosts, seated, next)
		for _, key := range hosts {
			if key == s.Self.Key || matched[key].Passed == 0 || ours.Sure && matched[key].Passed <= ours.Passed {
				continue
			}
			err := setAside(key, func(tx *store.Tx, item record.Item) bool {
				held := tx.Get(item.Key)
				own, _ := record.Decode(held.Body) // there may be none
				return !item.Stamp.IsZero() && item.Stamp.Compare(held.Stamp) < 0 &&
					matched[key].Shows(own.Generation) && !intact(held) && !shown(own, item)
			})
			if err == nil {
				break
			}
			s.Log.Debug("a later copy could not be compared with for a rescue", "partition", next.Partition, "host", key.Short(), "error", err)
		}
	}
	survives := slices.ContainsFunc(hosts, func(key identity.Key) bool {
		if !seated(key) {
			return false
		}
		report, err := s.ReportOf(ctx, key, next.Partition)
		return err == nil && !report.Blank && report.Sum.Count > 0
	})
	for _, key := range hosts {
		if len(h.Said[key]) == 0 {
			continue
		}
		err := s.salvager(key, next.Partition).salvage(ctx, func(tx *store.Tx, item record.Item, on shelf) bool {
			signed, _ := record.Decode(item.Body) // it has been verified
			setAside := on != inPlace
			policy := tx.Get(record.Key{Bucket: item.Key.Bucket, Name: record.PolicyName})
			if (!seated(key) || setAside) && !policy.Stamp.IsZero() && undoneDeletion(signed.Record, before) {
				return false
			}
			if (!seated(key) || setAside) && undoesAmendment(signed, tx.Get(item.Key), next) {
				return false
			}
			held, doubted := !tx.Get(item.Key).Stamp.IsZero(), setAside || !seated(key) && !recent(key)
			if doubted && !held && dates[key].revives(signed, on, next) {
				return false
			}
			forgotten := (!seated(key) || setAside) && !intact(item) && held || doubted && next.Outlived(signed.Generation)
			planted := (view.Exposed(signed.Writer) || signed.Permit != nil) && survives && !seated(key) && !next.Has(key)
			return !forgotten && !planted || seen.second(view, key, item)
		})
		if err != nil && key == base {
			return err
		} else if err != nil {
			s.Log.Warn("a host's records could not be copied for a rescue", "partition", next.Partition, "host", key.Short(), "error", err)
		}
	}
	return nil
}

// latestFirst sorts the hosts, after the seated ones, by when they last had all that the seats had, and returns those dates.
// For a name that this host lacks, the first record to come is taken.
func (s *Copier) latestFirst(ctx context.Context, hosts []identity.Key, seated func(identity.Key) bool, next seat.Config) map[identity.Key]wire.Date {
	matched := map[identity.Key]wire.Date{}
	for _, key := range slices.DeleteFunc(slices.Clone(hosts), seated) {
		if d, err := s.askDates(ctx, key, next); err == nil && d[inPlace].Sure && d[inPlace].Complete {
			matched[key] = wire.Date{Passed: d[inPlace].Passed, Sure: true} // an agreed digest says nothing of later writes
		}
	}
	rank := func(key identity.Key) uint64 {
		if seated(key) {
			return math.MaxUint64
		}
		return matched[key].Passed
	}
	slices.SortStableFunc(hosts, func(a, b identity.Key) int { return cmp.Compare(rank(b), rank(a)) })
	return matched
}
