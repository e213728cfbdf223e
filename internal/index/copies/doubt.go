package copies

// A revoked device keeps its member's key, and a former guest their permit. Neither gets a ticket, but one lying seat could
// show what they sign as if it had been written. So a host that is shown such a record first asks the seats about it.
//
// A write of this epoch was promised by a majority, each of which remembers that until it has stored as high a stamp. One
// that an earlier epoch acknowledged is on a majority. So a record that a majority disown is forged, or at most a write
// that failed in an earlier epoch.
//
// If too few answer, it may be a forgery, or the only awake copy of an acknowledged write. So the host neither takes it nor
// leaves it out: the copy fails, and is tried again. It is taken only if the seats that can still answer could not disown it.
//
// A seat that has a later record cannot disown an earlier one. So the host first takes that later record, and the doubted one
// does not become current on such a seat's word.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// vouchers is how many seats' word is enough for a record. One may be the liar.
const vouchers = 2

var (
	errDisowned  = errors.New("the seats disown every version of a record that they are shown")
	errUnvouched = errors.New("too few seats answer to tell whether a record of a revoked device or a former guest is true")
)

// doubter tells which records need the seats' word, within one transaction.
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

// Disowned reports whether most seats disown a verified item that one of them has shown.
func (s *Copier) Disowned(ctx context.Context, from identity.Key, source wire.Source, item record.Item) (bool, error) {
	disowned, err := s.puller(from, source, Merge, pace.Index).disowned(ctx, []record.Item{item})
	return len(disowned) > 0, err
}

// weed replaces each disowned item by the highest that its disowners have. A seat that holds a failed write
// acknowledges lower ones without storing them, so it must not merely be left out.
func (pl *puller) weed(ctx context.Context, items []record.Item) error {
	disowned, err := pl.disowned(ctx, items)
	for i, q := range disowned {
		if items[i], err = pl.substitute(ctx, q); err != nil {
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
		again, err := pl.disowned(ctx, []record.Item{item})
		if q = again[0]; q == nil {
			return item, err
		}
	}
	return record.Item{}, errDisowned
}

// question is a doubt, and what the seats have said to it.
type question struct {
	wire.Doubt
	vouched, disowned int
	absent            int // of the disowners: those that have not served throughout the epoch, and so lack true records too
	// sure and unsure are the highest that a disowner of that kind has. Each is nil until one has answered.
	sure, unsure *holding
	ahead        []identity.Key // the sure seats that have a later record
}

type holding struct {
	stamp  record.Stamp
	holder identity.Key
}

// disowned returns, by their numbers, the items that would change this copy and that most seats disown.
func (pl *puller) disowned(ctx context.Context, items []record.Item) (map[int]*question, error) {
	var (
		all   []*question
		state seat.State
	)
	numbered := map[int]*question{}
	err := pl.host.Store.View(pl.source.Partition, func(tx *store.Tx) error {
		all, state = nil, tx.State()
		view := pl.host.Roster.Current()
		doubter, expiry := &doubter{tx: tx, view: view}, &judge{tx: tx, view: view}
		for i, item := range items {
			if state.Config.Parked() || !doubter.doubts(item) { // a parked epoch's seats hold nothing
				continue
			}
			held := tx.Get(item.Key)
			if item.Stamp.Compare(held.Stamp) > 0 || pl.mode == Mirror && !bytes.Equal(item.Body, held.Body) {
				numbered[i] = &question{Doubt: doubtOf(item, expiry.spent(item))}
				all = append(all, numbered[i])
			}
		}
		return nil
	})
	if err != nil || len(all) == 0 {
		return nil, err
	}
	if state.Config.Epoch != pl.source.Epoch {
		return nil, local.ErrSuperseded
	}
	for some := range slices.Chunk(all, wire.MaxDoubts) {
		if err := pl.canvass(ctx, state, slices.Clone(some)); err != nil {
			return nil, err
		}
	}
	for i, q := range numbered {
		if q.vouched >= vouchers || q.disowned < state.Config.Majority() {
			pl.overtake(ctx, q)
			delete(numbered, i)
		}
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

// canvass asks the seats until each question is settled, or none is left to answer. Nearly always the first two vouch.
func (pl *puller) canvass(ctx context.Context, state seat.State, open []*question) error {
	asking, cancel := context.WithTimeout(ctx, local.StepTimeout)
	defer cancel()
	type answer struct {
		from  identity.Key
		asked []*question
		heard bool
		wire.VouchReply
	}
	unasked := pl.likeliestFirst(state.Config)
	var silent []identity.Key
	answers, awaited, ended := make(chan answer, len(unasked)), 0, false
	ask := func(seats int) {
		for ; seats > 0 && len(unasked) > 0; seats, unasked, awaited = seats-1, unasked[1:], awaited+1 {
			a := answer{from: unasked[0], asked: slices.Clone(open)}
			go func() {
				a.VouchReply, a.heard = pl.askSeat(asking, state, a.from, a.asked)
				answers <- a
			}()
		}
	}
	late := time.NewTimer(pl.host.Peers.Patience(true))
	defer late.Stop()
	for ask(vouchers); awaited > 0; {
		select {
		case <-late.C:
			ask(len(unasked))
		case a := <-answers:
			ended = ended || a.Epoch > pl.source.Epoch
			if !a.heard {
				silent = append(silent, a.from)
			}
			for i, testimony := range a.Testimonies {
				a.asked[i].hear(a.from, a.Unsure, testimony)
				if testimony.Disowns && (a.Unsure || a.Slept) {
					a.asked[i].absent++
				}
			}
			open = slices.DeleteFunc(open, func(q *question) bool { return q.vouched >= vouchers || q.disowned >= state.Config.Majority() })
			if awaited--; len(open) == 0 {
				pl.host.AwaitWitnesses(state.Config, nil)
				return nil
			} else if awaited == 0 {
				ask(len(unasked))
			}
		}
	}
	if ended {
		return local.ErrSuperseded
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return pl.awaitSilent(state.Config, open, silent)
}

// awaitSilent fails if the silent seats could yet have one of the records disowned. A seat that is lost is waited for
// only where the partition is stuck without it anyway. Or a laptop that is stolen with a device would stop it for good.
// A seat that has been away is no reason to wait either. Or any ended grant could stop three homes that sleep in turn.
func (pl *puller) awaitSilent(epoch seat.Config, open []*question, silent []identity.Key) error {
	if len(epoch.Seats)-len(silent) < epoch.Majority() {
		return errUnvouched
	}
	awaited := slices.DeleteFunc(silent, pl.host.Lost)
	undecided := func(q *question) bool { return q.disowned-q.absent+len(awaited) >= epoch.Majority() }
	if !slices.ContainsFunc(open, undecided) {
		return nil
	}
	pl.host.AwaitWitnesses(epoch, awaited)
	return errUnvouched
}

func (q *question) hear(from identity.Key, unsure bool, testimony wire.Testimony) {
	if !testimony.Disowns {
		q.vouched++
		if !unsure && testimony.Held.Compare(q.Stamp) > 0 {
			q.ahead = append(q.ahead, from)
		}
		return
	}
	q.disowned++
	highest := &q.sure
	if unsure {
		highest = &q.unsure
	}
	if *highest == nil || testimony.Held.Compare((*highest).stamp) > 0 {
		*highest = &holding{stamp: testimony.Held, holder: from}
	}
}

func (pl *puller) likeliestFirst(config seat.Config) []identity.Key {
	rank := func(key identity.Key) int {
		switch {
		case key == pl.how.To:
			return 0
		case key == pl.host.Self.Key || pl.host.BeliefOf(key).Absent():
			return 2
		}
		return 1
	}
	return slices.SortedStableFunc(slices.Values(config.Keys()), func(a, b identity.Key) int { return rank(a) - rank(b) })
}

// askSeat returns no testimonies if the seat has none to give. A liar must gain nothing by telling only some seats of a new epoch.
func (pl *puller) askSeat(ctx context.Context, state seat.State, to identity.Key, questions []*question) (_ wire.VouchReply, heard bool) {
	request := wire.VouchRequest{Source: wire.Source{Partition: pl.source.Partition, Epoch: pl.source.Epoch}}
	for _, q := range questions {
		request.Doubts = append(request.Doubts, q.Doubt)
	}
	how := rpc.Call{To: to, Class: pl.how.Class}
	reply, err := local.Call(ctx, pl.host, wire.Vouch, how, request)
	if err == nil && reply.Epoch < pl.source.Epoch {
		pl.epochs.Teach(ctx, to, pl.source.Partition, state.Chain)
		reply, err = local.Call(ctx, pl.host, wire.Vouch, how, request)
	}
	if err != nil || len(reply.Testimonies) != len(questions) {
		reply.Testimonies = nil
	}
	_, unable := errors.AsType[*rpc.RemoteError](err) // its disk cannot be read
	return reply, err == nil || unable
}

// policyOf is that of the item's bucket, or a zero one.
func policyOf(tx *store.Tx, item record.Item) record.Record {
	policy, _ := record.Decode(tx.Get(record.Key{Bucket: item.Key.Bucket, Name: record.PolicyName}).Body)
	return policy.Record
}
