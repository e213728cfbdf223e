package ledger

import (
	"cmp"
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// passHolders lists the open admissions by invitation, the best title first: that which most of the panel has
// countersigned. Among equals nothing dates them. But hosts refuse a code's later users, whose admissions by it spread
// only once members have vouched for them. So those who never had such votes come first, and those who need no code
// last.
func (t *tally) passHolders() (ids []roster.Hash) {
	const hadVotes, needsNoCode = 1, 2
	rank, countersigners := map[identity.Key]int{}, map[roster.Hash]int{}
	for id, m := range t.allMotions() {
		if m.Kind != statement.AdmitMember {
			continue
		}
		_, closed := t.settled.closed[id]
		switch member := m.About(); {
		case t.settled.members[member] != nil, !closed && t.passes(id, t.ousted):
			rank[member] = needsNoCode
		case m.Pass == nil && t.mayHaveHeld(id):
			rank[member] = max(rank[member], hadVotes)
		}
		if m.Pass != nil && !closed {
			ids = append(ids, id)
			countersigners[id], _ = t.countersigners(id)
		}
	}
	slices.SortStableFunc(ids, func(a, b roster.Hash) int {
		return cmp.Or(cmp.Compare(countersigners[b], countersigners[a]),
			cmp.Compare(rank[t.motion(a).About()], rank[t.motion(b).About()]))
	})
	return ids
}

// redeem carries one admission for each invitation that can be used. Those in invited are approved, but not settled.
func (t *tally) redeem(invited map[identity.Key]bool) {
	used := map[identity.Key]bool{}
	for _, id := range t.holders {
		pass := t.motion(id).Pass.Key
		usable := (invited[pass] || t.settled.hasPass(pass)) && !t.settled.isPassOver(pass)
		if usable && !used[pass] && t.hasTitle(id) && !t.overruled(id) {
			t.carried[id], used[pass] = true, true
		}
	}
}

// isPassOver reports whether a settled invitation can keep nobody in any more, as it is spent or has long expired.
func (a *assembly) isPassOver(pass identity.Key) bool {
	week, settled := a.passes[pass]
	return settled && (week == spent || a.week > week+2*passWeeks)
}
