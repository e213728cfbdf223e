package ledger

// A term fixes its eras' keys. So any one manager can begin the next, and two who do that at once begin the same.

import (
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

type groupEraRecord struct {
	header
	by      *agent
	term    roster.Hash
	step    int
	holders map[identity.Key]int // the managers' own eras, to which it is wrapped
}

func newGroupEraRecord(by *agent, e *statement.GroupEra) *groupEraRecord {
	r := &groupEraRecord{by: by, term: e.Term, step: e.Step, holders: map[identity.Key]int{}}
	for manager, wrapped := range e.For {
		r.holders[manager] = wrapped.Era
	}
	return r
}

// findGroupEras picks, for each term, the latest of each manager. So one who wraps falsely takes nothing from the others.
// As for a member, two devices can each make one at once.
func (s *State) findGroupEras() map[roster.Hash][]*groupEraRecord {
	found := map[roster.Hash][]*groupEraRecord{}
	for _, r := range slices.SortedStableFunc(slices.Values(s.papers.groupEras), func(a, b *groupEraRecord) int { return b.step - a.step }) {
		m := s.motion(r.term)
		if m == nil || m.Term == nil || !m.Term.Lists(r.by.member) || !s.now.speaksFor(*r.by) {
			continue
		}
		own := slices.DeleteFunc(slices.Clone(found[r.term]), func(other *groupEraRecord) bool { return other.by.member != r.by.member })
		if len(own) == 0 || len(own) == 1 && own[0].step == r.step {
			found[r.term] = append(found[r.term], r)
		}
	}
	return found
}

// keepsGroupEra keeps those of a term until the next is final, as that may yet be dropped.
func (v *sieve) keepsGroupEra(r *groupEraRecord) bool {
	if !slices.Contains(v.termEras[r.term], r) || !v.keptMotions[r.term] {
		return false
	}
	present := v.settled.groups[v.motion(r.term).About()].term
	if _, closed := v.settled.closed[r.term]; !closed || r.term == present {
		return true
	}
	return slices.Contains(v.motion(v.settled.head).Keep, present) // another settlement may replace the last
}

// TermEra is the latest step that a term's managers have begun. It is not fit if a revoked device may be able to open it, or
// if nobody has begun any.
func (s *State) TermEra(term roster.Hash) (step int, fit bool) {
	records := s.termEras[term]
	if len(records) == 0 {
		return 0, false
	}
	step = records[0].step
	for _, r := range records {
		for manager, era := range r.holders {
			if r.step == step && s.motion(term).Term.Lists(manager) && s.hasMovedOn(manager, era) {
				return step, false
			}
		}
	}
	return step, true
}

func (s *State) hasMovedOn(member identity.Key, era int) bool {
	present, _ := s.ownEra(member)
	return era < present || era == present && s.ownEraLeaked(member)
}

// TermEraStatements lists those with which a term's managers have begun their latest eras.
func (s *State) TermEraStatements(term roster.Hash) (ids []roster.Hash) {
	for _, r := range s.termEras[term] {
		ids = append(ids, r.id)
	}
	return ids
}

// Dismissed reports whether a member has managed a group in one of its eras or later, and no longer does.
func (s *State) Dismissed(group, member identity.Key, era int) bool {
	g, isGroup := s.Group(group)
	if !isGroup || g.Lists(member) {
		return false
	}
	for _, m := range s.TermsUpTo(g.TermID) {
		if m.Term.Lists(member) || m.Term.Era(0) <= era {
			return m.Term.Lists(member)
		}
	}
	return false
}

// Era implements View.
func (s *State) Era(member identity.Key) (int, identity.Key) {
	g, isGroup := s.Group(member)
	if !isGroup {
		return s.ownEra(member)
	}
	step, _ := s.TermEra(g.TermID)
	return g.Era(step), g.Eras[step]
}

// EraLeaked reports whether a device that is shut out may hold the keys of a member's or a group's present era.
func (s *State) EraLeaked(member identity.Key) bool {
	g, isGroup := s.now.groups[member]
	if !isGroup {
		return s.ownEraLeaked(member)
	}
	_, fit := s.TermEra(g.term)
	return !fit
}
