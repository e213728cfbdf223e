package object

// An upload's chunks are signed with a secret that its writer should forget, but an altered program can keep that. So
// readers also hold the bytes against the record's hashes. See package format.
//
// A hash covers a MiB or more, so a range may need other bytes than its own. Those are read only if the signer is in
// doubt. A reader trusts its own devices, and the owner's.

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
)

// heldStretches bounds the reads that each keep a stretch in memory until it has matched its hash. The aws cli has ten
// ranges under way.
const heldStretches = 12

var errUnbound = bucket.Explain(errors.New("an altered program has stored this object so that its bytes can be changed later"))

func isUnhashed(s format.Segment) bool { return !s.IsHashed() }

// isBound reports whether no guest can change an object's bytes while its record stays as it is.
func (b *objects) isBound(segments []format.Segment) bool {
	segments = format.AsBound(b.ID.Owner, segments)
	return !slices.ContainsFunc(segments, isUnhashed) || format.IsVouchedBy(b.ID.Owner, segments)
}

// checkBound returns errUnbound if the bucket allows no object of these segments. One that demands hashes has had no
// honest upload without, so an object that lacks them must be the owner's, from another bucket.
func (b *objects) checkBound(ctx context.Context, segments []format.Segment) error {
	if b.isBound(segments) {
		return nil
	}
	demands, err := b.DemandsHashes(ctx)
	if demands {
		return errUnbound
	}
	return err
}

// drew reports whether this member's devices drew the signers of all the segments.
func (g *Gateway) drew(segments []format.Segment) bool {
	return !slices.ContainsFunc(segments, func(s format.Segment) bool { return s.IsUnsigned() || s.Mark != g.mark(s.Signer) })
}

// trustsSigners reports whether the chunks' signatures are enough, as nobody whom the reader doubts has drawn a signer.
func (f *found) trustsSigners() bool {
	return format.IsVouchedBy(f.in.ID.Owner, f.Detail.Segments) || f.in.g.drew(f.Detail.Segments)
}

// vouched adds the owner's word to an object's segments, if this member can give it. An object of one hashed block does
// without, as a range of it needs no other block.
func (b *objects) vouched(segments []format.Segment) []format.Segment {
	isSmall := len(segments) == 1 && segments[0].Size <= format.PlainBlock && segments[0].IsHashed()
	if len(segments) == 0 || isSmall || !b.StoresHashes() || !b.IsOwn() || !b.g.drew(segments) {
		return segments
	}
	return format.Vouched(b.g.secret, segments)
}

// writeHashed writes a range of an object whose segments have hashes or signers.
func (f *found) writeHashed(ctx context.Context, w io.Writer, offset, length int64) error {
	end := offset + length
	touched := slices.Collect(f.Detail.HashedIn(offset, end))
	if len(touched) == 0 || f.trustsSigners() {
		whole := slices.DeleteFunc(touched, func(h format.Hashed) bool { return h.Offset < offset || h.End > end })
		return f.writeBlocks(ctx, &hashCheck{to: w, at: offset, left: whole}, offset, length)
	}
	return f.writeDoubted(ctx, w, touched, offset, end)
}

// writeDoubted writes no byte under a hash before all of them have matched it. It keeps them in memory meanwhile. If they
// are too many, or not all in the range, it reads them twice.
func (f *found) writeDoubted(ctx context.Context, w io.Writer, touched []format.Hashed, offset, end int64) error {
	g, mostHeld := f.in.g, int64(format.PlainBlock)
	isCoarse := func(h format.Hashed) bool { return h.End-h.Offset > format.PlainBlock }
	if slices.ContainsFunc(touched, isCoarse) && g.stretches.TryAcquire(1) {
		defer g.stretches.Release(1)
		mostHeld = format.Stretch
	}
	needsProof := func(h format.Hashed) bool { return h.Offset < offset || h.End > end || h.End-h.Offset > mostHeld }
	for offset < end {
		if len(touched) > 0 && touched[0].Offset <= offset && needsProof(touched[0]) {
			until := min(touched[0].End, end)
			if err := f.writeProven(ctx, w, hashClaim(touched[0]), offset, until-offset); err != nil {
				return err
			}
			offset, touched = until, touched[1:]
			continue
		}
		held, until := touched, end
		if i := slices.IndexFunc(touched, needsProof); i >= 0 {
			held, until = touched[:i], touched[i].Offset
		}
		check := &hashCheck{to: w, at: offset, left: held, doubts: true}
		if err := f.writeBlocks(ctx, moving{check, g.Caller.Place}, offset, until-offset); err != nil {
			return err
		}
		offset, touched = until, touched[len(held):]
	}
	return nil
}

func hashClaim(h format.Hashed) claim {
	return claim{
		id: sha256.Sum256(codec.Marshal(h)), offset: h.Offset, end: h.End,
		checking: func(w io.Writer) io.Writer { return &hashCheck{to: w, at: h.Offset, left: []format.Hashed{h}} },
	}
}

// hashCheck passes a range on, but keeps back the last write under each hash unless the bytes match it. No write may
// span two blocks.
type hashCheck struct {
	to     io.Writer
	at     int64           // in the object
	left   []format.Hashed // that lie wholly in the rest of the range
	hasher format.Hasher   // of the first of those
	doubts bool            // which keeps back the earlier writes too
	held   [][]byte
}

func (c *hashCheck) Write(p []byte) (int, error) {
	begun := len(c.left) > 0 && c.at >= c.left[0].Offset
	c.at += int64(len(p))
	if !begun {
		return c.to.Write(p)
	}
	h := c.left[0]
	c.hasher.Add(p)
	if c.at < h.End && c.doubts {
		c.held = append(c.held, slices.Clone(p))
		return len(p), nil
	}
	if c.at == h.End {
		if c.hasher.Sum() != h.Hash {
			return 0, errForged
		}
		c.left, c.hasher = c.left[1:], format.Hasher{}
	}
	for _, held := range c.held {
		if _, err := c.to.Write(held); err != nil {
			return 0, err
		}
	}
	c.held = nil
	return c.to.Write(p)
}
