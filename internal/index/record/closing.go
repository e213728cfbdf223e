package record

import "encoding/binary"

// Closing marks a policy whose bucket may be about to be deleted. The record under its VerdictName decides.
type Closing struct {
	ID    uint64 `cbor:"1,keyasint"` // random, and never zero
	Floor uint64 `cbor:"2,keyasint"` // the bucket's, if it is deleted
}

// VerdictName is where the outcome is decided.
func (c Closing) VerdictName() (name Name) {
	binary.BigEndian.PutUint64(name[8:], c.ID)
	return name
}

// Guarded reports whether the name is that of a policy or of a verdict. Seats refuse such a record once they
// have reserved a higher version, so that its writers can agree on one value.
func (n Name) Guarded() bool { return [8]byte(n[:8]) == [8]byte{} }
