// Package parity lets a reader rebuild a block whose copies all sleep.
//
// A stripe is a few blocks of different volumes, and some rows that are worked out from them by Reed-Solomon coding.
// Each row that can be reached makes up for one block that cannot. Hosts make the rows from ciphertext, so they need
// no key, and nobody has to trust them: a reader authenticates rebuilt bytes like any others.
//
// This package has the format, the choice of stripes and the reader. Package repair/spare makes and keeps the rows.
package parity

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/blake3"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// Width is the most blocks in a stripe, and so the most that a rebuilt read costs for each byte.
	Width = 8
	// MaxRows is the most rows of a stripe.
	MaxRows = 4
	// BatchSize is the most stripes in a batch.
	BatchSize = 64
)

var errBadManifest = errors.New("not a manifest of parity")

// Part is a block in a stripe.
type Part struct {
	_    struct{} `cbor:",toarray"`
	Ref  block.Ref
	Size uint32
}

// Stripe is blocks of different volumes, and how many rows they have.
type Stripe struct {
	Parts []Part `cbor:"1,keyasint"`
	Rows  int    `cbor:"2,keyasint"`
}

// Longest is the size of the longest part. The others count as if zeros filled them up to it.
func (s Stripe) Longest() (size int) {
	for _, part := range s.Parts {
		size = max(size, int(part.Size))
	}
	return size
}

// RowSize is the length of each row: the parity of the parts' data, and then that of their signed headers.
func (s Stripe) RowSize() int { return s.Longest() + block.LongestHeader }

// Bytes is the size of all the parts.
func (s Stripe) Bytes() (bytes int64) {
	for _, part := range s.Parts {
		bytes += int64(part.Size)
	}
	return bytes
}

// Index is the place of a block among the parts, or -1.
func (s Stripe) Index(ref block.Ref) int {
	return slices.IndexFunc(s.Parts, func(part Part) bool { return part.Ref == ref })
}

func (s Stripe) valid() bool {
	outside := func(part Part) bool { return part.Size > block.MaxSize || part.Ref.Volume >= layout.Volumes }
	if len(s.Parts) == 0 || len(s.Parts) > Width || slices.ContainsFunc(s.Parts, outside) {
		return false
	}
	return s.Rows > 0 && s.Rows <= MaxRows
}

// Batch is stripes that were made together. It never changes, but its stripes are dropped one by one.
//
// It is stored as blocks among the spare copies, under the volume of its group: a manifest, which is this
// structure, and one block for each row of each stripe.
type Batch struct {
	Serial  uint64         `cbor:"1,keyasint"` // where two batches have one block, the higher holds
	Bearers []identity.Key `cbor:"2,keyasint"` // the host for each row
	Stripes []Stripe       `cbor:"3,keyasint"`
}

// BatchID is the hash of a manifest.
type BatchID = block.UploadID

// Manifest encodes the batch.
func (b Batch) Manifest() (BatchID, []byte) {
	data := codec.Marshal(b)
	return idOf(data), data
}

func idOf(manifest []byte) BatchID {
	hash := blake3.Sum256(manifest)
	return BatchID(hash[:])
}

// ParseManifest decodes and checks a manifest.
func ParseManifest(id BatchID, data []byte) (Batch, error) {
	var b Batch
	err := codec.UnmarshalReceived(data, &b)
	if err != nil {
		return Batch{}, fmt.Errorf("%w: %w", errBadManifest, err)
	}
	if idOf(data) != id || len(b.Stripes) > BatchSize || len(b.Bearers) > MaxRows {
		return Batch{}, errBadManifest
	}
	for _, s := range b.Stripes {
		if !s.valid() || s.Rows > len(b.Bearers) {
			return Batch{}, errBadManifest
		}
	}
	return b, nil
}

// ManifestID names the block that holds a batch's manifest.
func ManifestID(batch BatchID) block.ID {
	return block.ID{Partition: block.ParityPartition, Upload: batch}
}

// RowID names the block that holds one row of a batch's stripe.
func RowID(batch BatchID, stripe, row int) block.ID {
	return block.ID{Partition: block.ParityPartition, Upload: batch, Seq: uint32(1 + stripe*MaxRows + row)}
}

// RowOf undoes RowID. It returns false for a manifest.
func RowOf(id block.ID) (stripe, row int, isRow bool) {
	n := int(id.Seq) - 1
	return n / MaxRows, n % MaxRows, id.Seq > 0
}

// Set has a bit for each stripe of a batch.
type Set uint64

// All is the first n stripes.
func All(n int) Set { return Set(1)<<n - 1 }

// Has reports whether a stripe is in the set.
func (s Set) Has(stripe int) bool { return s>>stripe&1 == 1 }
