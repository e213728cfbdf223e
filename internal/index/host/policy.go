package host

import (
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// refusalsPerSecond bounds the policy reads that callers without a grant can cause.
	refusalsPerSecond = 50
	// recheckWait is how long one of them waits its turn.
	recheckWait = 2 * time.Second
	// cachedPolicies spares a busy bucket the decoding of its policy for each request.
	cachedPolicies = 128
)

// policy is what a seat needs of a bucket's policy.
type policy struct {
	stamp   record.Stamp
	floor   uint64
	deleted bool
	closing record.Closing // zero if there is none
	grants  []record.Grant
}

func (s *Server) policyOf(tx *store.Tx, id record.BucketID) policy {
	item := tx.Get(record.Key{Bucket: id, Name: record.PolicyName})
	if p, _ := s.policies.Get(id); p.stamp == item.Stamp {
		return p
	}
	signed, err := record.Decode(item.Body)
	p := policy{stamp: item.Stamp, floor: signed.Record.Floor, deleted: signed.Record.Entry.Deleted, grants: signed.Record.Grants}
	if signed.Record.Closing != nil {
		p.closing = *signed.Record.Closing
	}
	if err == nil {
		s.policies.Add(id, p)
	}
	return p
}

// admit applies the bucket's policy to the caller, and notes the policy in the reply.
func (r *request) admit(tx *store.Tx, bucket record.Bucket, id record.BucketID, write bool) error {
	p, view := r.policyOf(tx, id), r.Roster.Current()
	r.header.Policy, r.header.Floor, r.header.Ungranted = p.stamp, max(p.floor, p.closing.Floor), nil
	device, admitted := view.Device(r.from)
	delegate, isDelegate := view.Delegate(r.from)
	admitted = admitted && !tx.State().Config.ShutsOut(r.from) && !(isDelegate && tx.State().Config.ShutsOut(delegate.Office))
	// Even the policy may be older than one that has been acknowledged.
	if r.header.Objector = r.objector(tx.State().Config.Objections, bucket, p); r.header.Objector != nil {
		return errUnready
	}
	// Each seat drops the records of an owner who has let go, in its own time. A write would be acknowledged and then
	// dropped, and a read would depend on which seats answer.
	if roster.GivenUp(view, bucket.Owner, r.Index(), r.partition) {
		r.header.Ungranted = &wire.Ungranted{Floor: p.floor}
		return refusal(wire.Denied)
	}
	// Guests get time to copy what they need from the bucket of an owner who has gone. Nobody is left to undo a write.
	takesGuests := view.IsMember(bucket.Owner) || !write && view.OpenToGuests(bucket.Owner)
	// A donated laptop has none of its keeper's rights, or the thief of a revoked device could use the member's key there.
	if admitted && !device.IsHost() && (device.Member == bucket.Owner || takesGuests && record.Allows(p.grants, device.Member, write)) {
		return nil
	}
	if admitted && device.Member != bucket.Owner && !record.Allows(p.grants, device.Member, write) {
		r.header.Ungranted = &wire.Ungranted{Gone: p.deleted, Floor: p.floor}
	}
	return refusal(wire.Denied)
}

// read runs do if the caller may read the bucket.
func (r *request) read(ctx context.Context, bucket record.Bucket, do func(*store.Tx, record.BucketID)) error {
	return r.view(ctx, bucket, false, func(tx *store.Tx, id record.BucketID) error {
		do(tx, id)
		return nil
	})
}

// view runs do if the caller may read the bucket, or write to it.
func (r *request) view(ctx context.Context, bucket record.Bucket, write bool, do func(*store.Tx, record.BucketID) error) error {
	id := bucket.ID()
	if id.Partition() != r.partition {
		return refusal(wire.Rejected)
	}
	attempt := func(tx *store.Tx) error {
		if err := r.enter(tx, r.mayRead(tx, id)); err != nil {
			return err
		}
		if err := r.admit(tx, bucket, id, write); err != nil {
			return err
		}
		return do(tx, id)
	}
	err := r.Store.ViewUntil(r.left, r.partition, attempt)
	if !errors.Is(err, refusal(wire.Denied)) {
		return err
	}
	// This seat may have missed the grant.
	if err := r.recheck(ctx, id); err != nil {
		return err
	}
	return r.Store.ViewUntil(r.left, r.partition, attempt)
}

// mayRead reports whether this seat may answer. For a name that no merge has touched, it gives the very answer that it
// would have given had it only been frozen.
func (r *request) mayRead(tx *store.Tx, id record.BucketID) bool {
	state := tx.State()
	if state.Merged && r.only != nil && tx.AsFrozen(id, r.only) {
		state.Merged = false
	}
	return state.Readable(r.Self)
}

// recheck is refreshPolicy for a caller that is about to be refused. Those that wait together share one.
func (r *request) recheck(ctx context.Context, id record.BucketID) error {
	rounds := new(wake.Rounds)
	if earlier, ok, _ := r.rechecks.PeekOrAdd(id, rounds); ok {
		rounds = earlier
	}
	first := *r // the round may outlast this request
	return rounds.Join(ctx, func() error {
		queued, cancel := context.WithTimeout(ctx, recheckWait)
		defer cancel()
		if first.refusals.Wait(queued) != nil {
			return rpc.ErrBusy
		}
		return first.refreshPolicy(ctx, id)
	})
}

// refreshPolicy makes this seat's copy of a policy at least as new as any that has been acknowledged in
// the epoch.
func (r *request) refreshPolicy(ctx context.Context, id record.BucketID) error {
	ctx, cancel := context.WithTimeout(ctx, holdForChange)
	defer cancel()
	config := r.Store.Status(r.partition).Config
	newest, err := r.newestAmongSeats(ctx, config, record.Key{Bucket: id, Name: record.PolicyName})
	if err != nil || newest.Stamp.Compare(r.header.Policy) <= 0 {
		return err
	}
	return r.copier.Take(ctx, newest.by, wire.Source{Partition: r.partition, Epoch: config.Epoch}, newest.Item)
}

// heldItem is a record, and a seat that has it.
type heldItem struct {
	record.Item
	by identity.Key
}

// newestAmongSeats reads a name from a majority.
func (s *Server) newestAmongSeats(ctx context.Context, config seat.Config, key record.Key) (newest heldItem, _ error) {
	results := make(chan *heldItem, len(config.Seats))
	for _, other := range config.Seats {
		go func() {
			source := wire.Source{Partition: config.Partition, Epoch: config.Epoch, Boot: other.Boot}
			if item, err := s.copier.FetchOne(ctx, other.Key, source, key); err == nil {
				results <- &heldItem{item, other.Key}
			} else {
				results <- nil
			}
		}()
	}
	answers := 0
	for range config.Seats {
		item := <-results
		if item == nil {
			continue
		}
		if item.Stamp.Compare(newest.Stamp) > 0 {
			newest = *item
		}
		if answers++; answers == config.Majority() {
			return newest, nil
		}
	}
	return newest, errUnready
}
