package object

import (
	"context"
	"errors"
	"io"
	"iter"
	"sync"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// readAhead keeps several holders' uplinks busy while the next blocks are being asked for.
	readAhead = 10
	// A range of over streamed bytes is a player's or a browser's, which can use its first bytes.
	streamed = 8 * format.PlainBlock
	// Its first leastOpening bytes go alone. That is under a block, so a range from near a block's start needs no sliver of the next.
	leastOpening = 1_000_000
)

var errPastEnd = errors.New("the object ends before the range does")

// piece is the part of a range that lies in one block, or in one band of a stripe.
type piece struct {
	read       block.Read
	cipher     seal.Content
	signer     identity.Key // zero if there is none, or only a listing has described the block
	firstChunk int64        // the number of the block's first chunk
	skip, keep int          // of the plaintext of the chunks read
}

// pieces cuts a range of this version into block reads.
func (f *found) pieces(offset, length int64) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		partition := f.in.ID.Partition()
		for _, s := range f.Detail.Segments {
			for length > 0 && offset < s.Size {
				p := pieceOf(s, partition, offset, length, f.in.g.down.band())
				if !yield(p) {
					return
				}
				offset, length = offset+int64(p.keep), length-int64(p.keep)
			}
			offset -= s.Size
		}
	}
}

// wholeReads has a read of each block or stripe of this version.
func (f *found) wholeReads() iter.Seq[block.Read] {
	return func(yield func(block.Read) bool) {
		for _, s := range f.Detail.Segments {
			for offset := int64(0); offset < s.Size; {
				p := pieceOf(s, f.in.ID.Partition(), offset, s.Size, format.Stretch)
				if offset += int64(p.keep); !yield(p.read) {
					return
				}
			}
		}
	}
}

// opening returns the lengths of the runs that make up a streamed range's first megabyte, and nothing for another range.
//
// The first bytes are fetched by themselves, so that they need not wait for their block. A band is slower to come than a
// block, so no run spans two blocks. Each ends with a chunk, or two reads would fetch that.
func opening(offset, length int64) (runs []int64) {
	if length <= streamed {
		return nil
	}
	chunk := offset - offset%seal.PlainChunk
	end := (offset + leastOpening + seal.PlainChunk - 1) / seal.PlainChunk * seal.PlainChunk
	end = max(end, offset-offset%format.PlainBlock+format.PlainBlock)
	for next := chunk + 2*seal.PlainChunk; offset < end; next = min(end, next-next%format.PlainBlock+format.PlainBlock) {
		runs, offset = append(runs, next-offset), next
	}
	return runs
}

// answerPieces is pieces, with those of any opening apart. With each it says whether that is the opening's last.
func (f *found) answerPieces(offset, length int64) iter.Seq2[piece, bool] {
	return func(yield func(piece, bool) bool) {
		runs, at := opening(offset, length), offset
		for i, run := range runs {
			end := at + run
			for p := range f.pieces(at, run) {
				if at += int64(p.keep); !yield(p, at == end && i == len(runs)-1) {
					return
				}
			}
		}
		for p := range f.pieces(at, offset+length-at) {
			if !yield(p, false) {
				return
			}
		}
	}
}

// pieceOf is the first piece of a range of a segment. If that is striped, it ends with a multiple of band at the latest.
func pieceOf(s format.Segment, partition uint16, offset, length, band int64) piece {
	seq, unit := uint32(offset/format.PlainBlock), int64(format.PlainBlock)
	id := block.ID{Partition: partition, Upload: s.Upload, Seq: seq}
	if s.Striped {
		number := seq / format.StretchBlocks
		id, seq, unit = block.StripeID(partition, s.Upload, number), number*format.StretchBlocks, format.Stretch
		length = min(length, band-offset%band)
	}
	size := int(min(s.Size-int64(seq)*format.PlainBlock, unit))
	from := int(offset % unit)
	keep := int(min(length, int64(size-from)))
	p := piece{signer: s.Signer, skip: from % seal.PlainChunk, keep: keep}
	p.cipher, p.firstChunk = s.Cipher(seq)
	p.read = block.Read{
		Block:     id,
		Volume:    s.Volume(seq),
		BlockSize: p.cipher.SealedSize(size),
		Unsigned:  s.IsUnsigned(),
	}
	p.read.Offset = from / seal.PlainChunk * p.read.ChunkSize()
	end := (from + keep + seal.PlainChunk - 1) / seal.PlainChunk * p.read.ChunkSize()
	p.read.Length = min(end, p.read.BlockSize) - p.read.Offset
	p.read.Verify = p.verify
	return p
}

// blocks is how many whole blocks' memory the piece takes.
func (p piece) blocks() int { return (p.read.Length + block.MaxSize - 1) / block.MaxSize }

func (p piece) verify(offset int, sealed []byte) error {
	err := p.cipher.Verify(p.chunkAt(offset), sealed)
	if err != nil || p.signer.IsZero() {
		return err
	}
	return seal.VerifySignatures(p.signer, sealed)
}

func (p piece) chunkAt(offset int) int64 { return p.firstChunk + int64(offset/p.read.ChunkSize()) }

// fetched is a piece and its chunks. They stay sealed until their turn, as the cache holds the same bytes.
type fetched struct {
	piece
	sealed []byte
}

func (p piece) fetch(ctx context.Context, g *Gateway) (fetched, error) {
	p.read.Retried = g.Caller.Retry
	p.read.Place = g.Caller.Place
	sealed, err := g.Blocks.Read(ctx, p.read)
	return fetched{p, sealed}, bucket.Explain(err)
}

// writeTo checks the tags again as it decrypts. Signatures cost too much to be checked twice. No write spans two blocks
// of plaintext.
func (p fetched) writeTo(w io.Writer) error {
	whole := format.ChunksPerBlock * p.read.ChunkSize()
	offset, sealed, skip, left := p.read.Offset, p.sealed, p.skip, p.keep
	for left > 0 {
		n := min(len(sealed), whole-offset%whole)
		plain, err := p.cipher.Open(make([]byte, 0, n), p.chunkAt(offset), sealed[:n])
		if err != nil || len(plain) <= skip || n == len(sealed) && len(plain) < skip+left {
			return bucket.Explain(block.ErrMissing)
		}
		plain = plain[skip:min(len(plain), skip+left)]
		if _, err := w.Write(plain); err != nil {
			return err
		}
		offset, sealed, skip, left = offset+n, sealed[n:], 0, left-len(plain)
	}
	return nil
}

// writeRange writes bytes that this version's record vouches for: through its hashes, the chunks' signatures, or else
// its ETag.
func (f *found) writeRange(ctx context.Context, w io.Writer, offset, length int64) (err error) {
	offset = max(offset, 0)
	if length == 0 {
		return nil
	}
	f, needsETag, err := f.readable(ctx)
	if err != nil {
		return err
	}
	switch {
	case !needsETag:
		err = f.writeHashed(ctx, w, offset, length)
	case offset == 0 && length == f.Summary.Size:
		err = f.writeBlocks(ctx, f.checkingETag(w), offset, length)
	default:
		err = f.writeProven(ctx, w, f.etagClaim(), offset, length)
	}
	if errors.Is(err, errForged) { // the forged chunks open, so the cache has taken them
		f.in.g.Blocks.DropCache()
	}
	return err
}

// writeBlocks reads blocks that this version names and no others, so it cannot mix versions.
func (f *found) writeBlocks(ctx context.Context, w io.Writer, offset, length int64) error {
	g, left, sent := f.in.g, length, f.follow(max(offset, 0), length)
	reachable := sync.OnceValue(f.reachable(ctx, max(offset, 0), length))
	ahead := newWindow(ctx, g.spare, g.down, readAhead, 1, func(p fetched) error {
		if err := reachable(); err != nil {
			return err
		}
		left -= int64(p.keep)
		return p.writeTo(w)
	})
	defer ahead.close()
	begun := false // once a response has begun, waiting is better than cutting it off
	for p, endsOpening := range f.answerPieces(max(offset, 0), length) {
		weight := g.down.weigh(p.blocks())
		if err := ahead.reserve(weight); err != nil {
			return err
		}
		p.read.Patient, begun = begun, true
		ahead.start(weight, func(ctx context.Context) (fetched, error) {
			return f.early.fetch(ctx, p, g)
		})
		if endsOpening { // it has the lines to itself, as a player waits for it, and may want no more
			if err := ahead.finish(); err != nil {
				return err
			}
		}
	}
	if err := ahead.finish(); err != nil {
		return err
	}
	if left != 0 {
		return errPastEnd
	}
	sent()
	return nil
}
