package object_test

import (
	"bytes"
	"slices"
	"testing"
)

func TestOnlyAnObjectThatIsPlayedIsFetchedAhead(t *testing.T) {
	const block = 1 << 20
	data := random(1, 12*block)
	for name, tc := range map[string]struct {
		length int64
		starts []int64 // in lengths
		ahead  []uint32
	}{
		"played":           {block, []int64{0, 1, 2, 3}, []uint32{3, 4, 5}},
		"in uneven ranges": {700_000, []int64{0, 1, 2}, []uint32{2, 3}},
		"to its end":       {block, []int64{8, 9, 10, 11}, []uint32{11}},
		"with a jump":      {block, []int64{4, 5, 6, 7, 8, 0}, []uint32{1, 2, 7, 8, 9, 10}},
		"at random":        {block, []int64{5, 6, 2, 9, 0, 1, 7}, nil},
		"again and again":  {block, []int64{1, 1, 1, 1}, nil},
		"in tiny ranges":   {4096, []int64{0, 1, 2, 3}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			hosts, g, _ := pair(t)
			want(t, put(t, g, bucket, "film", data), nil)
			for _, start := range tc.starts {
				o, err := g.Stat(t.Context(), bucket, "film")
				want(t, err, nil)
				var out bytes.Buffer
				want(t, o.WriteRange(t.Context(), &out, start*tc.length, tc.length), nil)
				if !bytes.Equal(out.Bytes(), data[start*tc.length:][:tc.length]) {
					t.Fatal("wrong bytes")
				}
			}
			if got := hosts.Prefetched(); !slices.Equal(got, tc.ahead) {
				t.Fatalf("fetched blocks %v ahead, want %v", got, tc.ahead)
			}
		})
	}
}
