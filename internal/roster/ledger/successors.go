package ledger

// A successor is needed when most homes may be gone, so that nothing can be settled. And an owner's data soon depends
// on it, so it must not lapse as an unsettled motion can. Its votes are therefore no ballots, and settlements pass them
// by. That is safe because a successor takes nothing from anybody: a member's buckets move only when their own device
// says so.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// maxIdleBackings bounds a member's votes for successors that nobody has left for.
	maxIdleBackings = 16
	// maxDepartures bounds the successors that one device leaves for.
	maxDepartures = 64
	// numberSlack is how far above the count of successors a true number can lie, as some may have lapsed.
	numberSlack = 16
	// From parkingHomes up, an index takes the silence of most homes for a night, and may stop until they return.
	parkingHomes = 10
)

type successionKind uint8

const (
	backs successionKind = iota
	leaves
	restores
	letsGo
)

// successionRecord is a statement about a successor.
type successionRecord struct {
	header
	kind      successionKind
	by        *agent
	proposal  *statement.Successor // in a vote
	successor roster.Hash          // in the others
	visits    []roster.Visit       // of one who lets go
}

// newSuccessionRecord returns nil for any other act.
func newSuccessionRecord(by *agent, a statement.Act) record {
	switch {
	case a.Backs != nil:
		return &successionRecord{kind: backs, by: by, proposal: a.Backs}
	case a.Left != roster.Hash{}:
		return &successionRecord{kind: leaves, by: by, successor: a.Left}
	case a.Restored != roster.Hash{}:
		return &successionRecord{kind: restores, by: by, successor: a.Restored}
	case a.LetGo != roster.Hash{}:
		return &successionRecord{kind: letsGo, by: by, successor: a.LetGo, visits: a.Visits}
	}
	return nil
}

// Proposal is a successor that has votes.
type Proposal struct {
	roster.Successor
	Voters  []identity.Key // whose votes count now
	InForce bool
}

// succession is what the statements about successors fold to.
type succession struct {
	proposals  []Proposal
	successors []roster.Successor
	left       map[identity.Key][]roster.Departure
	letGo      map[identity.Key][]roster.Hash
	visits     map[identity.Key][]roster.Visit
	kept       map[*successionRecord]bool
}

// candidate is a proposal with its statements.
type candidate struct {
	roster.Successor
	votes      map[identity.Key]*successionRecord // one of each member
	departures []*successionRecord
	restores   []*successionRecord
	releases   []*successionRecord
}

// idleTab keeps the votes of revoked devices apart, so that a thief cannot use a member's up.
type idleTab struct {
	member identity.Key
	counts bool
}

func (s *State) foldSuccession() succession {
	f := succession{
		left: map[identity.Key][]roster.Departure{}, letGo: map[identity.Key][]roster.Hash{},
		visits: map[identity.Key][]roster.Visit{}, kept: map[*successionRecord]bool{},
	}
	// Bounds fill in the order of the successors, so a later successor never pushes an earlier one out.
	idleVotes, departures := map[idleTab]int{}, map[identity.Key]int{}
	for _, c := range s.candidates() {
		everVoters := slices.SortedFunc(maps.Keys(c.votes), identity.Key.Compare)
		// A device leaves only for a successor that is in force. From then on the votes count for good, even those
		// of revoked devices and expelled members, as acknowledged writes may be nowhere else.
		final := s.carries(everVoters) && f.addDepartures(s, c, departures)
		var voters []identity.Key
		for _, member := range everVoters {
			tab := idleTab{member, s.counts(c.votes[member])}
			if !final && idleVotes[tab] == maxIdleBackings {
				continue
			}
			if !final {
				idleVotes[tab]++
			}
			f.kept[c.votes[member]] = true
			if tab.counts {
				voters = append(voters, member)
			}
		}
		if final {
			f.addRestores(c)
			f.addReleases(c)
		}
		backed := s.carries(voters)
		c.Dormant = !backed && !c.Used
		if backed || final {
			f.successors = append(f.successors, c.Successor)
		}
		if len(voters) > 0 || final {
			f.proposals = append(f.proposals, Proposal{
				Successor: c.Successor, Voters: voters, InForce: backed || final,
			})
		}
	}
	return f
}

// candidates lists, in order, the proposals for which a member has voted who has had the right to.
func (s *State) candidates() []*candidate {
	byID := map[roster.Hash]*candidate{}
	var others []*successionRecord
	for _, r := range s.records {
		r, ok := r.(*successionRecord)
		switch {
		case !ok:
		case r.kind != backs:
			others = append(others, r)
		case s.isOwnDevice(*r.by) && s.now.member(r.by.member).Established:
			id := r.proposal.ID(s.cooperative)
			if byID[id] == nil {
				byID[id] = &candidate{Successor: s.successorOf(r.proposal), votes: map[identity.Key]*successionRecord{}}
			}
			earlier := byID[id].votes[r.by.member]
			if earlier == nil || s.counts(r) && !s.counts(earlier) {
				byID[id].votes[r.by.member] = r
			}
		}
	}
	for _, r := range others {
		c := byID[r.successor]
		switch {
		case c == nil:
		case r.kind == leaves && s.isOwnDevice(*r.by):
			c.departures = append(c.departures, r)
		case r.kind == restores:
			c.restores = append(c.restores, r)
		case r.kind == letsGo && s.now.speaksFor(*r.by):
			c.releases = append(c.releases, r)
		}
	}
	return slices.SortedFunc(maps.Values(byID), func(a, b *candidate) int { return a.Compare(b.Successor) })
}

func (s *State) successorOf(p *statement.Successor) roster.Successor {
	return roster.Successor{ID: p.ID(s.cooperative), Number: p.Number, Partitions: p.Partitions, Founders: p.Founders}
}

// isOwnDevice reports whether a key is or was one of a member's own devices. A donated laptop has no say.
func (s *State) isOwnDevice(by agent) bool {
	d, enrolled := s.Enrolled(by.key)
	return enrolled && d.Member == by.member && !d.IsHost()
}

// counts reports whether a vote's device and member are admitted now.
func (s *State) counts(vote *successionRecord) bool {
	_, admitted := s.Device(vote.by.key)
	return admitted
}

// carries reports whether the voters are enough. One must be a senior, as a member can invite others.
func (s *State) carries(voters []identity.Key) bool {
	isSenior := func(member identity.Key) bool { return s.now.member(member).Senior }
	return len(voters) >= s.threshold && slices.ContainsFunc(voters, isSenior)
}

// addDepartures takes one departure of each device, and reports whether there is any.
func (f *succession) addDepartures(s *State, c *candidate, counts map[identity.Key]int) (some bool) {
	for _, r := range c.departures {
		member, departure := r.by.member, roster.Departure{Device: r.by.key, Successor: c.ID}
		if counts[departure.Device] == maxDepartures || slices.Contains(f.left[member], departure) {
			continue
		}
		counts[departure.Device]++
		f.left[member] = append(f.left[member], departure)
		f.kept[r] = true
		c.Used = c.Used || s.IsMember(member)
		some = true
	}
	return some
}

// addRestores takes the word of each device that has left for the candidate.
func (f *succession) addRestores(c *candidate) {
	for _, r := range c.restores {
		left := f.left[r.by.member]
		i := slices.Index(left, roster.Departure{Device: r.by.key, Successor: c.ID})
		if i >= 0 {
			left[i].Restored = true
			f.kept[r] = true
		}
	}
}

// addReleases takes the word to let go of each member who has restored into the candidate.
func (f *succession) addReleases(c *candidate) {
	for _, r := range c.releases {
		member := r.by.member
		restored := slices.ContainsFunc(f.left[member], func(d roster.Departure) bool {
			return d.Successor == c.ID && d.Restored
		})
		if restored && !slices.Contains(f.letGo[member], c.ID) {
			f.letGo[member] = append(f.letGo[member], c.ID)
			f.visits[member] = append(f.visits[member], r.visits...)
			f.kept[r] = true
		}
	}
}

// restoresUndone is a device's word for those restores of its member's that count now, and would not in a later state.
func (s *State) restoresUndone(after *State, device identity.Secret) (words []statement.Statement) {
	member, _ := s.Owner(device.Key())
	for _, d := range s.Left(member) {
		if d.Device == device.Key() && roster.HasRestored(s, member, d.Successor) && !roster.HasRestored(after, member, d.Successor) {
			words = append(words, statement.NewRestored(s.cooperative, device, member, d.Successor))
		}
	}
	return words
}

// Successors implements View.
func (s *State) Successors() []roster.Successor { return s.succession.successors }

// Left implements View.
func (s *State) Left(member identity.Key) []roster.Departure { return s.succession.left[member] }

// LetGo implements View.
func (s *State) LetGo(member identity.Key) []roster.Hash { return s.succession.letGo[member] }

// Visits implements View.
func (s *State) Visits(member identity.Key) []roster.Visit { return s.succession.visits[member] }

// Proposals lists, in order, the successors that are in force or have votes.
func (s *State) Proposals() []Proposal { return s.succession.proposals }

// ProposeSuccessor makes the proposal for some partitions, given the laptops that answer. Members who find the same
// make the same one.
func (s *State) ProposeSuccessor(partitions roster.PartitionSet, answering []identity.Key) roster.Successor {
	p := &statement.Successor{Number: 1, Partitions: partitions}
	for _, earlier := range s.Successors() {
		// A number far above the count is forged. To go above it would let a few members use the numbers up.
		if int(earlier.Number) <= len(s.Successors())+numberSlack {
			p.Number = earlier.Number + 1
		}
	}
	founders := roster.FoundersAmong(s, answering)
	p.Founders = founders[:min(len(founders), statement.MaxFounders)]
	return s.successorOf(p)
}

// Back is the statement with which a member's own device votes for a successor. It refuses one that would not count.
func (s *State) Back(device identity.Secret, successor roster.Successor) (statement.Statement, error) {
	_, cannotVote := s.Cast(device, statement.For)
	p := statement.Successor{Number: successor.Number, Partitions: successor.Partitions, Founders: successor.Founders}
	member, _ := s.Owner(device.Key())
	idle := 0
	for _, other := range s.Proposals() {
		if !other.Used && other.ID != successor.ID && slices.Contains(other.Voters, member) {
			idle++
		}
	}
	var err error
	switch {
	case len(p.Founders) < statement.MinFounders:
		err = errors.New("laptops in two homes must be switched on, and not retiring")
	case s.activeHomes() >= parkingHomes && len(p.Founders) < min(s.activeHomes()/2+1, statement.MaxFounders):
		err = fmt.Errorf("laptops in most homes must be switched on, and only %d of %d homes answer. "+
			"If the others are gone for good, their keepers must first revoke their laptops", len(p.Founders),
			s.activeHomes())
	case !p.Valid():
		err = errors.New("that successor is malformed, or has no partition")
	case idle >= maxIdleBackings:
		err = fmt.Errorf("you have voted for %d successors that nobody uses, so another member must vote", idle)
	}
	return statement.NewBacking(s.cooperative, device, member, p), cmp.Or(cannotVote, err)
}

// activeHomes counts the homes with a laptop that is not retiring.
func (s *State) activeHomes() int {
	homes := map[roster.HomeID]bool{}
	for _, host := range s.hosts {
		if !host.Retiring {
			homes[host.Home] = true
		}
	}
	return len(homes)
}
