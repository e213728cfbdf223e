package ledger

import (
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// role is what a ballot's signer is to the member whom the ballot names.
type role uint8

const (
	nobody role = iota
	laptop
	person // one of the member's own devices
)

// roleOf only ever grows as claims arrive, so nobody can undo an old settlement by signing something later.
func (p *papers) roleOf(c community, by agent) role {
	m := c.members[by.member]
	if m == nil {
		return nobody
	}
	if by.key == by.member {
		return person
	}
	r := nobody
	inherited, handedOver := c.handed[by]
	if inherited || !handedOver && p.adoption(c, by) != nil {
		r = laptop
	}
	for _, claim := range p.claimsOf(by.key) {
		switch {
		case *claim.by != agent{m.Key, m.Recovery}:
		case claim.host == nil:
			return person
		case !handedOver:
			r = laptop
		}
	}
	return r
}

// shutOut reports whether a member has revoked a device. A device that has consented to two members is shut
// out too, so that a stolen one cannot escape its revocation by changing hands.
func (p *papers) shutOut(c community, by agent) bool {
	return p.claimedTwice(by.key) || p.revocation(c, by) != nil
}

func (p *papers) claimedTwice(device identity.Key) bool {
	claims := p.claimsOf(device)
	return len(claims) > 1 && !claims[0].founding() &&
		slices.ContainsFunc(claims, func(other *claimRecord) bool { return other.member() != claims[0].member() })
}

func (p *papers) revocation(c community, by agent) *revokeRecord {
	for _, r := range withKey(p.revokes, revokeDevice, by.key) {
		if r.by.member == by.member && c.speaksFor(*r.by) {
			return r
		}
	}
	return nil
}

// void reports whether a ballot, or a vote that it rode on, may be a thief's, or whether it is idle.
func (p *papers) void(a *assembly, b *ballotRecord) bool {
	return p.stolen(a, b) || p.idle(a, b) ||
		p.rodeOn(a, b, func(vote *ballotRecord) bool { return p.stolen(a, vote) })
}

// idle reports whether a ballot names no motion, or a settlement that rode on a vote since taken back.
func (p *papers) idle(a *assembly, b *ballotRecord) bool {
	return p.motion(*b.motion) == nil ||
		p.rodeOn(a, b, func(vote *ballotRecord) bool { return vote.stance != statement.For })
}

// rodeOn reports whether a ballot for a settlement rode on a vote, and its member's last word on that matches.
func (p *papers) rodeOn(a *assembly, b *ballotRecord, matches func(*ballotRecord) bool) bool {
	m := p.motion(*b.motion)
	if !m.RidesOnVote() || p.roleOf(a.community, *b.by) != person {
		return false
	}
	return slices.ContainsFunc(m.Keep, func(id roster.Hash) bool {
		last := p.lastWord(a, b.member(), id)
		return last != nil && matches(last)
	})
}

// lastWord is a member's on a motion, whether or not it counts. It is nil if they have said nothing.
func (p *papers) lastWord(a *assembly, member identity.Key, motion roster.Hash) *ballotRecord {
	var words lastWords[*ballotRecord]
	for _, b := range p.ballots[motion] {
		if b.member() == member && p.roleOf(a.community, *b.by) == person {
			words = words.hear(b, p.stolen(a, b))
		}
	}
	if words.silenced(p, a, member) {
		return words.revoked
	}
	return words.live
}

// stolen reports whether a thief may have signed a ballot.
func (p *papers) stolen(a *assembly, b *ballotRecord) bool {
	if b.fromVote() {
		return p.voteStolen(a, b)
	}
	return p.shutOut(a.community, *b.by)
}

// count is the running tally of one proposed settlement. It holds with t seniors, among them the keepers of
// most homes that take part, whose laptops may sign for them. Those homes must also be more than t, or most of
// all homes, so that t members gain nothing by outlasting the others. If too many homes go at once, most of
// the seniors can settle in person.
//
// Open expulsions do not thin this electorate, and open admissions do not pad it.
type count struct {
	a         *assembly
	threshold int
	absent    map[identity.Key]int // homes per keeper
	signed    map[identity.Key]role
	inPerson  map[identity.Key]bool

	present, homes                     int // signed for
	needPresent, needHomes, needPeople int
}

func newCount(a *assembly, threshold int) *count {
	c := &count{
		a: a, threshold: threshold, absent: map[identity.Key]int{}, signed: map[identity.Key]role{},
		inPerson: map[identity.Key]bool{},
	}
	all, absent := 0, 0
	for keeper, homes := range a.keeps {
		if a.isMember(keeper) {
			all += homes
		}
	}
	for _, id := range a.weekly.Absent {
		if keeper := a.homes[id].Keeper; a.isMember(keeper) && c.absent[keeper] < a.keeps[keeper] {
			c.absent[keeper]++
			absent++
		}
	}
	c.needPresent, c.needHomes = (all-absent)/2+1, min(threshold+1, all/2+1)
	return c
}

// add reports whether the ballot made a difference.
func (c *count) add(b *ballotRecord, r role) bool {
	member := b.member()
	_, revoked := c.a.revoked[b.signer()]
	if r == nobody || revoked || b.stance != statement.For || !c.a.isSenior(member) || b.fromVote() && c.a.week > 0 {
		return false
	}
	first, firstInPerson := c.signed[member] == nobody, r == person && !b.fromVote() && !c.inPerson[member]
	if first {
		c.sign(member, r)
	}
	if firstInPerson {
		c.inPerson[member] = true
	}
	return first || firstInPerson
}

func (c *count) sign(senior identity.Key, r role) {
	c.signed[senior] = r
	c.homes += c.a.keeps[senior]
	c.present += c.a.keeps[senior] - c.absent[senior]
}

func (c *count) holds() bool {
	if len(c.signed) >= c.threshold && c.present >= c.needPresent && c.homes >= c.needHomes {
		return true
	}
	return len(c.inPerson) > c.threshold && len(c.inPerson) >= c.peopleNeeded()
}

func (c *count) peopleNeeded() int {
	if c.needPeople == 0 {
		seniors := 0
		for _, m := range c.a.members {
			if m.Senior && !m.Expelled {
				seniors++
			}
		}
		c.needPeople = max(seniors/2, c.threshold) + 1
	}
	return c.needPeople
}

// progress is how many homes have signed and how many must.
func (c *count) progress() (have, need int) {
	need = max(c.needPresent, c.needHomes)
	return need - max(0, c.needPresent-c.present, c.needHomes-c.homes), need
}

// chainer finds the longest chain of settlements. Of two as long, the one whose last has more witnesses counts, and
// then the one with the lower hash.
type chainer struct {
	*papers
	threshold int
	infirm    map[roster.Hash]bool            // settlements that are ruled out
	proofs    map[roster.Hash][]*ballotRecord // for each settlement that held, the first ballots that are enough
}

// findChain is the chain that a node believes, and its proofs. It passes through the node's anchor, so that those who
// once were the majority keep no power. A chain that misses the anchor counts only if the present majority, as this
// node knows it, has signed its last settlement too: the node was then shown a branch that the others never took.
func findChain(c *statement.Charter, p *papers, anchor roster.Hash) (*assembly, map[roster.Hash][]*ballotRecord) {
	through := func(anchor roster.Hash) (*assembly, map[roster.Hash][]*ballotRecord) {
		ch := &chainer{
			papers: p, threshold: c.Threshold, infirm: map[roster.Hash]bool{},
			proofs: map[roster.Hash][]*ballotRecord{},
		}
		return ch.settled(c, anchor), ch.proofs
	}
	own, proofs := through(anchor)
	for parent := range p.children {
		if _, onChain := own.chain[parent]; !onChain && parent != (roster.Hash{}) {
			rival, proofs := through(roster.Hash{})
			if rival.head != own.head && rival.round >= own.round && p.firmCount(own, rival.head, c.Threshold).holds() {
				return rival, proofs
			}
			break
		}
	}
	return own, proofs
}

// settled follows the chain from the charter. It must pass through anchor, unless that is zero.
//
// A revocation carries no date, so it cannot undo history. It counts against the last settlement unless a
// laptop has witnessed that, and against all after the week that records it.
func (ch *chainer) settled(c *statement.Charter, anchor roster.Hash) *assembly {
	var path []roster.Hash
	for id := anchor; ch.motion(id) != nil && ch.motion(id).Kind == statement.Settle; id = ch.motion(id).Parent {
		path = append(path, id)
	}
	for builtOn := map[roster.Hash]bool{anchor: true}; ; {
		a := ch.follow(foundingAssembly(c), path)
		if a.firm || builtOn[a.head] {
			return a
		}
		ch.infirm[a.head], builtOn[a.before] = true, true
	}
}

// follow extends a by the longest chain that starts with path, read from its end. It takes a over.
func (ch *chainer) follow(a *assembly, path []roster.Hash) *assembly {
	for {
		next := slices.DeleteFunc(slices.Clone(ch.children[a.head]), func(id roster.Hash) bool {
			return len(path) > 0 && id != path[len(path)-1] || ch.infirm[id] || !ch.prove(a, id)
		})
		path = path[:max(len(path)-1, 0)]
		if len(next) == 0 {
			return a
		}
		if len(next) == 1 {
			ch.extend(a, next[0], len(path) > 0)
			continue
		}
		var best *assembly
		for _, id := range next {
			fork := a.clone()
			ch.extend(fork, id, false)
			fork = ch.follow(fork, nil)
			if best == nil || fork.round > best.round ||
				fork.round == best.round && ch.seenBy(fork) > ch.seenBy(best) {
				best = fork
			}
		}
		return best
	}
}

func (ch *chainer) extend(a *assembly, id roster.Hash, anchored bool) {
	firm := anchored || ch.firmCount(a, id, ch.threshold).holds()
	butForThieves := !firm && ch.countBut(a, id, ch.threshold, ch.idle).holds()
	a.settle(id, ch.papers)
	a.firm = firm || butForThieves && ch.seenBy(a) > 0
}

func (ch *chainer) seenBy(a *assembly) int { return len(ch.witnesses(a, a.head, ch.threshold)) }

// prove reports whether a settlement holds after a, whatever has been revoked since.
func (ch *chainer) prove(a *assembly, id roster.Hash) bool {
	if slices.ContainsFunc(ch.motion(id).Keep, func(kept roster.Hash) bool { return ch.motion(kept) == nil }) {
		return false
	}
	var proof []*ballotRecord
	c := newCount(a, ch.threshold)
	for _, b := range ch.ballots[id] {
		if c.add(b, ch.roleOf(a.community, *b.by)) {
			proof = append(proof, b)
			if c.holds() {
				ch.proofs[id] = proof
				return true
			}
		}
	}
	return false
}

// firmCount counts the ballots for a settlement that no thief can have signed.
func (p *papers) firmCount(a *assembly, id roster.Hash, threshold int) *count {
	return p.countBut(a, id, threshold, p.void)
}

func (p *papers) countBut(a *assembly, id roster.Hash, threshold int, void func(*assembly, *ballotRecord) bool) *count {
	c := newCount(a, threshold)
	for _, b := range p.ballots[id] {
		if !void(a, b) {
			c.add(b, p.roleOf(a.community, *b.by))
		}
	}
	return c
}
