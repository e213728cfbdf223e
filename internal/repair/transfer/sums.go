package transfer

import (
	"encoding/binary"

	"github.com/zeebo/blake3"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
)

// Ranges cuts a volume's list, so that one differing block of 5,000 costs 80 entries.
const Ranges = 64

// Sums stands for a list of blocks: the sum of their hashes in each range.
type Sums [Ranges]uint64

// Hash stands for a block. The sum of the hashes stands for a set of them, and is zero for none.
func Hash(info store.Info) uint64 {
	var buffer [2 + 16 + 4 + 8]byte
	b := binary.BigEndian.AppendUint16(buffer[:0], info.ID.Partition)
	b = binary.BigEndian.AppendUint32(append(b, info.ID.Upload[:]...), info.ID.Seq)
	hash := blake3.Sum256(binary.BigEndian.AppendUint64(b, info.Generation))
	return binary.BigEndian.Uint64(hash[:])
}

// RangeOf is the range that a block falls in.
func RangeOf(id block.ID) int { return int((uint32(id.Upload[0]) + id.Seq) % Ranges) }

// SumsOf sums up a list.
func SumsOf(blocks []store.Info) (sums Sums) {
	for _, info := range blocks {
		sums[RangeOf(info.ID)] += Hash(info)
	}
	return sums
}

// RangeSet has a bit for each range.
type RangeSet uint64

// Differ is the ranges in which two lists differ.
func (s *Sums) Differ(other *Sums) (set RangeSet) {
	for i, sum := range s {
		if sum != other[i] {
			set |= 1 << i
		}
	}
	return set
}

// Has reports whether a block falls in one of the ranges.
func (r RangeSet) Has(id block.ID) bool { return r>>RangeOf(id)&1 == 1 }
