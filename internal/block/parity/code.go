package parity

import (
	"errors"
	"slices"

	"github.com/klauspost/reedsolomon"

	"keyroute.example/keyroute/internal/block"
)

var errNotItsParts = errors.New("these are not the stripe's blocks")

// coder is the stripe's code. It is part of the format, so it does not depend on how many rows are kept.
func (s Stripe) coder() (reedsolomon.Encoder, error) {
	return reedsolomon.New(len(s.Parts), MaxRows, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
}

// Encode works out the stripe's rows from its blocks, which are in the order of its parts.
func (s Stripe) Encode(blocks []block.Block) ([][]byte, error) {
	matches := func(part Part, b block.Block) bool { return b.Ref == part.Ref && len(b.Data) == int(part.Size) }
	if !slices.EqualFunc(s.Parts, blocks, matches) {
		return nil, errNotItsParts
	}
	coder, err := s.coder()
	if err != nil {
		return nil, err
	}
	shards := make([][]byte, len(s.Parts)+MaxRows)
	for i := range shards {
		if i < len(blocks) {
			shards[i] = s.shard(blocks[i])
		} else {
			shards[i] = make([]byte, s.RowSize())
		}
	}
	err = coder.Encode(shards)
	return shards[len(s.Parts):][:s.Rows], err
}

// shard is a block as the code sees it.
func (s Stripe) shard(b block.Block) []byte {
	shard := make([]byte, s.RowSize())
	copy(shard[:s.Longest()], b.Data)
	copy(shard[s.Longest():], b.Append(nil))
	return shard
}

// solve works out a range of one part, and returns it if it is authentic. shards has that same range of each part,
// and then of each of MaxRows rows. Those that are missing are nil.
//
// One false shard makes the result false, and nothing shows which it is. With one to spare, each is left out in turn.
func (s Stripe) solve(shards [][]byte, part int, authentic func([]byte) bool) []byte {
	coder, err := s.coder()
	if err != nil {
		return nil
	}
	required := make([]bool, len(shards))
	required[part] = true
	choices := [][][]byte{slices.Clone(shards)}
	for omit, shard := range shards {
		if shard != nil {
			choices = append(choices, slices.Replace(slices.Clone(shards), omit, omit+1, nil))
		}
	}
	for _, some := range choices {
		if coder.ReconstructSome(some, required) == nil && authentic(some[part]) {
			return some[part]
		}
	}
	return nil
}

// Rebuild works out a whole block, with the header that its writer signed, from the other parts and the rows that
// are among some blocks.
func (l Location) Rebuild(ref block.Ref, blocks map[block.Ref]block.Block) (block.Block, error) {
	s := l.Stripe
	shards := make([][]byte, len(s.Parts)+MaxRows)
	for i, part := range s.Parts {
		b, here := blocks[part.Ref]
		if here {
			shards[i] = s.shard(b)
		}
	}
	for row := range s.Rows {
		data := blocks[l.Row(row)].Data
		if len(data) == s.RowSize() {
			shards[len(s.Parts)+row] = data
		}
	}
	var b block.Block
	part := s.Index(ref)
	authentic := func(shard []byte) bool {
		header := shard[s.Longest():]
		_, tail := block.Rest([block.HeaderSize]byte(header))
		b.Data = shard[:s.Parts[part].Size]
		return b.UnmarshalBinary(header[:block.HeaderSize+tail]) == nil && b.Ref == ref && b.Verify() == nil
	}
	if s.solve(shards, part, authentic) == nil {
		return block.Block{}, block.ErrMissing
	}
	return b, nil
}
