package index

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh/identity"
)

// certAttempts bounds the epochs that one Put follows.
const certAttempts = 8

type promised = quorum.Result[wire.ReserveReply]

// Reserve implements Index.
func (c *Client) Reserve(ctx context.Context, bucket Bucket, name Name) (Reservation, error) {
	if err := c.lanes.awaitResumed(ctx, fullName{bucket, name}); err != nil {
		return Reservation{}, err
	}
	wait := c.batchWait(bucket, name)
	if wait > 0 {
		return c.reserveTogether(ctx, bucket, name, wait)
	}
	return c.reserveAlone(ctx, bucket, name)
}

func (c *Client) reserveAlone(ctx context.Context, bucket Bucket, name Name) (Reservation, error) {
	stamp, result, err := c.agree(ctx, wire.ReserveRequest{Bucket: bucket, Name: name})
	if err != nil {
		return Reservation{}, err
	}
	c.certs.Add(stamp, certOf(result, stamp))
	return c.reservationOf(name, stamp, result), nil
}

func (c *Client) reservationOf(name Name, stamp Stamp, result promised) Reservation {
	reservation := Reservation{Stamp: stamp, Write: WriteID(stamp.Tie), Policy: result.Policy}
	reservation.Generation = result.Config.Generation
	cert := certOf(result, stamp)
	length := c.roster.Current().Generation()
	reservation.Promised = cert.Earliest()
	reservation.Slowest = cert.Slowest(result.Config, length)
	reservation.Uptime = cert.Uptime(result.Config, length)
	reservation.Taken = time.UnixMilli(cert.Attest(Record{}, c.family.config.Now()).Taken)
	for _, a := range result.Answers {
		if a.Body.Entry.Name == name && !a.Body.Entry.Stamp.IsZero() {
			reservation.Held = append(reservation.Held, a.Body.Entry)
		}
	}
	return reservation
}

// agree has a majority promise one stamp. Seats differ if one has missed a write, or writers race, and are then
// asked for the highest. If most find that out of reach, the seats that named it count as silent in another try.
func (c *Client) agree(ctx context.Context, q wire.ReserveRequest, ignored ...identity.Key) (stamp Stamp, result promised, err error) {
	for {
		stamp = Stamp{Tie: record.NewTie()}
		if result, err = c.promise(ctx, q, stamp, ignored...); err != nil {
			return stamp, result, err
		}
		for _, a := range result.Answers {
			stamp.Counter = max(stamp.Counter, a.Body.Counter)
		}
		if promisers(result, stamp) >= result.Quorum() {
			return stamp, result, nil
		}
		first := result
		if result, err = c.promise(ctx, q, stamp, ignored...); !errors.Is(err, quorum.ErrRejected) {
			return stamp, result, err
		}
		for _, a := range first.Answers {
			if a.Body.Counter == stamp.Counter {
				ignored = append(ignored, a.Seat)
			}
		}
		if len(first.Config.Seats)-len(ignored) < first.Quorum() {
			return stamp, result, err
		}
	}
}

// promisers counts the seats that have promised the stamp.
func promisers(result promised, stamp Stamp) (seats int) {
	for _, a := range result.Answers {
		if a.Body.Counter == stamp.Counter {
			seats++
		}
	}
	return seats
}

// promise has a majority promise a stamp, and waits for its turn if the seats have a queue.
func (c *Client) promise(ctx context.Context, q wire.ReserveRequest, stamp Stamp, ignored ...identity.Key) (promised, error) {
	for began := time.Now(); time.Since(began) < updatePatience; {
		result, err := c.askPromise(ctx, q, stamp, ignored...)
		result.Answers = withoutQueued(result.Answers)
		if err != nil || len(result.Answers) >= result.Quorum() {
			return result, err
		}
	}
	return promised{}, errContended
}

func withoutQueued(answers []quorum.Answer[wire.ReserveReply]) []quorum.Answer[wire.ReserveReply] {
	return slices.DeleteFunc(slices.Clone(answers), func(a quorum.Answer[wire.ReserveReply]) bool { return a.Body.Queued })
}

func (c *Client) askPromise(ctx context.Context, q wire.ReserveRequest, stamp Stamp, ignored ...identity.Key) (promised, error) {
	key := record.Key{Bucket: q.Bucket.ID(), Name: q.Name}
	q.Stamp, q.Countersigns = stamp, c.countersigner() != nil
	behind, held := false, &reading{view: c.roster.Current(), key: key}
	result, err := quorum.Round[wire.ReserveRequest, wire.ReserveReply]{
		Method: wire.Reserve, Write: true, Partition: key.Bucket.Partition(), Body: q,
		Enough: unlessStraggling(func(answers []quorum.Answer[wire.ReserveReply], majority int) bool {
			return q.Began == 0 || tracesAgree(withoutQueued(answers), majority)
		}),
		Valid: func(seat identity.Key, epoch uint64, reply wire.ReserveReply) bool {
			if reply.Queued {
				return q.Began != 0
			}
			if c.isBehind(reply.Eras) { // the seat is asked again, and the roster's news is on its way meanwhile
				behind = true
				return false
			}
			promise := wire.Promise{Epoch: epoch, Device: c.device, Key: key, Stamp: Stamp{Counter: reply.Counter, Tie: stamp.Tie}, Deletes: q.Deletes}
			promise.Successor = successor.Of(c.roster.Current()).ID
			promise.Seen = reply.Seen
			return !slices.Contains(ignored, seat) && held.shows(reply.Held) &&
				(stamp.Counter == 0 || reply.Counter == stamp.Counter) && promise.SignedBy(seat, reply.Signature)
		},
	}.Run(ctx, c.directory)
	if behind && errors.Is(err, ErrNoQuorum) {
		err = fmt.Errorf("%w; some say that a member's keys have changed, which this device has not yet heard", err)
	}
	return result, err
}

// countersigner is this device if a revoked one has its member's key, and otherwise nil. Hosts then need not doubt its records.
func (c *Client) countersigner() *identity.Secret {
	if c.member == nil || !c.roster.Current().Exposed(c.member.Key()) {
		return nil
	}
	return c.secret
}

// isBehind reports whether a seat knows of a revocation that this device does not. What it sealed, the revoked one could open.
func (c *Client) isBehind(eras map[identity.Key]int) bool {
	view := c.roster.Current()
	for member, theirs := range eras {
		if ours, _ := view.Era(member); ours < theirs {
			return true
		}
	}
	return false
}

// certOf takes no more pledges than a majority, which is as many as a seat looks at.
func certOf(result promised, stamp Stamp) wire.Cert {
	t := wire.Cert{Epoch: result.Config.Epoch, Strict: result.Config.Strict, Pledges: map[uint8]wire.Pledge{}}
	for _, a := range result.Answers {
		if a.Body.Counter == stamp.Counter && len(t.Pledges) < result.Config.Majority() {
			t.Pledges[placeOf(result.Config, a.Seat)] = wire.Pledge{Seen: a.Body.Seen, Signature: a.Body.Signature}
		}
	}
	return t
}

func placeOf(epoch seat.Config, key identity.Key) uint8 {
	return uint8(slices.Index(epoch.Keys(), key)) //nolint:gosec // seat.MostSeats at most
}

// Put implements Index.
func (c *Client) Put(ctx context.Context, bucket Bucket, r Record, generation uint64) (Result, error) {
	r.Lineage = record.Lineage{Write: r.Write}
	d, err := c.preparedDraft(ctx, bucket, r, generation)
	if err != nil {
		return Result{Outcome: Refused}, err
	}
	if place, batched := c.batcher.places.Peek(r.Entry.Stamp); batched {
		c.batcher.places.Remove(r.Entry.Stamp)
		_, err = c.sendInBatch(ctx, d, place)
	} else {
		cert, _ := c.certs.Peek(r.Entry.Stamp)
		c.certs.Remove(r.Entry.Stamp)
		_, err = c.send(ctx, d, cert)
	}
	return Result{Outcome: outcomeOf(err, d), Stamp: r.Entry.Stamp}, err
}

// draft is a record on its way to the seats. It is signed once there is a certificate, from which it takes its provenance.
type draft struct {
	Record
	bucket     Bucket
	generation uint64
	permit     *record.Permit
	body       []byte // nil until it is signed
	epoch      uint64 // the last in which it may have been stored
	endorsedIn uint64 // the epoch of the body's endorsement, or zero
	reached    bool   // some seat may have stored it

	attempt *wire.Attempt  // only of a conditional record that went alone
	earlier []wire.Attempt // see wire.PutRequest
}

func (d *draft) item() record.Item {
	return record.Item{Key: record.Key{Bucket: d.bucket.ID(), Name: d.Entry.Name}, Stamp: d.Entry.Stamp, Body: d.body}
}

func (c *Client) draft(ctx context.Context, bucket Bucket, r Record, generation uint64) (*draft, error) {
	if c.member == nil {
		return nil, fmt.Errorf("%w: this device holds no member's key", ErrDenied)
	}
	permit, err := c.permit(ctx, bucket, r.Entry.Name)
	return &draft{Record: r, bucket: bucket, generation: generation, permit: permit}, err
}

// sign makes the draft's body fit a certificate. If it can, it leaves one that may have been sent as it is. Otherwise seats
// may come to hold two bodies under the stamp. Those differ only in their provenance, and a reader can take either.
func (c *Client) sign(d *draft, cert wire.Cert) error {
	guarded := d.Entry.Name.Guarded()
	if d.body != nil && (guarded || cert.Attests(d.Record, wire.Leeway/2)) {
		return nil
	}
	if !guarded {
		d.Record = cert.Attest(d.Record, c.family.config.Now())
		d.By, d.Dissent = record.TagOf(c.device), c.dissent(d.Taken)
	}
	item, err := record.SignOn(c.countersigner(), *c.member, d.bucket, d.Record, d.generation, d.permit)
	if err != nil {
		return err
	}
	c.remember(item)
	d.body, d.endorsedIn = item.Body, 0
	return nil
}

// dissent is that of a record which is signed now. See record.Provenance.
func (c *Client) dissent(taken int64) int64 {
	dissent := c.family.config.Now().Sub(time.UnixMilli(taken))
	if dissent.Abs() < record.UsualSkew || c.roster.Current().Level() < level.Fourth {
		return 0
	}
	return dissent.Milliseconds()
}

// send stores a record on a majority, and returns the stamp of the policy.
func (c *Client) send(ctx context.Context, d *draft, cert wire.Cert) (Stamp, error) {
	result, err := c.follow(ctx, d, cert)
	if err == nil && accepted(result.Answers) < result.Quorum() {
		err = &Barred{sent: d}
	}
	if err != nil {
		if d.Closing != nil { // it may be stored all the same, and nobody would then propose its outcome
			c.abandoned.Add(closingOf{d.bucket, *d.Closing}, struct{}{})
		}
		return Stamp{}, err
	}
	return result.Policy, c.noteStored(ctx, d, result.Config, result.Floor)
}

// noteStored takes a record that a majority has. floor is the highest that they named.
func (c *Client) noteStored(ctx context.Context, d *draft, epoch seat.Config, floor uint64) error {
	c.mark(d.bucket, d.Entry, d.generation, epoch)
	c.noteLastWrite(record.Key{Bucket: d.bucket.ID(), Name: d.Entry.Name})
	c.written.Add(fullName{d.bucket, d.Entry.Name}, struct{}{})
	return c.checkInTime(ctx, d.bucket, d.Record, floor)
}

// follow sends a record under its certificate. When the seats have moved, a plain record gets a new certificate for the same stamp:
// some seat may have it already, and under a second stamp the write could take effect twice.
func (c *Client) follow(ctx context.Context, d *draft, cert wire.Cert) (result quorum.Result[wire.PutReply], err error) {
	for range certAttempts {
		if cert.Pledges == nil {
			if d.Exact || d.Entry.Name.Guarded() {
				return result, ErrOutranked // the new epoch may have another record than the one that was read
			}
			again, err := c.promise(ctx, wire.ReserveRequest{Bucket: d.bucket, Name: d.Entry.Name}, d.Entry.Stamp)
			if err != nil {
				return result, err
			}
			if !d.Under.IsZero() && again.Policy.Compare(d.Under) > 0 {
				return result, &Barred{sent: d}
			}
			cert = certOf(again, d.Entry.Stamp)
		}
		if err := c.sign(d, cert); err != nil {
			return result, err
		}
		d.epoch = cert.Epoch
		request := wire.PutRequest{Bucket: d.bucket, Cert: cert, Earlier: d.earlier, Secures: !d.Lock.IsZero()}
		if err = c.endorse(ctx, d, request); err == nil {
			request.Body, request.Cert = d.body, cert.ForPut(d.Record, c.family.config.Now())
			result, err = c.store(ctx, request)
			d.reached = d.reached || !result.Whole || len(result.Answers) > 0
		}
		if !errors.Is(err, quorum.ErrStale) {
			return result, err
		}
		cert = wire.Cert{}
	}
	return result, fmt.Errorf("%w: %s", ErrNoQuorum, err.Error())
}

// store runs the last round.
func (c *Client) store(ctx context.Context, request wire.PutRequest) (quorum.Result[wire.PutReply], error) {
	return quorum.Round[wire.PutRequest, wire.PutReply]{
		Method: wire.Put, Partition: request.Bucket.Partition(), Body: request,
		Write: true, Everyone: true, Parcel: true,
		Enough: unlessStraggling(func(answers []quorum.Answer[wire.PutReply], majority int) bool {
			return accepted(answers) >= majority || len(answers)-accepted(answers) >= majority
		}),
	}.Run(ctx, c.directory)
}

// accepted counts the seats at which no barrier stood in its way, and that do not disown it.
func accepted(answers []quorum.Answer[wire.PutReply]) int {
	return len(slices.DeleteFunc(slices.Clone(answers), func(a quorum.Answer[wire.PutReply]) bool { return a.Body.Outranked || a.Body.Disowned }))
}

// permit returns what this device must attach to a record, which is nothing in its own member's buckets.
func (c *Client) permit(ctx context.Context, bucket Bucket, name Name) (*record.Permit, error) {
	device, admitted := c.roster.Current().Device(c.device)
	if admitted && device.Member == bucket.Owner {
		return nil, nil
	}
	if !admitted || name == PolicyName {
		return nil, ErrDenied
	}
	for _, fetched := range []bool{false, true} {
		if fetched {
			if _, _, err := c.read(ctx, bucket, PolicyName, nil); err != nil {
				return nil, err
			}
		}
		for _, under := range []Name{name, PolicyName} {
			if permit, ok := c.permits.Get(record.Key{Bucket: bucket.ID(), Name: under}); ok {
				return &permit, nil
			}
		}
	}
	return nil, ErrDenied
}

// keepPermit saves a guest's first write the round that would fetch the policy again.
func (c *Client) keepPermit(bucket BucketID, policy record.Signed) {
	keep := func(permits []record.Permit, under Name) bool {
		i := slices.IndexFunc(permits, func(p record.Permit) bool { return c.member != nil && p.Covers(c.member.Key()) })
		if i >= 0 {
			c.permits.Add(record.Key{Bucket: bucket, Name: under}, permits[i])
		}
		return i >= 0
	}
	if closing := policy.Record.Closing; !keep(policy.Issued, PolicyName) && closing != nil {
		keep(policy.Readers, closing.OutcomeName())
	}
}
