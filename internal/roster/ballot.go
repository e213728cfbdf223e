package roster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

// Standing is how an open motion stands.
type Standing struct {
	ID      Hash
	Motion  *Motion
	Voters  []identity.Key
	Votes   int  // that count
	Carried bool // in force, though a settlement may yet drop it
	// Homes and HomesNeeded are the majority that a settlement also takes.
	Homes, HomesNeeded int
}

// Open lists the motions that no settlement has closed, and the proposals for the next settlement.
// Those with most votes come first.
func (s *State) Open() []Standing {
	var open []Standing
	for _, id := range slices.Concat(s.open(AdmitMember), s.open(AdmitHome), s.open(Expel), s.children[s.settled.head]) {
		st := Standing{ID: id, Motion: s.motions[id], Voters: s.voters[id], Carried: s.carried[id]}
		if st.Motion.Kind == Settle {
			st.Votes = count(st.Voters, s.settled.isMember)
			st.Homes, st.HomesNeeded = s.settled.majority(st.Voters)
		} else {
			st.Votes, _ = s.support(id, s.now.expelled)
		}
		open = append(open, st)
	}
	slices.SortStableFunc(open, func(a, b Standing) int { return cmp.Compare(b.Votes, a.Votes) })
	return open
}

// InForce reports whether a motion has taken effect.
func (s *State) InForce(motion Hash) bool {
	return s.carried[motion] || s.settled.closed[motion] || s.onChain[motion] && s.motions[motion].Kind == Settle
}

// Propose finds the open motion that does what m does, so that votes are not split, or else makes
// m a new one. An expulsion spares the votes of its subject that have taken effect.
func (s *State) Propose(m Motion) *Motion {
	open := s.Open()
	if m.Kind == Expel {
		for _, o := range open {
			if o.Carried && slices.Contains(o.Voters, m.Subject) {
				m.Keep = append(m.Keep, o.ID)
			}
		}
		slices.SortFunc(m.Keep, Hash.Compare)
	}
	for _, o := range open {
		if o.Motion.Kind == m.Kind && o.Motion.About() == m.About() && slices.Equal(o.Motion.Keep, m.Keep) &&
			(m.Request == nil || o.Motion.Request.Card == m.Request.Card) {
			return o.Motion
		}
	}
	for ; ; m.Attempt++ {
		if _, closed := s.settled.closed[m.ID()]; !closed {
			return &m
		}
	}
}

// Settlement makes final what is carried now, and also, except drop, which it makes void. It
// prefers a proposal that others have signed, if that does nothing else, but not one that a vote may
// have left behind: nobody chose that, and it would keep the other decisions from being settled.
func (s *State) Settlement(also, drop []Hash) (*Motion, error) {
	m := &Motion{Kind: Settle, Parent: s.settled.head, Keep: slices.Clone(also), Drop: slices.Clone(drop)}
	open := s.Open()
	for _, o := range open {
		if o.Carried && !slices.Contains(drop, o.ID) && len(m.Keep) < maxListed {
			m.Keep = append(m.Keep, o.ID)
		}
	}
	slices.SortFunc(m.Keep, Hash.Compare)
	slices.SortFunc(m.Drop, Hash.Compare)
	m.Keep, m.Drop = slices.Compact(m.Keep), slices.Compact(m.Drop)
	if len(m.Drop) > maxListed || slices.ContainsFunc(also, func(id Hash) bool { return slices.Contains(drop, id) }) {
		return nil, fmt.Errorf("a settlement drops at most %d motions, and none that it also keeps", maxListed)
	}
	for _, o := range open {
		p := o.Motion
		if s.votesSettle() && len(p.Keep) == 1 && len(p.Drop) == 0 {
			continue
		}
		if p.Kind == Settle && len(p.Keep)+len(p.Drop) > 0 && slices.Equal(p.Drop, m.Drop) && subset(also, p.Keep) && subset(p.Keep, m.Keep) {
			return p, nil
		}
	}
	return m, nil
}

func subset(part, whole []Hash) bool {
	return !slices.ContainsFunc(part, func(id Hash) bool { return !slices.Contains(whole, id) })
}

// Cast is the statements with which a member votes for a motion. It refuses a vote that would not
// count, or that would overdraw an allowance.
func (s *State) Cast(member identity.Secret, m *Motion) ([]Statement, error) {
	id, key := m.ID(), member.Key()
	switch who := (spender{key, s.classOf(m)}); {
	case !s.IsMember(key):
		return nil, errors.New("only members vote, and you are not one now")
	case !s.settled.isMember(key):
		return nil, errors.New("you can vote once your own admission is settled: ask the keepers of most homes to run `keyroute settle`")
	case m.Kind != Settle && !slices.Contains(s.voters[id], key) && s.spent[who] >= allowance[who.class]:
		return nil, fmt.Errorf("you have used all %d of your votes of this kind: ask the keepers of most homes to run "+
			"`keyroute settle`, with --drop for motions that will not pass", allowance[who.class])
	}
	statements := []Statement{{Motion: m}, NewVote(s.cooperative, member, id)}
	if m.Kind != Settle && s.votesSettle() {
		settle := &Motion{Kind: Settle, Parent: s.settled.head, Keep: []Hash{id}}
		statements = append(statements, Statement{Motion: settle}, NewVote(s.cooperative, member, settle.ID()))
	}
	return statements, nil
}

// votesSettle reports whether the cooperative is so small that t voters may be most of its homes. Each
// vote then also settles its motion, so that founders hand on their say without being asked to.
func (s *State) votesSettle() bool {
	_, need := s.settled.majority(nil)
	return need <= s.threshold
}
