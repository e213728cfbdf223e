package index

// An amendment repeats what a name holds, under a stamp that is lower than the one it has reserved. It must undo no
// write that is acknowledged, and no write that failed before it may replace it. Fence deals with the writes of the
// present epoch, and Supersede with those of earlier ones.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
)

var errSuperseded = fmt.Errorf("%w: the seats moved during the write, and a change of metadata may have overtaken it", ErrNoQuorum)

var errUnfenced = fmt.Errorf("%w: the seats moved during a change of metadata, and a write may have come back meanwhile", ErrNoQuorum)

// Fence implements Index.
func (c *Client) Fence(ctx context.Context, bucket Bucket, name Name, reserved Stamp) (Stamp, error) {
	result, err := c.promise(ctx, wire.ReserveRequest{Bucket: bucket, Name: name, Fence: true}, reserved)
	if err != nil {
		return Stamp{}, err
	}
	if result.Config.Epoch != reserved.Epoch() { // a former seat may have a write
		return Stamp{}, ErrOutranked
	}
	found, err := c.held(ctx, bucket, name, result)
	return found.Entry.Stamp, err
}

// ReserveBelow implements Index.
func (c *Client) ReserveBelow(ctx context.Context, bucket Bucket, name Name) (Reservation, error) {
	return c.reserve(ctx, wire.ReserveRequest{Bucket: bucket, Name: name, Below: true})
}

// Supersede implements Index. An amendment stores the notice and then reserves, whereas a write of an earlier epoch gets its
// new ticket and then reads the notice. So one of the two sees the other.
func (c *Client) Supersede(ctx context.Context, bucket Bucket, name Name, epoch uint64) error {
	for wait, began := time.Duration(0), time.Now(); time.Since(began) < quorum.Patience; {
		if err := c.giveNotice(ctx, bucket, name, epoch); !errors.Is(err, ErrOutranked) {
			return err
		}
		wait = closingWaits.Next(wait)
		wake.After(ctx, rand.N(wait))
	}
	return fmt.Errorf("%w: %s", ErrNoQuorum, ErrOutranked.Error())
}

func (c *Client) giveNotice(ctx context.Context, bucket Bucket, name Name, epoch uint64) error {
	if noticed, err := c.noticed(ctx, bucket, name); err != nil || noticed >= epoch {
		return err
	}
	reserved, err := c.Reserve(ctx, bucket, name.Notice())
	if err == nil {
		_, err = c.Put(ctx, bucket, Record{Entry: Entry{Name: name.Notice(), Stamp: reserved.Stamp, Deleted: true}}, reserved.Generation)
	}
	return err
}

// noticed returns an epoch after which no amendment of the name has superseded earlier writes.
func (c *Client) noticed(ctx context.Context, bucket Bucket, name Name) (uint64, error) {
	notice, _, err := c.read(ctx, bucket, name.Notice(), nil)
	return notice.Record.Entry.Stamp.Epoch(), err
}

// checkNotice fails a write that has come to a later epoch than its reservation's, if it may be superseded.
func (c *Client) checkNotice(ctx context.Context, bucket Bucket, name Name, reserved Stamp, epoch uint64) error {
	if name.Guarded() || reserved.Epoch() == 0 || epoch <= reserved.Epoch() { // the founding epoch reserves nothing
		return nil
	}
	noticed, err := c.noticed(ctx, bucket, name)
	if err == nil && noticed > reserved.Epoch() {
		return errSuperseded
	}
	return err
}

// checkAmendment fails one that must not be stored under the ticket, as a seat has since got a write that it would be
// lifted above. The seats that gave the ticket take no such write from now on.
func (c *Client) checkAmendment(stamp, reserved Stamp, ticket promised) error {
	source, amends := c.amended.Peek(reserved)
	switch returned := slices.ContainsFunc(ticket.Answers, func(a quorum.Answer[wire.ReserveReply]) bool {
		return a.Body.Entry.Stamp.Compare(source) > 0 && stamp.Passes(a.Body.Entry.Stamp)
	}); {
	case !amends || !returned:
		return nil
	case ticket.Config.Epoch == reserved.Epoch(): // so it has not been sent
		return ErrOutranked
	}
	return errUnfenced
}
