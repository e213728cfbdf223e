package statement

import (
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// maxEndorsed lets a member stand by the release that is being rolled out, while they vote for the next.
	maxEndorsed = 2
	// Every node must fold each change of a member's mind, so there are only so many, and more with each week.
	firstEndorsements, weeklyEndorsements = 64, 4
)

// Endorsement lists the releases that a member votes for. It replaces their earlier ones.
type Endorsement struct {
	Sequence uint16       `cbor:"1,keyasint"`
	Releases []release.ID `cbor:"2,keyasint,omitempty"`
	// Revocations is as in a Ballot.
	Revocations uint16 `cbor:"3,keyasint,omitempty"`
}

// MaxEndorsements is the highest sequence number after so many weekly settlements.
func MaxEndorsements(weeks int) int { return firstEndorsements + weeks*weeklyEndorsements }

// Allowed reports whether a member may have come so far after so many weekly settlements.
func (e Endorsement) Allowed(weeks int) bool {
	return int(e.Sequence) <= MaxEndorsements(weeks)
}

// NewEndorsement signs a member's votes on releases.
func NewEndorsement(cooperative roster.Hash, device identity.Secret, member identity.Key, e Endorsement) Statement {
	return newSigned(cooperative, device, Act{Member: member, Endorsement: &e})
}
