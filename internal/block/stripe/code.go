package stripe

import (
	"maps"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"keyroute.example/keyroute/internal/block"
)

// The code is a Cauchy matrix over GF(256), and part of the storage format. A row of such a matrix does not depend on
// how many follow it, so coders of any number of rows agree.
var coders [block.MaxRows + 1]func() reedsolomon.Encoder

func init() {
	for rows := range coders {
		coders[rows] = sync.OnceValue(func() reedsolomon.Encoder {
			// It fails only for over 256 shards. The cache of inversions would grow with every new set of sleepers.
			coder, _ := reedsolomon.New(block.Slices, rows,
				reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
			return coder
		})
	}
}

// padded fills a shard up with zeros. It may return the shard itself.
func padded(shard []byte, size int) []byte {
	if len(shard) == size {
		return shard
	}
	return append(make([]byte, 0, size), shard...)[:size]
}

// Encode works out the first rows of some columns, given those columns of every slice.
func Encode(columns [][]byte, rows int) [][]byte {
	size, shards := len(columns[0]), make([][]byte, block.Slices+rows)
	copy(shards, columns)
	for i, shard := range shards {
		shards[i] = padded(shard, size)
	}
	_ = coders[rows]().Encode(shards) // it fails only for shards of unequal sizes
	return shards[block.Slices:]
}

// Decode works out the slices that are nil, from as many rows, by their numbers. All are the same columns. The slices
// that it returns end in zeros where they are shorter than the rows. It returns nil if there are too few rows.
func Decode(columns [block.Slices][]byte, rows map[int][]byte) [][]byte {
	if len(rows) == 0 {
		return nil
	}
	last := slices.Max(slices.Collect(maps.Keys(rows)))
	shards := make([][]byte, block.Slices+last+1)
	for number, row := range rows {
		shards[block.Slices+number] = row
	}
	for i, slice := range columns {
		if slice != nil {
			shards[i] = padded(slice, len(rows[last]))
		}
	}
	if coders[last+1]().ReconstructData(shards) != nil {
		return nil
	}
	return shards[:block.Slices]
}
