package ledger

// Senior members vote on releases. It takes the majority that can settle anything, and they must act in person: no
// laptop signs for its keeper. Such votes are no motions, as they change nobody's rights and so need never be final.

import (
	"errors"
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

type endorsementRecord struct {
	header
	by *agent
	statement.Endorsement
}

// ReleaseVote is how the vote on one release stands.
type ReleaseVote struct {
	release.ID
	Voters  []identity.Key
	Devices []identity.Key // that signed the votes
	Homes   int            // that the voters keep
	Needed  int            // homes
	Carried bool
}

// findEndorsements takes each senior's latest. Those of revoked devices count for nothing.
func (s *State) findEndorsements() map[identity.Key]*endorsementRecord {
	latest := map[identity.Key]*endorsementRecord{}
	for _, r := range s.records {
		r, ok := r.(*endorsementRecord)
		if !ok || !s.mayEndorse(*r.by) || !r.Allowed(s.Week()) {
			continue
		}
		earlier := latest[r.by.member]
		if earlier == nil || r.Sequence > earlier.Sequence {
			latest[r.by.member] = r
		}
	}
	return latest
}

// mayEndorse goes by what is settled, so that a few members can neither thin the electorate nor pad it.
func (s *State) mayEndorse(by agent) bool {
	return s.settled.isSenior(by.member) && s.isOwnDevice(by) && !s.shutOut(s.settled.community, by)
}

// MayEndorse reports whether a device's vote on a release would count.
func (s *State) MayEndorse(device identity.Key) bool {
	member, _ := s.Owner(device)
	return s.mayEndorse(agent{member, device})
}

// ReleaseVotes lists the releases that have votes, the latest first.
func (s *State) ReleaseVotes() (votes []ReleaseVote) {
	voters := map[release.ID]map[identity.Key]bool{}
	for member, r := range s.endorsements {
		for _, id := range r.Releases {
			if voters[id] == nil {
				voters[id] = map[identity.Key]bool{}
			}
			voters[id][member] = true
		}
	}
	for id, members := range voters {
		vote := ReleaseVote{ID: id, Voters: slices.SortedFunc(maps.Keys(members), identity.Key.Compare)}
		c := newCount(s.settled, s.threshold)
		c.inPerson = members
		for _, member := range vote.Voters {
			c.sign(member, person)
			vote.Devices = append(vote.Devices, s.endorsements[member].by.key)
		}
		vote.Homes, vote.Needed = c.progress()
		vote.Carried = c.holds()
		votes = append(votes, vote)
	}
	slices.SortFunc(votes, func(a, b ReleaseVote) int { return b.Compare(a.ID) })
	return votes
}

// ChosenRelease is the latest that is carried, or zero. No node goes to one that is not later than its own program.
func (s *State) ChosenRelease() ReleaseVote {
	for _, vote := range s.ReleaseVotes() {
		if vote.Carried {
			return vote
		}
	}
	return ReleaseVote{}
}

// Endorse is the statement with which a member's own device votes for a release, or takes that vote back. A vote ends
// the member's others, but for one for the chosen release, which sleepers may have yet to fetch.
func (s *State) Endorse(device identity.Secret, id release.ID, withdraw bool) (statement.Statement, error) {
	if _, err := s.Cast(device, statement.For); err != nil {
		return statement.Statement{}, err
	}
	member, _ := s.Owner(device.Key())
	if !s.settled.isSenior(member) {
		return statement.Statement{}, errors.New("only senior members vote on releases: `keyroute members` marks them")
	}
	var last statement.Endorsement
	if r := s.endorsements[member]; r != nil {
		last = r.Endorsement
	}
	next := statement.Endorsement{Sequence: last.Sequence + 1}
	chosen := s.ChosenRelease().ID
	for _, other := range slices.Compact(slices.Clone(last.Releases)) {
		if other != id && (withdraw || other == chosen) {
			next.Releases = append(next.Releases, other)
		}
	}
	if !withdraw {
		next.Releases = append(next.Releases, id)
	}
	if !next.Allowed(s.Week()) {
		return statement.Statement{}, errors.New("you have voted on releases very often: try again next week")
	}
	return statement.NewEndorsement(s.cooperative, device, member, next), nil
}
