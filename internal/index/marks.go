package index

// Seats that lie, or whose disks have gone back in time, can name an old stamp. A quorum cannot always tell, but a device
// that has itself written or read a later one can.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// keptMarks take about 4 MB.
	keptMarks = 16384
	// markGenerations ends well before a name that has been deleted since can be without its tombstone.
	markGenerations = seat.TombstoneGenerations - 5
	// Lacks reads so many names of each kind, and so many at once.
	rereadNames, rereadAtOnce = 128, 16
)

// ErrWentBack is the ErrNoQuorum of a read that would otherwise have been stale.
var ErrWentBack = fmt.Errorf("%w: the laptops that answer lack a version that this device has written or read", ErrNoQuorum)

// mark is a stamp of one name that a majority has had.
type mark struct {
	stamp  Stamp
	owner  identity.Key
	passed uint64 // generations; no tombstone that can follow is dropped within markGenerations of this
}

// fullName is a record's.
type fullName struct {
	bucket Bucket
	name   Name
}

// mark notes a record that a majority of the epoch has. generation is the record's.
func (c *Client) mark(bucket Bucket, entry Entry, generation uint64, epoch seat.Config) {
	if !entry.Deleted {
		generation = epoch.Generation
	}
	if entry.Stamp.IsZero() {
		return
	}
	key := record.Key{Bucket: bucket.ID(), Name: entry.Name}
	now := mark{stamp: entry.Stamp, owner: bucket.Owner, passed: seat.Passed(generation)}
	before, _ := c.marks.Peek(key)
	c.marks.Add(key, now)
	c.isMarked[key.Bucket.Partition()].Store(true)
	if now != before {
		c.family.marked.Store(true)
	}
}

// noteLastWrite takes a name that has just been marked.
func (c *Client) noteLastWrite(key record.Key) {
	if m, marked := c.marks.Peek(key); marked {
		c.lastWrites.Add(key.Bucket.Partition(), m.stored(key))
		c.storeLastWrite(m.stored(key))
	}
}

// wentBack reports whether the answers lack a record that the seats must still have. It may have been dropped with
// its tombstone, or after its bucket was deleted.
func (c *Client) wentBack(ctx context.Context, bucket Bucket, name Name, m mark, result quorum.Result[wire.GetReply]) (bool, error) {
	if m.metBy(result.Answers) || m.passed+markGenerations <= seat.Passed(result.Config.Generation) {
		return false, nil
	}
	ended, err := c.isLeftover(ctx, bucket, Record{Entry: Entry{Name: name, Stamp: m.stamp}}, result.Floor)
	return !ended, err
}

func (m mark) metBy(answers []quorum.Answer[wire.GetReply]) bool {
	for _, a := range answers {
		if a.Body.Stamp.Compare(m.stamp) >= 0 {
			return true
		}
	}
	return false
}

// unmarkFormerMembers forgets the buckets that may be forfeited.
func (c *Client) unmarkFormerMembers(view roster.View) {
	for _, key := range c.marks.Keys() {
		if m, ok := c.marks.Peek(key); ok && !view.IsMember(m.owner) {
			c.marks.Remove(key)
		}
	}
	for _, m := range c.lastWrites.Values() {
		if !view.IsMember(m.Owner) {
			c.lastWrites.Remove(m.Key.Bucket.Partition())
		}
	}
	c.proofs.keepOwners(view.IsMember)
}

// Lacks reports whether the seats are found to lack a stamp that this device has written or read. It reads again the names
// that were last refused for that reason, and those last written, which a disk that goes back in time loses first.
// It reads each in the index that has the bucket now. One that the owner has left may be stuck for good.
func (c *Client) Lacks(ctx context.Context) bool {
	view := c.original().roster.Current()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rereadAtOnce)
	for id, in := range c.family.all() {
		for _, name := range slices.Concat(in.refused.Keys(), in.written.Keys()) {
			if roster.IndexOf(view, name.bucket.Owner, name.bucket.Partition()).ID == id {
				group.Go(func() error { return in.reread(ctx, name) })
			}
		}
	}
	return group.Wait() != nil
}

// reread fails only if the seats lack a stamp. Other failures show nothing.
func (c *Client) reread(ctx context.Context, name fullName) error {
	if ctx.Err() != nil {
		return nil
	}
	_, _, err := c.read(ctx, name.bucket, name.name, nil)
	if errors.Is(err, ErrWentBack) || errors.Is(err, quorum.ErrObjected) {
		return err
	} else if err == nil {
		c.refused.Remove(name)
	}
	return nil
}
