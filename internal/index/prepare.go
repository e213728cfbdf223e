package index

// A record is known before its blocks are stored, so its endorsement need not wait for them. The endorsers see only its
// outline, which has neither the contents nor the writer's signature. So no seat can make a prepared record take effect.

import (
	"context"
	"errors"
	"fmt"
	"reflect"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
)

var errNotAsPrepared = fmt.Errorf("%w: another record was prepared under its stamp", quorum.ErrRejected)

// preparation is a record that is being endorsed ahead of its Put.
type preparation struct {
	record     Record
	generation uint64
	done       chan struct{}
	draft      *draft // with err, set once it is done
	err        error
}

// Prepare implements Index.
func (c *Client) Prepare(ctx context.Context, bucket Bucket, r Record, generation uint64) {
	r.Lineage = record.Lineage{Write: r.Write}
	p := &preparation{record: r, generation: generation, done: make(chan struct{})}
	c.batcher.prepared.Add(r.Entry.Stamp, p)
	go func() {
		defer close(p.done)
		if p.draft, p.err = c.draft(ctx, bucket, r, generation); p.err == nil {
			p.err = c.endorseAhead(ctx, p.draft)
		}
	}()
}

func (c *Client) endorseAhead(ctx context.Context, d *draft) error {
	if p, batched := c.batcher.places.Peek(d.Entry.Stamp); batched {
		return c.endorseAheadInBatch(ctx, d, p)
	}
	cert, _ := c.certs.Peek(d.Entry.Stamp)
	if !cert.Strict {
		return nil
	}
	if err := c.sign(d, cert); err != nil {
		return err
	}
	return c.endorse(ctx, d, wire.PutRequest{Bucket: d.bucket, Cert: cert, Secures: !d.Lock.IsZero()})
}

func (c *Client) endorseAheadInBatch(ctx context.Context, d *draft, p *batchPlace) error {
	if !p.batch.Config.Strict {
		return nil
	}
	ahead := &batchPlace{name: p.name, batch: p.batch, at: p.at} // the round may outlast this call, so it has its own
	if err := c.signInBatch(d, ahead); err != nil || ahead.body == nil {
		return err
	}
	endorsing := job[*batchPlace]{most: p.batch.agreed, wait: preparedWait, work: c.endorseBatch}
	if err := c.batcher.endorsing.join(ctx, p.batch, ahead, endorsing); err != nil {
		return err
	}
	if ahead.endorsed {
		d.body, d.endorsedIn = ahead.body, p.batch.Config.Epoch
	}
	return ahead.err
}

// preparedDraft is draft, but goes on from where a preparation has got to. What that could not do is tried again by the
// put, unless it has already waited in vain for the seats.
func (c *Client) preparedDraft(ctx context.Context, bucket Bucket, r Record, generation uint64) (*draft, error) {
	p, prepared := c.batcher.prepared.Peek(r.Entry.Stamp)
	if !prepared {
		return c.draft(ctx, bucket, r, generation)
	}
	if p.generation != generation || !reflect.DeepEqual(p.record, r) {
		return nil, errNotAsPrepared
	}
	c.batcher.prepared.Remove(r.Entry.Stamp)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-p.done:
	}
	if p.err != nil && !errors.Is(p.err, ErrNoQuorum) {
		return c.draft(ctx, bucket, r, generation)
	}
	return p.draft, p.err
}
