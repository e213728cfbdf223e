package ledger

import (
	"bytes"
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// IdleWeeks is how many weekly settlements a laptop may miss before it counts as abandoned.
	IdleWeeks = 6
	// membersPerHome bounds how many members laptops will ever settle without most homes. It is about three times
	// what a home's disks are meant for, and all that patient colluders can add to the roster.
	membersPerHome = 50
	// maxDropped is after how many dropped motions laptops drop no more admissions.
	maxDropped = 2048
	// A laptop that has had to change its weekly proposal restlessAfter times also signs the lean one, and from
	// leanOnlyAfter on nothing else. An ordinary week brings a few dozen changes, and t colluders one a second.
	restlessAfter, leanOnlyAfter = 64, 1024
)

// wanting is, for each carried motion, how many more seniors must vote for it before laptops settle it.
//
// An admission needs only its t votes, and makes a member with little power. To add or remove a home takes most homes, or their mandate.
// Anything else needs 2t seniors or most homes, so t colluders never get a senior or an expulsion settled. Each
// objection cancels one vote. A senior who has signed a proposal to settle a motion counts as having voted for it. Past
// the room for members, or the new seniors that the cooperative bears, a motion needs most homes.
//
// If lean, admissions need as many seniors as anything else. homes is how many more would make most homes.
func (s *State) wanting(lean bool) (wanting, homes map[roster.Hash]int) {
	backers := map[roster.Hash][]identity.Key{}
	for _, id := range s.children[s.settled.head] {
		signed := slices.Collect(maps.Keys(s.firmCount(s.settled, id, s.threshold).inPerson))
		for _, kept := range s.motion(id).Keep {
			backers[kept] = append(backers[kept], signed...)
		}
	}
	room := s.room()
	// What has been given notice of comes first, as it will be kept whatever has changed.
	noticed := func(id roster.Hash) bool { return slices.Contains(s.settled.weekly.Next, id) }
	ordered := slices.Concat(slices.DeleteFunc(slices.Clone(s.open), func(id roster.Hash) bool { return !noticed(id) }),
		slices.DeleteFunc(slices.Clone(s.open), noticed))
	wanting, homes, dueSeniors := map[roster.Hash]int{}, map[roster.Hash]int{}, 0
	for _, id := range ordered {
		m, p := s.motion(id), s.polls[id]
		if !s.carried[id] || m.Kind == statement.Leave || m.Kind == statement.SetManagers {
			continue
		}
		all := slices.Concat(p.voters, backers[id])
		slices.SortFunc(all, identity.Key.Compare)
		all = slices.DeleteFunc(slices.Compact(all), func(v identity.Key) bool {
			return s.ousted.voids(v, id) || slices.Contains(p.objectors, v)
		})
		wanting[id] = max(0, s.wide()+len(p.objectors)-s.seniors(all))
		most := s.shortOfMost(all)
		homes[id] = most
		switch {
		case most == 0:
			wanting[id] = 0
		case m.ByMandate: // most homes have agreed beforehand
		case s.settled.changesHomes(m):
			wanting[id] = most
		case s.settled.makesSenior(m):
			if !noticed(id) && !s.settled.bears(dueSeniors+1, s.wide()) {
				wanting[id] = most
			} else if wanting[id] == 0 || noticed(id) {
				dueSeniors++
			}
		case s.classOf(m) != admitsMember:
		case lean && wanting[id] > 0:
		case m.Pass != nil && s.settled.hasPass(m.Pass.Key):
			wanting[id] = min(wanting[id], max(0, len(p.objectors)-len(all)))
		case m.Pass != nil && wanting[id] > 0:
			wanting[id] = awaitsInvitation
		case room < m.Weight():
			wanting[id] = most
		default:
			room -= m.Weight()
			wanting[id] = min(wanting[id], max(0, s.threshold+len(p.objectors)-len(all)))
		}
	}
	return wanting, homes
}

// room is how many more members laptops will admit.
func (s *State) room() int {
	room := membersPerHome*len(s.settled.homes) - len(s.settled.members)
	for _, week := range s.settled.passes {
		if week != spent && s.settled.week <= week+2*passWeeks {
			room--
		}
	}
	return room
}

// droppable reports whether laptops drop an open motion. The roster remembers whom a dropped admission had let in, so
// past a bound such a one stays open, with no force.
func (s *State) droppable(id roster.Hash) bool {
	return s.overruled(id) && (s.settled.dropped < maxDropped || s.classOf(s.motion(id)) != admitsMember)
}

// shortOfMost is how many more homes members must keep to be able to settle anything by hand. A small
// cooperative may have no 2t seniors.
func (s *State) shortOfMost(members []identity.Key) int {
	c := s.countSeniors(members)
	if c.holds() {
		return 0
	}
	have, need := c.progress()
	return max(1, need-have)
}

func (t *tally) countSeniors(members []identity.Key) *count {
	c := newCount(t.settled, t.threshold)
	for _, member := range members {
		if t.settled.isSenior(member) {
			c.sign(member, person)
		}
	}
	return c
}

// SettlesWithout reports whether the members could still settle in person if one of them went. Those who are already
// out cannot sign, but their homes count until that is settled.
func (s *State) SettlesWithout(leaver identity.Key) bool {
	c := newCount(s.settled, s.threshold)
	for member := range s.settled.members {
		if member != leaver && s.IsMember(member) && s.settled.isSenior(member) {
			c.sign(member, person)
			c.inPerson[member] = true
		}
	}
	return c.holds()
}

// awaitsInvitation stands in Standing.Wanting for an admission that is settled after its invitation is.
const awaitsInvitation = -1

func (a *assembly) hasPass(key identity.Key) bool {
	_, ok := a.passes[key]
	return ok
}

// Weekly is the settlement that a laptop proposes once a week has passed since the last. It follows from the
// roster alone, so laptops sign the same one without conferring. It closes what the last one gave notice of, and
// gives notice of what is ready now. It keeps nothing to which the laptop's keeper objects.
func (s *State) Weekly(keeper identity.Key) *statement.Motion {
	a := s.settled
	wanting, homes := s.wanting(false)
	m := &statement.Motion{Kind: statement.Settle, Parent: a.head, Week: &statement.Week{
		Votes: s.recordVotes(), Bounded: true, Spared: s.dueSparing(), Rations: s.dueRations(), Level: s.dueLevel(),
	}}
	for _, id := range s.open {
		noticed, objectors := slices.Contains(a.weekly.Next, id), s.polls[id].objectors
		ready := s.carried[id] && wanting[id] == 0
		switch {
		case noticed && s.overruled(id):
			m.Drop = append(m.Drop, id)
		case noticed && s.carried[id] && (ready || len(objectors) == 0):
			if !slices.Contains(objectors, keeper) || s.motion(id).Kind == statement.SetManagers {
				m.Keep = append(m.Keep, id)
			}
		case ready || s.droppable(id):
			m.Week.Next = append(m.Week.Next, id)
		}
	}
	s.recordDevices(m.Week)
	s.recordPlaces(m.Week)
	m.Week.Next = append(m.Week.Next, s.dueAdoptions()...)
	m.Keep, m.Drop, m.Week.Next = capped(m.Keep), capped(m.Drop), capped(m.Week.Next)
	m.Week.Confirmed = slices.ContainsFunc(m.Keep, func(id roster.Hash) bool {
		short, voted := homes[id] // nobody votes on a member's leaving
		return voted && short == 0
	})
	return m
}

// lean is a weekly proposal without notice of what 2t seniors have not backed. t colluders can keep laptops from
// agreeing on the full one with a stream of admissions, but they can change this one only so often.
func (s *State) lean(full *statement.Motion) *statement.Motion {
	m, week := *full, *full.Week
	wanting, _ := s.wanting(true)
	m.Week = &week
	week.Next, week.Votes, week.Rations, week.Spared = nil, nil, nil, nil
	week.Level = 0
	for _, id := range s.open {
		if more, voted := wanting[id]; !slices.Contains(s.settled.weekly.Next, id) && (voted && more == 0 ||
			s.droppable(id)) {
			week.Next = append(week.Next, id)
		}
	}
	week.Next = capped(append(week.Next, s.dueAdoptions()...))
	return &m
}

func capped[T any](list []T) []T { return list[:min(len(list), statement.MaxListed)] }

// recordDevices notes which devices have been revoked or abandoned, and which homes are left with no laptop.
func (s *State) recordDevices(w *statement.Week) {
	a, seen, present := s.settled, s.lastSeen(), map[roster.HomeID]bool{}
	for _, d := range s.laptops {
		_, recorded := a.revoked[d.Key]
		switch {
		case d.Revoked && !recorded:
			w.Revoked = append(w.Revoked, d.Key)
		case d.Revoked, d.Abandoned:
		case d.Admitted && a.week >= seen[d.Key].week+IdleWeeks:
			w.Idle = append(w.Idle, d.Key)
		case a.homes[d.Home].Keeper == d.Member || s.now.homes[d.Home].Keeper == d.Member ||
			s.claimsOf(d.Key)[0].founding():
			present[d.Home] = true
		}
	}
	for _, e := range s.own {
		if _, recorded := a.revoked[e.device()]; e.revoked && !recorded && a.isSenior(e.claim.member()) {
			w.Revoked = append(w.Revoked, e.device())
		}
	}
	for id, home := range a.homes {
		if !present[id] && a.isMember(home.Keeper) {
			w.Absent = append(w.Absent, id)
		}
	}
	slices.SortFunc(w.Revoked, identity.Key.Compare)
	slices.SortFunc(w.Idle, identity.Key.Compare)
	slices.SortFunc(w.Absent, func(a, b roster.HomeID) int { return bytes.Compare(a[:], b[:]) })
	w.Revoked, w.Idle, w.Absent = capped(w.Revoked), capped(w.Idle), capped(w.Absent)
}

// Heard reports whether a device's ballots are accepted. Besides admitted devices, that holds for an abandoned
// laptop, which returns by signing. It also holds for a laptop whose keeper's expulsion is still open. Otherwise t
// members could take a home out of the majority that settles.
func (s *State) Heard(device identity.Key) bool {
	d, _ := s.Enrolled(device)
	return d.Admitted || d.Abandoned || d.IsHost() && !d.Revoked && s.settled.isMember(d.Member) &&
		s.settled.homes[d.Home].Keeper == d.Member
}

// Duties is what a laptop should sign now. It witnesses the last settlement, which also shows that it takes part, and
// each expulsion or term that it sees in force. If a week has passed since the last weekly settlement, it proposes the next.
func (s *State) Duties(host identity.Secret, weekIsUp bool) (statements []statement.Statement) {
	self, a := host.Key(), s.settled
	d := s.laptops[self]
	if d == nil || !s.Heard(self) {
		return nil
	}
	keeper := d.Member
	if settled := a.homes[d.Home].Keeper; s.roleOf(a.community, agent{settled, self}) == laptop {
		keeper = settled // it differs while a hand-over is open
	}
	sign := func(b statement.Ballot) {
		statements = append(statements, statement.NewBallot(s.cooperative, host, keeper, b))
	}
	mine := func(b *ballotRecord) bool { return *b.by == agent{keeper, self} }
	if a.round > 0 && (s.lacksWitness(keeper) ||
		!slices.ContainsFunc(s.ballots[a.head], func(b *ballotRecord) bool { return b.signer() == self })) {
		sign(statement.Ballot{Motion: a.head, Seen: true})
	}
	statements = append(statements, s.dueCountersignatures(host)...)
	if a.keeps[keeper] == 0 {
		return statements
	}
	for _, id := range s.open {
		m := s.motion(id)
		isSeenEnough := m.Kind == statement.SetManagers && len(s.polls[id].sightings) >= s.enoughSightings()
		if isSighted(m) && s.carried[id] && !isSeenEnough &&
			!slices.ContainsFunc(s.polls[id].sightings, func(b *ballotRecord) bool { return b.member() == keeper }) {
			sign(statement.Ballot{Motion: id})
		}
	}
	if !weekIsUp || s.wouldPass(self) {
		return statements
	}
	var sequence uint16
	for _, id := range s.children[a.head] {
		for _, earlier := range s.ballots[id] {
			if mine(earlier) {
				sequence = max(sequence, earlier.sequence+1)
			}
		}
	}
	proposals := []*statement.Motion{s.Weekly(keeper)}
	if sequence >= restlessAfter {
		proposals = append(proposals, s.lean(proposals[0]))
	}
	if sequence >= leanOnlyAfter {
		proposals = proposals[1:]
	}
	if slices.ContainsFunc(proposals,
		func(m *statement.Motion) bool { return !slices.ContainsFunc(s.ballots[m.ID()], mine) }) {
		for _, m := range proposals { // under one number, since only a laptop's latest proposals are kept
			statements = append(statements, statement.Statement{Motion: m})
			sign(statement.Ballot{Motion: m.ID(), Sequence: sequence})
		}
	}
	return statements
}
