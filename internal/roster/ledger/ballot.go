package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// rivalProposals is how many proposed settlements a member signs at once.
const rivalProposals = 4

// Standing is how an open motion stands.
type Standing struct {
	ID        roster.Hash
	Motion    *statement.Motion
	Voters    []identity.Key
	Objectors []identity.Key
	Votes     int  // that count
	Carried   bool // in force, though a settlement may yet drop it
	Overruled bool // so many object that it has no force
	// Wanting is how many more seniors must vote for a carried motion before the laptops will settle it.
	Wanting int
	Keepers int // how many more homes' keepers will do instead
	// Homes and HomesNeeded are the majority that a settlement or a change of the quota or of the mandate also takes.
	Homes, HomesNeeded int
	SeniorsInstead     int // how many seniors can settle without them
}

// Open lists the motions that no settlement has closed, and people's proposals for the next settlement.
// Those with most votes come first.
func (s *State) Open() []Standing {
	var open []Standing
	wanting, homes := s.wanting(false)
	for _, id := range s.open {
		p := s.polls[id]
		st := Standing{
			ID: id, Motion: s.motion(id), Voters: p.voters, Objectors: p.objectors,
			Carried: s.carried[id], Overruled: s.overruled(id), Wanting: wanting[id], Keepers: homes[id],
		}
		if s.classOf(st.Motion) == setsRules && !s.isModest(id, s.ousted) {
			st.Homes, st.HomesNeeded = s.homesFor(id, s.ousted).progress()
		}
		if asksModestly(st.Motion) {
			st.SeniorsInstead = s.wide()
		}
		st.Votes, _ = s.support(id, s.ousted)
		if st.Motion.ByMandate {
			st.Votes = s.volunteersFor(id, s.ousted)
		}
		if st.Carried || len(p.voters) > 0 || s.awaitsVotes(id) {
			open = append(open, st)
		}
	}
	for _, id := range s.children[s.settled.head] {
		if c := s.firmCount(s.settled, id, s.threshold); s.motion(id).Week == nil && len(c.signed) > 0 {
			st := Standing{ID: id, Motion: s.motion(id), Votes: len(c.signed)}
			for member := range c.signed {
				st.Voters = append(st.Voters, member)
			}
			slices.SortFunc(st.Voters, identity.Key.Compare)
			st.Homes, st.HomesNeeded = c.progress()
			st.SeniorsInstead = c.peopleNeeded()
			open = append(open, st)
		}
	}
	slices.SortStableFunc(open, func(a, b Standing) int { return cmp.Compare(b.Votes, a.Votes) })
	return open
}

// Deserted lists the open motions that Open leaves out, as nobody votes for them any more.
func (s *State) Deserted() (deserted []Standing) {
	for _, id := range s.open {
		if !s.carried[id] && len(s.polls[id].voters) == 0 && !s.awaitsVotes(id) {
			deserted = append(deserted, Standing{ID: id, Motion: s.motion(id)})
		}
	}
	return deserted
}

// Name is how people know a member: anyone may choose any name, so the start of the key follows it.
func (s *State) Name(member identity.Key) string {
	if m, ok := s.Member(member); ok {
		return fmt.Sprintf("%s (%s)", m.Name, member.Short())
	}
	return member.Short()
}

// Describe says what a motion does, as it would follow "to".
func (s *State) Describe(m *statement.Motion) string {
	if m.Term != nil || m.Shares != nil {
		return s.describeAboutGroup(m)
	}
	switch m.Kind {
	case statement.AdmitMember:
		return fmt.Sprintf("admit %s (%s)", m.Request.Card.Name, m.About().Short())
	case statement.AdmitHome:
		return "admit the home of " + s.Name(m.Subject)
	case statement.Expel:
		return "expel " + s.Name(m.Subject)
	case statement.Invite:
		return fmt.Sprintf("approve %s from %s", english.Plural(len(m.Keep), "invitation", ""), s.Name(m.Subject))
	case statement.Readmit:
		return "readmit " + s.Name(m.Subject)
	case statement.Leave:
		return "let " + s.Name(m.Subject) + " leave"
	case statement.HandOver:
		return "hand the home of " + s.Name(m.Subject) + " over to " + s.Name(m.Transfer.Heir)
	case statement.SetQuota:
		return describeQuota(m.Quota)
	case statement.GiveMandate:
		return s.describeMandate(m.Mandate)
	default:
		return fmt.Sprintf("settle (%d final, %d void)", len(m.Keep), len(m.Drop))
	}
}

// InForce reports whether a motion has taken effect.
func (s *State) InForce(motion roster.Hash) bool {
	_, onChain := s.settled.chain[motion]
	return s.carried[motion] || s.settled.closed[motion].final || onChain
}

// Propose completes m as every member would, so that their votes are for one motion.
func (s *State) Propose(m statement.Motion) *statement.Motion {
	if m.Kind == statement.Expel || m.Kind == statement.Readmit || m.Kind == statement.Leave {
		m.Parent = s.settled.removal(m.Subject).settlement
	}
	for ; ; m.Attempt++ {
		if _, closed := s.settled.closed[m.ID()]; !closed {
			return &m
		}
	}
}

// RequestOf finds the request with which a member asked to join. Founders have none.
func (s *State) RequestOf(member identity.Key) (*statement.Request, bool) {
	card := s.now.member(member).Card
	for _, m := range s.motions {
		if r := m.Request; r != nil && r.Card == card {
			return r, true
		}
	}
	return nil, false
}

// SettledMember is how a member stands after the last settlement, whatever is open.
func (s *State) SettledMember(key identity.Key) Member { return s.settled.member(key) }

// KeepsSettledHome reports whether a member keeps a home after the last settlement, whatever is open.
func (s *State) KeepsSettledHome(member identity.Key) bool { return s.settled.keeps[member] > 0 }

// Settlements returns the proposals that a member signs in order to settle. They make final what is carried now and
// the motions in also, and make void those in drop.
//
// People hear of motions at different times, so their own proposals would differ and split the vote. If others have
// already signed proposals that do nothing beyond this one, those are returned instead. Proposals that only rode on
// a vote are left out: nobody chose them, and they would hold up the other decisions.
func (s *State) Settlements(also, drop []roster.Hash) (proposals []*statement.Motion, _ error) {
	m := &statement.Motion{
		Kind: statement.Settle, Parent: s.settled.head, Keep: slices.Clone(also), Drop: slices.Clone(drop),
	}
	for _, id := range s.open {
		if s.carried[id] && !slices.Contains(drop, id) && len(m.Keep) < statement.MaxListed {
			m.Keep = append(m.Keep, id)
		}
	}
	slices.SortFunc(m.Keep, roster.Hash.Compare)
	slices.SortFunc(m.Drop, roster.Hash.Compare)
	m.Keep, m.Drop = slices.Compact(m.Keep), slices.Compact(m.Drop)
	if len(m.Drop) > statement.MaxListed ||
		slices.ContainsFunc(also, func(id roster.Hash) bool { return slices.Contains(drop, id) }) {
		return nil, fmt.Errorf("a settlement drops at most %d motions, and none that it also keeps",
			statement.MaxListed)
	}
	for _, o := range s.Open() {
		p := o.Motion
		if p.Kind == statement.Settle && !p.RidesOnVote() && len(p.Keep)+len(p.Drop) > 0 &&
			slices.Equal(p.Drop, m.Drop) && subset(also, p.Keep) && subset(p.Keep, m.Keep) {
			proposals = append(proposals, p)
		}
	}
	if len(proposals) == 0 && m.Listed() > 0 {
		return []*statement.Motion{m}, nil
	}
	return proposals[:min(len(proposals), rivalProposals)], nil
}

func subset(part, whole []roster.Hash) bool {
	return !slices.ContainsFunc(part, func(id roster.Hash) bool { return !slices.Contains(whole, id) })
}

// Cast is the statements with which a member's own device takes a stance on motions. It refuses a ballot that
// would not count, or that would overdraw an allowance.
func (s *State) Cast(
	device identity.Secret, stance statement.Stance, motions ...*statement.Motion,
) (statements []statement.Statement, err error) {
	d, _ := s.Enrolled(device.Key())
	switch {
	case d.Revoked:
		return nil, errors.New("this device has been revoked, so its votes count for nothing")
	case !d.Admitted || d.IsHost():
		return nil, errors.New("only members vote, and you are not one now")
	case !s.settled.isMember(d.Member):
		return nil, errors.New("you can vote once your own admission is settled, which the laptops do within " +
			"about three weeks")
	}
	if err := s.fitMandate(d.Member, motions); err != nil && stance == statement.For {
		return nil, err
	}
	spending, ridden := map[class]int{}, []roster.Hash(nil)
	for _, m := range motions {
		b, err := s.ballotFor(d.Member, stance, m, spending)
		if err != nil {
			return nil, err
		}
		statements = append(statements, statement.Statement{Motion: m},
			statement.NewBallot(s.cooperative, device, d.Member, b))
		if m.Kind != statement.Settle {
			ridden = append(ridden, b.Motion)
		}
	}
	if stance == statement.For && len(ridden) > 0 {
		statements = append(statements, s.rider(device, d.Member, ridden)...)
	}
	return statements, nil
}

// rider is the vote to settle that comes with a member's votes for motions, if any does.
func (s *State) rider(device identity.Secret, member identity.Key, ridden []roster.Hash) []statement.Statement {
	if !s.votesSettle() || !s.settled.isSenior(member) || s.isSettling(member) || s.wouldStrand() {
		return nil
	}
	slices.SortFunc(ridden, roster.Hash.Compare)
	settle := &statement.Motion{Kind: statement.Settle, Attempt: 1, Parent: s.settled.head, Keep: ridden}
	return []statement.Statement{
		{Motion: settle}, statement.NewBallot(s.cooperative, device, member, statement.Ballot{Motion: settle.ID()}),
	}
}

// RideAgain is the vote to settle that came with a vote of this device, if another settlement has overtaken it.
// It is only for the first motion whose voters could settle it, so that all of them sign the same.
func (s *State) RideAgain(device identity.Secret) []statement.Statement {
	if !s.Known() || !s.votesSettle() {
		return nil
	}
	d, _ := s.Enrolled(device.Key())
	first := slices.IndexFunc(s.open, s.votersCouldSettle)
	if !d.Admitted || first < 0 {
		return nil
	}
	id := s.open[first]
	vote := s.polls[id].last[d.Member]
	if vote == nil || vote.stance != statement.For || vote.signer() != device.Key() {
		return nil
	}
	statements := s.rider(device, d.Member, []roster.Hash{id})
	if len(statements) == 0 || s.Has(statements[1].ID()) {
		return nil
	}
	return statements
}

func (s *State) votersCouldSettle(id roster.Hash) bool {
	if !s.carried[id] || s.motion(id).Kind == statement.Settle {
		return false
	}
	c := newCount(s.settled, s.threshold)
	for _, vote := range s.polls[id].last {
		c.add(vote, person)
	}
	return c.holds()
}

// MayVote reports whether a member's vote for a motion would count.
func (s *State) MayVote(member identity.Key, m *statement.Motion) bool {
	isHeir := m.Transfer != nil && m.Transfer.Heir == member
	return s.settled.isMember(member) && (s.settled.isSenior(member) || isHeir || !s.forSeniors(m))
}

func (s *State) ballotFor(
	member identity.Key, stance statement.Stance, m *statement.Motion, spending map[class]int,
) (statement.Ballot, error) {
	b, class, senior := statement.Ballot{Motion: m.ID(), Stance: stance}, s.classOf(m), s.settled.isSenior(member)
	if !senior && (stance == statement.Against || !s.MayVote(member, m)) {
		return b, errors.New("that is for the senior members, whom `keyroute members` marks: " +
			"founders, keepers of homes, and those whose admission was settled by hand")
	}
	if err := s.mayVoteAboutGroup(stance, m); err != nil {
		return b, err
	}
	if m.Kind == statement.Settle {
		if stance != statement.For {
			return b, errors.New("a vote to settle cannot be withdrawn or objected to: " +
				"it lapses with the next settlement")
		}
		if s.wouldStrand() {
			return b, errors.New("a settlement would now raise the cooperative's level past half of its homes, " +
				"whose laptops have gone back to an earlier release: upgrade those first")
		}
		return b, nil
	}
	var last *ballotRecord
	var words lastWords[*ballotRecord]
	if p := s.polls[b.Motion]; p != nil {
		last, words = p.last[member], p.words[member]
	}
	b.Revocations = uint16(s.revocations(s.settled, member))
	switch {
	case last != nil && last.stance == stance && !last.fromVote():
		b.Sequence, b.Revocations = last.sequence, last.known
		return b, nil
	case words.live != nil && words.live.sequence == maxSequence:
		return b, fmt.Errorf("a member can change their mind on one motion %d times, and you have", maxSequence)
	case words.live != nil:
		b.Sequence = words.live.sequence + 1
	}
	if words.silenced(s.papers, s.settled, member) {
		b.Sequence = max(b.Sequence, sequenceAfterRevoked(words.revoked.sequence, maxSequence))
	}
	if err := s.roomToRetract(member, m, b, words.live); err != nil {
		return b, err
	}
	if stance == statement.For && senior && (last == nil || last.stance != statement.For) {
		spending[class] += m.Weight()
		if s.spent[spender{member, class}]+spending[class] > allowance[class] {
			return b, fmt.Errorf("you have used all %d of your votes of this kind, or would: "+
				"they return when those motions are settled. See `keyroute members`, then `keyroute withdraw` or "+
				"`keyroute settle`", allowance[class])
		}
	}
	return b, nil
}

// votesSettle reports whether the cooperative is so small that t voters may be most of its homes. Each
// vote then also settles its motion, so that founders hand on their say without being asked to.
func (s *State) votesSettle() bool {
	_, need := newCount(s.settled, s.threshold).progress()
	return need <= s.threshold
}

// isSettling reports whether a member has voted by hand for the next settlement. It may hold already on other nodes,
// and one that rides on a later vote would be its rival.
func (s *State) isSettling(member identity.Key) bool {
	return slices.ContainsFunc(s.children[s.settled.head], func(id roster.Hash) bool {
		m := s.motion(id)
		return m.Week == nil && !m.RidesOnVote() && s.firmCount(s.settled, id, s.threshold).inPerson[member]
	})
}

// CastFrom lists the open motions that have a member's vote or objection only from one device.
func (s *State) CastFrom(member, device identity.Key) (motions []Standing) {
	for _, o := range s.Open() {
		if p := s.polls[o.ID]; p != nil {
			b := p.last[member]
			if b != nil && b.stance != statement.Withdrawn && (b.signer() == device || b.fromVote()) {
				motions = append(motions, o)
			}
		}
	}
	return motions
}

// Again is a member's vote for a settlement, which they cast in the state was, cast again after another settlement
// has overtaken it. It names only what that one did, and what was in force then. It is empty if there is no need.
func (s *State) Again(device identity.Secret, was *State, signed *statement.Motion) []statement.Statement {
	if s.settled.head == signed.Parent || s.InForce(signed.ID()) {
		return nil
	}
	m := &statement.Motion{Kind: statement.Settle, Parent: s.settled.head}
	for _, id := range s.open { // in order
		if slices.Contains(signed.Drop, id) {
			m.Drop = append(m.Drop, id)
		} else if slices.Contains(signed.Keep, id) || s.carried[id] && was.InForce(id) {
			m.Keep = append(m.Keep, id)
		}
	}
	statements, err := s.Cast(device, statement.For, m)
	if err != nil || m.Listed() == 0 || s.Has(statements[1].ID()) {
		return nil
	}
	return statements
}
