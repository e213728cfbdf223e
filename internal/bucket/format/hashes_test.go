package format

import (
	"testing"
)

func TestTrimmedHashesStillFitTheirBytes(t *testing.T) {
	data := make([]byte, 2*Stretch+PlainBlock+1)
	for i := 0; i < len(data); i += 1000 {
		data[i] = byte(i / 1000 % 251)
	}
	var whole Hasher
	whole.Add(data)
	part := Segment{Size: int64(len(data)), Digests: Digests{Hashes: whole.Blocks()}}
	for parts, wanted := range map[int]int{2: 18, 4: 3, 400: 1} {
		var d Detail
		for range parts {
			d.Segments = append(d.Segments, part)
		}
		d.Segments = Trimmed(d.Segments)
		at, hashes := part.Size, 0
		for h := range d.HashedIn(part.Size, 2*part.Size) {
			var again Hasher
			again.Add(data[h.Offset-part.Size : h.End-part.Size])
			if h.Offset != at || again.Sum() != h.Hash {
				t.Errorf("among %d parts, the hash of %d to %d does not fit", parts, h.Offset, h.End)
			}
			at, hashes = h.End, hashes+1
		}
		if at != 2*part.Size || hashes != wanted {
			t.Errorf("among %d parts, one has %d hashes, which end at %d", parts, hashes, at)
		}
	}
}

func BenchmarkHasher(b *testing.B) {
	data := make([]byte, PlainBlock)
	b.SetBytes(PlainBlock)
	for b.Loop() {
		var h Hasher
		for i := 0; i < len(data); i += 16 << 10 {
			h.Add(data[i : i+16<<10])
		}
		h.Sum()
	}
}
