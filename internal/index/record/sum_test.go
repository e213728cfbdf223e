package record_test

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/knownbug"
)

// rivalSets are two sets of stamps, which differ under each of their names.
type rivalSets struct{ a, b record.Sum }

func (r rivalSets) gap() record.Sum { return r.a.Sub(r.b) }

// A writer picks its stamps. Two pairs of sets whose digests are nearly as far apart combine into a much closer pair.
func TestAWriterCannotFindTwoSetsWithOneDigest(t *testing.T) {
	if knownbug.Open(t, "digest-collision", `have one digest`) {
		return
	}
	pairs := make([]rivalSets, 1<<18)
	for i := range uint64(len(pairs)) {
		var key record.Key
		binary.BigEndian.PutUint64(key.Name[8:], i)
		sumUnder := func(tie uint64) record.Sum { return record.SumOf(key, record.Stamp{Counter: 1, Tie: tie}) }
		pairs[i] = rivalSets{sumUnder(1), sumUnder(2)}
	}
	for len(pairs) > 1 {
		slices.SortFunc(pairs, func(x, y rivalSets) int {
			return cmp.Or(cmp.Compare(x.gap().Hi, y.gap().Hi), cmp.Compare(x.gap().Lo, y.gap().Lo))
		})
		if closest := pairs[0]; closest.a == closest.b {
			t.Fatalf("two sets that differ in %d names have one digest", closest.a.Count)
		}
		var closer []rivalSets
		for two := range slices.Chunk(pairs, 2) {
			closer = append(closer, rivalSets{two[1].a.Add(two[0].b), two[1].b.Add(two[0].a)})
		}
		pairs = closer
	}
}
