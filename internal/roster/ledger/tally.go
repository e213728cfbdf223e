package ledger

import (
	"maps"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// maxSequence is how often a member may change their mind on one motion. Each change can move blocks.
	maxSequence = 8
	// An approved invitation can be used for passWeeks after it is settled. Its holder's admission stands for as
	// long again, which is ample to settle that too.
	passWeeks = 13
)

// class is a kind of motion as allowances count them.
type class uint8

const (
	admitsMember class = iota
	admitsHome
	expelsMember
	expelsKeeper
	settles
	setsRules // a quota, or a mandate
	usesMandate
)

// allowance is how many unsettled motions of each class one senior may vote for. It is all that t colluders
// can do before others have looked at it. One keeper, because the store survives the loss of any one home.
var allowance = [...]int{
	admitsMember: statement.MaxAdmissions, admitsHome: 2, expelsMember: 3, expelsKeeper: 1, settles: 0, setsRules: 4,
	usesMandate: statement.MaxAdmissions, // the mandate is what bounds these
}

type spender struct {
	member identity.Key
	class  class
}

// poll is the ballots that count on an open motion.
type poll struct {
	words     map[identity.Key]lastWords[*ballotRecord]
	last      map[identity.Key]*ballotRecord // each member's last word, if it counts
	voters    []identity.Key
	objectors []identity.Key  // seniors only
	sightings []*ballotRecord // of an expulsion or a term: one from each home whose laptop saw it in force
}

// tally decides which motions are in force. It reads no clock and no order of arrival, and no
// statement carries a date or a position that its signer could set back.
type tally struct {
	*papers
	threshold int
	proofs    map[roster.Hash][]*ballotRecord // see chainer

	settled *assembly     // after the last settlement
	now     community     // after the open motions that are carried, too
	open    []roster.Hash // motions that are neither settlements, closed nor moot
	polls   map[roster.Hash]*poll
	spent   map[spender]int
	carried map[roster.Hash]bool // open motions in force
	beaten  map[roster.Hash]bool // open terms that laptops have seen in force, and a rival has replaced
	ousted  ousted
	holders []roster.Hash // see passHolders

	approvals func() map[identity.Key][]*statement.Motion // see findApprovals
}

// ousted maps each member whom an open expulsion removes to the motions that do it.
type ousted map[identity.Key][]*statement.Motion

func (x ousted) voids(voter identity.Key, motion roster.Hash) bool {
	return len(x[voter]) > 0 && !slices.ContainsFunc(x[voter], func(m *statement.Motion) bool {
		return slices.Contains(m.Keep, motion)
	})
}

func newTally(threshold int, p *papers, settled *assembly, proofs map[roster.Hash][]*ballotRecord) *tally {
	t := &tally{
		papers: p, threshold: threshold, settled: settled, proofs: proofs,
		polls: map[roster.Hash]*poll{}, spent: map[spender]int{}, carried: map[roster.Hash]bool{},
		beaten: map[roster.Hash]bool{},
	}
	t.approvals = sync.OnceValue(t.findApprovals)
	for id, m := range p.allMotions() {
		if _, closed := t.settled.closed[id]; closed || m.Kind == statement.Settle || t.settled.moot(m) {
			continue
		}
		if m.Kind == statement.SetQuota && m.Quota.Serial <= t.settled.quota.Serial { // a rival has become final
			continue
		}
		if m.Level() >= level.Fourth && t.settled.levelBefore < level.Fourth { // laptops of 0.6 would keep none of them
			continue
		}
		t.open, t.polls[id] = append(t.open, id), t.pollOf(id)
		for _, v := range t.polls[id].voters {
			t.spent[spender{v, t.classOf(m)}] += m.Weight()
		}
	}
	t.decideOpen()
	return t
}

func (t *tally) pollOf(id roster.Hash) *poll {
	p, a, m := &poll{last: map[identity.Key]*ballotRecord{}}, t.settled, t.motion(id)
	p.words = map[identity.Key]lastWords[*ballotRecord]{}
	seen := map[identity.Key]bool{}
	for _, b := range t.ballots[id] {
		member := b.member()
		if !a.member(member).Established || a.silences(member, id) || b.sequence > maxSequence {
			continue
		}
		stolen := t.stolen(a, b)
		switch t.roleOf(a.community, *b.by) {
		case person:
			p.words[member] = p.words[member].hear(b, stolen)
		case laptop:
			if isSighted(m) && a.keeps[member] > 0 && !seen[member] && !stolen {
				p.sightings, seen[member] = append(p.sightings, b), true
			}
		}
	}
	for member, words := range p.words {
		if words.live != nil && !words.silenced(t.papers, a, member) {
			p.last[member] = words.live
		}
	}
	for _, member := range slices.SortedFunc(maps.Keys(p.last), identity.Key.Compare) {
		if stance := p.last[member].stance; stance == statement.For {
			p.voters = append(p.voters, member)
		} else if stance == statement.Against && a.isSenior(member) && member != m.About() {
			p.objectors = append(p.objectors, member)
		}
	}
	return p
}

// isSighted reports whether laptops sign that they have seen a motion in force.
func isSighted(m *statement.Motion) bool {
	return m.Kind == statement.Expel || m.Kind == statement.SetManagers
}

func (t *tally) classOf(m *statement.Motion) class {
	if m.ByMandate {
		return usesMandate
	}
	switch m.Kind {
	case statement.AdmitMember, statement.Invite:
		return admitsMember
	case statement.AdmitHome, statement.HandOver:
		return admitsHome
	case statement.Settle:
		return settles
	case statement.SetQuota, statement.GiveMandate, statement.SetShares:
		return setsRules
	}
	if t.settled.keeps[m.Subject] > 0 {
		return expelsKeeper
	}
	return expelsMember
}

// forSeniors reports whether only seniors' votes count on a motion. Laptops settle admissions that nobody but
// their voters has looked at, so the other members may all have been invented by t of them.
func (t *tally) forSeniors(m *statement.Motion) bool {
	switch t.classOf(m) {
	case admitsMember:
		return false
	case expelsMember:
		return t.settled.member(m.Subject).Senior
	}
	return true
}

// support counts the votes that stand for an open motion, and says whether one of them is within a senior's
// allowance.
func (t *tally) support(id roster.Hash, x ousted) (votes int, allowed bool) {
	m := t.motion(id)
	class := t.classOf(m)
	// If one vote within its allowance were enough, two seniors could lend theirs to a motion of each of the others.
	// So where homes are at stake, a senior who has overdrawn has no vote, and t seniors have one allowance between them.
	strict := t.settled.levelBefore >= level.Fourth && (class == admitsHome || class == expelsKeeper)
	for _, v := range t.polls[id].voters {
		senior := t.settled.member(v).Senior
		overdrawn := t.spent[spender{v, class}] > allowance[class]
		if x.voids(v, id) || !senior && t.forSeniors(m) || strict && overdrawn {
			continue
		}
		votes++
		allowed = allowed || senior && !overdrawn
	}
	return votes, allowed
}

// wide is a number of seniors that t colluders cannot muster, with room to spare.
func (t *tally) wide() int { return 2 * t.threshold }

func (t *tally) seniors(members []identity.Key) int { return countOf(members, t.settled.isSenior) }

// overruled reports whether so many object that the motion has no force. Nobody can object to a group's term.
func (t *tally) overruled(id roster.Hash) bool {
	if t.motion(id).Kind == statement.SetManagers {
		return t.beaten[id]
	}
	p := t.polls[id]
	return t.motion(id).Kind != statement.Leave && len(p.objectors) >= t.wide() &&
		len(p.objectors) > t.seniors(p.voters)
}

func (t *tally) passes(id roster.Hash, x ousted) bool {
	m, p := t.motion(id), t.polls[id]
	if m.Kind == statement.HandOver && !(slices.Contains(p.voters, m.Subject) &&
		slices.Contains(p.voters, m.Transfer.Heir)) {
		return false
	}
	if t.classOf(m) == setsRules && !t.homesFor(id, x).holds() && !t.isModest(id, x) {
		return false
	}
	votes, allowed := t.support(id, x)
	return votes >= t.threshold && allowed && !t.overruled(id)
}

// oust decides the open expulsions. An expulsion voids its subject's votes, so those that stand whatever becomes
// of the rest come first. If camps expel each other, the expulsion that most homes saw in force stands, and
// so nobody returns by expelling those who expelled them. Camps that are level both go.
func (t *tally) oust() {
	t.ousted = ousted{}
	left := slices.DeleteFunc(slices.Clone(t.open), func(id roster.Hash) bool {
		return t.motion(id).Kind != statement.Expel
	})
	for {
		left = slices.DeleteFunc(left, func(id roster.Hash) bool { return t.carried[id] || !t.passes(id, t.ousted) })
		if len(left) == 0 {
			return
		}
		worst, most := maps.Clone(t.ousted), 0
		for _, id := range left {
			m := t.motion(id)
			worst[m.Subject], most = append(slices.Clip(worst[m.Subject]), m), max(most, len(t.polls[id].sightings))
		}
		next := slices.DeleteFunc(slices.Clone(left), func(id roster.Hash) bool { return !t.passes(id, worst) })
		if len(next) == 0 {
			next = slices.DeleteFunc(slices.Clone(left), func(id roster.Hash) bool {
				return len(t.polls[id].sightings) < most
			})
		}
		for _, id := range next {
			m := t.motion(id)
			t.carried[id], t.ousted[m.Subject] = true, append(t.ousted[m.Subject], m)
		}
	}
}

func (t *tally) decideOpen() {
	t.now = t.settled.community
	if len(t.open) == 0 {
		return
	}
	t.now = t.now.clone()
	t.oust()
	t.holders = t.passHolders()
	mandated := t.findMandated()
	invited := map[identity.Key]bool{}
	for _, kind := range applyOrder {
		if kind == statement.AdmitMember {
			t.redeem(invited)
		}
		if kind == statement.SetManagers {
			t.decideGroups()
		}
		for _, id := range t.open {
			m := t.motion(id)
			switch {
			case m.Kind != kind, m.Term != nil:
				continue
			case kind == statement.Expel, t.carried[id]:
			case m.ByMandate:
				t.carried[id] = mandated[id]
			case kind == statement.Leave:
				t.carried[id] = t.farewell(id) != nil
			default:
				t.carried[id] = t.passes(id, t.ousted)
			}
			if !t.carried[id] {
				continue
			}
			t.now.apply(id, m, int(t.settled.round)+1, t.papers)
			if kind == statement.Invite {
				for _, key := range m.Keep {
					invited[identity.Key(key)] = true
				}
			}
		}
	}
	t.rationInTurn()
}

// farewell is the ballot with which a member's recovery key agrees to their leaving, if there is one.
func (t *tally) farewell(id roster.Hash) *ballotRecord {
	for _, b := range t.ballots[id] {
		if b.member() == t.motion(id).Subject && t.now.speaksFor(*b.by) {
			return b
		}
	}
	return nil
}

func countOf[T any](all []T, counts func(T) bool) (n int) {
	for _, one := range all {
		if counts(one) {
			n++
		}
	}
	return n
}
