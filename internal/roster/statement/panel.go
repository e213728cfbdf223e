package statement

import (
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// MaxPanel is how many laptops an invitation's panel may have.
	MaxPanel = 6
	// maxPanelBody leaves room for fields that later versions add.
	maxPanelBody = 2 * maxBallotBody
)

// Panel is the laptops that decide who has used an approved invitation first. The motion that approves the invitation
// names it by its ID.
type Panel []identity.Key

// ID names the panel.
func (p Panel) ID() roster.Hash { return HashOf("panel", p) }

// valid refuses a panel that names a laptop twice, whose one word would count as two.
func (p Panel) valid() bool {
	distinct := slices.Compact(slices.SortedFunc(slices.Values(p), identity.Key.Compare))
	return len(p) <= MaxPanel && len(distinct) == len(p)
}

// Countersignature is a laptop's word that an admission is the first that it has seen by an invitation.
type Countersignature struct {
	Pass      identity.Key `cbor:"1,keyasint"`
	Admission roster.Hash  `cbor:"2,keyasint"`
}

// NewPanel publishes the panel of a member's invitations. One of their own devices signs it.
func NewPanel(cooperative roster.Hash, device identity.Secret, member identity.Key, p Panel) Statement {
	return newSigned(cooperative, device, Act{Member: member, Panel: p})
}

// NewCountersignature is signed by a laptop of the invitation's panel.
func NewCountersignature(cooperative roster.Hash, laptop identity.Secret, c Countersignature) Statement {
	return newSigned(cooperative, laptop, Act{Countersigns: &c})
}
