package ledger

// A group is a member that has no vote and no phrase. It is admitted as any other, by a motion that also has its first term.
// Each later term follows the one before, and is in force once most of that one's managers and all newcomers have signed it.

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// maxOpenTerms bounds the terms of a group that are in force and not yet final.
	maxOpenTerms = 8
	// maxOffices bounds how often somebody has become a manager of one group, as every node works out their delegates.
	maxOffices = 64
	// modestShares is the most that 2t seniors can give a group. More takes the keepers of most homes.
	modestShares = 5
	// A member's latest idleSignatures count on terms that are not in force. Past maxIdleFoundings in all, no more are kept.
	idleSignatures, maxIdleFoundings = 8, 512
	// maxFallenTerms bounds the terms of a group that laptops have seen in force, and that are neither in force nor closed.
	maxFallenTerms = 2 * maxOpenTerms
)

// group is what a community knows of one, besides its being a member.
type group struct {
	term    roster.Hash // the motion of the present one
	offices int
	shares  statement.Shares
}

// followTerm makes a term the group's present one. It reports false if the term must wait for the one before.
func (c *community) followTerm(id roster.Hash, m *statement.Motion, before *statement.Term) bool {
	g, exists := c.groups[m.Subject]
	if !exists || g.term != m.Parent {
		return false
	}
	g.term, g.offices = id, g.offices+len(newcomers(m.Term, before))
	c.groups[m.Subject] = g
	return true
}

func (c *community) changeShares(key identity.Key, shares statement.Shares) {
	if g, exists := c.groups[key]; exists && shares.Replaces(g.shares) {
		g.shares = shares
		c.groups[key] = g
	}
}

// newcomers are the managers of a term whom the one before does not list. That is nil for a first term.
func newcomers(term, before *statement.Term) []identity.Key {
	if before == nil {
		return term.Managers
	}
	return slices.DeleteFunc(slices.Clone(term.Managers), before.Lists)
}

// termBefore is the term that a motion follows. It is nil for a founding, and if the motion names none of its group's.
func (p *papers) termBefore(m *statement.Motion) *statement.Term {
	parent := p.motion(m.Parent)
	if m.Kind != statement.SetManagers || parent == nil || parent.Term == nil || parent.About() != m.Subject ||
		parent.Term.Serial >= m.Term.Serial {
		return nil
	}
	return parent.Term
}

// inTurn sorts motions so that each term comes after the one that it follows.
func (p *papers) inTurn(ids []roster.Hash) []roster.Hash {
	serial := func(id roster.Hash) int {
		if term := p.motion(id).Term; term != nil {
			return term.Serial
		}
		return 0
	}
	return slices.SortedStableFunc(slices.Values(ids), func(a, b roster.Hash) int { return cmp.Compare(serial(a), serial(b)) })
}

// signatures are the ballots with which managers' phrases agree to a term, one of each. They count whatever becomes of the
// manager. Otherwise an expulsion could bring a removed manager back, or hand the group to fewer than most.
func (t *tally) signatures(id roster.Hash) (ballots []*ballotRecord) {
	m := t.motion(id)
	before := t.termBefore(m)
	for _, b := range t.ballots[id] {
		hasSay := m.Term.Lists(b.member()) || before != nil && before.Lists(b.member())
		if hasSay && t.now.speaksFor(*b.by) && !hasBallotOf(ballots, b.member()) {
			ballots = append(ballots, b)
		}
	}
	return ballots
}

// unsigned says what a term still lacks: those who must sign it, and how many more of the present managers must.
func (t *tally) unsigned(id roster.Hash) (each []identity.Key, managers int) {
	m, signatures := t.motion(id), t.signatures(id)
	hasSigned := func(member identity.Key) bool { return hasBallotOf(signatures, member) }
	before := t.termBefore(m)
	if before != nil {
		managers = max(0, len(before.Managers)/2+1-countOf(before.Managers, hasSigned))
	}
	each = slices.Clone(newcomers(m.Term, before))
	if !slices.Contains(each, m.Term.Author) {
		each = append(each, m.Term.Author)
	}
	return slices.DeleteFunc(each, hasSigned), managers
}

func (t *tally) isSigned(id roster.Hash) bool {
	m := t.motion(id)
	each, managers := t.unsigned(id)
	return len(each) == 0 && managers == 0 && (m.Kind == statement.AdmitMember || t.termBefore(m) != nil)
}

// awaitsVotes reports whether a motion is a founding that all of its managers have signed.
func (t *tally) awaitsVotes(id roster.Hash) bool {
	m := t.motion(id)
	return m.Kind == statement.AdmitMember && m.Term != nil && t.isSigned(id)
}

// enoughSightings is how many homes sign that they have seen a term in force.
func (t *tally) enoughSightings() int { return 2 * t.wide() }

// decideGroups carries the open foundings and terms. It comes after the admissions, as managers may be newcomers.
//
// Nothing dates a signature, so former managers could sign a rival to the term that removed them. But laptops sign that they
// have seen a term only while it is in force, and the one that more homes have seen stands.
func (t *tally) decideGroups() {
	round, rivals := int(t.settled.round)+1, map[roster.Hash][]roster.Hash{}
	for _, id := range t.open {
		switch m := t.motion(id); {
		case m.Term == nil || !t.isSigned(id):
		case m.Kind == statement.SetManagers:
			rivals[m.Parent] = append(rivals[m.Parent], id)
		case t.passes(id, t.ousted):
			t.carried[id] = true
			t.now.apply(id, m, round, t.papers)
		}
	}
	seen := func(id roster.Hash) int { return min(len(t.polls[id].sightings), t.enoughSightings()) }
	for key := range t.now.groups {
		for range maxOpenTerms {
			g := t.now.groups[key]
			next := slices.DeleteFunc(rivals[g.term], func(id roster.Hash) bool {
				return g.offices+len(newcomers(t.motion(id).Term, t.motion(g.term).Term)) > maxOffices
			})
			if len(next) == 0 {
				break
			}
			winner := slices.MaxFunc(next, func(a, b roster.Hash) int { return cmp.Compare(seen(a), seen(b)) })
			for _, id := range next {
				t.beaten[id] = id != winner && seen(id) > 0
			}
			t.carried[winner] = true
			t.now.apply(winner, t.motion(winner), round, t.papers)
		}
	}
}

// termMayHaveHeld reports whether a term may be or have been in force, so that its managers may have stored something.
func (t *tally) termMayHaveHeld(id roster.Hash) bool {
	_, closed := t.settled.closed[id]
	m, p := t.motion(id), t.polls[id]
	if m.Kind == statement.AdmitMember {
		return t.mayHaveHeld(id)
	}
	if closed || t.carried[id] {
		return true
	}
	return p != nil && len(p.sightings) > 0 && t.isSigned(id) && t.termMayHaveHeld(m.Parent)
}

// isModest reports whether enough seniors have voted for a group's quota to do without most homes.
func (t *tally) isModest(id roster.Hash, x ousted) bool {
	votes, _ := t.support(id, x)
	return asksModestly(t.motion(id)) && votes >= t.wide()
}

func asksModestly(m *statement.Motion) bool {
	return m.Shares != nil && m.Shares.Quotas <= modestShares
}

// siftTerms keeps the signatures and sightings of terms that are open, or that the last settlement has closed.
func (v *sieve) siftTerms(polls map[roster.Hash]*poll, decisive map[roster.Hash]bool) {
	var idle []*ballotRecord
	for id, m := range v.allMotions() {
		p := polls[id]
		if m.Term == nil || p == nil {
			continue
		}
		switch {
		case decisive[id], v.termMayHaveHeld(id) && v.charge(tab{what: "fallen terms", who: m.About()}, 1, maxFallenTerms):
			for _, b := range slices.Concat(v.signatures(id), p.sightings[:min(len(p.sightings), v.enoughSightings())]) {
				v.keep(b)
			}
		case m.Kind == statement.AdmitMember, m.Parent == v.now.groups[m.Subject].term && v.termBefore(m) != nil:
			idle = append(idle, v.signatures(id)...)
		}
	}
	slices.SortStableFunc(idle, func(a, b *ballotRecord) int { return cmp.Compare(b.sequence, a.sequence) })
	isOutsider := func(b *ballotRecord) bool { // whose signature alone must put nothing before the managers
		before := v.termBefore(v.motion(*b.motion))
		return before != nil && !before.Lists(b.member())
	}
	for _, b := range idle {
		if isOutsider(b) || !v.IsMember(b.member()) || !v.charge(tab{what: "signatures", who: b.member()}, 1, idleSignatures) {
			continue
		}
		isFounding := v.motion(*b.motion).Kind == statement.AdmitMember
		if !isFounding || v.keptMotions[*b.motion] || v.charge(tab{what: "foundings"}, 1, maxIdleFoundings) {
			v.keep(b)
		}
	}
	for _, b := range idle {
		if isOutsider(b) && v.keptMotions[*b.motion] {
			v.keep(b)
		}
	}
}

// Group is one that has been admitted, and is not known to have lapsed.
type Group struct {
	Member
	*statement.Term             // the present one
	TermID          roster.Hash // its motion
	Shares          int64       // how many members' quotas it has
}

// Group finds one.
func (s *State) Group(key identity.Key) (Group, bool) {
	g, exists := s.now.groups[key]
	if !exists {
		return Group{}, false
	}
	return Group{Member: s.now.member(key), Term: s.motion(g.term).Term, TermID: g.term, Shares: g.shares.Quotas}, true
}

// Groups lists them by name, the expelled ones included.
func (s *State) Groups() (groups []Group) {
	for key := range s.now.groups {
		g, _ := s.Group(key)
		groups = append(groups, g)
	}
	slices.SortFunc(groups, func(a, b Group) int { return cmp.Or(cmp.Compare(a.Name, b.Name), a.Key.Compare(b.Key)) })
	return groups
}

// ManagedBy lists the groups whose present term has a member.
func (s *State) ManagedBy(member identity.Key) []Group {
	return slices.DeleteFunc(s.Groups(), func(g Group) bool { return !g.Lists(member) })
}

// TermsUpTo lists a term's motion and those of the terms before it, the latest first.
func (s *State) TermsUpTo(id roster.Hash) (terms []*statement.Motion) {
	for m := s.motion(id); m != nil; m = s.motion(m.Parent) {
		if terms = append(terms, m); s.termBefore(m) == nil {
			break
		}
	}
	return terms
}

// Draft is a founding or a term that is not in force.
type Draft struct {
	ID      roster.Hash
	Motion  *statement.Motion
	Before  *statement.Term // nil for a founding
	Signers []identity.Key
	// Awaited must each sign it, and so must Managers more of the present ones.
	Awaited  []identity.Key
	Managers int
}

// Concerns reports whether a member manages the group, or is to.
func (d Draft) Concerns(member identity.Key) bool {
	return d.Motion.Term.Lists(member) || d.Before != nil && d.Before.Lists(member)
}

// WaitsFor reports whether a member's signature would bring it nearer.
func (d Draft) WaitsFor(member identity.Key) bool {
	wouldCount := d.Managers > 0 && d.Before.Lists(member) && !slices.Contains(d.Signers, member)
	return wouldCount || slices.Contains(d.Awaited, member)
}

// Drafts lists those that can still come into force.
func (s *State) Drafts() (drafts []Draft) {
	for _, id := range s.open {
		m := s.motion(id)
		if m.Term == nil || s.carried[id] || m.Kind == statement.SetManagers && m.Parent != s.now.groups[m.Subject].term {
			continue
		}
		d := Draft{ID: id, Motion: m, Before: s.termBefore(m)}
		d.Awaited, d.Managers = s.unsigned(id)
		for _, b := range s.signatures(id) {
			d.Signers = append(d.Signers, b.member())
		}
		// So nobody is asked to sign as the author of what they have not drawn.
		if slices.Contains(d.Signers, m.Term.Author) {
			drafts = append(drafts, d)
		}
	}
	return drafts
}

// NextSerial is the lowest number for a group's next term that no other motion than own has. It is above that of every term
// which may have been in force, as a bucket takes no writes in an earlier era than its policy's.
func (s *State) NextSerial(g Group, own roster.Hash) int {
	taken, serial := map[int]bool{}, g.Serial+1
	for id, m := range s.allMotions() {
		if m.Term == nil || m.About() != g.Key || id == own {
			continue
		}
		taken[m.Term.Serial] = true
		if s.termMayHaveHeld(id) {
			serial = max(serial, m.Term.Serial+1)
		}
	}
	for taken[serial] {
		serial++
	}
	return serial
}

// SignTerm is the statements with which a member agrees to a founding, or to a group's next term.
func (s *State) SignTerm(recovery identity.Secret, member identity.Key, m *statement.Motion) ([]statement.Statement, error) {
	if err := s.MaySign(member, m); err != nil {
		return nil, err
	}
	b := statement.Ballot{Motion: m.ID()}
	for id, other := range s.allMotions() {
		if other.Term == nil {
			continue
		}
		for _, earlier := range s.signatures(id) {
			if earlier.member() == member {
				b.Sequence = max(b.Sequence, min(earlier.sequence, math.MaxUint16-1)+1)
			}
		}
	}
	return []statement.Statement{{Motion: m}, statement.NewBallot(s.cooperative, recovery, member, b)}, nil
}

// MaySign refuses a term that would not come into force, or that would use numbers or secrets up.
func (s *State) MaySign(member identity.Key, m *statement.Motion) error {
	if m.Kind == statement.AdmitMember {
		return nil
	}
	id := m.ID()
	g, _ := s.Group(m.Subject)
	if g.TermID != m.Parent {
		return errors.New("the group's managers have changed since that was proposed")
	}
	for _, d := range s.Drafts() {
		if d.ID != id && d.Motion.Parent == m.Parent && d.Motion.Term.Serial == m.Term.Serial && slices.Contains(d.Signers, member) {
			return errors.New("you have signed another proposal that was made at the same moment: have this one made again")
		}
	}
	unsettled := slices.DeleteFunc(s.TermsUpTo(g.TermID), func(earlier *statement.Motion) bool {
		return earlier.Kind != statement.SetManagers || !s.carried[earlier.ID()]
	})
	switch {
	case len(unsettled) >= maxOpenTerms:
		return fmt.Errorf("a group's managers can change %d times before those changes are final, which takes about three weeks",
			maxOpenTerms)
	case m.Term.Serial > statement.MaxTerm, s.now.groups[g.Key].offices+len(newcomers(m.Term, g.Term)) > maxOffices:
		return errors.New("this group's managers have changed as often as they can: found another, and copy its buckets there")
	case m.Term.Serial > s.NextSerial(g, id)+idleSignatures:
		return errors.New("that proposal would use up many of the group's changes at once: have it made again")
	}
	return nil
}

// mayVoteAboutGroup refuses a vote that would not count. In a small cooperative it would also settle a founding too early.
func (s *State) mayVoteAboutGroup(stance statement.Stance, m *statement.Motion) error {
	if m.Kind == statement.SetManagers {
		return errors.New("only a group's managers decide on that, with `keyroute group sign`")
	}
	if m.Term != nil && stance == statement.For && (s.motion(m.ID()) == nil || !s.isSigned(m.ID())) {
		return errors.New("each of that group's managers must first run `keyroute group sign`")
	}
	return nil
}

// ProposeShares is the motion to give a group so many members' quotas.
func (s *State) ProposeShares(g Group, quotas int64) *statement.Motion {
	shares := &statement.Shares{Serial: s.now.groups[g.Key].shares.Serial + 1, Quotas: quotas}
	return s.Propose(statement.Motion{Kind: statement.SetShares, Subject: g.Key, Shares: shares})
}

// QuotaOf implements View.
func (s *State) QuotaOf(member identity.Key) int64 {
	return s.quota * max(s.now.groups[member].shares.Quotas, 1)
}

// findPeakShares notes the most that each group may ever have had, as what it stored then must still get its copies.
func (s *State) findPeakShares() map[identity.Key]int64 {
	peaks := map[identity.Key]int64{}
	for id, m := range s.allMotions() {
		if m.Shares != nil && s.now.member(m.Subject).Group && s.mayHaveHeld(id) {
			peaks[m.Subject] = max(peaks[m.Subject], m.Shares.Quotas)
		}
	}
	return peaks
}

func (s *State) describeAboutGroup(m *statement.Motion) string {
	if m.Shares != nil {
		return fmt.Sprintf("let the group %s store as much as %s", s.Name(m.Subject), english.Plural(int(m.Shares.Quotas), "member", ""))
	}
	var names []string
	for _, manager := range m.Term.Managers {
		names = append(names, s.Name(manager))
	}
	slices.Sort(names)
	if m.Term.Forgets {
		names = append(names, "and let "+s.Name(m.Term.Author)+" erase its deleted files for good")
	}
	if m.Kind == statement.AdmitMember {
		return fmt.Sprintf("found the group %s (%s), managed by %s", m.Request.Card.Name, m.About().Short(), strings.Join(names, ", "))
	}
	return fmt.Sprintf("have the group %s managed by %s", s.Name(m.Subject), strings.Join(names, ", "))
}
