package ledger

// A motion that is in force but not final can lapse at any time, and what was done under it remains: members have
// stored objects, laptops hold blocks, and devices have been revoked. This file is the roster's memory of that.

import (
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// mayHaveHeld reports whether a motion that lets somebody in may be or have been in force.
func (t *tally) mayHaveHeld(id roster.Hash) bool {
	m := t.motion(id)
	if m.Kind == statement.Expel || m.Kind == statement.Leave || m.Kind == statement.Settle {
		return false
	}
	if _, closed := t.settled.closed[id]; closed || m.Pass != nil && t.hasTitle(id) {
		return true
	}
	return len(t.evidence(id)) >= t.threshold
}

// evidence is ballots on a motion from up to t established members, the first a senior's, whether or not
// they still count.
func (t *tally) evidence(id roster.Hash) (ballots []*ballotRecord) {
	for _, b := range slices.Concat(t.ballots[id], t.ballots[id]) {
		m := t.settled.member(b.member())
		if len(ballots) < t.threshold && (m.Senior || m.Established && len(ballots) > 0) &&
			t.roleOf(t.settled.community, *b.by) == person &&
			!hasBallotOf(ballots, m.Key) {
			ballots = append(ballots, b)
		}
	}
	return ballots
}

// addLapsed lists as not admitted those whose admission was dropped or has lost its votes.
func (s *State) addLapsed() {
	cloned := false
	for id, m := range s.allMotions() {
		if m.Kind != statement.AdmitMember || s.WasMember(m.About()) || !s.mayHaveHeld(id) {
			continue
		}
		if !cloned {
			s.now, cloned = s.now.clone(), true
		}
		lapsed := s.now.newcomer(m, s.Round()+1)
		lapsed.Expelled, lapsed.Lapsed = true, true
		s.now.members[m.About()] = lapsed
	}
}

// tenure is a member's keeping of a home.
type tenure struct {
	keeper identity.Key
	home   roster.HomeID
}

// tenures is all that a motion may ever have begun, whether or not it has any effect now.
func (t *tally) tenures() map[tenure]bool {
	all := map[tenure]bool{}
	for id, m := range t.allMotions() {
		switch {
		case m.Kind == statement.AdmitHome && t.mayHaveHeld(id):
			all[tenure{m.Subject, statement.HomeOf(m.Subject)}], all[tenure{m.Subject, laterHome(id)}] = true, true
		case m.Kind == statement.HandOver && t.mayHaveHeld(id):
			all[tenure{m.Transfer.Heir, m.Transfer.Home}] = true
		}
	}
	return all
}

// dateRemovals notes, for each member who is out after the last settlement, the week of the latest settlement that put
// them out: by removing them, or by dropping a motion that had let them in. While such a motion is open they may
// have been a member until a moment ago, whatever its votes are now, and so no week counts.
func (s *State) dateRemovals() {
	a := s.settled
	s.goneSince = map[identity.Key]int32{}
	for member, removal := range a.removals {
		if !a.isMember(member) {
			s.goneSince[member] = removal.week
		}
	}
	for id, m := range s.allMotions() {
		known := a.members[m.About()] != nil
		letsIn := m.Kind == statement.AdmitMember && !known ||
			m.Kind == statement.Readmit && known && !a.isMember(m.Subject) && !a.moot(m)
		if !letsIn || !s.mayHaveHeld(id) {
			continue
		}
		week := a.week
		if closure, closed := a.closed[id]; closed {
			week = closure.week
		}
		s.goneSince[m.About()] = max(s.goneSince[m.About()], week)
	}
}

// weeksGone counts the weekly settlements since a member's latest removal became final.
func (s *State) weeksGone(member identity.Key) int32 {
	if week, gone := s.goneSince[member]; gone && !s.IsMember(member) {
		return s.settled.week - week
	}
	return 0
}
