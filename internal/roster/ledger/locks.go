package ledger

import (
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// lockYearsRecord raises a member's limit on locks. The highest counts, so that a restore can always set a lock again.
type lockYearsRecord struct {
	header
	by    *agent
	years uint8
}

func (s *State) findLockYears() map[identity.Key]*lockYearsRecord {
	highest := map[identity.Key]*lockYearsRecord{}
	for _, r := range s.records {
		r, ok := r.(*lockYearsRecord)
		if !ok || !s.now.speaksFor(*r.by) {
			continue
		}
		earlier := highest[r.by.member]
		if earlier == nil || r.years > earlier.years {
			highest[r.by.member] = r
		}
	}
	return highest
}

// LockYears implements View.
func (s *State) LockYears(member identity.Key) int {
	r := s.lockYears[member]
	if r == nil {
		return roster.DefaultLockYears
	}
	return int(r.years)
}
