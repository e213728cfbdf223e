package wire

import "keyroute.example/keyroute/internal/index/record"

// Sought is a write whose writer does not know what has become of it.
type Sought struct {
	Write record.WriteID `cbor:"1,keyasint,omitzero"`
	From  record.Stamp   `cbor:"2,keyasint,omitzero"` // none of its records lies below this
}

// Trace is what one seat's records show of a Sought write.
type Trace struct {
	Fate  Fate         `cbor:"1,keyasint,omitzero"`
	Stamp record.Stamp `cbor:"2,keyasint,omitzero"` // of its record, if it is Succeeded or Stored
}

// Fate sums up a Trace.
type Fate uint8

// The fates.
const (
	// Untraced says nothing. The search was too long, or the past has been forgotten.
	Untraced Fate = iota
	// Succeeded says that another write was made from it. So it has taken effect.
	Succeeded
	// Stored says that the seat has its record, and none that was made from it or that passes over it.
	Stored
	// PassedOver says that a conditional record's trail reaches back to Sought.From without it.
	PassedOver
	// NeverStored says that the seat has had no record of it.
	NeverStored
)
