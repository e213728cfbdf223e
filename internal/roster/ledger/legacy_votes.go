package ledger

// The first releases signed a Vote with the member's key, which a revoked device keeps. A Vote names no device, so
// all of a member's are in doubt once one of their own devices is shut out.

import (
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// doubtWeek is the weekly settlement from which Votes in doubt are void, but for those that it lists.
const doubtWeek = 2

func (a *assembly) recoveryOf(member identity.Key) agent {
	return agent{member, a.member(member).Recovery}
}

// voteStolen reports whether a Vote is in doubt, and its time is up: its member has begun an era, or it came too late
// for the settlement that lists such Votes.
func (p *papers) voteStolen(a *assembly, b *ballotRecord) bool {
	recovery := a.recoveryOf(b.member())
	return p.revocations(a, b.member()) > 0 && (a.week >= doubtWeek && !slices.Contains(a.oldVotes, b.id) ||
		slices.ContainsFunc(withKey(p.eras, eraMember, b.member()), func(e *eraRecord) bool {
			return *e.by == recovery
		}))
}

// votesInDoubt lists the Votes in doubt that count for a motion in force.
func (t *tally) votesInDoubt() (votes []*ballotRecord) {
	for _, id := range t.open {
		for _, voter := range t.polls[id].voters {
			if b := t.polls[id].last[voter]; t.carried[id] && b.fromVote() && t.revocations(t.settled, voter) > 0 {
				votes = append(votes, b)
			}
		}
	}
	return votes
}

// recordVotes keeps the decisions of before an upgrade in force, whether or not their voters ever run a command.
func (t *tally) recordVotes() (ids []roster.Hash) {
	if t.settled.week+1 == doubtWeek {
		for _, b := range t.votesInDoubt() {
			ids = append(ids, b.id)
		}
	}
	return capped(ids)
}

// Recast is a member's Votes for motions in force that a new era would make void, as ballots of their device.
func (s *State) Recast(device identity.Secret) (statements []statement.Statement) {
	member, _ := s.Owner(device.Key())
	for _, b := range s.votesInDoubt() {
		if b.member() == member {
			statements = append(statements, statement.NewBallot(s.cooperative, device, member, statement.Ballot{
				Motion: *b.motion, Sequence: 1,
			}))
		}
	}
	return statements
}
