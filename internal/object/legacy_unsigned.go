package object

// Releases up to 0.4 signed no chunks, so any guest knows all that it takes to make other bytes for their objects.
// But the record is signed, and has the ETag. Nobody knows how to find other bytes with the MD5 of somebody else's.
// So the ETag vouches for such an object, though only once all of it has been read.

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
)

// rememberedProofs is enough for a restore that jumps among a backup's packs. A proof takes 48 bytes for each block.
const rememberedProofs = 1024

var errForged = bucket.Explain(errors.New("a laptop or a device has sent forged bytes for this object"))

func (f *found) isUnsigned() bool {
	return slices.ContainsFunc(f.Detail.Segments, format.Segment.IsUnsigned)
}

// etagCheck passes a whole object on, but keeps back the last write unless the bytes match the ETag.
// No write may span two segments.
type etagCheck struct {
	to      io.Writer
	summary format.Summary
	left    []format.Segment
	written int64     // of the first of those
	segment hash.Hash // of the same bytes
	parts   hash.Hash // of the MD5s of the segments before it
}

func (f *found) checkingETag(w io.Writer) io.Writer {
	return &etagCheck{to: w, summary: f.Summary, left: f.Detail.Segments, segment: md5.New(), parts: md5.New()}
}

func (c *etagCheck) Write(p []byte) (int, error) {
	c.segment.Write(p)
	c.written += int64(len(p))
	var sum []byte
	for len(c.left) > 0 && c.written == c.left[0].Size { // a last part may be empty
		sum = c.segment.Sum(nil)
		c.parts.Write(sum)
		c.segment.Reset()
		c.left, c.written = c.left[1:], 0
	}
	if c.summary.Parts > 0 {
		sum = c.parts.Sum(nil)
	}
	if len(c.left) == 0 && !bytes.Equal(sum, c.summary.MD5[:]) {
		return 0, errForged
	}
	return c.to.Write(p)
}

// proof describes an unsigned object, from a read that matched the ETag. Clients fetch a large object in hundreds of
// ranges, and it spares all but the first of them that read.
type proof struct {
	turn chan struct{} // full while a request uses the rest
	// The read may outlast a client's patience, so the next request goes on with it.
	check io.Writer // nil until it has begun
	spans spans     // they count only once they reach the object's end
	// Requests that waited for a read share its failure, or each would wait for the same laptops in its turn.
	outage atomic.Pointer[error]
}

// span is at most one block of an object.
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

// provenSpans reads the whole object, unless the gateway has lately done so.
func (f *found) provenSpans(ctx context.Context) (spans, error) {
	g := f.in.g
	id := sha256.Sum256(codec.Marshal([]any{f.Summary.MD5, f.Summary.Parts, f.Summary.Size, f.Detail.Segments}))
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
		p.check = f.checkingETag(&p.spans)
	}
	done := p.spans.end()
	if done == f.Summary.Size {
		return p.spans, nil
	}
	if outage := p.outage.Load(); outage != earlier {
		return nil, *outage
	}
	err := f.writeBlocks(ctx, moving{p.check, g.Caller.Place}, done, f.Summary.Size-done)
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

// writeProven writes a range of an unsigned object.
func (f *found) writeProven(ctx context.Context, w io.Writer, offset, length int64) error {
	if offset+length > f.Summary.Size {
		return errPastEnd
	}
	all, err := f.provenSpans(ctx)
	if err != nil {
		return err
	}
	end := offset + length
	needed := slices.DeleteFunc(slices.Clone(all), func(s span) bool { return s.end <= offset || s.offset >= end })
	if len(needed) == 0 {
		return nil
	}
	from, to := needed[0].offset, needed[len(needed)-1].end
	r, stop := piped(ctx, func(ctx context.Context, w io.Writer) error { return f.writeBlocks(ctx, w, from, to-from) })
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
