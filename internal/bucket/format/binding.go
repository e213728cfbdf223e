package format

import (
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

const bindingPurpose = "keyroute bound bytes v1"

// Binding is what a bucket's owner adds to an object that was stored without hashes: those hashes, or else a Vouch.
type Binding struct {
	Hashes [][]Digest `cbor:"1,keyasint,omitempty"` // of each segment
	// Locked is the name of the version's record, if that had a lock already. Seats let nobody change the detail of such
	// a record, so the binding lies beside its tags. Any writer can replace those, but with no other version's binding.
	Locked    string             `cbor:"2,keyasint,omitempty"`
	Signature identity.Signature `cbor:"3,keyasint"`
}

// HashesOf returns as many hashes as a record should have. read has had the bytes of each segment.
func HashesOf(segments []Segment, read []Hasher) (hashes [][]Digest) {
	segments = slices.Clone(segments)
	for i := range segments {
		segments[i].Hashes = read[i].Blocks()
	}
	coarsen(segments)
	for _, s := range segments {
		hashes = append(hashes, s.Hashes)
	}
	return hashes
}

// NewBinding signs an object's hashes. With none, it is the owner's word that its own devices drew all the signers.
func NewBinding(owner identity.Secret, segments []Segment, hashes [][]Digest, locked string) *Binding {
	b := &Binding{Hashes: hashes, Locked: locked}
	if hashes == nil {
		b.Signature = owner.Sign(vouchPurpose, signersOf(segments))
	} else {
		b.Signature = owner.Sign(bindingPurpose, b.signedFor(segments))
	}
	return b
}

func (b *Binding) signedFor(segments []Segment) []byte {
	return codec.Marshal([]any{WithBinding(segments, nil), b.Hashes, b.Locked})
}

// BindingOf is nil if an object has none.
func BindingOf(segments []Segment) *Binding {
	if len(segments) == 0 {
		return nil
	}
	return segments[0].Binding
}

// WithBinding gives an object's segments another binding, or none.
func WithBinding(segments []Segment, b *Binding) []Segment {
	if len(segments) == 0 || segments[0].Binding == b {
		return segments
	}
	segments = slices.Clone(segments)
	segments[0].Binding = b
	return segments
}

// AsBound returns an object's segments as if they had been stored with what the owner has added since. They are for
// reading, and not for a record.
func AsBound(owner identity.Key, segments []Segment) []Segment {
	b := BindingOf(segments)
	if b == nil {
		return segments
	}
	bound := slices.Clone(segments)
	switch {
	case len(b.Hashes) == 0:
		bound[0].Vouch = b.Signature // which IsVouchedBy checks
	case len(b.Hashes) == len(bound) && owner.Verify(bindingPurpose, b.signedFor(segments), b.Signature):
		for i := range bound {
			bound[i].Hashes = b.Hashes[i]
		}
	}
	return bound
}
