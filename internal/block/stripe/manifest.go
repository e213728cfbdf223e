package stripe

import (
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh/identity"
)

// ErrBadManifest means that an altered program has written a manifest which describes no stripe.
var ErrBadManifest = errors.New("the manifest does not describe its stripe")

// Manifest is the headers of a stripe's blocks. Its own block is those headers, one after another.
type Manifest struct {
	Stripe
	Slices, Rows []block.Header
}

// Signer signs the blocks of one upload.
type Signer struct {
	Writer     identity.Secret
	Key        block.UploadKey
	Generation uint64
}

// Sign makes a stripe's slices, and last its manifest, which allows for so many rows.
func (w Signer) Sign(s Stripe, dealt [][]byte, rows int) []block.Block {
	m, blocks := Manifest{Stripe: s}, make([]block.Block, len(dealt))
	for i, data := range dealt {
		blocks[i] = w.Key.Sign(w.Writer, s.Slice(i), w.Generation, data)
		m.Slices = append(m.Slices, blocks[i].Header)
	}
	for i, data := range Encode(dealt, rows) {
		m.Rows = append(m.Rows, w.Key.Sign(w.Writer, s.Row(i), w.Generation, data).Header)
	}
	return append(blocks, w.Block(m))
}

// Twin is the manifest of a new stripe in the same group, with the bytes of another.
func (w Signer) Twin(source Manifest, id block.ID) Manifest {
	m := Manifest{Stripe: Stripe{ID: id, Group: source.Group, Size: source.Size}}
	for i, h := range source.Slices {
		m.Slices = append(m.Slices, w.Key.SignAs(w.Writer, m.Slice(i), w.Generation, h))
	}
	for i, h := range source.Rows {
		m.Rows = append(m.Rows, w.Key.SignAs(w.Writer, m.Row(i), w.Generation, h))
	}
	return m
}

// Block signs a manifest.
func (w Signer) Block(m Manifest) block.Block {
	var data []byte
	for _, h := range slices.Concat(m.Slices, m.Rows) {
		data = h.Append(data)
	}
	return w.Key.Sign(w.Writer, m.Manifest(), w.Generation, data)
}

// Parse reads a manifest's block. It checks names and sizes. A header's signature is checked when its block is made.
func Parse(b block.Block) (Manifest, error) {
	m := Manifest{Stripe: OfManifest(b.Ref)}
	for raw := range slices.Chunk(b.Data, block.LongestHeader) {
		var h block.Header
		switch err := h.UnmarshalBinary(raw); {
		case err != nil || h.Writer != b.Writer || len(m.Rows) == block.MaxRows:
			return Manifest{}, ErrBadManifest
		case h.Ref == m.Row(len(m.Rows)):
			m.Rows = append(m.Rows, h)
		case len(m.Slices) < block.Slices && h.Ref == m.Slice(len(m.Slices)):
			m.Slices, m.Size = append(m.Slices, h), m.Size+h.Size
		default:
			return Manifest{}, ErrBadManifest
		}
	}
	if b.Ref != m.Manifest() || m.Size == 0 || m.Size > block.MaxStripe || len(m.Slices) != m.Stripe.Slices() || len(m.Rows) == 0 {
		return Manifest{}, ErrBadManifest
	}
	for i, h := range m.Slices {
		if h.Size != m.SliceSize(i) {
			return Manifest{}, ErrBadManifest
		}
	}
	if slices.ContainsFunc(m.Rows, func(h block.Header) bool { return h.Size != m.RowSize() }) {
		return Manifest{}, ErrBadManifest
	}
	return m, nil
}

// SignedRows is how many rows a manifest of this size lists, at least.
func SignedRows(size int) int { return max(size/block.LongestHeader-block.Slices, 1) }
