package copies

// A seat checks a write's ticket, and by that its writer, time, parent and locks. A signature shows none of those. So one
// lying seat could pass on whatever a thief, a revoked device or a guest has signed, and a host takes no record on one
// seat's word. It takes a record if:
//
//   - two seats have that very body. One of them is honest, and has checked it or taken it by these rules; or
//   - the seat that shows it also shows its ticket. Seats keep those of their latest writes in the present epoch. The records
//     of earlier epochs need none, as the epoch began with them on all its seats.
//
// Otherwise it leaves the record out if a majority lack it, since any majority includes a holder of each acknowledged write.
// If too few answer, it may be a forgery, or the only awake copy of such a write. So the host neither takes it nor leaves it
// out: the copy fails, and is tried again. lab/swapmodel checks these rules.
//
// Below level 4 seats keep no tickets. Only the records of revoked devices and former guests are then doubted, and a seat
// also vouches for one that it has promised. A seat that has a later record cannot disown an earlier one there. So the host
// first takes that later record, and the doubted one does not become current on such a seat's word.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/local"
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

// Disowned reports whether most seats disown a verified item that one of them has shown. Otherwise the caller may store it,
// and then calls keep in the same transaction.
func (s *Copier) Disowned(
	ctx context.Context, from identity.Key, source wire.Source, item record.Item,
) (_ bool, keep func(*store.Tx), _ error) {
	pl := s.puller(from, source, Gather, pace.Index)
	disowned, err := pl.disowned(ctx, []record.Item{item}, nil)
	if q := disowned[0]; q != nil && q.sure != nil && q.sure.stamp.Compare(q.Stamp) > 0 { // the reader may not reach that seat
		q.ahead = []identity.Key{q.sure.holder}
		pl.overtake(ctx, q)
	}
	return len(disowned) > 0, pl.keepProofs, err
}

// keepProofs stores the proofs that the pull has checked, as this seat may be left alone with their records.
func (pl *puller) keepProofs(tx *store.Tx) {
	if tx.State().Config.Has(pl.host.Self.Key) {
		for _, proof := range pl.proofs {
			tx.KeepProof(proof.Stamps, codec.Marshal(proof))
		}
	}
	pl.proofs = nil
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
		overtaken := !items[i].Key.IsKept() && q.sure != nil && q.sure.stamp.Compare(q.Stamp) > 0
		if q.ofSource && q.mayBeFailed && !overtaken && pl.mode == Merge {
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
	for range seat.Wardens { // another seat may hold such a record too
		// Most seats disown it. If none of those is sure, the epoch is void, and unsure seats' records count.
		highest := cmp.Or(q.sure, q.unsure)
		if highest.stamp.IsZero() {
			return record.Item{Key: q.Key}, nil
		}
		source := wire.Source{Partition: pl.source.Partition, Epoch: pl.source.Epoch, Unsure: q.sure == nil}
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
			pl.proofs = append(pl.proofs, next.proofs...)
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
	proofDue bool        // the source may yet show its ticket
	proof    *wire.Proof // that has been checked
	// overdue says that the proof counts only if no majority disowns the record. A thief could otherwise gather tickets, and
	// have a lying seat use them long after the revocation.
	overdue bool
	// mayBeFailed says that its signer may still write. If it is disowned, it is then most likely a failed write on an honest seat.
	mayBeFailed bool

	vouched, disowned int
	absent            int // of the disowners: those that have not served throughout the epoch, and so lack true records too
	rebooted          int // of the disowners: those whose disks may be old ones
	// sure and unsure are the highest that a disowner of that kind has. Each is nil until one has answered.
	sure, unsure *holding
	ahead        []identity.Key // the sure seats that have a later record
}

type holding struct {
	stamp  record.Stamp
	holder identity.Key
}

func (q *question) isTrue() bool { return q.vouched >= vouchers || q.proof != nil && !q.overdue }

// isDisowned reports whether so many seats lack the record that it was never acknowledged. Any number of those that have
// rebooted may have old disks. So they count only against one who may no longer write, and it then takes one seat more.
func (q *question) isDisowned(epoch seat.Config) bool {
	return !q.isTrue() && (q.disowned-q.rebooted >= epoch.Majority() || q.suspect && q.disowned >= epoch.Overlapping())
}

func (q *question) hear(a answer, testimony wire.Testimony) {
	if !testimony.Disowns {
		q.vouched++
		if !a.Unsure && testimony.Held.Compare(q.Stamp) > 0 {
			q.ahead = append(q.ahead, a.from)
		}
		return
	}
	if a.Forgetful {
		return
	}
	q.disowned++
	if a.Unsure || a.Slept || a.Rebooted {
		q.absent++
	}
	if a.Rebooted {
		q.rebooted++
	}
	highest := &q.sure
	if a.Unsure {
		highest = &q.unsure
	}
	if *highest == nil || testimony.Held.Compare((*highest).stamp) > 0 {
		*highest = &holding{stamp: testimony.Held, holder: a.from}
	}
}

// asksHolders reports whether the pull doubts every record. An epoch that names no runs gives its seats no records, and one
// of two seats has no third to ask.
func (pl *puller) asksHolders(epoch seat.Config) bool {
	serves := len(epoch.Seats) >= seat.Fewest && epoch.Seats[0].Boot != 0
	return serves && pl.host.Roster.Current().Level() >= level.Fourth
}

// questions returns, by their numbers, the doubted items that would change this copy.
func (pl *puller) questions(tx *store.Tx, items []record.Item, others map[int]bool) map[int]*question {
	epoch, view := tx.State().Config, pl.host.Roster.Current()
	doubter, expiry := &doubter{tx: tx, view: view}, &judge{tx: tx, view: view, returned: pl.host.Returned}
	numbered, all := map[int]*question{}, pl.asksHolders(epoch)
	for i, item := range items {
		if len(item.Body) == 0 || epoch.Parked() || pl.take != nil && all && !pl.take(tx, item) { // a parked epoch's seats hold nothing
			continue
		}
		held, suspect := tx.Get(item.Key), doubter.doubts(item)
		higher := item.Stamp.Compare(held.Stamp) > 0
		q := &question{record: item, suspect: suspect, replaces: higher || pl.mode == Mirror && !bytes.Equal(item.Body, held.Body)}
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
			q.record, q.replaces = record.Unkeep(item, signed), false
		}
		q.Doubt, q.mayBeFailed = doubtOf(q.record, spent), !doubter.doubts(q.record)
		if tx.Has(q.Key, q.Stamp, q.Print) {
			continue
		}
		if q.ofSource = !others[i]; q.ofSource {
			q.vouched, q.proofDue = 1, epoch.Has(pl.how.To)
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
		if q.proof != nil {
			pl.proofs = append(pl.proofs, *q.proof)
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
