package statement

import (
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// MaxListed bounds each list in a motion.
	MaxListed = 2048
	// MaxAdmissions is how many unsettled newcomers and invitations one member may vote for.
	MaxAdmissions = 256
	// MaxDevices is how many devices a senior can have that are not revoked.
	MaxDevices = 256
)

// Kind is what a motion does.
type Kind uint8

// The kinds of motion.
const (
	AdmitMember Kind = iota + 1
	AdmitHome
	Expel
	Settle
	Invite  // approves invitations, each of which admits whoever holds it
	Readmit // reverses a settled Expel or Leave
	Leave
	HandOver // gives a home and its laptops another keeper
	SetQuota
	GiveMandate
	SetManagers // begins a group's next term
	SetShares   // gives a group so many members' quotas
)

// Motion is something that members vote for. It is unsigned: it counts only through its ballots.
type Motion struct {
	Kind    Kind         `cbor:"1,keyasint"`
	Request *Request     `cbor:"2,keyasint,omitempty"` // AdmitMember
	Subject identity.Key `cbor:"3,keyasint,omitzero"`  // the member, or the home's keeper
	Attempt int          `cbor:"4,keyasint,omitempty"` // tells a motion from one like it that is closed
	// Parent is, for Settle, the settlement before. For Expel, Readmit and Leave it is the settlement that last
	// removed the member, so that a motion from before a removal means nothing after it. For Invite it is the ID of the
	// Panel, and zero below level 4. That has no field of its own, as earlier releases must find the same ID.
	Parent roster.Hash `cbor:"5,keyasint,omitzero"`
	// Keep lists, for Settle, the motions that become final, and for Invite the invitations' keys. An Expel
	// in a stored roster may list motions on which the member's vote still counts.
	Keep     []roster.Hash `cbor:"6,keyasint,omitempty"`
	Drop     []roster.Hash `cbor:"7,keyasint,omitempty"` // Settle: the motions that become void
	Week     *Week         `cbor:"8,keyasint,omitempty"` // Settle, when laptops propose it
	Pass     *Pass         `cbor:"9,keyasint,omitempty"` // AdmitMember, by an approved invitation
	Transfer *Transfer     `cbor:"10,keyasint,omitempty"`
	Quota    *QuotaChange  `cbor:"11,keyasint,omitempty"`
	// Mandate is for GiveMandate, whose Parent is the mandate that it replaces. ByMandate is for AdmitHome.
	Mandate   *Mandate `cbor:"20,keyasint,omitempty"`
	ByMandate bool     `cbor:"21,keyasint,omitempty"`
	// Term is for the AdmitMember of a group, and for SetManagers, whose Parent is the motion of the term before.
	Term   *Term   `cbor:"30,keyasint,omitempty"`
	Shares *Shares `cbor:"31,keyasint,omitempty"`
}

// Week is what the laptops' weekly settlement records besides. The lists are part of the chain, so every
// node judges the next settlement by the same electorate, whatever else it has heard.
type Week struct {
	Next    []roster.Hash   `cbor:"1,keyasint,omitempty"` // motions to close a week later, unless somebody objects; and adoptions
	Absent  []roster.HomeID `cbor:"2,keyasint,omitempty"` // every home that has no laptop taking part
	Idle    []identity.Key  `cbor:"3,keyasint,omitempty"` // laptops that now count as abandoned
	Revoked []identity.Key  `cbor:"4,keyasint,omitempty"` // devices that sign no further settlement
	// Votes, in the second week, are those that outlast an old revocation. In others it holds Places.
	Votes []roster.Hash `cbor:"5,keyasint,omitempty"`
	// Bounded starts the bounds on what a few seniors can do unwatched. Earlier releases' settlements lack it.
	Bounded bool `cbor:"6,keyasint,omitzero"`
	// Confirmed says that the keepers of most homes have voted in person for a motion that is kept.
	Confirmed bool           `cbor:"7,keyasint,omitzero"`
	Rations   []identity.Key `cbor:"8,keyasint,omitempty"` // members who may claim more devices
	// Spared, in the settlement that starts the bounds, names the newcomers who already have more than a ration of
	// devices.
	Spared []identity.Key `cbor:"9,keyasint,omitempty"`
	Level  level.Level    `cbor:"10,keyasint,omitempty"` // raises the cooperative's, from the next settlement on
}

// Pass is an approved invitation's signature on a newcomer's card.
type Pass struct {
	Key identity.Key       `cbor:"1,keyasint"`
	Sig identity.Signature `cbor:"2,keyasint"`
}

// Transfer says to whom a HandOver gives the home. It names the laptops, since a claim has no date and the old
// keeper could otherwise go on adding some. The heir can adopt one that it lacks.
type Transfer struct {
	Heir    identity.Key   `cbor:"1,keyasint"`
	Home    roster.HomeID  `cbor:"2,keyasint"`
	Laptops []identity.Key `cbor:"3,keyasint,omitempty"`
}

// NewAdmission is the motion that admits a newcomer who holds an approved invitation.
func NewAdmission(cooperative roster.Hash, request *Request, invitation identity.Secret) *Motion {
	pass := &Pass{Key: invitation.Key(), Sig: sign(cooperative, passFor(request.Card), invitation)}
	return &Motion{Kind: AdmitMember, Request: request, Pass: pass}
}

type passFor Card

func (p passFor) content() []any { return []any{"pass", Card(p)} }

// ID names the motion.
func (m *Motion) ID() roster.Hash { return HashOf("motion", m) }

// About is the member whom the motion concerns.
func (m *Motion) About() identity.Key {
	if m.Request != nil {
		return m.Request.Card.Key
	}
	return m.Subject
}

// Level is the lowest whose programs know the motion's kind and all of its fields.
func (m *Motion) Level() level.Level {
	if m.Mandate != nil || m.ByMandate || m.Term != nil || m.Shares != nil {
		return level.Fourth
	}
	return level.First
}

// Weight is how much of an allowance a vote for the motion uses.
func (m *Motion) Weight() int {
	if m.Kind == Invite {
		return len(m.Keep)
	}
	return 1
}

// Listed counts the entries of the motion's lists.
func (m *Motion) Listed() int {
	n := len(m.Keep) + len(m.Drop)
	if w := m.Week; w != nil {
		n += len(w.Next) + len(w.Absent) + len(w.Idle) + len(w.Revoked) + len(w.Votes) + len(w.Rations) + len(w.Spared)
	}
	if m.Transfer != nil {
		n += len(m.Transfer.Laptops)
	}
	return n
}

func (m *Motion) valid(cooperative roster.Hash) bool {
	if (m.Request != nil) != (m.Kind == AdmitMember) || (m.Transfer != nil) != (m.Kind == HandOver) ||
		m.Pass != nil && m.Kind != AdmitMember || (m.Week != nil || len(m.Drop) > 0) && m.Kind != Settle {
		return false
	}
	if (m.Quota != nil) != (m.Kind == SetQuota) || (m.Mandate != nil) != (m.Kind == GiveMandate) ||
		m.ByMandate && m.Kind != AdmitHome || !m.validAboutGroups() {
		return false
	}
	switch m.Kind {
	case SetQuota:
		return m.Listed() == 0 && m.Subject.IsZero() && m.Quota.valid()
	case GiveMandate:
		return m.Listed() == 0 && m.Subject.IsZero() && m.Mandate.valid()
	case AdmitMember:
		// A pass has one motion for each card, so that its holder cannot make any number.
		return m.Listed() == 0 && m.Request.Valid(cooperative) && (m.Pass == nil ||
			m.Attempt == 0 && m.Subject.IsZero() && m.Parent == roster.Hash{} &&
				signed(cooperative, passFor(m.Request.Card), m.Pass.Key, m.Pass.Sig))
	case SetShares:
		return m.Listed() == 0 && m.Shares.valid()
	case AdmitHome, Readmit, Leave, SetManagers:
		return m.Listed() == 0
	case Invite:
		return len(m.Keep) > 0 && len(m.Keep) <= MaxAdmissions
	case HandOver:
		return len(m.Keep) == 0 && len(m.Transfer.Laptops) <= MaxDevices
	case Expel:
		return len(m.Keep) <= MaxListed
	case Settle:
		return max(len(m.Keep), len(m.Drop), m.Week.longestList()) <= MaxListed
	}
	return false
}

func (w *Week) longestList() int {
	if w == nil {
		return 0
	}
	return max(len(w.Next), len(w.Absent), len(w.Idle), len(w.Revoked), len(w.Votes), len(w.Rations), len(w.Spared))
}

// RidesOnVote reports whether a settlement is one that a vote brought with it, in a small cooperative.
func (m *Motion) RidesOnVote() bool { return m.Kind == Settle && m.Attempt == 1 }
