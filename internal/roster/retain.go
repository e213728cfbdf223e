package roster

import "keyroute.example/keyroute/mesh/identity"

// What one member can make every node store. Past a bound the lowest IDs stay, so all nodes keep
// the same statements.
const (
	// MaxDevices is how many devices a member can ever claim, revoked ones included.
	MaxDevices = 256
	// maxIdleVotes bounds a member's votes for each class of motion that have decided nothing. It is
	// above every allowance, so the proof that one was overdrawn is never dropped.
	maxIdleVotes = 24
	// maxIdleListed bounds the hashes that the settlements among those list, for the keeper of a home. Any
	// other member, whose vote a settlement seldom needs, gets one full list.
	maxIdleListed = 8 * maxListed
	// shortList is more than the allowances add up to, and so what an expulsion spares of a member who kept to
	// them. Of longer idle ones a member keeps only as many as prove an overdraft.
	shortList = 32
	// spareVotes is how many votes beyond the threshold stay with a motion that can never be open again.
	spareVotes = 8
)

// retained is the statements worth keeping and passing on. A statement that arrives ahead of the
// one that gives its signer a say is dropped, and comes again with the next comparison.
func (s *State) retained() []entry {
	keep := make([]bool, len(s.entries))
	wanted := s.retainVotes(keep)
	// A newcomer's admission can lapse and be carried again. Their revocations must outlive the gap.
	recovery := map[[2]identity.Key]bool{}
	for i, e := range s.entries {
		if e.Motion != nil && (wanted[e.ID] || s.onChain[e.ID]) {
			keep[i] = true
			if r := e.Motion.Request; r != nil && count(s.voters[e.ID], s.everMember) >= s.threshold {
				recovery[[2]identity.Key{r.Card.Key, r.Card.Recovery}] = true
			}
		}
	}
	speaks := func(member, key identity.Key) bool {
		return s.speaksFor(member, key) || recovery[[2]identity.Key{member, key}]
	}

	claims, owns := map[identity.Key]int{}, map[[2]identity.Key]bool{}
	for i, e := range s.entries {
		if c := e.Claim; c != nil && speaks(c.Offer.Member, c.Recovery) && claims[c.Offer.Member] < MaxDevices {
			claims[c.Offer.Member]++
			keep[i], owns[[2]identity.Key{c.Offer.Member, c.Offer.Device}] = true, true
		}
	}
	var kept []entry
	terms := map[identity.Key]int{}
	for i, e := range s.entries {
		if r := e.Revoke; r != nil {
			owner, _ := s.Owner(r.Device)
			keep[i] = speaks(r.Member, r.Recovery) && (owner == r.Member || owns[[2]identity.Key{r.Member, r.Device}])
		}
		if t := e.Terms; t != nil && terms[t.Device] < 2 { // a second with the same number makes all others moot
			if d := s.devices[t.Device]; d != nil && t.Sequence > 0 && termsNumber(d.Sequence) == termsNumber(t.Sequence) {
				keep[i] = true
				terms[t.Device]++
			}
		}
		if keep[i] {
			kept = append(kept, e)
		}
	}
	return kept
}

func (s *State) everMember(key identity.Key) bool {
	_, ok := s.now.members[key]
	return ok
}

// retainVotes marks the votes to keep, and returns their motions. Dropping the rest changes no decision.
func (s *State) retainVotes(keep []bool) map[Hash]bool {
	wanted, idle, listed, late := map[Hash]bool{}, map[spender]int{}, map[identity.Key]int{}, map[Hash]int{}
	latest := map[Hash]bool{} // these are open again if another settlement replaces the last
	if last := s.motions[s.settled.head]; last != nil {
		for _, id := range last.Keep {
			latest[id] = true
		}
	}
	for i, e := range s.entries {
		v := e.Vote
		if v == nil || s.motions[v.Motion] == nil || !s.settled.members[v.Member].Established {
			continue
		}
		m := s.motions[v.Motion]
		final, closed := s.settled.closed[v.Motion]
		switch who := (spender{v.Member, s.classOf(m)}); {
		case final && !latest[v.Motion]:
			late[v.Motion]++
			keep[i] = late[v.Motion] <= s.threshold+spareVotes
		case s.onChain[v.Motion] || s.carried[v.Motion]:
			keep[i] = true
		case closed:
			// Dropped by a settlement.
		case m.Kind == Settle && m.Parent != s.settled.head && m.Parent != s.settled.before:
			// Too late to matter.
		case m.Kind == Settle:
			idle[who]++
			listed[v.Member] += len(m.Keep) + len(m.Drop)
			keep[i] = idle[who] <= maxIdleVotes && listed[v.Member] <= s.mayList(v.Member)
		// An expulsion that has its votes can void others' even while it is not carried.
		case len(m.Keep) <= shortList || idle[who] <= allowance[who.class] || s.passes(v.Motion, nil):
			idle[who]++
			keep[i] = idle[who] <= maxIdleVotes
		}
		wanted[v.Motion] = wanted[v.Motion] || keep[i]
	}
	return wanted
}

func (s *State) mayList(member identity.Key) int {
	if s.settled.keeps[member] > 0 {
		return maxIdleListed
	}
	return maxListed
}
