package statement

import (
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// The bounds of a mandate.
const (
	MaxVolunteers   = 24
	MaxMandateHomes = 512
	MaxMandateWeeks = 26
)

// Mandate lets volunteers admit homes, which otherwise takes the keepers of most homes. The zero value ends an earlier
// one.
type Mandate struct {
	Volunteers []identity.Key `cbor:"1,keyasint,omitempty"` // in order
	Homes      int            `cbor:"2,keyasint,omitempty"`
	Weeks      int            `cbor:"3,keyasint,omitempty"` // from its settlement
}

func (m *Mandate) valid() bool {
	if len(m.Volunteers) == 0 {
		return m.Homes == 0 && m.Weeks == 0
	}
	return len(m.Volunteers) <= MaxVolunteers && slices.IsSortedFunc(m.Volunteers, identity.Key.Compare) &&
		m.Homes > 0 && m.Homes <= MaxMandateHomes && m.Weeks > 0 && m.Weeks <= MaxMandateWeeks
}

// Deputy is whom a keeper lets look after their laptops. Of a keeper's statements, that with the highest Serial counts.
type Deputy struct {
	Member identity.Key `cbor:"1,keyasint,omitzero"` // zero for nobody
	Serial uint8        `cbor:"2,keyasint"`
}

// NewDeputy takes the recovery key, as a revocation does.
func NewDeputy(cooperative roster.Hash, recovery identity.Secret, keeper identity.Key, d Deputy) Statement {
	return newSigned(cooperative, recovery, Act{Member: keeper, Deputy: &d})
}
