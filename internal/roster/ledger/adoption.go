package ledger

// A hand-over names its laptops, as a claim has no date and the old keeper could otherwise go on adding some. So one
// that is added while the hand-over is carried elsewhere is not named. It waits until the new keeper adopts it.

import (
	"slices"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

type adoptionRecord struct {
	header
	by     *agent // the new keeper, and their recovery key
	laptop identity.Key
}

func adoptedLaptop(r *adoptionRecord) identity.Key { return r.laptop }

// adoption finds the statement by which a member has adopted a laptop, if there is one.
func (p *papers) adoption(c community, by agent) *adoptionRecord {
	for _, r := range withKey(p.adoptions, adoptedLaptop, by.key) {
		if r.by.member == by.member && c.speaksFor(*r.by) {
			return r
		}
	}
	return nil
}

// keeperOf is the last keeper of a laptop's home to have inherited or adopted it, or else the member who claimed it.
func (s *State) keeperOf(c *claimRecord) identity.Key {
	home := s.now.homes[c.host.home]
	keepers := append(slices.Clip(home.former), home.Keeper)
	for i, keeper := range slices.Backward(keepers) {
		by := agent{keeper, c.device}
		followsClaimer := slices.Contains(keepers[:i], c.member())
		if s.now.handed[by] || followsClaimer && s.adoption(s.now, by) != nil {
			return keeper
		}
	}
	return c.member()
}

// keepsAdoption keeps one adoption of a laptop by each member who may ever have taken over its home from one who claimed
// it. The laptop may have signed settlements for them, so neither a later claim nor a hand-over's lapse may end that.
// Laptops of 0.6 know no adoptions, and all nodes must count alike. So none is kept below level 4.
func (s *State) keepsAdoption(r *adoptionRecord) bool {
	if s.Level() < level.Fourth || s.adoption(s.now, agent{r.by.member, r.laptop}) != r {
		return false
	}
	tenures := s.tenures()
	return slices.ContainsFunc(s.claimsOf(r.laptop), func(c *claimRecord) bool {
		if c.host == nil || c.member() == r.by.member {
			return false
		}
		home := s.now.homes[c.host.home]
		claimerKeptIt := home.Keeper == c.member() || slices.Contains(home.former, c.member()) ||
			tenures[tenure{c.member(), c.host.home}]
		return claimerKeptIt && tenures[tenure{r.by.member, c.host.home}]
	})
}

// Adopter is the keeper for whose adoption a laptop waits, if it does.
func (s *State) Adopter(laptop identity.Key) (keeper identity.Key, waits bool) {
	d := s.laptops[laptop]
	if d == nil || d.Revoked || d.Admitted || d.Abandoned {
		return identity.Key{}, false
	}
	home := s.now.homes[d.Home]
	return home.Keeper, home.Keeper != d.Member && slices.Contains(home.former, d.Member) && s.IsMember(home.Keeper)
}

// Adoptable lists the laptops that wait for a keeper's adoption.
func (s *State) Adoptable(keeper identity.Key) (laptops []Enrolled) {
	for _, removed := range s.removed {
		if adopter, waits := s.Adopter(removed.Key); waits && adopter == keeper {
			laptops = append(laptops, *s.laptops[removed.Key])
		}
	}
	return laptops
}

// notice stands for an adoption among the things of which a weekly settlement gives notice. That dates it. It has no
// list of its own, as earlier releases must find the same ID for each settlement.
func (r *adoptionRecord) notice() roster.Hash {
	return statement.HashOf("adoption", []any{r.by.member, r.laptop})
}

// noticedIn returns the week of the settlement that gave notice of an adoption, if one has.
func (s *State) noticedIn(r *adoptionRecord) (week int32, noticed bool) {
	notice := r.notice()
	for id, at := range s.settled.chain {
		m := s.motion(id)
		if m != nil && m.Week != nil && slices.Contains(m.Week.Next, notice) && (!noticed || at.week < week) {
			week, noticed = at.week, true
		}
	}
	return week, noticed
}

// dueAdoptions is the notices that the next weekly settlement gives.
func (s *State) dueAdoptions() (notices []roster.Hash) {
	for _, d := range s.laptops {
		if r := s.adoption(s.now, agent{d.Member, d.Key}); r != nil {
			if _, noticed := s.noticedIn(r); !noticed {
				notices = append(notices, r.notice())
			}
		}
	}
	slices.SortFunc(notices, roster.Hash.Compare)
	return notices
}

// adoptedRevocation finds the revocation of an adopted laptop by an earlier keeper. That may have been signed just
// before the adoption, and the laptop be stolen. So it counts as after a hand-over: until the weekly settlement after
// the one that dates the adoption. That settlement records what has been revoked, and the record is for ever.
func (s *State) adoptedRevocation(d roster.Device) *revokeRecord {
	adoption := s.adoption(s.now, agent{d.Member, d.Key})
	if adoption == nil {
		return nil
	}
	if week, noticed := s.noticedIn(adoption); noticed && week < s.settled.week {
		return nil
	}
	for _, keeper := range s.now.homes[d.Home].former {
		if r := s.revocation(s.now, agent{keeper, d.Key}); r != nil {
			return r
		}
	}
	return nil
}
