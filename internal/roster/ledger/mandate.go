package ledger

// To add a home takes the keepers of most homes, who will not vote hundreds of times. So they can vote once, for a number
// of homes and of weeks. Within those, 2t of the seniors whom they name admit a home, and laptops settle it. Fewer than
// 2t gain nothing by a mandate, and nobody gains anything without one.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// mandate is the last one that was settled, or zero.
type mandate struct {
	statement.Mandate
	id      roster.Hash
	endWeek int32
	used    int // by homes that are settled
}

// followMandate takes in a motion that has just become final.
func (a *assembly) followMandate(id roster.Hash, m *statement.Motion) {
	if m.Mandate != nil {
		a.mandate = mandate{Mandate: *m.Mandate, id: id, endWeek: a.week + int32(m.Mandate.Weeks)}
	}
	if m.ByMandate {
		a.mandate.used++
	}
}

// findMandated decides which open admissions of homes the mandate covers. A vote has no date, so in the week after the
// end only those count of which the last settlement gave notice. They come first too if there are more than the number.
func (t *tally) findMandated() map[roster.Hash]bool {
	a, covered := t.settled, map[roster.Hash]bool{}
	for _, id := range slices.Concat(a.weekly.Next, t.open) {
		if t.polls[id] == nil || !t.motion(id).ByMandate || a.mandate.used+len(covered) >= a.mandate.Homes {
			continue
		}
		inTime := a.week < a.mandate.endWeek || a.week == a.mandate.endWeek && slices.Contains(a.weekly.Next, id)
		if inTime && t.volunteersFor(id, t.ousted) >= t.wide() && !t.overruled(id) {
			covered[id] = true
		}
	}
	return covered
}

func (t *tally) volunteersFor(id roster.Hash, x ousted) int {
	return countOf(t.polls[id].voters, func(voter identity.Key) bool {
		return slices.Contains(t.settled.mandate.Volunteers, voter) && t.settled.isSenior(voter) && !x.voids(voter, id)
	})
}

// Mandate is what is left of the present one: for how many homes and weeks. It is zero if either has run out.
func (s *State) Mandate() statement.Mandate {
	left := s.settled.mandate.Mandate
	left.Homes, left.Weeks = s.homesLeft(), int(s.settled.mandate.endWeek-s.settled.week)
	if left.Homes <= 0 || left.Weeks <= 0 {
		return statement.Mandate{}
	}
	return left
}

func (s *State) homesLeft() int {
	return s.settled.mandate.Homes - s.settled.mandate.used - countOf(s.open, func(id roster.Hash) bool {
		return s.carried[id] && s.motion(id).ByMandate
	})
}

// fitMandate refuses a member's votes if they would carry more homes than the mandate has left. Votes have no dates, so
// those homes could take the places of ones that are in force, and whose laptops already hold files.
func (s *State) fitMandate(member identity.Key, motions []*statement.Motion) error {
	if !slices.Contains(s.settled.mandate.Volunteers, member) {
		return nil
	}
	completed := countOf(motions, func(m *statement.Motion) bool {
		p := s.polls[m.ID()]
		return m.ByMandate && p != nil && !slices.Contains(p.voters, member) && s.volunteersFor(m.ID(), s.ousted) == s.wide()-1
	})
	if left := max(s.homesLeft(), 0); completed > left {
		return fmt.Errorf("the mandate has room for %s, and this would admit %d: further homes need a new mandate, or "+
			"`keyroute home add` once this one is used up", english.Plural(left, "more home", ""), completed)
	}
	return nil
}

// VolunteersNeeded is how many of a mandate's volunteers must vote for each home.
func (s *State) VolunteersNeeded() int { return s.wide() }

// ProposeMandate is the motion that replaces the present mandate.
func (s *State) ProposeMandate(m statement.Mandate) *statement.Motion {
	m.Volunteers = slices.Compact(slices.SortedFunc(slices.Values(m.Volunteers), identity.Key.Compare))
	return s.Propose(statement.Motion{Kind: statement.GiveMandate, Parent: s.settled.mandate.id, Mandate: &m})
}

// ProposeHome is the motion with which a member votes for a keeper's home. That is one by the mandate if they are among
// its volunteers, or if those have carried it already.
func (s *State) ProposeHome(voter, keeper identity.Key) *statement.Motion {
	plain := s.Propose(statement.Motion{Kind: statement.AdmitHome, Subject: keeper})
	mandated := s.Propose(statement.Motion{Kind: statement.AdmitHome, Subject: keeper, ByMandate: true})
	if s.carried[mandated.ID()] || slices.Contains(s.Mandate().Volunteers, voter) {
		return mandated
	}
	return plain
}

func (s *State) describeMandate(m *statement.Mandate) string {
	if len(m.Volunteers) == 0 {
		return "end the volunteers' mandate"
	}
	var names []string
	for _, volunteer := range m.Volunteers {
		names = append(names, s.Name(volunteer))
	}
	return fmt.Sprintf("let any %d of %s admit %s within %s", s.wide(), strings.Join(names, ", "),
		english.Plural(m.Homes, "home", ""), english.Plural(m.Weeks, "week", ""))
}
