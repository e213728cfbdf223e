package object

// Releases up to 0.4 signed no chunks, so any guest knows all that it takes to make other bytes for their objects.
// But the record is signed, and has the ETag. Nobody knows how to find other bytes with the MD5 of somebody else's.
// So the ETag vouches for such an object, though only once all of it has been read.

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"hash"
	"io"
	"slices"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
)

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

// etagClaim is what the ETag says of the whole object.
func (f *found) etagClaim() claim {
	id := sha256.Sum256(codec.Marshal([]any{f.Summary.MD5, f.Summary.Parts, f.Summary.Size, f.Detail.Segments}))
	return claim{id: id, end: f.Summary.Size, checking: f.checkingETag}
}
