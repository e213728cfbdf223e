// Package recordtest has what tests of digests share.
package recordtest

import (
	"cmp"
	"encoding/binary"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
)

// rivals are two sets of stamps, which differ under each of their names.
type rivals struct {
	gap         record.Sum // the first's checksum less the second's
	name        uint64     // if they have only one
	plus, minus *rivals    // otherwise; the sets of minus have changed places
}

// Colliding finds two different sets of stamps in a bucket that have one checksum, as any writer can in a second.
// Two pairs of sets whose checksums are nearly as far apart combine into a much closer pair.
func Colliding(bucket record.BucketID) (one, other []record.Item) {
	item := func(name uint64, tie uint64) record.Item {
		key := record.Key{Bucket: bucket}
		binary.LittleEndian.PutUint64(key.Name[:], name)
		return record.Item{Key: key, Stamp: record.Stamp{Counter: 1, Tie: tie}}
	}
	pairs := make([]*rivals, 1<<18)
	for i := range uint64(len(pairs)) {
		a, b := item(i+1, 1), item(i+1, 2)
		pairs[i] = &rivals{gap: record.ChecksumOf(a.Key, a.Stamp).Sub(record.ChecksumOf(b.Key, b.Stamp)), name: i + 1}
	}
	for {
		slices.SortFunc(pairs, func(x, y *rivals) int {
			return cmp.Or(cmp.Compare(x.gap.Hi, y.gap.Hi), cmp.Compare(x.gap.Lo, y.gap.Lo))
		})
		if pairs[0].gap == (record.Sum{}) {
			break
		}
		var closer []*rivals
		for two := range slices.Chunk(pairs, 2) {
			closer = append(closer, &rivals{gap: two[1].gap.Sub(two[0].gap), plus: two[1], minus: two[0]})
		}
		pairs = closer
	}
	var list func(r *rivals, first, second uint64)
	list = func(r *rivals, first, second uint64) {
		if r.plus == nil {
			one, other = append(one, item(r.name, first)), append(other, item(r.name, second))
			return
		}
		list(r.plus, first, second)
		list(r.minus, second, first)
	}
	list(pairs[0], 1, 2)
	return one, other
}
