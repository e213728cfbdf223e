package stripe

import (
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
)

const (
	// ColumnSize is the bytes of a stripe that make one chunk of each slice.
	ColumnSize = block.Slices * block.ChunkSize
	// ManifestVolumes is how many volumes share a group's manifests. Their holders make the rows, and so many
	// uplinks keep up with a fast writer.
	ManifestVolumes = 8
)

// Stripe says where one is.
type Stripe struct {
	ID    block.ID // a block.StripeID
	Group placement.Group
	Size  int // sealed
}

// Of is the stripe that a read asks for.
func Of(read block.Read) Stripe {
	return Stripe{ID: read.Block, Group: placement.GroupOf(uint16(read.Volume)), Size: read.BlockSize}
}

// OfManifest is the stripe of a manifest or of a row, without its size.
func OfManifest(ref block.Ref) Stripe {
	group := (placement.GroupOf(uint16(ref.Volume)) + placement.Groups - 1) % placement.Groups
	return Stripe{ID: ref.ID.Stripe(), Group: group}
}

// Slices is how many the stripe has: fewer than 16 only if it has fewer chunks.
func (s Stripe) Slices() int { return min(block.Slices, (s.Size+block.ChunkSize-1)/block.ChunkSize) }

// Slice names one of them.
func (s Stripe) Slice(i int) block.Ref {
	return block.Ref{ID: s.ID.Slice(i), Volume: block.Volume(s.Group.Volume(i))}
}

// Manifest names the manifest. It lies in the next group, so that the loss of a volume never takes both a slice and the
// means to rebuild it.
func (s Stripe) Manifest() block.Ref {
	turn := (int(s.ID.Upload[0]) + int(s.ID.Position())) % ManifestVolumes
	return block.Ref{ID: s.ID.Manifest(), Volume: block.Volume(((s.Group + 1) % placement.Groups).Volume(turn))}
}

// Row names a row. Its bearer files it under the manifest's volume.
func (s Stripe) Row(number int) block.Ref {
	return block.Ref{ID: s.ID.Row(number), Volume: s.Manifest().Volume}
}

// SliceSize is the length of a slice.
func (s Stripe) SliceSize(i int) int { return InSlice(i, s.Size) }

// RowSize is the length of each row, and of the longest slice. The code takes the others to end in zeros.
func (s Stripe) RowSize() int { return s.SliceSize(0) }

// InSlice is how many of a stripe's first bytes a slice has.
func InSlice(slice, bytes int) int {
	inLastColumn := min(max(bytes%ColumnSize-slice*block.ChunkSize, 0), block.ChunkSize)
	return bytes/ColumnSize*block.ChunkSize + inLastColumn
}

// InStripe is where in the stripe a chunk lies that begins at an offset in a slice.
func InStripe(slice, offset int) int { return offset*block.Slices + slice*block.ChunkSize }

// Deal cuts a stripe into its slices. It comes as runs of whole chunks, but for the stripe's last.
func Deal(runs ...[]byte) [][]byte {
	var s Stripe
	for _, run := range runs {
		s.Size += len(run)
	}
	dealt := make([][]byte, s.Slices())
	for i := range dealt {
		dealt[i] = make([]byte, 0, s.SliceSize(i))
	}
	turn := 0
	for _, run := range runs {
		for ; len(run) > 0; turn = (turn + 1) % block.Slices {
			n := min(len(run), block.ChunkSize)
			dealt[turn], run = append(dealt[turn], run[:n]...), run[n:]
		}
	}
	return dealt
}
