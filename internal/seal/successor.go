package seal

import (
	"encoding/binary"
	"slices"
)

// SaltIn is one of a series of salts for a bucket's name in a successor. No other name or successor has it.
func (m Member) SaltIn(successor [32]byte, bucket string, try uint64) [16]byte {
	input := slices.Concat(successor[:], binary.BigEndian.AppendUint64(nil, try), []byte(bucket))
	sum := m.root.derive("bucket in a successor", input)
	return [16]byte(sum[:16])
}
