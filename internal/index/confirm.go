package index

// A device answers for its own writes when laptops go on after a reboot without a seat that is away. See seat.Leap.

import (
	"context"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/index/acks"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

var errUnbelieved = errors.New("this device does not believe in that epoch")

// OpenAcks keeps the device's book of acknowledgements in a file. It must come after RecallMarks, and before any request.
// If it fails, requests still work so long as the file can be emptied.
func (c *Client) OpenAcks(path string) error {
	earlier := map[acks.Key]uint64{} // release 0.6 kept no book, but did note its last writes
	for id, marks := range c.family.allMarks() {
		for _, m := range marks {
			key := acks.Key{Successor: id, Partition: m.Key.Bucket.Partition()}
			earlier[key] = max(earlier[key], m.Stamp.Epoch())
		}
	}
	return c.family.book.Open(path, earlier)
}

// CloseAcks follows the last request.
func (c *Client) CloseAcks() error { return c.family.book.Close() }

// keepAcks has a new client of the family note its answers.
func (f *family) keepAcks(c *Client, id roster.Hash) {
	if c.member != nil {
		c.directory.KeepAcks(&f.book, id, f.era)
	}
}

func (f *family) era() int {
	era, _ := f.config.Roster.Current().Era(f.config.Member.Key())
	return era
}

// confirmLeaps implements wire.Confirm.
func (c *Client) confirmLeaps(ctx context.Context, from identity.Key, q wire.ConfirmRequest) (reply wire.ConfirmReply, err error) {
	f, view := c.family, c.roster.Current()
	isKnown := func(s roster.Successor) bool { return s.ID == q.Key.Successor }
	if q.Key.Partition >= record.Partitions || q.Key.Successor != (roster.Hash{}) && !slices.ContainsFunc(view.Successors(), isKnown) {
		return reply, errUnbelieved
	}
	reply = wire.ConfirmReply{Entry: f.book.Entry(q.Key), Era: f.era()}
	for _, device := range view.Gateways() {
		if device.Member == c.member.Key() {
			reply.Devices = append(reply.Devices, device.Key)
		}
	}
	if len(q.Chain) == 0 {
		return reply, nil
	}
	epoch, believed := c.For(q.Key.Successor).directory.Believe(ctx, q.Key.Partition, from, q.Chain)
	if !believed {
		return reply, errUnbelieved
	}
	reply.Entry, err = f.book.Confirm(q.Key, epoch)
	return reply, err
}

// disclaimGuests must come before a policy is sent that replaces an earlier one. Seats ask only the guests that the present
// policy names, so nobody would speak for the writes of one whom it shuts out.
func (c *Client) disclaimGuests(bucket Bucket, before, after []Grant, epoch uint64) error {
	isShutOut := func(g Grant) bool { return g.Write && !Allows(after, g.Member, true) }
	if !slices.ContainsFunc(before, isShutOut) {
		return nil
	}
	return c.family.book.Disclaim(c.directory.AcksKey(bucket.Partition()), epoch)
}
