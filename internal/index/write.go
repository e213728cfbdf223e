package index

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// ticketAttempts bounds the epochs that one Put follows.
const ticketAttempts = 8

type promised = quorum.Result[wire.ReserveReply]

// Reserve implements Index.
func (c *Client) Reserve(ctx context.Context, bucket Bucket, name Name) (Reservation, error) {
	return c.reserve(ctx, wire.ReserveRequest{Bucket: bucket, Name: name})
}

func (c *Client) reserve(ctx context.Context, q wire.ReserveRequest, ignored ...identity.Key) (Reservation, error) {
	stamp, prior, result, err := c.agree(ctx, q, ignored...)
	if err != nil {
		return Reservation{}, err
	}
	reservation := Reservation{Stamp: stamp, Policy: result.Policy, Generation: result.Config.Generation, Prior: prior}
	ticket := ticketOf(result, stamp)
	reservation.Promised = ticket.Earliest()
	for _, a := range result.Answers {
		if a.Body.Entry.Name == q.Name && !a.Body.Entry.Stamp.IsZero() {
			reservation.Held = append(reservation.Held, a.Body.Entry)
		}
	}
	if q.Name.Guarded() {
		// If the seats moved between the rounds, the stamp outranks nothing that the last epoch left on a former
		// seat, and a closing's floor would lie below the writes of this one.
		if stamp.Epoch() != result.Config.Epoch {
			return Reservation{}, ErrOutranked
		}
		reservation.Replaces, err = c.replaced(ctx, q.Bucket, q.Name, result)
		if holders := disownedAt(err); holders != nil {
			return c.reserve(ctx, q, append(ignored, holders...)...)
		} else if err != nil {
			return Reservation{}, err
		}
	}
	if !q.Below {
		c.tickets.Add(stamp, ticket)
	} else if len(reservation.Held) > 0 {
		c.amended.Add(stamp, slices.MaxFunc(reservation.Held, func(a, b Entry) int { return a.Stamp.Compare(b.Stamp) }).Stamp)
	}
	return reservation, nil
}

// agree has a majority promise one stamp. Seats differ if one has missed a write, or writers race, and are then
// asked for the highest. If most find that out of reach, the seats that named it count as silent in another try.
func (c *Client) agree(ctx context.Context, q wire.ReserveRequest, ignored ...identity.Key) (stamp, prior Stamp, result promised, err error) {
	for {
		stamp = Stamp{Tie: record.NewTie()}
		if result, err = c.promise(ctx, q, stamp, ignored...); err != nil {
			return stamp, prior, result, err
		}
		for _, a := range result.Answers {
			if stamp.Counter = max(stamp.Counter, a.Body.Counter); a.Body.Prior.Compare(prior) > 0 {
				prior = a.Body.Prior
			}
		}
		if len(ticketOf(result, stamp).Pledges) >= result.Config.Majority() {
			return stamp, prior, result, nil
		}
		first := result
		if result, err = c.promise(ctx, q, stamp, ignored...); !errors.Is(err, quorum.ErrRejected) {
			return stamp, prior, result, err
		}
		for _, a := range first.Answers {
			if a.Body.Counter == stamp.Counter {
				ignored = append(ignored, a.Seat)
			}
		}
		if len(first.Config.Seats)-len(ignored) < first.Config.Majority() {
			return stamp, prior, result, err
		}
	}
}

func (c *Client) promise(ctx context.Context, q wire.ReserveRequest, stamp Stamp, ignored ...identity.Key) (promised, error) {
	key := record.Key{Bucket: q.Bucket.ID(), Name: q.Name}
	q.Stamp, q.Countersigns = stamp, c.countersigner() != nil
	behind := false
	result, err := quorum.Round[wire.ReserveRequest, wire.ReserveReply]{
		Method: wire.Reserve, Write: true, Partition: key.Bucket.Partition(), Body: q, Everyone: q.Fence, Unanimous: q.Fence,
		Valid: func(seat identity.Key, epoch uint64, reply wire.ReserveReply) bool {
			if c.isBehind(reply.Eras) { // the seat is asked again, and the roster's news is on its way meanwhile
				behind = true
				return false
			}
			promise := wire.Promise{Epoch: epoch, Device: c.device, Key: key, Stamp: Stamp{Counter: reply.Counter, Tie: stamp.Tie}, Deletes: q.Deletes}
			promise.Successor = successor.Of(c.roster.Current()).ID
			promise.Seen = reply.Seen
			return !slices.Contains(ignored, seat) && (&reading{key: key}).shows(reply.Held) &&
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

// ticketOf takes no more pledges than a majority, which is as many as a seat looks at.
func ticketOf(result promised, stamp Stamp) wire.Ticket {
	t := wire.Ticket{Epoch: result.Config.Epoch, Pledges: map[uint8]wire.Pledge{}}
	for _, a := range result.Answers {
		if a.Body.Counter == stamp.Counter && len(t.Pledges) < result.Config.Majority() {
			place := uint8(slices.Index(result.Config.Keys(), a.Seat)) //nolint:gosec // seat.Wardens at most
			t.Pledges[place] = wire.Pledge{Seen: a.Body.Seen, Signature: a.Body.Signature}
		}
	}
	return t
}

// held returns the newest record that the seats held when they promised, once a majority has it.
func (c *Client) held(ctx context.Context, bucket Bucket, name Name, result promised) (Record, error) {
	r := &reading{key: record.Key{Bucket: bucket.ID(), Name: name}}
	read := quorum.Result[wire.GetReply]{Config: result.Config}
	for _, a := range result.Answers {
		r.take(a.Body.Held)
		read.Answers = append(read.Answers, quorum.Answer[wire.GetReply]{Seat: a.Seat, Body: a.Body.Held})
	}
	found, err := c.confirm(ctx, bucket, r, &read)
	if errors.Is(err, record.ErrNewer) {
		return found.Record, err
	}
	if holders := disownedAt(err); holders != nil {
		result.Answers = slices.DeleteFunc(slices.Clone(result.Answers), func(a quorum.Answer[wire.ReserveReply]) bool { return slices.Contains(holders, a.Seat) })
		if len(result.Answers) >= result.Config.Majority() {
			return c.held(ctx, bucket, name, result)
		}
		err = errors.Join(ErrOutranked, err)
	} else if err != nil && !errors.Is(err, ErrNoQuorum) && ctx.Err() == nil {
		err = ErrOutranked // most likely its holder has a newer one by now
	}
	return found.Record, err
}

// replaced is held, with the outcome on a closing worked in.
func (c *Client) replaced(ctx context.Context, bucket Bucket, name Name, result promised) (Record, error) {
	found, err := c.held(ctx, bucket, name, result)
	if err != nil {
		return Record{}, err
	}
	settled, err := c.settle(ctx, bucket, Lookup{Record: found, Generation: result.Config.Generation})
	if err == nil && settled.Record.Entry.Stamp != found.Entry.Stamp {
		err = ErrOutranked
	}
	return settled.Record, err
}

// Put implements Index.
func (c *Client) Put(ctx context.Context, bucket Bucket, r Record, generation uint64, clients ...*admit.Client) (Stamp, error) {
	return c.PutBelow(ctx, bucket, r, generation, r.Entry.Stamp, clients...)
}

// PutBelow implements Index.
func (c *Client) PutBelow(ctx context.Context, bucket Bucket, r Record, generation uint64, reserved Stamp, clients ...*admit.Client) (Stamp, error) {
	if c.member == nil {
		return Stamp{}, fmt.Errorf("%w: this device holds no member's key", ErrDenied)
	}
	permit, err := c.permit(ctx, bucket, r.Entry.Name)
	if err != nil {
		return Stamp{}, err
	}
	guarded := r.Entry.Name.Guarded() && !(r.Entry.Name == PolicyName && r.Entry.Deleted)
	unsigned := &draft{Record: r, bucket: bucket, generation: generation, permit: permit}
	result, err := c.send(ctx, unsigned, reserved, guarded, clients)
	if err == nil { // the seats may have got the record from each other, and so not have looked at its ticket
		err = c.checkNotice(ctx, bucket, r.Entry.Name, reserved, result.Config.Epoch)
	}
	if err != nil {
		if r.Closing != nil { // it may be stored all the same, and nobody would then propose its outcome
			c.abandoned.Add(closingOf{bucket, *r.Closing}, struct{}{})
		}
		return Stamp{}, err
	}
	c.mark(bucket, r.Entry, generation, result.Config)
	c.written.Add(fullName{bucket, r.Entry.Name}, struct{}{})
	if dead, err := c.isLeftover(ctx, bucket, r, result.Floor); err != nil {
		return Stamp{}, err
	} else if dead {
		return Stamp{}, c.tooLate(ctx, bucket, r.Entry)
	}
	return result.Policy, nil
}

// draft is a record on its way to the seats. It is signed once there is a ticket, from which it takes its provenance.
type draft struct {
	Record
	bucket     Bucket
	generation uint64
	permit     *record.Permit
	body       []byte // nil until it is signed
}

// sign makes the draft's body fit a ticket. If it can, it leaves one that may have been sent as it is. Otherwise seats
// may come to hold two bodies under the stamp. Those differ only in their provenance, and a reader can take either.
func (c *Client) sign(d *draft, ticket wire.Ticket) error {
	guarded := d.Entry.Name.Guarded()
	if d.body != nil && (guarded || ticket.Attests(d.Record, wire.Leeway/2)) {
		return nil
	}
	if !guarded {
		d.Record = ticket.Attest(d.Record, time.Now())
		d.By = record.TagOf(c.device)
	}
	item, err := record.SignOn(c.countersigner(), *c.member, d.bucket, d.Record, d.generation, d.permit)
	if err != nil {
		return err
	}
	c.remember(item)
	d.body = item.Body
	return nil
}

// send stores a record on a majority. To pass a fence it makes a new reservation, which shows that its client has waited
// until after the request that set the fence began. The record keeps its stamp.
func (c *Client) send(ctx context.Context, d *draft, reserved Stamp, guarded bool,
	clients []*admit.Client) (quorum.Result[wire.PutReply], error) {
	request := wire.PutRequest{Bucket: d.bucket}
	request.Ticket, _ = c.tickets.Peek(d.Entry.Stamp)
	c.tickets.Remove(d.Entry.Stamp)
	if reserved != d.Entry.Stamp {
		request.Reserved = reserved
	}
	for began := time.Now(); ; {
		result, err := c.follow(ctx, &request, d, reserved, guarded)
		switch {
		case err != nil || accepted(result.Answers) >= result.Config.Majority():
			return result, err
		case guarded:
			return result, ErrOutranked
		case time.Since(began) >= quorum.Patience:
			return result, fmt.Errorf("%w: changes of the object's metadata keep overtaking the write", ErrNoQuorum)
		}
		again := wire.ReserveRequest{Bucket: d.bucket, Name: d.Entry.Name, Below: reserved != d.Entry.Stamp}
		if request.Reserved, _, _, err = c.agree(ctx, again); err != nil {
			return result, err
		}
		if err := ctx.Err(); err != nil {
			return result, err
		}
		for _, client := range clients {
			if err := client.StillWaits(); err != nil {
				return result, err
			}
		}
	}
}

// follow sends a record under its ticket. When the seats have moved, it gets a new ticket for the same stamp:
// some seat may have the record already, and under a second stamp the write could take effect twice.
func (c *Client) follow(ctx context.Context, request *wire.PutRequest, d *draft, reserved Stamp, guarded bool) (result quorum.Result[wire.PutReply], err error) {
	for range ticketAttempts {
		if request.Ticket.Pledges == nil {
			if guarded {
				return result, ErrOutranked // the new epoch may have another record than the one that was read
			}
			again, err := c.promise(ctx, wire.ReserveRequest{Bucket: request.Bucket, Name: d.Entry.Name}, d.Entry.Stamp)
			if err != nil {
				return result, err
			}
			if err := c.checkAmendment(d.Entry.Stamp, reserved, again); err != nil {
				return result, err
			}
			request.Ticket = ticketOf(again, d.Entry.Stamp)
		}
		if err := c.checkNotice(ctx, request.Bucket, d.Entry.Name, reserved, request.Ticket.Epoch); err != nil {
			return result, err
		}
		if err := c.sign(d, request.Ticket); err != nil {
			return result, err
		}
		request.Body = d.body
		if result, err = c.store(ctx, *request); !errors.Is(err, quorum.ErrStale) {
			return result, err
		}
		request.Ticket = wire.Ticket{}
	}
	return result, fmt.Errorf("%w: %s", ErrNoQuorum, err.Error())
}

func (c *Client) store(ctx context.Context, request wire.PutRequest) (quorum.Result[wire.PutReply], error) {
	return quorum.Round[wire.PutRequest, wire.PutReply]{
		Method: wire.Put, Write: true, Partition: request.Bucket.Partition(), Everyone: true, Body: request,
		Enough: unlessStraggling(func(answers []quorum.Answer[wire.PutReply], majority int) bool {
			return accepted(answers) >= majority || len(answers)-accepted(answers) >= majority
		}),
	}.Run(ctx, c.directory)
}

// accepted counts the seats at which no fence, or for a guarded record no higher reservation, stood in its way, and that do not disown it.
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
