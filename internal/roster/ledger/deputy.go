package ledger

// A keeper may name a deputy, who can revoke their laptops. One volunteer may be deputy for many homes, and the store
// survives the loss of only one. So a deputy's revocations count only while those that no weekly settlement has recorded
// are all in one home. They have no date, so those that are not recorded also end with the deputy's office.

import (
	"errors"
	"math"
	"slices"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

type deputyRecord struct {
	header
	by *agent // the keeper, and their recovery key
	statement.Deputy
}

// deputies is what a state knows of them.
type deputies struct {
	named map[identity.Key]*deputyRecord // by keeper
	// pending are deputies' revocations that only they have signed, and that are not recorded yet, by laptop.
	pending map[identity.Key]*revokeRecord
	homes   map[identity.Key][]roster.HomeID // of those, by deputy
}

// findDeputies comes before any device is enrolled. Laptops of 0.6 know no deputies, so there are none below level 4.
func (s *State) findDeputies() deputies {
	all := deputies{
		named: map[identity.Key]*deputyRecord{}, pending: map[identity.Key]*revokeRecord{},
		homes: map[identity.Key][]roster.HomeID{},
	}
	if s.Level() < level.Fourth {
		return all
	}
	for _, r := range s.records {
		r, ok := r.(*deputyRecord)
		if !ok || !s.now.speaksFor(*r.by) {
			continue
		}
		if earlier := all.named[r.by.member]; earlier == nil || r.Serial > earlier.Serial {
			all.named[r.by.member] = r
		}
	}
	for _, r := range s.revokes {
		c := s.leadingClaim(s.claimsOf(r.device))
		if c == nil || c.host == nil || !s.now.speaksFor(*r.by) {
			continue
		}
		keeper, deputy := s.keeperOf(c), r.by.member
		_, recorded := s.settled.revoked[r.device]
		isDeputy := all.named[keeper] != nil && all.named[keeper].Member == deputy && s.now.isMember(deputy)
		if !isDeputy || recorded || s.revocation(s.now, agent{keeper, r.device}) != nil {
			continue
		}
		all.pending[r.device] = r
		if !slices.Contains(all.homes[deputy], c.host.home) {
			all.homes[deputy] = append(all.homes[deputy], c.host.home)
		}
	}
	return all
}

// revocation is nil unless a deputy's revocation of a laptop is pending, and counts.
func (all deputies) revocation(laptop identity.Key) *revokeRecord {
	if r := all.pending[laptop]; r != nil && len(all.homes[r.by.member]) == 1 {
		return r
	}
	return nil
}

// DeputyOf is zero if a keeper has none.
func (s *State) DeputyOf(keeper identity.Key) identity.Key {
	if r := s.deputies.named[keeper]; r != nil && s.IsMember(r.Member) {
		return r.Member
	}
	return identity.Key{}
}

// Tended lists the laptops of the keepers whose deputy a member is, those shut out included.
func (s *State) Tended(deputy identity.Key) []Enrolled {
	isTheirs := func(keeper identity.Key) bool { return keeper != deputy && s.DeputyOf(keeper) == deputy }
	if deputy.IsZero() || len(s.deputies.named) == 0 {
		return nil
	}
	return slices.DeleteFunc(s.listDevices(isTheirs), func(d Enrolled) bool { return !d.IsHost() })
}

// RevokedByDeputy lists a keeper's laptops that would return if they named another deputy, or none.
func (s *State) RevokedByDeputy(keeper identity.Key) (laptops []Enrolled) {
	for key := range s.deputies.pending {
		if d := s.laptops[key]; d != nil && d.Member == keeper && s.deputies.revocation(key) != nil {
			laptops = append(laptops, *d)
		}
	}
	slices.SortFunc(laptops, func(a, b Enrolled) int { return a.Key.Compare(b.Key) })
	return laptops
}

// MayDeputyRevoke refuses a revocation that would void the deputy's others.
func (s *State) MayDeputyRevoke(deputy identity.Key, laptop Enrolled) error {
	if slices.ContainsFunc(s.deputies.homes[deputy], func(home roster.HomeID) bool { return home != laptop.Home }) {
		return errors.New("a deputy can revoke laptops in only one home between two weekly settlements, and you have: " +
			"wait for the next, or ask this one's keeper")
	}
	return nil
}

// NameDeputy is the statement that replaces a keeper's deputy. The last that they can sign names nobody.
func (s *State) NameDeputy(recovery identity.Secret, keeper, deputy identity.Key) (statement.Statement, error) {
	serial := 1
	if r := s.deputies.named[keeper]; r != nil {
		serial = int(r.Serial) + 1
	}
	if serial > math.MaxUint8 || serial == math.MaxUint8 && !deputy.IsZero() {
		return statement.Statement{}, errors.New("you have changed your deputy as often as a keeper can")
	}
	return statement.NewDeputy(s.cooperative, recovery, keeper, statement.Deputy{Member: deputy, Serial: uint8(serial)}), nil
}
