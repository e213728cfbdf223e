package copies

// A seat checks a write's certificate, and by that its writer, time, parent and locks. A signature shows none of those. So one
// lying seat could pass on whatever a thief, a revoked device or a guest has signed. In a strict epoch, a host takes a record
// only on the word of two seats, as one of them is honest. They may have endorsed it, or say that they have that very body.
//
// An endorsement of an earlier epoch may be that of a failed write, which must not come to light now. So the seats are asked
// about such a record, and it is left out if a majority lack it, or if the epoch is known to have begun without it.
//
// If too few answer, the endorsement decides. A record from before the first strict epoch has none, and may be a forgery or the
// only awake copy of a true write. So the host neither takes it nor leaves it out: the copy fails, and is tried again.
// lab/swapmodel checks these rules.
//
// In other epochs only the records of revoked devices and former guests are doubted, and a seat
// also vouches for one that it has promised. A seat that has a later record cannot disown an earlier one there. So the host
// first takes that later record, and the doubted one does not become current on such a seat's word.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// vouchers is how many seats' word is enough for a record. One may be the liar.
const vouchers = 2

var (
	errDisowned  = errors.New("the seats disown every version of a record that they are shown")
	errUnvouched = errors.New("too few seats answer to tell whether a record that one of them shows is true")
)

// doubter tells which records may be by a revoked device or a former guest, within one transaction.
type doubter struct {
	tx     *store.Tx
	view   roster.View
	bucket record.BucketID // whose grants are known
	grants []record.Grant
}

func (d *doubter) doubts(item record.Item) bool {
	signed, err := record.Decode(item.Body)
	if err != nil {
		return false
	}
	if item.Key.IsKept() { // it can never become current
		return false
	}
	if signed.Permit != nil && !item.Key.Name.IsOutcome() {
		if d.bucket != item.Key.Bucket {
			d.bucket, d.grants = item.Key.Bucket, policyOf(d.tx, item).Grants
		}
		if !record.Allows(d.grants, signed.Writer, true) {
			return true
		}
	}
	if !d.view.Exposed(signed.Writer) || !d.view.WasMember(signed.Writer) {
		return false
	}
	device, admitted := d.view.Device(item.Device())
	return !admitted || device.IsHost() || device.Member != signed.Writer
}

// Doubts reports whether somebody who may no longer write can have signed the item.
func (s *Copier) Doubts(tx *store.Tx, item record.Item) bool {
	return (&doubter{tx: tx, view: s.host.Roster.Current()}).doubts(item)
}

// Disowned reports whether the seats disown a verified item that one of them has shown. Otherwise the caller may store it.
func (s *Copier) Disowned(ctx context.Context, from identity.Key, source wire.Source, item record.Item) (bool, error) {
	pl := s.puller(from, source, Gather, pace.Index)
	disowned, err := pl.disowned(ctx, []record.Item{item}, nil)
	if q := disowned[0]; q != nil && q.inSync != nil && q.inSync.stamp.Compare(q.Stamp) > 0 { // the reader may not reach that seat
		q.ahead = []identity.Key{q.inSync.holder}
		pl.overtake(ctx, q)
	}
	return len(disowned) > 0, err
}

// weed replaces each disowned item by the highest that its disowners have. A seat that holds a failed write
// acknowledges lower ones without storing them, so it must not merely be left out. sent has the items as the source sent
// them, before other seats' took the place of some.
func (pl *puller) weed(ctx context.Context, items, sent []record.Item) error {
	others := map[int]bool{}
	for i, item := range items {
		others[i] = !bytes.Equal(item.Body, sent[i].Body)
	}
	disowned, err := pl.disowned(ctx, items, others)
	for i, q := range disowned {
		overtaken := !items[i].Key.IsKept() && q.inSync != nil && q.inSync.stamp.Compare(q.Stamp) > 0
		// A write that was cut by a change of seats has two bodies under one stamp. A seat that held the rarer one keeps that
		// when the name is overwritten, and only then do the digests differ.
		twin := items[i].Key.IsKept() && ranking.IsEndorsed(pl.host.Roster.Current(), q.record.Body)
		if q.ofSource && (q.overdue || twin) && !overtaken && pl.mode == Merge {
			pl.rules.Diverges(pl.source)
		}
		if !q.replaces {
			items[i] = record.Item{Key: items[i].Key}
		} else if items[i], err = pl.substitute(ctx, q); err != nil {
			break
		}
	}
	return err
}

func (pl *puller) substitute(ctx context.Context, q *question) (record.Item, error) {
	for range seat.MostSeats { // another seat may hold such a record too
		// Most seats disown it. If none of those is in sync, the epoch is void, and diverged seats' records count.
		highest := cmp.Or(q.inSync, q.diverged)
		if highest.stamp.IsZero() {
			return record.Item{Key: q.Key}, nil
		}
		source := wire.Source{Partition: pl.source.Partition, Epoch: pl.source.Epoch, Diverged: q.inSync == nil}
		item, err := pl.FetchOne(ctx, highest.holder, source, q.Key)
		if err == nil {
			_, err = record.Verify(item)
		}
		if err != nil {
			return item, err
		}
		next := pl.puller(highest.holder, pl.source, pl.mode, pl.how.Class)
		next.take, next.passed = pl.take, pl.passed
		again, err := next.disowned(ctx, []record.Item{item}, nil)
		if q = again[0]; q == nil {
			return item, err
		}
	}
	return record.Item{}, errDisowned
}

// question is a doubt, and what the seats have said to it.
type question struct {
	wire.Doubt
	record   record.Item // as it is or was current
	suspect  bool        // its signer may no longer write
	replaces bool        // it would become the current record here
	ofSource bool        // the pull's source has shown it, and has been counted
	endorsed bool        // in the present epoch, or in any if that is parked
	// overdue says that the endorsement counts only if no majority disowns the record. A thief could otherwise gather them, and
	// have a lying seat use them long after the revocation.
	overdue bool
	// excluded says that the epoch is known to have begun without it, and has not written it.
	excluded bool

	vouched, disowned int
	absent            int            // of the disowners: those that have not served throughout the epoch, and so lack true records too
	rebooted          int            // of the disowners: those whose disks may be old ones
	starters          []identity.Key // the disowners that would have it, had the epoch begun with it
	// inSync and diverged are the highest that a disowner of that kind has. Each is nil until one has answered.
	inSync, diverged *holding
	ahead            []identity.Key // the in-sync seats that have a later record
}

type holding struct {
	stamp  record.Stamp
	holder identity.Key
}

func (q *question) isTrue() bool { return q.vouched >= vouchers || q.endorsed && !q.overdue }

// isDisowned reports whether so many seats lack the record that it was never acknowledged. Any number of those that have
// rebooted may have old disks, so they do not count.
func (q *question) isDisowned(epoch seat.Config) bool {
	return !q.isTrue() && (q.excluded || q.disowned-q.rebooted >= epoch.Majority() && !epoch.Parked())
}

func (q *question) hear(a answer, testimony wire.Testimony) {
	if !testimony.Disowns {
		q.vouched++
		if !a.Diverged && testimony.Held.Compare(q.Stamp) > 0 {
			q.ahead = append(q.ahead, a.from)
		}
		return
	}
	if a.Forgetful {
		return
	}
	q.disowned++
	if a.Diverged || a.Slept || a.Rebooted {
		q.absent++
	}
	if a.Rebooted {
		q.rebooted++
	}
	// A later record may have taken the place of one that is not kept.
	if !a.Diverged && (!q.replaces || testimony.Held.Compare(q.Stamp) < 0) {
		q.starters = append(q.starters, a.from)
	}
	highest := &q.inSync
	if a.Diverged {
		highest = &q.diverged
	}
	if *highest == nil || testimony.Held.Compare((*highest).stamp) > 0 {
		*highest = &holding{stamp: testimony.Held, holder: a.from}
	}
}

// asksHolders reports whether the pull doubts every record. A founding epoch has taken no writes, so it need not be strict.
func (pl *puller) asksHolders(epoch seat.Config) bool {
	founding := epoch.Epoch == 0 && pl.host.Roster.Current().Level() >= level.Fourth
	return epoch.Strict || founding
}

// questions returns, by their numbers, the doubted items that would change this copy.
func (pl *puller) questions(tx *store.Tx, items []record.Item, others map[int]bool) map[int]*question {
	epoch, view := tx.State().Config, pl.host.Roster.Current()
	doubter, expiry := &doubter{tx: tx, view: view}, &judge{tx: tx, view: view, returned: pl.host.Returned}
	numbered, all := map[int]*question{}, pl.asksHolders(epoch)
	for i, item := range items {
		if len(item.Body) == 0 || epoch.Parked() && !all || pl.take != nil && all && !pl.take(tx, item) { // restart voters promise nothing
			continue
		}
		held, suspect := tx.Row(item.Key), doubter.doubts(item)
		higher := item.Stamp.Compare(held.Stamp) > 0
		q := &question{record: item, suspect: suspect, replaces: higher || pl.mode == Mirror && !bytes.Equal(item.Body, tx.Item(held).Body)}
		if !all {
			if suspect && q.replaces {
				q.Doubt, numbered[i] = doubtOf(item, expiry.spent(item)), q
			}
			continue
		}
		// A spent record changes no answer where the name has none, and other seats may have dropped it already.
		spent := expiry.spent(item)
		if spent && held.Stamp.IsZero() || item.Stamp == held.Stamp {
			continue
		}
		if item.Key.IsKept() {
			signed, _ := record.Decode(item.Body) // it has been verified
			if isFiled(view, signed) {            // any host may file one, and it is never current
				continue
			}
			q.record, q.replaces = record.Unkeep(item, signed), false
		}
		q.Doubt = doubtOf(q.record, spent)
		if tx.Has(q.Key, q.Stamp, q.Print) {
			continue
		}
		if q.ofSource = !others[i]; q.ofSource {
			q.vouched = 1
		}
		numbered[i] = q
	}
	return numbered
}

// disowned returns, by their numbers, the items that would change this copy and that most seats disown. others marks those
// that the source has not shown.
func (pl *puller) disowned(ctx context.Context, items []record.Item, others map[int]bool) (map[int]*question, error) {
	var (
		numbered map[int]*question
		state    seat.State
	)
	err := pl.host.Store.View(pl.source.Partition, func(tx *store.Tx) error {
		numbered, state = pl.questions(tx, items, others), tx.State()
		return nil
	})
	if err != nil || len(numbered) == 0 {
		return nil, err
	}
	if state.Config.Epoch != pl.source.Epoch {
		return nil, local.ErrSuperseded
	}
	for some := range slices.Chunk(slices.Sorted(maps.Keys(numbered)), wire.MaxDoubts) {
		c := &canvass{puller: pl, state: state, held: pl.asksHolders(state.Config)}
		for _, i := range some {
			c.open = append(c.open, numbered[i])
		}
		if err := c.run(ctx); err != nil {
			return nil, err
		}
	}
	for i, q := range numbered {
		if q.isDisowned(state.Config) {
			continue
		}
		pl.overtake(ctx, q)
		delete(numbered, i)
	}
	return numbered, ctx.Err()
}

func doubtOf(item record.Item, spent bool) wire.Doubt {
	signed, _ := record.Decode(item.Body)
	doubt := wire.Doubt{Key: item.Key, Stamp: item.Stamp, Print: record.PrintOf(item.Body), Writer: signed.Writer, Spent: spent}
	device := item.Device()
	if device != (identity.Key{}) {
		doubt.Device = &device
	}
	return doubt
}

// overtake takes the later records that seats have named. A seat that cannot show one is like a seat that does not answer.
// A mirror and a pull of chosen records take nothing that their source lacks.
func (pl *puller) overtake(ctx context.Context, q *question) {
	if pl.mode == Mirror || pl.take != nil {
		return
	}
	passed := append(slices.Clone(pl.passed), pl.how.To)
	source := wire.Source{Partition: pl.source.Partition, Epoch: pl.source.Epoch}
	for _, holder := range q.ahead {
		if slices.Contains(passed, holder) {
			continue
		}
		next := pl.puller(holder, source, pl.mode, pl.how.Class)
		next.passed = passed
		if next.pullOne(ctx, q.Key) != nil {
			pl.passed = append(pl.passed, holder) // or a liar could hold up each record of a long pull
		}
	}
}

func (pl *puller) pullOne(ctx context.Context, key record.Key) error {
	ctx, cancel := context.WithTimeout(ctx, local.StepTimeout)
	defer cancel()
	item, err := pl.FetchOne(ctx, pl.how.To, pl.source, key)
	if err != nil {
		return err
	}
	return pl.apply(ctx, []record.Item{item}, latest)
}

// policyOf is that of the item's bucket, or a zero one.
func policyOf(tx *store.Tx, item record.Item) record.Record {
	policy, _ := record.Decode(tx.Get(record.Key{Bucket: item.Key.Bucket, Name: record.PolicyName}).Body)
	return policy.Record
}
