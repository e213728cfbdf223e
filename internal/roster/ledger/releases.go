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

func (r *endorsementRecord) follows(other *endorsementRecord) bool {
	return other == nil || r.Sequence > other.Sequence
}

func (r *endorsementRecord) replacesAny() bool     { return r.Sequence > 1 }
func (r *endorsementRecord) knownRevocations() int { return int(r.Revocations) }

// ReleaseVote is how the vote on one release stands.
type ReleaseVote struct {
	release.ID
	Voters  []identity.Key
	Devices []identity.Key // that signed the votes
	Homes   int            // that the voters keep
	Needed  int            // homes
	Carried bool
}

// findEndorsements takes each senior's last words.
func (s *State) findEndorsements() map[identity.Key]lastWords[*endorsementRecord] {
	latest := map[identity.Key]lastWords[*endorsementRecord]{}
	for _, r := range s.records {
		if r, ok := r.(*endorsementRecord); ok && s.isSeniorsDevice(*r.by) && r.Allowed(s.Week()) {
			latest[r.by.member] = latest[r.by.member].hear(r, s.shutOut(s.settled.community, *r.by))
		}
	}
	return latest
}

// endorsed lists the releases for which a member's vote counts.
func (s *State) endorsed(member identity.Key) []release.ID {
	words := s.endorsements[member]
	if words.live == nil || words.silenced(s.papers, s.settled, member) {
		return nil
	}
	return slices.Compact(slices.Clone(words.live.Releases))
}

// EndorsedFrom lists the releases that have a member's vote from one device.
func (s *State) EndorsedFrom(member, device identity.Key) []release.ID {
	if last := s.endorsements[member].live; last == nil || last.by.key != device {
		return nil
	}
	return s.endorsed(member)
}

// isSeniorsDevice goes by what is settled, so that a few members can neither thin the electorate nor pad it.
func (s *State) isSeniorsDevice(by agent) bool {
	return s.settled.isSenior(by.member) && s.isOwnDevice(by)
}

// MayEndorse reports whether a device's vote on a release would count.
func (s *State) MayEndorse(device identity.Key) bool {
	member, _ := s.Owner(device)
	by := agent{member, device}
	return s.isSeniorsDevice(by) && !s.shutOut(s.settled.community, by)
}

// ReleaseVotes lists the releases that have votes, the latest first.
func (s *State) ReleaseVotes() (votes []ReleaseVote) {
	voters := map[release.ID]map[identity.Key]bool{}
	for member := range s.endorsements {
		for _, id := range s.endorsed(member) {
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
			vote.Devices = append(vote.Devices, s.endorsements[member].live.by.key)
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
	next := statement.Endorsement{Sequence: 1, Revocations: uint16(s.revocations(s.settled, member))}
	words := s.endorsements[member]
	if words.live != nil {
		next.Sequence = words.live.Sequence + 1
	}
	if words.silenced(s.papers, s.settled, member) {
		limit := statement.MaxEndorsements(s.Week())
		next.Sequence = max(next.Sequence, sequenceAfterRevoked(words.revoked.Sequence, limit))
	}
	chosen := s.ChosenRelease().ID
	for _, other := range s.endorsed(member) {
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
