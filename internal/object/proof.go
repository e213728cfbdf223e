package object

// A digest in a record vouches for its bytes only once all of them have been read. So before a gateway serves a part of
// them, it reads them all, and remembers a hash of each block.

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/bucket"
)

// rememberedProofs is enough for a restore that jumps among a backup's packs. A proof takes 48 bytes for each block.
const rememberedProofs = 1024

var errForged = bucket.Explain(errors.New("a laptop or a device has sent forged bytes for this object"))

// claim is some bytes of an object that one digest vouches for.
type claim struct {
	id          [32]byte // which no claim of other bytes or of another place has
	offset, end int64
	// checking passes those bytes on, but keeps back the last write unless they match.
	checking func(io.Writer) io.Writer
}

// proof describes the bytes of a claim, from a read that matched it. Clients fetch a large object in hundreds of
// ranges, and it spares all but the first of them that read.
type proof struct {
	turn chan struct{} // full while a request uses the rest
	// The read may outlast a client's patience, so the next request goes on with it.
	check io.Writer // nil until it has begun
	spans spans     // they count only once they reach the claim's end
	// Requests that waited for a read share its failure, or each would wait for the same laptops in its turn.
	outage atomic.Pointer[error]
}

// span is at most one block of a claim. It counts from the claim's offset.
type span struct {
	offset, end int64
	hash        [32]byte
}

// spans gains one for each write.
type spans []span

func (s *spans) end() int64 {
	if len(*s) == 0 {
		return 0
	}
	return (*s)[len(*s)-1].end
}

func (s *spans) Write(p []byte) (int, error) {
	offset := s.end()
	*s = append(*s, span{offset: offset, end: offset + int64(len(p)), hash: sha256.Sum256(p)})
	return len(p), nil
}

// provenSpans reads all the bytes of a claim, unless the gateway has lately done so.
func (f *found) provenSpans(ctx context.Context, c claim) (spans, error) {
	g, id := f.in.g, c.id
	p := &proof{turn: make(chan struct{}, 1)}
	known, isKnown, _ := g.proofs.PeekOrAdd(id, p)
	if isKnown {
		p = known
	}
	defer g.proofs.Add(id, p) // as the latest to be used
	earlier := p.outage.Load()
	for waiting := true; waiting; {
		select {
		case p.turn <- struct{}{}:
			waiting = false
		case <-time.After(time.Second):
			g.Caller.Place.Moved() // the request that has the turn fails if its read does not move
		case <-ctx.Done():
			return nil, bucket.Explain(ctx.Err())
		}
	}
	defer func() { <-p.turn }()
	if p.check == nil {
		p.check = c.checking(&p.spans)
	}
	done := c.offset + p.spans.end()
	if done == c.end {
		return p.spans, nil
	}
	if outage := p.outage.Load(); outage != earlier {
		return nil, *outage
	}
	err := f.writeBlocks(ctx, moving{p.check, g.Caller.Place}, done, c.end-done)
	if errors.Is(err, errForged) { // the true bytes may come next time
		p.check, p.spans = nil, nil
	}
	if err != nil && errors.Is(context.Cause(ctx), admit.ErrOverdue) {
		overdue := bucket.Explain(admit.ErrOverdue)
		p.outage.Store(&overdue)
	} else if errors.Is(err, ErrUnavailable) && ctx.Err() == nil { // a client that hangs up fails nobody else
		p.outage.Store(&err)
	}
	return p.spans, err
}

// moving counts each write as a request's progress.
type moving struct {
	io.Writer
	place *admit.Request
}

func (m moving) Write(p []byte) (int, error) {
	m.place.Moved()
	return m.Writer.Write(p)
}

// writeProven writes a range that lies within a claim.
func (f *found) writeProven(ctx context.Context, w io.Writer, c claim, offset, length int64) error {
	if offset+length > c.end {
		return errPastEnd
	}
	all, err := f.provenSpans(ctx, c)
	if err != nil {
		return err
	}
	offset -= c.offset
	end := offset + length
	needed := slices.DeleteFunc(slices.Clone(all), func(s span) bool { return s.end <= offset || s.offset >= end })
	if len(needed) == 0 {
		return nil
	}
	from, to := needed[0].offset, needed[len(needed)-1].end
	r, stop := piped(ctx, func(ctx context.Context, w io.Writer) error { return f.writeBlocks(ctx, w, c.offset+from, to-from) })
	defer stop()
	for _, s := range needed {
		data := make([]byte, s.end-s.offset)
		if _, err := io.ReadFull(r, data); err != nil {
			return err
		}
		if sha256.Sum256(data) != s.hash {
			return errForged
		}
		if _, err := w.Write(data[max(offset, s.offset)-s.offset : min(end, s.end)-s.offset]); err != nil {
			return err
		}
	}
	return nil
}
