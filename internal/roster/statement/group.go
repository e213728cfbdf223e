package statement

import (
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// The bounds of a group.
const (
	// MinManagers lets most of them act without any one.
	MinManagers, MaxManagers = 3, 9
	// MaxTerm is the highest serial number of a term, and TermEras is how many eras each has.
	MaxTerm, TermEras = 255, 64
	// MaxShares is the most members' quotas that a group can be given.
	MaxShares = 20

	// maxWrapped is the size of one wrapped secret, with room to spare. earlierSize is what each earlier term adds to one.
	maxWrapped, earlierSize = 128, 48
	maxGroupEraBody         = maxBallotBody + MaxManagers*2*maxWrapped
)

// NoRecovery stands on a group's card, as a group has no phrase. It is not on the curve, so no signature passes for it.
var NoRecovery = identity.Key{2}

// Term is a group's managers, and the keys that it uses while they manage it. The secret of its last era gives all the
// others, and only a manager's phrase opens that.
type Term struct {
	Serial   int                     `cbor:"1,keyasint"` // higher than that of the term before
	Managers []identity.Key          `cbor:"2,keyasint"` // in order
	Eras     []identity.Key          `cbor:"3,keyasint"` // the public keys, so that every secret can be checked
	Wrapped  map[identity.Key][]byte `cbor:"4,keyasint"` // the last era's secret, for each manager's recovery key
	Earlier  []byte                  `cbor:"5,keyasint"` // the group's earlier secrets, wrapped to the first era
	// Author has drawn the secrets, and so knows them. Their signature says so, or a manager who is to go could draw the next.
	Author identity.Key `cbor:"6,keyasint"`
	// Forgets lets the author's phrase drop the group's past early, as a member's drops their own.
	Forgets bool `cbor:"7,keyasint,omitempty"`
}

// Era is the number of one of the term's eras among all of the group's.
func (t *Term) Era(step int) int { return t.Serial*TermEras + step }

// Lists reports whether a member manages in this term.
func (t *Term) Lists(member identity.Key) bool { return slices.Contains(t.Managers, member) }

func (t *Term) valid() bool {
	isUnwrapped := func(manager identity.Key) bool {
		return len(t.Wrapped[manager]) == 0 || len(t.Wrapped[manager]) > maxWrapped
	}
	areManagers := len(t.Managers) >= MinManagers && len(t.Managers) <= MaxManagers &&
		slices.IsSortedFunc(t.Managers, identity.Key.Compare) &&
		len(t.Wrapped) == len(t.Managers) && len(slices.Compact(slices.Clone(t.Managers))) == len(t.Managers)
	return areManagers && !slices.ContainsFunc(t.Managers, isUnwrapped) && t.Serial >= 1 && t.Serial <= MaxTerm &&
		t.Lists(t.Author) && len(t.Eras) == TermEras && len(t.Earlier) <= maxWrapped+t.Serial*earlierSize
}

// validAboutGroups checks which kinds of motion have a term, or shares.
func (m *Motion) validAboutGroups() bool {
	switch {
	case (m.Shares != nil) != (m.Kind == SetShares):
		return false
	case m.Term == nil:
		return m.Kind != SetManagers
	case m.Kind == AdmitMember:
		return m.Term.valid() && m.Term.Serial == 1 && m.Pass == nil && m.Request.Card.Recovery == NoRecovery &&
			m.Parent == roster.Hash{}
	}
	return m.Kind == SetManagers && m.Term.valid()
}

// Shares is what a SetShares motion decides.
type Shares struct {
	Serial uint32 `cbor:"1,keyasint"` // as in QuotaChange
	Quotas int64  `cbor:"2,keyasint"`
}

// Replaces is as for a QuotaChange.
func (s Shares) Replaces(other Shares) bool {
	return QuotaChange{s.Serial, s.Quotas}.Replaces(QuotaChange{other.Serial, other.Quotas})
}

func (s Shares) valid() bool { return s.Serial > 0 && s.Quotas >= 1 && s.Quotas <= MaxShares }

// GroupEra gives the managers' devices one of a term's eras. A manager signs it with the recovery key.
type GroupEra struct {
	Term roster.Hash              `cbor:"1,keyasint"` // its motion
	Step int                      `cbor:"2,keyasint"`
	For  map[identity.Key]Wrapped `cbor:"3,keyasint"`
}

// Wrapped is a secret that is wrapped to one of a member's own eras.
type Wrapped struct {
	_      struct{} `cbor:",toarray"`
	Era    int
	Secret []byte
}

func (e *GroupEra) valid() bool { return e.Step >= 0 && e.Step < TermEras && len(e.For) <= MaxManagers }

// NewGroupEra signs one.
func NewGroupEra(cooperative roster.Hash, recovery identity.Secret, manager identity.Key, e GroupEra) Statement {
	return newSigned(cooperative, recovery, Act{Member: manager, GroupEra: &e})
}
