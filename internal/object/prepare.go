package object

import (
	"context"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
)

// noteDestination takes the volume that the only block is first sent to.
func (u *writing) noteDestination(volume block.Volume) {
	select {
	case u.destination <- volume:
	default:
	}
}

// prepare has the record of an object of one block endorsed while that is on its way. It waits until the block has its turn
// on the line, as the version would otherwise be too old by the time it is stored. s is the segment, still without volumes.
func (u *writing) prepare(ctx context.Context, s format.Segment) {
	b := u.in
	if u.only == nil || u.slot == nil || u.upload != "" {
		return
	}
	select {
	case volume := <-u.destination:
		s.Volumes = format.RunsOf([]block.Volume{volume})
	case <-u.blocksEnded:
		return
	}
	c, err := u.change(s).withoutLock().fitted()
	if err != nil || !c.lock.IsZero() || u.slot.Age() > freshVersion {
		return
	}
	if id, err := b.writeOf(c); err == nil {
		b.Prepare(ctx, bucket.Write{Name: c.name, ID: id, Blind: true, Slot: c.slot, Edit: c.blindly})
	}
}

// change is the write of the record, once the body has ended and the segment has its volumes.
func (u *writing) change(s format.Segment) change {
	c := change{
		name: u.name, content: u.content, generation: u.generation, began: u.began, slot: u.slot, ahead: u.ahead,
		copies: u.copies,
	}
	c.content.Detail.Segments = u.digests.describe(u.in, s)
	return c
}
