package format

// Whoever uploads can keep the secret that signs the chunks, and sign other bytes later. So from level.Fourth the record
// itself has hashes of the plaintext. They say nothing of how it is cut into blocks on the hosts, or where those lie.
//
// The hash of a MiB is its BLAKE3. That of a stretch is the BLAKE3 of its MiBs' hashes, and that of a segment the BLAKE3
// of its stretches'. A lone hash stands for itself. A segment lists one kind, and their number says which.

import (
	"iter"
	"slices"

	"github.com/zeebo/blake3"

	"keyroute.example/keyroute/mesh/identity"
)

// Digest is the hash that stands for some of an object's bytes.
type Digest [32]byte

// maxBlockHashes is the most MiBs of an object that each keep a hash of their own.
const maxBlockHashes = 64

const vouchPurpose = "keyroute forgotten signers v1"

// Hasher works out the hashes of some bytes. The zero value has had none.
type Hasher struct {
	blocks []Digest
	block  *blake3.Hasher
	filled int // bytes of that block
}

// Add takes the next bytes.
func (h *Hasher) Add(p []byte) {
	for rest := p; len(rest) > 0; {
		if h.filled == 0 {
			h.block = blake3.New()
		}
		n := min(len(rest), PlainBlock-h.filled)
		h.block.Write(rest[:n])
		if h.filled, rest = h.filled+n, rest[n:]; h.filled == PlainBlock {
			h.blocks, h.filled = append(h.blocks, Digest(h.block.Sum(nil))), 0
		}
	}
}

// Blocks has a hash for each MiB so far.
func (h *Hasher) Blocks() []Digest {
	if h.filled == 0 {
		return h.blocks
	}
	return append(slices.Clip(h.blocks), Digest(h.block.Sum(nil)))
}

// Stretches has a hash for each stretch so far.
func (h *Hasher) Stretches() []Digest { return fold(h.Blocks(), StretchBlocks) }

// Sum is the hash of a MiB, a stretch or a segment that has been written whole.
func (h *Hasher) Sum() Digest {
	stretches := h.Stretches()
	return fold(stretches, len(stretches))[0]
}

// fold makes one hash of every so many.
func fold(hashes []Digest, many int) (folded []Digest) {
	for group := range slices.Chunk(hashes, max(many, 1)) {
		if len(group) == 1 {
			folded = append(folded, group[0])
			continue
		}
		h := blake3.New()
		for _, hash := range group {
			h.Write(hash[:])
		}
		folded = append(folded, Digest(h.Sum(nil)))
	}
	return folded
}

// hashSpan is how many bytes each of the segment's hashes stands for, or zero if they do not fit it.
func (s Segment) hashSpan() int64 {
	for _, span := range []int64{PlainBlock, Stretch, s.Size} {
		if span > 0 && int64(len(s.Hashes)) == (s.Size+span-1)/span {
			return span
		}
	}
	return 0
}

// IsHashed reports whether the segment's hashes cover it.
func (s Segment) IsHashed() bool { return s.hashSpan() > 0 }

// stretchHashes returns the hashes that cover one stretch, if it has any of its own.
func (s Segment) stretchHashes(number int) []Digest {
	switch s.hashSpan() {
	case PlainBlock:
		return s.Hashes[number*StretchBlocks : min((number+1)*StretchBlocks, len(s.Hashes))]
	case Stretch:
		return s.Hashes[number : number+1]
	}
	return nil
}

// coarsen leaves an object's segments with no more hashes than a record should have.
func coarsen(segments []Segment) {
	count := func() (hashes int) {
		for _, s := range segments {
			hashes += len(s.Hashes)
		}
		return hashes
	}
	if count() <= maxBlockHashes {
		return
	}
	for i, s := range segments {
		if s.hashSpan() == PlainBlock {
			segments[i].Hashes = fold(s.Hashes, StretchBlocks)
		}
	}
	if count() <= maxStretches {
		return
	}
	for i, s := range segments {
		segments[i].Hashes = fold(s.Hashes, len(s.Hashes))
	}
}

// Hashed is the bytes of an object that one hash stands for.
type Hashed struct {
	Offset, End int64
	Hash        Digest
}

// HashedIn walks the hashes that a range of the object touches.
func (d Detail) HashedIn(offset, end int64) iter.Seq[Hashed] {
	return func(yield func(Hashed) bool) {
		start := int64(0) // of the segment
		for _, s := range d.Segments {
			span := s.hashSpan()
			for i := max(offset-start, 0) / max(span, 1); span > 0 && i < int64(len(s.Hashes)); i++ {
				h := Hashed{Offset: start + i*span, End: start + min((i+1)*span, s.Size), Hash: s.Hashes[i]}
				if h.Offset >= end || h.End > offset && !yield(h) {
					return
				}
			}
			start += s.Size
		}
	}
}

// Vouched adds the word of the bucket's owner that its own devices drew all of an object's signers, and so have forgotten
// their secrets. A guest's gateway then needs no hashes to read a range. An object of very many parts gives them up for
// that, as its record is nearly full.
func Vouched(owner identity.Secret, segments []Segment) []Segment {
	segments = slices.Clone(segments)
	if len(segments) > maxStretches {
		for i := range segments {
			segments[i].Hashes = nil
		}
	}
	segments[0].Vouch = owner.Sign(vouchPurpose, signersOf(segments))
	return segments
}

// IsVouchedBy checks what Vouched has added.
func IsVouchedBy(owner identity.Key, segments []Segment) bool {
	if len(segments) == 0 || segments[0].Vouch == (identity.Signature{}) {
		return false
	}
	return owner.Verify(vouchPurpose, signersOf(segments), segments[0].Vouch)
}

func signersOf(segments []Segment) []byte {
	h := blake3.New()
	for _, s := range segments {
		h.Write(s.Signer[:])
	}
	return h.Sum(nil)
}
