package ledger

import (
	"cmp"
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// Member is someone who is or was admitted.
type Member struct {
	statement.Card
	Round       int  // the settlement that admitted them or is next to; zero for founders
	Established bool // their admission is settled, so they vote
	// Senior is set for founders, keepers of settled homes, and members whose admission people settled by hand.
	// Only seniors have allowances and decide about homes and one another, and t members cannot make one.
	Senior   bool
	Expelled bool  // not admitted now, for whatever reason
	Left     bool  // by their own wish
	Lapsed   bool  // their admission was dropped or has lost its votes
	Group    bool  // it has managers, and neither a phrase nor a vote
	rations  int16 // of devices; zero if they are not rationed
}

// Home is an admitted home.
type Home struct {
	ID     roster.HomeID
	Keeper identity.Key // the one member who adds its laptops and casts its vote
	Round  int
	former []identity.Key // its earlier keepers
}

// position is a place in the chain of settlements.
type position struct {
	round int32 // settlements so far
	week  int32 // weekly ones among them
}

// removal is a settled Expel or Leave.
type removal struct {
	settlement roster.Hash
	week       int32
	spares     []roster.Hash // motions on which the member's vote still counts
}

type closure struct {
	final bool // or else void
	week  int32
}

// spent stands in for the week of an invitation that has admitted somebody.
const spent = -1

// community is who belongs. Its members are shared between copies, so they are replaced and never changed.
type community struct {
	members map[identity.Key]*Member
	homes   map[roster.HomeID]Home
	keeps   map[identity.Key]int // homes per keeper; only a charter can give one member several
	// handed has an entry for each laptop and each keeper who has inherited it (true) or handed it on (false).
	handed  map[agent]bool
	bounded bool                  // see statement.Week
	spared  map[identity.Key]bool // from Week.Spared, until each is admitted
	quota   quotaRule
	groups  map[identity.Key]group
}

// assembly is the community after a chain of settlements, and all else that those decided.
type assembly struct {
	community
	position
	unwatched
	levels
	head, before roster.Hash // the last settlement and the one before it, or zero
	firm         bool        // head has a witness, or also holds without devices that have been revoked since

	chain    map[roster.Hash]position
	closed   map[roster.Hash]closure
	removals map[identity.Key]*removal // the latest of each member
	passes   map[identity.Key]int32    // approved invitations, and the week that settled each
	revoked  map[identity.Key]int32    // from Week.Revoked, with the week
	idle     map[identity.Key]position // from Week.Idle
	oldVotes []roster.Hash             // from Week.Votes
	weeklyID roster.Hash
	weekly   *statement.Week // the latest
	mandate  mandate
	places   roster.Places // its list is replaced, and never changed
}

func foundingAssembly(c *statement.Charter) *assembly {
	a := &assembly{
		community: community{
			members: make(map[identity.Key]*Member, len(c.Members)), homes: make(map[roster.HomeID]Home, len(c.Homes)),
			keeps: map[identity.Key]int{}, handed: map[agent]bool{}, quota: foundingQuota(c),
			groups: map[identity.Key]group{},
		},
		firm: true, chain: map[roster.Hash]position{}, closed: map[roster.Hash]closure{},
		removals: map[identity.Key]*removal{},
		passes:   map[identity.Key]int32{}, revoked: map[identity.Key]int32{}, idle: map[identity.Key]position{},
		weekly: &statement.Week{}, places: foundingPlaces(c),
	}
	a.levels = levels{levelBefore: c.Level(), levelAtHead: c.Level()}
	for _, card := range c.Members {
		a.members[card.Key] = &Member{Card: card, Established: true, Senior: true}
	}
	for _, h := range c.Homes {
		a.homes[h.ID] = Home{ID: h.ID, Keeper: h.Keeper}
		a.keeps[h.Keeper]++
	}
	return a
}

func (c community) clone() community {
	c.members = maps.Clone(c.members)
	c.homes = maps.Clone(c.homes)
	c.keeps = maps.Clone(c.keeps)
	c.handed = maps.Clone(c.handed)
	c.spared = maps.Clone(c.spared)
	c.groups = maps.Clone(c.groups)
	return c
}

func (a *assembly) clone() *assembly {
	b := *a
	b.community = a.community.clone()
	b.chain = maps.Clone(a.chain)
	b.closed = maps.Clone(a.closed)
	b.removals = maps.Clone(a.removals)
	b.passes, b.revoked, b.idle = maps.Clone(a.passes), maps.Clone(a.revoked), maps.Clone(a.idle)
	return &b
}

// member is the zero Member for a key that was never admitted.
func (c community) member(key identity.Key) Member {
	if m := c.members[key]; m != nil {
		return *m
	}
	return Member{}
}

func (c community) isMember(key identity.Key) bool {
	m := c.members[key]
	return m != nil && !m.Expelled
}

func (c community) isSenior(key identity.Key) bool { return c.isMember(key) && c.members[key].Senior }

// speaksFor reports whether a key is a member's recovery key.
func (c community) speaksFor(by agent) bool {
	m := c.members[by.member]
	return m != nil && m.Recovery == by.key
}

func (c community) change(key identity.Key, edit func(*Member)) {
	m := *c.members[key]
	edit(&m)
	c.members[key] = &m
}

// applyOrder lets a motion build on another of the same settlement.
var applyOrder = []statement.Kind{
	statement.Invite, statement.AdmitMember, statement.SetManagers, statement.Readmit, statement.AdmitHome,
	statement.HandOver, statement.Expel, statement.Leave, statement.SetQuota, statement.GiveMandate, statement.SetShares,
}

// apply carries out a motion. Nothing replaces a member, so a second admission of a key changes neither its
// recovery key nor its expulsion. It reports false if the motion must wait for its subject's admission.
func (c *community) apply(id roster.Hash, m *statement.Motion, round int, p *papers) bool {
	_, known := c.members[m.About()]
	switch {
	case m.Kind == statement.Invite, m.Kind == statement.GiveMandate:
	case m.Kind == statement.SetQuota:
		c.quota = c.quota.after(*m.Quota)
	case m.Kind == statement.AdmitMember:
		if !known {
			c.members[m.About()] = c.newcomer(m, round)
			delete(c.spared, m.About())
		}
		if !known && m.Term != nil {
			c.groups[m.About()] = group{term: id, offices: len(m.Term.Managers), shares: statement.Shares{Quotas: 1}}
		}
	case !known:
		return false
	case m.Kind == statement.SetManagers:
		before := p.termBefore(m)
		return before != nil && c.followTerm(id, m, before)
	case m.Kind == statement.SetShares:
		c.changeShares(m.Subject, *m.Shares)
	case m.Kind == statement.AdmitHome && c.keeps[m.Subject] == 0:
		home := statement.HomeOf(m.Subject)
		if _, handedOver := c.homes[home]; handedOver {
			home = laterHome(id)
		}
		c.homes[home] = Home{ID: home, Keeper: m.Subject, Round: round}
		c.keeps[m.Subject]++
	case m.Kind == statement.HandOver:
		c.handOver(m.Subject, m.Transfer)
	case m.Kind == statement.Expel, m.Kind == statement.Leave, m.Kind == statement.Readmit:
		c.change(m.Subject, func(member *Member) {
			member.Expelled, member.Left = m.Kind != statement.Readmit, m.Kind == statement.Leave
		})
	}
	return true
}

// laterHome names the home that a motion admits for a member who has handed their first one over.
func laterHome(admission roster.Hash) roster.HomeID {
	return roster.HomeID(admission[:len(roster.HomeID{})])
}

func (c community) handOver(keeper identity.Key, t *statement.Transfer) {
	home := c.homes[t.Home]
	if home.Keeper != keeper || c.members[t.Heir] == nil || c.keeps[t.Heir] > 0 {
		return
	}
	home.Keeper, home.former = t.Heir, append(slices.Clip(home.former), keeper)
	c.homes[t.Home] = home
	c.keeps[keeper]--
	c.keeps[t.Heir]++
	for _, laptop := range t.Laptops {
		c.handed[agent{keeper, laptop}], c.handed[agent{t.Heir, laptop}] = false, true
	}
}

// removal is the zero removal for a member who was never removed.
func (a *assembly) removal(member identity.Key) removal {
	return *cmp.Or(a.removals[member], &removal{})
}

// moot reports whether a motion is from before the member's last removal, or whether a rival has become final.
func (a *assembly) moot(m *statement.Motion) bool {
	if m.Kind == statement.SetManagers {
		return a.closed[m.Parent].final && m.Parent != a.groups[m.Subject].term
	}
	if m.Kind == statement.SetShares {
		return m.Shares.Serial <= a.groups[m.Subject].shares.Serial
	}
	if m.Kind == statement.GiveMandate {
		return m.Parent != a.mandate.id
	}
	return (m.Kind == statement.Expel || m.Kind == statement.Leave || m.Kind == statement.Readmit) &&
		m.Parent != a.removal(m.Subject).settlement
}

// settle extends the chain.
func (a *assembly) settle(id roster.Hash, p *papers) {
	s := p.motion(id)
	a.round, a.before, a.head = a.round+1, a.head, id
	if w := s.Week; w != nil {
		a.week, a.weekly, a.weeklyID = a.week+1, w, id
		if a.week == doubtWeek {
			a.oldVotes = w.Votes
		}
		for _, device := range w.Revoked {
			a.revoked[device] = a.week
		}
		for _, laptop := range w.Idle {
			a.idle[laptop] = a.position
		}
		if a.week != doubtWeek && a.levelAtHead >= level.Fourth {
			a.places = a.places.Record(w.Places())
		}
	}
	a.chain[id] = a.position
	keep := p.inTurn(s.Keep)
	for _, kind := range applyOrder {
		for _, kept := range keep {
			if _, closed := a.closed[kept]; !closed && p.motion(kept).Kind == kind && a.finalise(kept, p, s.Week == nil) {
				a.closed[kept] = closure{true, a.week}
			}
		}
	}
	for _, dropped := range s.Drop {
		if _, closed := a.closed[dropped]; !closed {
			a.closed[dropped] = closure{false, a.week}
			a.dropped++
		}
	}
	a.noteWatch(s.Week)
	a.raiseLevel(s.Week)
}

func (a *assembly) finalise(id roster.Hash, p *papers, byHand bool) bool {
	m := p.motion(id)
	if a.moot(m) {
		return true
	}
	makesSenior := a.makesSenior(m)
	if !a.apply(id, m, int(a.round), p) {
		return false
	}
	if makesSenior {
		a.newSeniors++
	}
	a.followMandate(id, m)
	switch m.Kind {
	case statement.Invite:
		for _, key := range m.Keep {
			if _, known := a.passes[identity.Key(key)]; !known {
				a.passes[identity.Key(key)] = a.week
			}
		}
	case statement.AdmitMember:
		if !a.member(m.About()).Group {
			a.change(m.About(), func(member *Member) { member.Established, member.Senior = true, member.Senior || byHand })
		}
		if m.Pass != nil {
			a.passes[m.Pass.Key] = spent
		}
	case statement.AdmitHome:
		a.change(m.Subject, func(member *Member) { member.Senior = true })
	case statement.HandOver:
		if heir := m.Transfer.Heir; a.keeps[heir] > 0 {
			a.change(heir, func(member *Member) { member.Senior = true })
		}
	case statement.Expel, statement.Leave:
		a.removals[m.Subject] = &removal{a.head, a.week, m.Keep}
	}
	return true
}

// silences reports whether a settled removal makes a member's ballot on a motion void.
func (a *assembly) silences(member identity.Key, motion roster.Hash) bool {
	return a.member(member).Expelled && !slices.Contains(a.removal(member).spares, motion)
}
