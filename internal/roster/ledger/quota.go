package ledger

import (
	"cmp"
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// fairShares is how many equal shares of the space one member may fill; most use far less than one.
	fairShares = 10
)

func fairQuota(space, members int64) int64 { return space / max(2, members/fairShares) }

func (s *State) quotaAmong(members int64) int64 {
	if s.QuotaIsFixed() {
		return s.now.quota.Bytes
	}
	return fairQuota(roster.Space(s.hosts), members)
}

// MemberCount is how many are admitted now.
func (s *State) MemberCount() int64 { return s.now.admitted() }

// PeakQuota implements View.
func (s *State) PeakQuota(member identity.Key) int64 {
	return s.peakOfOne(member) * max(s.peakShares[member], 1)
}

// peakOfOne is the largest that one member's quota has been since this one joined.
func (s *State) peakOfOne(member identity.Key) int64 {
	m, known := s.now.members[member]
	peak := max(s.quota, s.now.quota.highest)
	if !known || !s.now.quota.everFair {
		return peak
	}
	return max(peak, s.peaks()[m.Round])
}

// peakQuotas is, for each round, the largest quota from then on. The roster keeps no dates, so this errs
// upwards: it counts only the members who were there for the whole of a round and still are, and every
// laptop that a home has ever had, at its largest offer. The largest home counts as the second does, so that a false
// offer gains little.
func (s *State) peakQuotas() []int64 {
	rounds := s.Round() + 2 // the founding, each settlement, and what is open
	joined, added, peaks := make([]int64, rounds), make([]int64, rounds), make([]int64, rounds+1)
	for _, m := range s.now.members {
		if !m.Expelled {
			joined[m.Round]++
		}
	}
	offered := map[roster.HomeID]int64{}
	for _, d := range s.laptops {
		offered[d.Home] += s.largestOffer(d.Key)
	}
	if len(offered) > 0 {
		sizes := slices.Sorted(maps.Values(offered))
		limit := min(roster.HomeWeightCap*sizes[(len(sizes)-1)/2], sizes[max(len(sizes)-2, 0)])
		for home, capacity := range offered {
			added[s.now.homes[home].Round] += min(capacity, limit) / roster.Copies
		}
	}
	members, space := joined[0], added[0]
	for round := 1; round < rounds; round++ {
		space += added[round]
		peaks[round] = fairQuota(space, s.settled.sharers(round-1, members))
		members += joined[round]
	}
	for round := rounds - 1; round >= 0; round-- {
		peaks[round] = max(peaks[round], peaks[round+1])
	}
	return peaks
}

func (s *State) largestOffer(laptop identity.Key) int64 {
	if t := s.raised[laptop]; t != nil {
		return t.Capacity
	}
	return s.claimedCapacity(laptop)
}

func (s *State) claimedCapacity(laptop identity.Key) int64 {
	return s.leadingClaim(s.claimsOf(laptop)).host.capacity
}

// findRaised notes each laptop's largest terms, if those offer more than its claim. Among equals the latest count, so
// that a laptop which never lowers its offer needs no second statement.
func (s *State) findRaised() {
	s.raised = map[identity.Key]*termsRecord{}
	for _, t := range s.terms {
		best := s.raised[t.Device]
		if d := s.laptops[t.Device]; d != nil && t.Sequence > 0 &&
			t.Capacity > s.claimedCapacity(t.Device) && (best == nil ||
			cmp.Or(cmp.Compare(t.Capacity, best.Capacity), cmp.Compare(t.Sequence, best.Sequence)) > 0) {
			s.raised[t.Device] = t
		}
	}
}
