package host

import (
	"bytes"
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// guestProposals bounds the attempts at one outcome that guests may make in an epoch. One who could outrank the owner for
// ever would put off their own revocation.
const guestProposals = 32

const rosterPoll = 20 * time.Millisecond

var errTermUsedUp = errors.New("the name has no counter left in this epoch")

// reserve is the first round of a write. A write that fails may still lie on one seat and spread later. But
// its stamp was reserved on a majority, so each write that begins afterwards is given a higher one.
func (r *request) reserve(ctx context.Context, q wire.ReserveRequest) (reply wire.ReserveReply, err error) {
	// A whole majority may have slept through a revocation, so a host that has just woken first hears the roster's news.
	for !r.Roster.CaughtUp() {
		if !wake.After(ctx, rosterPoll) {
			return reply, ctx.Err()
		}
	}
	if r.awaitsChange() {
		return reply, errUnready
	}
	if err := r.makeRoom(); err != nil {
		return reply, err
	}
	reply.Queued, err = r.awaitTurn(ctx, q)
	if reply.Queued || err != nil {
		return reply, err
	}
	defer r.copier.Writing(r.partition)()
	key, stamp := record.Key{Bucket: q.Bucket.ID(), Name: q.Name}, q.Stamp
	barriers := q.Barriers || q.Name.Guarded()
	// A reservation that is redeemed while this request looks at the store must be seen in one of the two.
	before := r.promises.reservation(r.partition, r.header.Epoch, key)
	r.onPolicy = q.Name == record.PolicyName
	err = r.view(ctx, q.Bucket, !q.Name.IsOutcome(), func(tx *store.Tx, _ record.BucketID) error {
		if err := r.vetReader(tx, q); err != nil {
			return err
		}
		device, _ := r.Roster.Current().Device(r.from)
		guest, floor := device.Member != q.Bucket.Owner, r.policyOf(tx, key.Bucket).floor
		if q.Name == record.PolicyName {
			floor = 0
		}
		reply.Eras = r.eras(r.policyOf(tx, key.Bucket).grants, q.Bucket.Owner, device.Member)
		held := tx.Get(key)
		if stored, err := record.Decode(held.Body); err == nil && !barriers {
			reply.Entry = stored.Record.Entry
		}
		reply.Seen = r.seen(tx, q, held)
		signer := device.Member
		if q.Countersigns {
			signer = r.from
		}
		known := higher(before.stamp, held.Stamp)
		return r.promises.raise(r.partition, r.header.Epoch, key, func(last promise) (next promise, _ error) {
			highest := higher(known, last.stamp)
			if q.Name.IsOutcome() && highest.Epoch() < r.header.Epoch {
				highest = record.Stamp{} // so that guestProposals counts anew
			}
			due, ok := record.NextCounter(highest.Counter, r.header.Epoch, floor)
			switch {
			case stamp.Counter == 0 && highest.Tie == stamp.Tie && !highest.IsZero():
				stamp = highest // the request has come twice, or after its own write
			case !ok:
				return next, errTermUsedUp
			case stamp.Counter == 0:
				stamp.Counter = due
			case !record.Reaches(stamp.Counter, due):
				return next, refusal(wire.Rejected)
			}
			if guest && (q.Name == record.PolicyName || q.Name.IsOutcome() && stamp.Writes() > guestProposals) {
				return next, refusal(wire.Denied)
			}
			if stamp.Compare(highest) > 0 {
				next.stamp = stamp
				next.seen = reply.Seen
			}
			if stamp.Compare(held.Stamp) > 0 {
				next.written = stamp
			}
			if !higher(next.stamp, next.written).IsZero() {
				next.signers, next.guard = []identity.Key{signer}, reply.Seen.Guard
			}
			return next, nil
		})
	})
	if errors.Is(err, errTermUsedUp) {
		return reply, r.endEpoch(r.partition, r.header.Epoch)
	}
	reply.Counter = stamp.Counter
	if err != nil {
		return reply, err
	}
	missed, err := r.missedLock(key, reply.Seen)
	if missed {
		return r.reserve(ctx, q)
	}
	if err != nil || r.part != nil {
		return reply, err
	}
	signed := wire.Promise{Epoch: r.header.Epoch, Device: r.from, Key: key, Stamp: stamp, Deletes: q.Deletes, Seen: reply.Seen}
	signed.Successor = r.Index().ID
	reply.Signature = signed.Sign(r.Secret)
	if !barriers {
		return reply, nil
	}
	held, err := r.setBarriersAndShow(q, []record.NameStamp{{Name: q.Name, Stamp: stamp}}, record.MaxSize)
	if err != nil {
		return reply, err
	}
	reply.Held = held[0]
	reply.Trace, err = r.trace(key, q.Sought)
	return reply, err
}

// awaitsChange reports whether the request begins a write that could not end in this epoch. A batch is judged as a whole.
func (r *request) awaitsChange() bool { return r.part == nil && r.seats.voter.HoldsWrites(r.partition) }

// setBarriersAndShow sets a barrier at each stamp that has just been promised for q, and then returns what the names hold. It leaves out
// bodies of over most bytes.
func (r *request) setBarriersAndShow(q wire.ReserveRequest, promised []record.NameStamp, most int) ([]wire.GetReply, error) {
	id, epoch := q.Bucket.ID(), r.header.Epoch
	for _, p := range promised {
		r.setBarrier(record.Key{Bucket: id, Name: p.Name}, p.Stamp)
	}
	shown := make([]wire.GetReply, len(promised))
	// A lower stamp may have been let in just before the barrier. An update waits for its commit.
	return shown, r.update(func(tx *store.Tx) error {
		if err := r.vetReader(tx, q); err != nil {
			return err
		}
		for i, p := range promised {
			held := tx.Get(record.Key{Bucket: id, Name: p.Name})
			shown[i].Stamp = held.Stamp
			if len(held.Body) <= most {
				shown[i].Body = bytes.Clone(held.Body)
			}
		}
		return r.enter(tx, tx.State().Readable(r.Self) && tx.State().Config.Epoch == epoch)
	})
}

// awaitTurn reports whether an older update of the name is still under way. Guarded names have no queue, as a guest who
// stayed at its head could put off their own revocation.
func (r *request) awaitTurn(ctx context.Context, q wire.ReserveRequest) (queued bool, _ error) {
	if q.Began == 0 || q.Name.Guarded() {
		return false, nil
	}
	if err := r.view(ctx, q.Bucket, true, func(*store.Tx, record.BucketID) error { return nil }); err != nil {
		return false, err
	}
	key := record.Key{Bucket: q.Bucket.ID(), Name: q.Name}
	come, waited := r.queues.await(ctx, key, claim{by: r.from, began: q.Began, tie: q.Stamp.Tie})
	r.header.Waited = r.header.Waited || waited
	return !come, nil
}

// eras lists the present eras of the members whose revoked devices may hold a bucket's keys.
func (r *request) eras(grants []record.Grant, members ...identity.Key) map[identity.Key]int {
	for _, grant := range grants {
		members = append(members, grant.Member)
	}
	view, eras := r.Roster.Current(), map[identity.Key]int{}
	for _, member := range members {
		if era, _ := view.Era(member); era > 0 {
			eras[member] = era
		}
	}
	return eras
}

// highest is the highest stamp of a name that is stored or reserved. Outside an update it may miss the latest.
func (r *request) highest(tx *store.Tx, key record.Key) record.Stamp {
	return higher(r.promises.reservation(r.partition, tx.State().Config.Epoch, key).stamp, tx.Stamp(key))
}

func higher(a, b record.Stamp) record.Stamp {
	if a.Compare(b) > 0 {
		return a
	}
	return b
}

// makeRoom fails if the request's own partition has filled the host's memory for promises.
func (r *request) makeRoom() error {
	epochOf := func(p uint16) uint64 { return r.Store.Status(p).Config.Epoch }
	fullest, over := r.promises.overflow(epochOf)
	if !over {
		return nil
	}
	if err := r.endEpoch(fullest, epochOf(fullest)); fullest == r.partition {
		return err
	}
	return nil
}

// endEpoch freezes this seat, which has the seats begin a new epoch and so ends all promises. It returns the
// refusal that makes a request wait for that.
func (s *Server) endEpoch(p uint16, epoch uint64) error {
	if s.Store.Status(p).Writable(s.Self) {
		err := s.Store.Update(p, func(tx *store.Tx) error {
			if state := tx.State(); state.Config.Epoch == epoch && state.Writable(s.Self) {
				state, _ = state.Freeze(seat.Ballot{Round: 1, Boot: s.Self.Boot})
				tx.SetState(state)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	s.seats.scheduler.Await(p)
	return errUnready
}
