package index

// Most of a single write's bytes and processor time go to the seats' signatures. The writes of a batch share those, and
// nothing else. A batch only ever succeeds for a write: one that meets any trouble goes on alone. A plain one keeps its
// stamp, and a conditional one makes another attempt.

import (
	"context"
	"errors"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// BatchWidth is how many writes a caller should have under way to keep a home's uplink busy with batches.
const BatchWidth = 16 * wire.MaxBatch

const (
	// A batch that is not full waits so long for more names, and then for their records.
	namesWait, recordsWait = 5 * time.Millisecond, 50 * time.Millisecond
	// Records that are prepared come together, as their stamps did. So they wait only preparedWait for each other.
	preparedWait = 20 * time.Millisecond
	// batchBytes bounds the records that are on their way to the seats. The gateway's other requests queue
	// behind those, for a fifth of a second at 20 Mbit/s.
	batchBytes = 512 << 10
	// loneWrites bounds those that have left their batches. After a change of seats, that is all of them.
	loneWrites = 32
	// keptPlaces covers the batched writes that are under way.
	keptPlaces = 4096
)

// batcher is what a Client has for batches.
type batcher struct {
	reserving gatherer[batchKind, *batchPlace]
	endorsing gatherer[*batch, *batchPlace]
	putting   gatherer[*batch, *batchPlace]
	places    *lru.Cache[Stamp, *batchPlace]
	prepared  *lru.Cache[Stamp, *preparation] // of lone writes too
	sending   *semaphore.Weighted             // bytes
	alone     *semaphore.Weighted
}

func newBatcher() *batcher {
	places, _ := lru.New[Stamp, *batchPlace](keptPlaces) // fails only for a size below one
	prepared, _ := lru.New[Stamp, *preparation](keptCerts)
	return &batcher{
		places: places, prepared: prepared, sending: semaphore.NewWeighted(batchBytes), alone: semaphore.NewWeighted(loneWrites),
	}
}

// batchKind is what the writes of a batch have in common.
type batchKind struct {
	bucket   Bucket
	barriers bool
}

// batch is the answers of a majority to one request for many stamps.
type batch struct {
	quorum.Result[wire.ReserveBatchReply]
	batchKind
	agreed int // for how many names they all promised one stamp
}

// batchPlace is one write in a batch.
type batchPlace struct {
	name  Name
	tie   uint64
	batch *batch // nil unless the seats have agreed on its stamp
	at    int
	err   error // of the last round

	body     []byte
	pledged  bool                   // the seats need the pledges for it, even if it is endorsed
	endorsed bool                   // the body is
	stored   *quorum.Result[[]bool] // nil unless a majority has the record
	lacked   bool                   // every seat has said that it has not taken the record
}

// ReserveInBatch implements Index.
func (c *Client) ReserveInBatch(ctx context.Context, bucket Bucket, name Name) (Reservation, error) {
	return c.reserveTogether(ctx, bucket, name, namesWait)
}

// batchWait returns how long a write should wait for others to share its rounds. With zero it goes alone.
func (c *Client) batchWait(bucket Bucket, name Name) time.Duration {
	if name.Guarded() {
		return 0
	}
	return c.directory.NextWrite(bucket.Partition())
}

func (c *Client) reserveTogether(ctx context.Context, bucket Bucket, name Name, wait time.Duration) (Reservation, error) {
	p, err := c.joinBatch(ctx, batchKind{bucket: bucket}, name, wait)
	if err != nil {
		return Reservation{}, err
	}
	if p.batch != nil {
		stamp, result := p.promised()
		c.batcher.places.Add(stamp, p)
		return c.reservationOf(name, stamp, result), nil
	}
	if err := c.batcher.alone.Acquire(ctx, 1); err != nil {
		return Reservation{}, err
	}
	defer c.batcher.alone.Release(1)
	return c.reserveAlone(ctx, bucket, name)
}

// joinBatch runs the first round for a name.
func (c *Client) joinBatch(ctx context.Context, kind batchKind, name Name, wait time.Duration) (*batchPlace, error) {
	p := &batchPlace{name: name, tie: record.NewTie()}
	work := func(ctx context.Context, places []*batchPlace) { c.reserveBatch(ctx, kind, places) }
	err := c.batcher.reserving.join(ctx, kind, p, job[*batchPlace]{most: wire.MaxBatch, wait: wait, work: work})
	if err != nil {
		return nil, err
	}
	return p, p.err
}

func (c *Client) reserveBatch(ctx context.Context, kind batchKind, places []*batchPlace) {
	bucket := kind.bucket
	q := wire.ReserveBatchRequest{Bucket: bucket, Countersigns: c.countersigner() != nil, Barriers: kind.barriers}
	for _, p := range places {
		q.Names = append(q.Names, record.NameStamp{Name: p.name, Stamp: Stamp{Tie: p.tie}})
	}
	result, err := quorum.Round[wire.ReserveBatchRequest, wire.ReserveBatchReply]{
		Method: wire.ReserveBatch, Write: true, Partition: bucket.Partition(), Body: q,
		Valid: func(seat identity.Key, epoch uint64, reply wire.ReserveBatchReply) bool {
			signed := wire.Promises{Epoch: epoch, Device: c.device, Bucket: bucket.ID(), Time: reply.Time, Claims: reply.Claims}
			signed.Successor = successor.Of(c.roster.Current()).ID
			return fitsRequest(reply, q) && !c.isBehind(reply.Eras) && signed.SignedBy(seat, reply.Signature)
		},
	}.Run(ctx, c.directory)
	b := &batch{Result: result, batchKind: kind}
	if err == nil {
		b.Answers = b.Answers[:b.Quorum()]
	}
	for i, p := range places {
		p.err, p.at = err, i
		if err == nil && b.agreesOn(i) {
			p.batch = b
			b.agreed++
		}
	}
}

func fitsRequest(reply wire.ReserveBatchReply, q wire.ReserveBatchRequest) bool {
	fits := func(claim wire.StampClaim, asked record.NameStamp) bool {
		return claim.Name == asked.Name && claim.Stamp.Tie == asked.Stamp.Tie
	}
	shown := len(reply.Entries)
	if q.Barriers {
		shown = len(reply.Held)
	}
	return shown == len(q.Names) && slices.EqualFunc(reply.Claims, q.Names, fits)
}

func (b *batch) agreesOn(at int) bool {
	stamp := b.Answers[0].Body.Claims[at].Stamp
	differs := func(a quorum.Answer[wire.ReserveBatchReply]) bool { return a.Body.Claims[at].Stamp != stamp }
	return !slices.ContainsFunc(b.Answers, differs)
}

// promised returns the place's share of the answers, as if it had been reserved alone. They have no signatures.
func (p *batchPlace) promised() (Stamp, promised) {
	b := p.batch
	result := promised{Config: b.Config, Policy: b.Policy, Floor: b.Floor}
	for _, a := range b.Answers {
		claim := a.Body.Claims[p.at]
		claim.Seen = claim.Seen.At(a.Body.Time)
		reply := wire.ReserveReply{Counter: claim.Stamp.Counter, Seen: claim.Seen}
		if b.barriers {
			reply.Held = a.Body.Held[p.at]
		} else {
			reply.Entry = a.Body.Entries[p.at]
		}
		result.Answers = append(result.Answers, quorum.Answer[wire.ReserveReply]{Seat: a.Seat, Body: reply})
	}
	return b.Answers[0].Body.Claims[p.at].Stamp, result
}

// signInBatch signs a draft, and gives the place its body unless that is too large for a batch.
func (c *Client) signInBatch(d *draft, p *batchPlace) error {
	stamp, result := p.promised()
	cert := certOf(result, stamp)
	if err := c.sign(d, cert); err != nil {
		return err
	}
	p.pledged = len(cert.ForPut(d.Record, c.family.config.Now()).Pledges) > 0
	d.epoch = result.Config.Epoch
	if len(d.body) <= wire.MaxBatched {
		p.body, p.endorsed = d.body, d.endorsedIn != 0
	}
	return nil
}

// sendInBatch is send for a record whose stamp a batch has reserved.
func (c *Client) sendInBatch(ctx context.Context, d *draft, p *batchPlace) (Stamp, error) {
	if err := c.signInBatch(d, p); err != nil {
		return Stamp{}, err
	}
	err := c.batcher.putting.join(ctx, p.batch, p, job[*batchPlace]{most: p.batch.agreed, wait: recordsWait, work: c.putBatch})
	if err != nil {
		return Stamp{}, err
	}
	if p.endorsed {
		d.body, d.endorsedIn = p.body, d.epoch
	}
	d.reached = p.body != nil && !p.lacked
	if errors.Is(p.err, ErrNoQuorum) {
		return Stamp{}, p.err
	}
	if p.stored != nil {
		return p.stored.Policy, c.noteStored(ctx, d, p.stored.Config, p.stored.Floor)
	}
	if err := c.batcher.alone.Acquire(ctx, 1); err != nil {
		return Stamp{}, err
	}
	defer c.batcher.alone.Release(1)
	return c.send(ctx, d, wire.Cert{})
}

// request is that of the batch's put, still without bodies.
func (b *batch) request() wire.PutBatchRequest {
	q := wire.PutBatchRequest{Bucket: b.bucket, Epoch: b.Config.Epoch, Claims: b.Answers[0].Body.Claims, Secures: true}
	q.Pledges, q.Bodies = map[uint8]wire.BatchPledge{}, make([][]byte, len(q.Claims))
	for _, a := range b.Answers[:b.Config.Majority()] { // a seat looks at no more
		q.Pledges[placeOf(b.Config, a.Seat)] = a.Body.Pledge(q.Claims)
	}
	return q
}

func (c *Client) putBatch(ctx context.Context, places []*batchPlace) {
	b := places[0].batch
	unendorsed := slices.DeleteFunc(slices.Clone(places), func(p *batchPlace) bool { return p.endorsed })
	if b.Config.Strict && len(unendorsed) > 0 {
		c.endorseBatch(ctx, unendorsed)
		if len(unendorsed) == len(places) && places[0].err != nil {
			return
		}
	}
	q := b.request()
	if !slices.ContainsFunc(places, func(p *batchPlace) bool { return p.pledged }) {
		q.Claims, q.Pledges = nil, nil
	}
	bytes := 0
	for _, p := range places {
		q.Bodies[p.at] = p.body
		bytes += len(p.body)
	}
	result, err := c.storeBatch(ctx, q, int64(min(bytes, batchBytes)))
	for _, p := range places {
		p.err = err
		// The round has checked that these seats together may acknowledge a write. Fewer of them might not.
		lacks := func(a quorum.Answer[[]bool]) bool { return !a.Body[p.at] }
		if err == nil && p.body != nil && !slices.ContainsFunc(result.Answers, lacks) {
			p.stored = &result
		}
		has := func(a quorum.Answer[[]bool]) bool { return a.Body[p.at] }
		p.lacked = result.Whole && !slices.ContainsFunc(result.Answers, has)
	}
}

func (c *Client) storeBatch(ctx context.Context, q wire.PutBatchRequest, bytes int64) (quorum.Result[[]bool], error) {
	if err := c.batcher.sending.Acquire(ctx, bytes); err != nil {
		return quorum.Result[[]bool]{}, err
	}
	defer c.batcher.sending.Release(bytes)
	return quorum.Round[wire.PutBatchRequest, []bool]{
		Method: wire.PutBatch, Write: true, Partition: q.Bucket.Partition(), Everyone: true, Parcel: true, Body: q,
		Valid: func(_ identity.Key, _ uint64, stored []bool) bool { return len(stored) == len(q.Bodies) },
		// Seats that take nothing may have no room. Only the other seats' answers then allow a plain refusal.
		Enough: unlessStraggling(func(answers []quorum.Answer[[]bool], _ int) bool {
			return slices.ContainsFunc(answers, func(a quorum.Answer[[]bool]) bool { return slices.Contains(a.Body, true) })
		}),
	}.Run(ctx, c.directory)
}
