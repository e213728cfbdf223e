package host

import (
	"context"
	"sync"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

// batchPart is one write's share of a batch. It goes through the handlers of a single write, which then neither make nor
// check a seat's signature.
type batchPart struct {
	claims    map[uint8]wire.StampClaim // in a put: what each seat has signed for, by its place, with its time
	unpledged bool                      // the put has brought no certificate at all
}

// pledges returns those that are for the item.
func (p *batchPart) pledges(item record.Item) map[uint8]wire.Pledge {
	pledges := map[uint8]wire.Pledge{}
	for place, claim := range p.claims {
		if claim.Name == item.Key.Name && claim.Stamp == item.Stamp {
			pledges[place] = wire.Pledge{Seen: claim.Seen}
		}
	}
	return pledges
}

// fork returns a request for one part of r.
func (r *request) fork() *request {
	forked := *r
	forked.part = &batchPart{claims: map[uint8]wire.StampClaim{}}
	return &forked
}

// join has the batch's reply name the newest policy and floor that a part has met. It fails if that was in another epoch.
func (r *request) join(forked *request) error {
	if forked.header.Epoch != r.header.Epoch {
		return errUnready
	}
	r.header.Policy = higher(r.header.Policy, forked.header.Policy)
	r.header.Floor = max(r.header.Floor, forked.header.Floor)
	return nil
}

// admitBatch returns the epoch, if the caller may write so many names at once.
func (r *request) admitBatch(ctx context.Context, bucket record.Bucket, names int) (config seat.Config, _ error) {
	if names > wire.MaxBatch {
		return config, refusal(wire.Rejected)
	}
	err := r.view(ctx, bucket, true, func(tx *store.Tx, _ record.BucketID) error {
		config = tx.State().Config
		return r.enter(tx, tx.State().Writable(r.Self))
	})
	return config, err
}

func (r *request) reserveBatch(ctx context.Context, q wire.ReserveBatchRequest) (reply wire.ReserveBatchReply, _ error) {
	if r.awaitsChange() {
		return reply, errUnready
	}
	config, err := r.admitBatch(ctx, q.Bucket, len(q.Names))
	if err != nil {
		return reply, err
	}
	reply.Time = r.clocks(config, true)
	for _, asked := range q.Names {
		if asked.Name.Guarded() || asked.Stamp.Counter != 0 {
			return reply, refusal(wire.Rejected)
		}
		forked := r.fork()
		one := wire.ReserveRequest{Bucket: q.Bucket, Name: asked.Name, Stamp: asked.Stamp, Countersigns: q.Countersigns}
		promised, err := forked.reserve(ctx, one)
		if err != nil {
			r.header = forked.header
			return reply, err
		}
		if err := r.join(forked); err != nil {
			return reply, err
		}
		claim := wire.StampClaim{Name: asked.Name, Stamp: asked.Stamp, Seen: promised.Seen.At(wire.Clocks{})}
		claim.Stamp.Counter = promised.Counter
		reply.Claims = append(reply.Claims, claim)
		reply.Entries = append(reply.Entries, promised.Entry)
		reply.Eras = promised.Eras
	}
	reply.Signature = r.promisesOf(config, q.Bucket, reply.Time, reply.Claims).Sign(r.Secret)
	if !q.Barriers {
		return reply, nil
	}
	for i, claim := range reply.Claims {
		q.Names[i].Stamp = claim.Stamp
	}
	reply.Entries = nil
	reply.Held, err = r.setBarriersAndShow(wire.ReserveRequest{Bucket: q.Bucket}, q.Names, wire.MaxBatched)
	return reply, err
}

func (r *request) promisesOf(
	config seat.Config, bucket record.Bucket, time wire.Clocks, claims []wire.StampClaim,
) wire.Promises {
	return wire.Promises{
		Epoch: config.Epoch, Device: r.from, Bucket: bucket.ID(), Successor: r.Index().ID, Time: time, Claims: claims,
	}
}

// putBatch gives no reason for a record that it has not stored. Its writer then sends that one by itself.
func (r *request) putBatch(ctx context.Context, q wire.PutBatchRequest) ([]bool, error) {
	stored := make([]bool, len(q.Bodies))
	err := r.eachPart(ctx, q, func(forked *request, i int, one wire.PutRequest) {
		reply, err := forked.put(ctx, one)
		stored[i] = err == nil && reply == wire.PutReply{}
	})
	return stored, err
}

// eachPart runs do for each record of a batch. They run at once, so that they share commits.
func (r *request) eachPart(ctx context.Context, q wire.PutBatchRequest, do func(forked *request, i int, one wire.PutRequest)) error {
	config, err := r.admitBatch(ctx, q.Bucket, len(q.Bodies))
	if err != nil {
		return err
	}
	if !q.IsUnpledged() && len(q.Bodies) != len(q.Claims) {
		return refusal(wire.Rejected)
	}
	if q.Epoch != config.Epoch {
		return refusal(wire.Stale)
	}
	forks := r.forkPledged(config, q)
	var parts sync.WaitGroup
	for i, body := range q.Bodies {
		parts.Go(func() {
			do(forks[i], i, wire.PutRequest{Bucket: q.Bucket, Body: body, Cert: wire.Cert{Epoch: q.Epoch}, Secures: q.Secures})
		})
	}
	parts.Wait()
	for _, forked := range forks {
		if err := r.join(forked); err != nil {
			return err
		}
	}
	return nil
}

// forkPledged returns a request for each body, with the pledges that seats have signed, up to a majority.
func (r *request) forkPledged(config seat.Config, q wire.PutBatchRequest) []*request {
	forks := make([]*request, len(q.Bodies))
	for i := range forks {
		forks[i] = r.fork()
		forks[i].part.unpledged = q.IsUnpledged()
	}
	signers := 0
	for place, s := range config.Seats {
		pledge, given := q.Pledges[uint8(place)]
		if !given || signers == config.Majority() {
			continue
		}
		claims := pledge.Claims(q.Claims)
		if !r.promisesOf(config, q.Bucket, pledge.Time, claims).SignedBy(s.Key, pledge.Signature) {
			continue
		}
		signers++
		for i, claim := range claims {
			claim.Seen = claim.Seen.At(pledge.Time)
			forks[i].part.claims[uint8(place)] = claim
		}
	}
	return forks
}
