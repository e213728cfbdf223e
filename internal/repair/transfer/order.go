package transfer

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// StoreWidth is how many of an order's blocks are stored at once.
	StoreWidth = 8
	// After refusing a block, a host asks its source for only one of that writer's in each refusalPause,
	// until it takes one. It remembers maxRefusals of them, which is few enough for one request.
	refusalPause, maxRefusals = time.Minute, 64
)

type refusal struct{ source, writer identity.Key }

// carryOut pulls and stores an order's blocks, and tells the queue.
func (r *Replicator) carryOut(ctx context.Context, o *queue.Order, work Work) {
	began := time.Now()
	reply, outcome := r.pull(ctx, o)
	took := time.Since(began)
	result := queue.Result{Outcome: outcome, Fates: make([]queue.Fate, len(o.Wants))}
	var storing errgroup.Group
	storing.SetLimit(StoreWidth)
	for i, w := range o.Wants {
		storing.Go(func() error {
			result.Fates[i] = r.receive(ctx, o, w, work, reply)
			return nil
		})
	}
	_ = storing.Wait() // none fails
	r.change(func(now time.Time) { r.queue.Ended(now, o, took, result) })
}

// receive stores one block of a reply.
func (r *Replicator) receive(ctx context.Context, o *queue.Order, w *queue.Want, work Work, reply Reply) queue.Fate {
	at := slices.IndexFunc(reply.Blocks, func(p Parcel) bool { return p.Header.Ref == w.Ref })
	if at < 0 {
		// The source's word counts only if this host has really refused a block of its.
		if slices.Contains(reply.Withheld, w.ID) && len(r.refusedFrom(o)) > 0 {
			return work.refuse()
		}
		return queue.Missing
	}
	b := block.Block{Header: reply.Blocks[at].Header, Data: reply.Blocks[at].Data}
	err := r.Disk.Use(ctx, o.Rank, func() error { return work.Store(ctx, o.Source, b) })
	switch {
	case errors.Is(err, block.ErrFull) || errors.Is(err, block.ErrRetiring):
		fate := work.refuse()
		if fate == queue.Excess {
			r.refusals.Add(refusal{o.Source, b.Writer}, time.Now())
		}
		return fate
	case err != nil || b.Generation < w.Generation:
		return queue.Missing
	}
	if o.Key.Kind.Required() {
		r.refusals.Remove(refusal{o.Source, b.Writer})
	}
	return queue.Arrived
}

func (w Work) refuse() queue.Fate {
	if w.Refused != nil && w.Refused() {
		return queue.Excess
	}
	return queue.NoRoom
}

// refusedFrom lists the refusals that bear on an order. Only required copies count towards a quota.
func (r *Replicator) refusedFrom(o *queue.Order) []refusal {
	if !o.Key.Kind.Required() {
		return nil
	}
	return slices.DeleteFunc(r.refusals.Keys(), func(which refusal) bool { return which.source != o.Source })
}

// rations says how many blocks an order's source may send, of each writer whose latest was refused.
func (r *Replicator) rations(o *queue.Order) map[identity.Key]uint8 {
	r.mu.Lock()
	defer r.mu.Unlock()
	rations := map[identity.Key]uint8{}
	for _, which := range r.refusedFrom(o) {
		rations[which.writer] = 0
		at, _ := r.refusals.Peek(which)
		if time.Since(at) >= refusalPause {
			rations[which.writer] = 1
			r.refusals.Add(which, time.Now())
		}
	}
	return rations
}
