package record

import (
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

const devicePurpose = "keyroute index device v1"

// countersign says on which device a record was made. A record is valid without it. It tells the records of a member's
// remaining devices from those that a revoked one, which keeps the member's key, may have signed.
type countersign struct {
	_         struct{} `cbor:",toarray"`
	Key       identity.Key
	Signature identity.Signature
}

func (f fields) countersigned(id BucketID) []byte {
	f.Device = nil
	return slices.Concat(id[:], codec.Marshal(f))
}

// Device returns the device that has countersigned the item, or the zero key.
func (item Item) Device() (none identity.Key) {
	var f fields
	end := len(item.Body) - signatureSize
	if end < 1 || item.Body[0] != format || codec.UnmarshalShort(item.Body[1:end], &f) != nil || f.Device == nil ||
		!f.Device.Key.Verify(devicePurpose, f.countersigned(item.Key.Bucket), f.Device.Signature) {
		return none
	}
	return f.Device.Key
}

// Print tells apart valid bodies that claim one stamp. It is part of the signature's scalar, which not even the signer can choose.
type Print [16]byte

// PrintOf is zero if there is no body.
func PrintOf(body []byte) (none Print) {
	if len(body) < signatureSize {
		return none
	}
	return Print(body[len(body)-signatureSize/2:])
}
