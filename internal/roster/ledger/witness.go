package ledger

// A revocation has no date, so by itself it would undo the last settlement if its device had signed that. Laptops
// supply the date: each signs that it has seen the settlement hold, which it does not if it knew of the revocation.

import (
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// witnesses is the ballots of up to t homes in which a device, not revoked since, saw a settlement hold.
func (p *papers) witnesses(a *assembly, id roster.Hash, threshold int) (ballots []*ballotRecord) {
	for _, b := range p.ballots[id] {
		_, revoked := a.revoked[b.signer()]
		if b.seen && len(ballots) < threshold && !revoked && a.isMember(b.member()) && a.keeps[b.member()] > 0 &&
			p.roleOf(a.community, *b.by) != nobody && !p.stolen(a, b) && !hasBallotOf(ballots, b.member()) {
			ballots = append(ballots, b)
		}
	}
	return ballots
}

func hasBallotOf(ballots []*ballotRecord, member identity.Key) bool {
	return slices.ContainsFunc(ballots, func(b *ballotRecord) bool { return b.member() == member })
}

// lacksWitness reports whether the last settlement would gain by the witness of a keeper's laptop.
func (t *tally) lacksWitness(keeper identity.Key) bool {
	ballots := t.witnesses(t.settled, t.settled.head, t.threshold)
	return len(ballots) < t.threshold && t.settled.keeps[keeper] > 0 && !hasBallotOf(ballots, keeper)
}

// Final reports whether what the last settlement closed would outlast any one home's revocations.
func (s *State) Final() bool {
	m := s.motion(s.settled.head)
	return m == nil || len(m.Keep)+len(m.Drop) == 0 || len(s.witnesses(s.settled, s.settled.head, 2)) == 2
}

// Upholding returns statements that revoke a member's devices or change their keys. If those would undo the last
// settlement, as they can if they leave it no witness, the device that makes the change signs and witnesses it.
// It also signs for any restore that they would undo.
func (s *State) Upholding(device identity.Secret, change ...statement.Statement) ([]statement.Statement, error) {
	fresh, err := s.unseen(change)
	if err != nil {
		return change, err
	}
	after := s.with(fresh)
	change = slices.Concat(change, s.restoresUndone(after, device))
	if s.Round() == 0 || after.settled.head == s.settled.head {
		return change, nil
	}
	member, _ := s.Owner(device.Key())
	return append(change, statement.NewBallot(s.cooperative, device, member,
		statement.Ballot{Motion: s.settled.head, Seen: true})), nil
}
