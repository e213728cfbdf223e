package format

// Receipt is what a write of a head notes for its own repeats. With it they can finish its work, and give its answer.
type Receipt struct {
	// Awaited has the tokens of the changes that must be filed before the client has its answer.
	Awaited []uint64 `cbor:"1,keyasint,omitempty"`
	// Refusable has those of them that weaken a retention because it has run out. Other seats may not agree that it has.
	Refusable []uint64 `cbor:"2,keyasint,omitempty"`
	// AddsNoLock says that the client has asked for no lock, so there is none to secure.
	AddsNoLock bool `cbor:"3,keyasint,omitzero"`
	// Fates has one entry for each version that it was asked to delete.
	Fates []Fate `cbor:"4,keyasint,omitempty"`
}

// IsZero reports whether the receipt says nothing.
func (r Receipt) IsZero() bool { return len(r.Awaited)+len(r.Fates) == 0 && !r.AddsNoLock }

// Fate is what has become of a version that was to be deleted.
type Fate uint8

// The fates.
const (
	FateGone       Fate = iota // it was deleted, or was absent
	FateMarkerGone             // it was a delete marker, and was deleted
	FateLocked                 // a lock keeps it
	FateMalformed              // no version can have that id
)
