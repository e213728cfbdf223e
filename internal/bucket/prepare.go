package bucket

import (
	"context"
	"reflect"
	"slices"

	"keyroute.example/keyroute/internal/index"
)

// prepared is a record that has been sealed ahead of its Commit.
type prepared struct {
	draft
	record index.Record
}

func (p *prepared) isOf(d draft, id index.WriteID) bool {
	return p.record.Write == id && p.generation == d.generation && reflect.DeepEqual(p.content, d.content)
}

// Prepare has the record of a blind write endorsed while its blocks are on their way. The write must have a Slot. It changes
// nothing, and leaves any error for the Commit to find. If the content turns out to be another, that takes a new stamp.
//
// A record that replaces a live one says until when clients may have fetched that. So it is not sealed early.
func (b *Bucket) Prepare(ctx context.Context, w Write) {
	c, s := &commit{Write: w, in: b}, w.Slot
	if slices.ContainsFunc(s.Held, func(held index.Entry) bool { return !held.Deleted }) || c.guardsOrder() {
		return
	}
	if edit, err := c.identify(ctx); err != nil || edit.Retried {
		return
	}
	d, err := c.edit(s, nil)
	if err != nil {
		return
	}
	record, err := c.sealBlindly(ctx, s, d)
	if err != nil {
		return
	}
	s.prepared = &prepared{d, record}
	b.Index().Prepare(ctx, b.ID, record, d.generation)
}
