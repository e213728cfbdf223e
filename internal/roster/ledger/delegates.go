package ledger

// A group's devices are delegates: one for each own device of each manager. So to remove a manager is to revoke those, and
// the rules for revoked devices apply as they are. A delegate's key follows from its device's and from its manager's office.
// Nothing is announced, and so nobody can make the roster forget who has signed a block.

import (
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// office is one unbroken time for which a member manages a group.
type office struct{ group, manager identity.Key }

// delegate is also what an office's own key finds, and then has no device.
type delegate struct {
	roster.Delegate
	office
	name              string
	revoked, admitted bool
}

func (d delegate) enrolled(key identity.Key) Enrolled {
	return Enrolled{Device: roster.Device{Key: key, Member: d.group}, Name: d.name, Revoked: d.revoked, Admitted: d.admitted}
}

// officeInTerm names the office that a manager has in a term. It is a hash, so nobody can sign with it.
func (p *papers) officeInTerm(term roster.Hash, manager identity.Key) identity.Key {
	for {
		m := p.motion(term)
		if before := p.termBefore(m); before == nil || !before.Lists(manager) {
			return identity.Key(statement.HashOf("office", []any{term, manager}))
		}
		term = m.Parent
	}
}

// Office is zero unless a member manages the group now.
func (s *State) Office(group, manager identity.Key) identity.Key {
	g, exists := s.Group(group)
	if !exists || !g.Lists(manager) {
		return identity.Key{}
	}
	return s.officeInTerm(g.TermID, manager)
}

// EndedOffices lists those that a group's present term has ended.
func (s *State) EndedOffices(g Group) (offices []identity.Key) {
	m := s.motion(g.TermID)
	if before := s.termBefore(m); before != nil {
		for _, manager := range newcomers(before, g.Term) {
			offices = append(offices, s.officeInTerm(m.Parent, manager))
		}
	}
	return offices
}

// enrolDelegates comes after the members' own devices.
func (s *State) enrolDelegates() {
	s.delegates = map[identity.Key]delegate{}
	offices := map[identity.Key][]identity.Key{} // by manager
	for id, m := range s.allMotions() {
		if m.Term == nil || !s.now.member(m.About()).Group || !s.termMayHaveHeld(id) {
			continue
		}
		s.exposed[m.About()] = true // every former manager has its key
		for _, manager := range newcomers(m.Term, s.termBefore(m)) {
			key, o := s.officeInTerm(id, manager), office{m.About(), manager}
			ended := s.Office(o.group, manager) != key
			s.delegates[key] = delegate{office: o, revoked: ended, admitted: !ended && s.IsMember(o.group) && s.IsMember(manager)}
			offices[manager] = append(offices[manager], key)
		}
	}
	if len(offices) == 0 {
		return
	}
	for _, e := range s.own {
		for _, key := range offices[e.claim.member()] {
			d := s.delegates[key]
			d.Delegate = roster.Delegate{Device: e.device(), Office: key}
			d.name, d.revoked, d.admitted = e.claim.name, d.revoked || e.revoked, d.admitted && e.admitted
			s.delegates[s.derive(d.Delegate)] = d
		}
	}
}

// derive remembers its answers, as every fold asks for all of them.
func (o *origin) derive(d roster.Delegate) identity.Key {
	if known, ok := o.derived.Load(d); ok {
		return known.(identity.Key)
	}
	key, _ := d.Device.Derive(d.Office[:]) // a device that has signed its offer is on the curve
	o.derived.Store(d, key)
	return key
}

// Delegate implements View.
func (s *State) Delegate(key identity.Key) (roster.Delegate, bool) {
	d := s.delegates[key].Delegate
	return d, !d.Device.IsZero()
}

// listDelegates lists those that have a device, by key.
func (s *State) listDelegates(wanted func(delegate) bool) (list []Enrolled) {
	for key, d := range s.delegates {
		if !d.Device.IsZero() && wanted(d) {
			list = append(list, d.enrolled(key))
		}
	}
	slices.SortFunc(list, func(a, b Enrolled) int { return a.Key.Compare(b.Key) })
	return list
}
