package ledger

// The roster cannot tell an invented member or home from a real one, and laptops sign for keepers who are not looking.
// So what a few seniors have had settled counts only so far, until the keepers of most homes next confirm it by acting
// in person.

import (
	"slices"

	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// Between confirmations, laptops settle one hand-over or readmission that makes a senior for every growthShare
	// confirmed homes that take part.
	growthShare = 2
	// A member who joins more than unrationed others may claim a ration of devices, revoked ones included. Laptops give
	// another when half of one is left, up to maxRations in all. None is taken back, as blocks rest on their devices'
	// claims.
	unrationed, ration, maxRations = 256, 10, 4096
)

// unwatched is what has happened since the keepers of most homes last acted in person.
type unwatched struct {
	confirmed        int32 // the round in which they did
	newSeniors       int
	counted          []int32 // after each round, how many members count towards the quota at most; zero for all
	rations, dropped int     // since the founding: rations given, and motions dropped
}

// changesHomes reports whether a motion adds a home to those that decide and hold data, or takes one away. A home that
// has no laptop taking part does neither. Only the keepers of most homes make such a motion final.
func (a *assembly) changesHomes(m *statement.Motion) bool {
	switch m.Kind {
	case statement.AdmitHome:
		return true
	case statement.Readmit:
		return a.keeps[m.Subject] > 0
	case statement.Expel:
		return a.presentHomes(func(h Home) bool { return h.Keeper == m.Subject }) > 0
	}
	return false
}

// makesSenior reports whether a motion adds to the seniors.
func (a *assembly) makesSenior(m *statement.Motion) bool {
	switch m.Kind {
	case statement.AdmitHome:
		return true
	case statement.Readmit:
		return a.member(m.Subject).Senior
	case statement.HandOver:
		return !a.isSenior(m.Transfer.Heir)
	}
	return false
}

func (a *assembly) presentHomes(counts func(Home) bool) (n int) {
	for id, h := range a.homes {
		if counts(h) && a.isMember(h.Keeper) && !slices.Contains(a.weekly.Absent, id) {
			n++
		}
	}
	return n
}

// bears reports whether so many more seniors are within the share, and leave so many colluders, with all whom they may
// have made seniors, fewer than the other confirmed homes. In a small cooperative they can be most homes anyway.
func (a *assembly) bears(more, colluders int) bool {
	homes := a.presentHomes(func(h Home) bool { return !a.bounded || h.Round <= int(a.confirmed) })
	seniors := a.newSeniors + more
	outnumbered := colluders+seniors < homes-colluders || homes < 2*colluders
	return outnumbered && seniors <= homes/growthShare
}

// noteWatch follows a settlement, once its motions have been carried out.
func (a *assembly) noteWatch(w *statement.Week) {
	if w != nil && w.Bounded && !a.bounded {
		a.spare(w.Spared)
	}
	counted := int32(0)
	if w == nil || w.Confirmed || !a.bounded {
		a.confirmed, a.newSeniors, a.bounded = a.round, 0, a.bounded || w != nil && w.Bounded
		if a.bounded {
			counted = int32(a.admitted())
		}
	} else {
		counted = a.counted[len(a.counted)-1]
	}
	a.counted = append(slices.Clip(a.counted), counted)
	if w == nil {
		return
	}
	for _, key := range w.Rations {
		if a.member(key).rations > 0 && a.rations < maxRations {
			a.rations++
			a.change(key, func(m *Member) { m.rations++ })
		}
	}
}

// spare keeps places that are not rationed for newcomers who are not settled yet.
func (a *assembly) spare(newcomers []identity.Key) {
	a.spared = map[identity.Key]bool{}
	for _, key := range newcomers {
		if a.members[key] == nil {
			a.spared[key] = true
		}
	}
}

func (c community) admitted() (n int64) {
	for _, m := range c.members {
		if !m.Expelled {
			n++
		}
	}
	return n
}

// sharers is how many of so many members count towards the quota after a round.
func (a *assembly) sharers(round int, members int64) int64 {
	if round == 0 || a.counted[round-1] == 0 {
		return members
	}
	return min(members, int64(a.counted[round-1]))
}

// QuotaOfAll is what the quota would be after a confirmation.
func (s *State) QuotaOfAll() int64 { return s.quotaAmong(s.now.admitted()) }

func (c community) newcomer(admission *statement.Motion, round int) *Member {
	card := admission.Request.Card
	rations := c.firstRations(card.Key, len(c.members)+len(c.spared))
	return &Member{Card: card, Round: round, Group: admission.Term != nil, rations: rations}
}

// firstRations is what a member starts with who joins so many others.
func (c community) firstRations(member identity.Key, others int) int16 {
	if c.bounded && others >= unrationed && !c.spared[member] {
		return 1
	}
	return 0
}

// rationInTurn gives the last places that are not rationed to the newcomers whom the next weekly settlement is to
// admit. Open admissions are applied in no order of time, so later ones would otherwise take those. A roster of 0.4
// spared nobody by name, so its newcomers would then lose devices.
func (t *tally) rationInTurn() {
	others := len(t.settled.members) + len(t.settled.spared)
	if !t.now.bounded || others >= unrationed || len(t.now.members)+len(t.now.spared) <= unrationed {
		return
	}
	placed := map[identity.Key]bool{}
	for _, id := range slices.Concat(t.settled.weekly.Next, t.open) {
		if !t.carried[id] || t.motion(id).Kind != statement.AdmitMember {
			continue
		}
		key := t.motion(id).About()
		if t.settled.members[key] != nil || t.settled.spared[key] || placed[key] {
			continue
		}
		t.now.change(key, func(member *Member) { member.rations = t.now.firstRations(key, others+len(placed)) })
		placed[key] = true
	}
}

// everLimit is how many devices a member can have claimed, revoked ones included.
func (s *State) everLimit(member identity.Key) (limit int, rationed bool) {
	limit = s.deviceLimit(member) + maxRevokedDevices
	if m := s.now.member(member); m.rations > 0 && !m.Senior && int(m.rations)*ration < limit {
		return int(m.rations) * ration, true
	}
	return limit, false
}

// claimed counts the devices of some members.
func (s *State) claimed(counts func(settled Member) bool) map[identity.Key]int {
	devices := map[identity.Key]int{}
	for _, c := range s.claims {
		if counts(s.settled.member(c.member())) && s.now.speaksFor(*c.by) {
			devices[c.member()]++
		}
	}
	return devices
}

// dueSparing lists the newcomers who would lose devices if the bounds began now. The bounds do not wait for them, as
// a few seniors could then keep the bounds off with a newcomer of their own. Those in force come first, since there
// may be more than a settlement can list.
func (s *State) dueSparing() []identity.Key {
	if s.settled.bounded {
		return nil
	}
	var inForce, lapsed []identity.Key
	for member, n := range s.claimed(func(m Member) bool { return !m.Established }) {
		switch {
		case n <= ration || s.Forfeited(member):
		case s.IsMember(member):
			inForce = append(inForce, member)
		default:
			lapsed = append(lapsed, member)
		}
	}
	slices.SortFunc(inForce, identity.Key.Compare)
	slices.SortFunc(lapsed, identity.Key.Compare)
	return capped(slices.Concat(inForce, lapsed))
}

// dueRations lists the members who are running out of devices.
func (s *State) dueRations() (due []identity.Key) {
	for member, n := range s.claimed(func(m Member) bool { return m.rations > 0 }) {
		if limit, rationed := s.everLimit(member); rationed && s.IsMember(member) && limit-n <= ration/2 {
			due = append(due, member)
		}
	}
	slices.SortFunc(due, identity.Key.Compare)
	return capped(due[:min(len(due), maxRations-s.settled.rations)])
}
