package ledger

// A revocation has no date, and a hand-over can be in force, lapse and return before it is settled. So both parties can
// revoke its laptops from the day it is proposed until the first weekly settlement after it is closed. That settlement
// records what they revoked, and the record is for ever.

import (
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// handingOver reports whether a motion is a hand-over whose parties can both still revoke.
func (t *tally) handingOver(id roster.Hash, m *statement.Motion) bool {
	if m.Kind != statement.HandOver {
		return false
	}
	closure, closed := t.settled.closed[id]
	return !closed || closure.week == t.settled.week
}

// consent is the keeper's and the heir's votes for a hand-over, whether or not they still count.
func (t *tally) consent(id roster.Hash) (ballots []*ballotRecord) {
	m := t.motion(id)
	for _, b := range t.ballots[id] {
		_, recorded := t.settled.revoked[b.signer()]
		if (b.member() == m.Subject || b.member() == m.Transfer.Heir) && b.stance == statement.For && !recorded &&
			t.roleOf(t.settled.community, *b.by) == person && !hasBallotOf(ballots, b.member()) {
			ballots = append(ballots, b)
		}
	}
	return ballots
}

// party is a member who can revoke a laptop of a home, whoever keeps that now.
type party struct {
	tenure
	laptop identity.Key
}

func (t *tally) findParties() map[party]bool {
	parties := map[party]bool{}
	for id, m := range t.allMotions() {
		if !t.handingOver(id, m) {
			continue
		}
		home, settled := t.now.homes[m.Transfer.Home], t.settled.homes[m.Transfer.Home]
		var members []identity.Key
		switch {
		case t.settled.closed[id].final && slices.Contains(settled.former, m.Subject):
			members = []identity.Key{m.Subject}
		case m.Subject != home.Keeper && !slices.Contains(home.former[len(settled.former):], m.Subject):
		case len(t.consent(id)) == 2 && len(t.evidence(id)) == t.threshold:
			members = []identity.Key{m.Subject, m.Transfer.Heir}
		}
		for _, member := range members {
			for _, laptop := range m.Transfer.Laptops {
				parties[party{tenure{member, m.Transfer.Home}, laptop}] = true
			}
		}
	}
	return parties
}

// revocationOf finds the statement by which a device is revoked, if the roster holds one.
func (s *State) revocationOf(d roster.Device) *revokeRecord {
	if r := s.revocation(s.now, agent{d.Member, d.Key}); r != nil {
		return r
	}
	if r := s.deputies.revocation(d.Key); r != nil {
		return r
	}
	_, recorded := s.settled.revoked[d.Key]
	for _, r := range withKey(s.revokes, revokeDevice, d.Key) {
		if s.now.speaksFor(*r.by) && (recorded || s.parties[party{tenure{r.by.member, d.Home}, d.Key}]) {
			return r
		}
	}
	return s.adoptedRevocation(d)
}
