package ledger

import (
	"errors"
	"slices"
	"sort"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// Digest is a hash of all the statements, or zero before the charter has arrived.
func (s *State) Digest() roster.Hash { return s.digest }

// Origin is what a new node needs besides the statements.
func (s *State) Origin() (charter *statement.Charter, anchor roster.Hash) { return s.charter, s.anchor }

// Has reports whether the roster holds a statement.
func (s *State) Has(id roster.Hash) bool { return s.find(id) != nil }

// IsReadableAt is false for a motion that a program which supports only that level would take for a forgery, or for another.
func (s *State) IsReadableAt(id roster.Hash, supported level.Level) bool {
	m := s.motion(id)
	return m == nil || m.Level() <= max(supported, level.First)
}

func (s *State) bucket(b int) []record {
	start := func(b int) int {
		return sort.Search(len(s.records), func(i int) bool { return int(s.records[i].head().id[0]) >= b })
	}
	return s.records[start(b):start(b+1)]
}

// Bucket lists, in order, the IDs that start with the byte b.
func (s *State) Bucket(b int) (ids []roster.Hash) {
	for _, r := range s.bucket(b) {
		ids = append(ids, r.head().id)
	}
	return ids
}

// BucketDigest is a hash of Bucket.
func (s *State) BucketDigest(b int) roster.Hash { return digestOf(s.bucket(b)) }

// Revocation is the ID of the statement that revokes a device, if there is one.
func (s *State) Revocation(device identity.Key) (roster.Hash, bool) {
	d, _ := s.Enrolled(device)
	if r := s.revocationOf(d.Device); r != nil {
		return r.id, true
	}
	return roster.Hash{}, false
}

// PresentEra is the IDs of the statements that begin a member's present era.
func (s *State) PresentEra(member identity.Key) (ids []roster.Hash) {
	for _, e := range s.latestEras(member) {
		ids = append(ids, e.id)
	}
	return ids
}

// Introduction is the IDs of what a member's own device shows to be let in: its claim, and its
// member's admission if that is by an approved invitation.
func (s *State) Introduction(device identity.Key) []roster.Hash {
	claims := s.claimsOf(device)
	if len(claims) == 0 || claims[0].founding() || claims[0].host != nil {
		return nil
	}
	for id, m := range s.allMotions() {
		if m.Pass != nil && m.About() == claims[0].member() {
			return []roster.Hash{claims[0].id, id}
		}
	}
	return []roster.Hash{claims[0].id}
}

// Why a stranger is not let in. The texts are for its user.
var (
	ErrNotYet      = errors.New("its member is not admitted yet")
	ErrInviteUsed  = errors.New("its invitation has been used already, or has expired")
	ErrManyDevices = errors.New("its member has as many devices as a member may, and must revoke some")
	ErrRationed    = errors.New("its member has added many devices lately: " +
		"try again after the next weekly settlement, or have them made a senior member")
	errIntroduction = errors.New("that is no introduction")
)

// Vet says whether a stranger's Introduction would admit it. It checks no signature.
func (s *State) Vet(device identity.Key, claim *statement.Claim, admission *statement.Motion) error {
	if claim == nil || claim.Offer.Device != device || claim.Home != (roster.HomeID{}) {
		return errIntroduction
	}
	by := agent{claim.Offer.Member, claim.Recovery}
	if s.IsMember(by.member) && s.now.speaksFor(by) {
		return s.RoomForDevice(by.member)
	}
	if admission == nil || admission.Pass == nil || admission.Request == nil || s.WasMember(by.member) ||
		by != (agent{admission.Request.Card.Key, admission.Request.Card.Recovery}) {
		return ErrNotYet
	}
	pass := admission.Pass.Key
	week, approved := s.settled.passes[pass]
	if approved && (week == spent || s.settled.week > week+passWeeks) {
		return ErrInviteUsed
	}
	for _, id := range s.open {
		m := s.motion(id)
		// A user whom the roster already holds may yet be the one whom the panel chooses.
		if m.Pass != nil && m.Pass.Key == pass && (s.hasTitle(id) || !s.Has(admission.ID())) {
			return ErrInviteUsed
		}
		approved = approved || m.Kind == statement.Invite && s.carried[id] && slices.Contains(m.Keep, roster.Hash(pass))
	}
	if !approved {
		return ErrNotYet
	}
	// With no panel, a second user could be let in elsewhere at this moment. So such invitations end at level 4.
	if s.Level() >= level.Fourth && !s.needsPanel(pass) {
		return ErrInviteUsed
	}
	return nil
}
