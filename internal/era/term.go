package era

// A group's eras come in terms. Each term has a chain of its own, whose last link is to its managers what the phrase is to a
// member: it gives every era of the term, and no device holds it. A removed manager never gets the next term's.

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	termPurpose     = "keyroute group v1 term"
	earlierPurpose  = "keyroute group v1 earlier"
	groupEraPurpose = "keyroute group v1 era"

	lastStep = statement.TermEras - 1
)

var errFalseTerm = errors.New("the keys in that proposal are not what they should be, so nothing was signed. " +
	"Have another manager propose the same")

// chains is the latest link that is held of each term, by its serial number. That of number 0 is the group's own secret.
type chains map[int]link

// add keeps the later of two links of one chain.
func (c chains) add(l link) {
	serial := l.number / statement.TermEras
	if held, ok := c[serial]; !ok || held.number < l.number || held.back(l.number) != l {
		c[serial] = l
	}
}

func (c chains) encode() []byte {
	seeds := map[int][32]byte{}
	for _, l := range c {
		seeds[l.number] = l.seed
	}
	return codec.Marshal(seeds)
}

func decodeChains(data []byte) (chains, error) {
	var seeds map[uint16][32]byte
	err := codec.UnmarshalShort(data, &seeds)
	c := chains{}
	for number, seed := range seeds {
		c.add(link{int(number), seed})
	}
	return c, err
}

func drawLink(number int) link {
	l := link{number: number}
	rand.Read(l.seed[:])
	return l
}

// isOf reports whether a link is one of a term's.
func (l link) isOf(t *statement.Term) bool {
	step := l.number - t.Era(0)
	return step >= 0 && step <= lastStep && l.secret().Key() == t.Eras[step]
}

// keysOf lists the public keys of the term whose last link this is.
func keysOf(last link) []identity.Key {
	keys := make([]identity.Key, statement.TermEras)
	for step := lastStep; step >= 0; step-- {
		keys[step], last = last.secret().Key(), last.back(last.number-1)
	}
	return keys
}

// Found draws a group's keys, and returns the motion that admits it. The phrase's member must be among the managers.
func Found(s *ledger.State, p phrase.Phrase, name string, managers []identity.Key) (*statement.Motion, error) {
	own := drawLink(0)
	term, err := newTerm(s, p, 1, managers, chains{0: own})
	request := statement.NewRequest(s.Cooperative(), own.secret(), statement.NoRecovery, name)
	return &statement.Motion{Kind: statement.AdmitMember, Request: request, Term: term}, err
}

// Propose draws the keys of a group's next term, and returns its motion. The phrase's member must manage in both terms.
// dir is their node's directory.
func Propose(s *ledger.State, p phrase.Phrase, dir string, g ledger.Group, managers []identity.Key) (*statement.Motion, error) {
	// The device may also hold the keys of a term that was in force only until a rival replaced it.
	earlier, err := loadChains(GroupDir(dir, g.Key))
	if err != nil {
		return nil, err
	}
	known, err := openTerm(s, p, s.TermsUpTo(g.TermID)[0])
	if err != nil {
		return nil, errors.New("your phrase does not open this group's present keys, so another manager must propose that")
	}
	for _, l := range known {
		earlier.add(l)
	}
	term, err := newTerm(s, p, s.NextSerial(g, roster.Hash{}), managers, earlier)
	return &statement.Motion{Kind: statement.SetManagers, Subject: g.Key, Parent: g.TermID, Term: term}, err
}

func newTerm(s *ledger.State, p phrase.Phrase, serial int, managers []identity.Key, earlier chains) (_ *statement.Term, err error) {
	t := &statement.Term{
		Serial: serial, Author: p.Member().Key(), Wrapped: map[identity.Key][]byte{},
		Managers: slices.SortedFunc(slices.Values(managers), identity.Key.Compare),
	}
	last := drawLink(t.Era(lastStep))
	t.Eras = keysOf(last)
	for _, manager := range managers {
		if t.Wrapped[manager], err = seal.WrapTo(s.Recovery(manager), termPurpose, last.seed[:]); err != nil {
			return nil, fmt.Errorf("the key of %s cannot be used: %w", s.Name(manager), err)
		}
	}
	t.Earlier, err = seal.WrapTo(t.Eras[0], earlierPurpose, earlier.encode())
	return t, err
}

// openTerm returns all that a manager's phrase opens of a term. It fails unless that is every key of the term, and of each
// one before it.
func openTerm(s *ledger.State, p phrase.Phrase, m *statement.Motion) (chains, error) {
	t := m.Term
	seed, err := seal.UnwrapWith(p.Recovery(), termPurpose, t.Wrapped[p.Member().Key()])
	if err != nil || len(seed) != len(link{}.seed) {
		return nil, errFalseTerm
	}
	last := link{t.Era(lastStep), [32]byte(seed)}
	all, err := openEarlier(t, last)
	if err != nil || !slices.Equal(keysOf(last), t.Eras) || all[0].secret().Key() != m.About() {
		return nil, errFalseTerm
	}
	for _, before := range s.TermsUpTo(m.Parent) {
		if l := all[before.Term.Serial]; l.number != before.Term.Era(lastStep) || !l.isOf(before.Term) {
			return nil, errFalseTerm
		}
	}
	all[t.Serial] = last
	return all, nil
}

// openEarlier takes any link of the term.
func openEarlier(t *statement.Term, l link) (chains, error) {
	plain, err := seal.UnwrapWith(l.back(t.Era(0)).secret(), earlierPurpose, t.Earlier)
	if err != nil {
		return nil, err
	}
	return decodeChains(plain)
}

// ErrErasSpent means that a term has no era left.
var ErrErasSpent = fmt.Errorf("a group's keys can be renewed %d times by one manager alone, and these have been. "+
	"Most managers must agree to new ones: run `keyroute group managers` with no change", lastStep)

// BeginOfGroup signs an era of a term, and gives it to the managers' devices. That is the next one, unless the latest is
// fit and may be kept. It first checks the term, so a manager who signs that knows that nothing is withheld from them.
//
// A manager whose own keys have leaked is left out, or the group would have to wait for them.
func BeginOfGroup(s *ledger.State, p phrase.Phrase, m *statement.Motion, mayKeep bool) (statement.Statement, error) {
	all, err := openTerm(s, p, m)
	if err != nil {
		return statement.Statement{}, err
	}
	e := statement.GroupEra{Term: m.ID(), For: map[identity.Key]statement.Wrapped{}}
	step, fit := s.TermEra(e.Term)
	switch isBegun := len(s.TermEraStatements(e.Term)) > 0; {
	case !isBegun, fit && (mayKeep || step == lastStep):
		e.Step = step
	case step == lastStep:
		return statement.Statement{}, ErrErasSpent
	default:
		e.Step = step + 1
	}
	next := all[m.Term.Serial].back(m.Term.Era(e.Step))
	for _, manager := range m.Term.Managers {
		own, key := s.Era(manager)
		// A manager chooses their later keys, and with one that is unusable must shut out only themselves.
		if wrapped, err := seal.WrapTo(key, groupEraPurpose, next.seed[:]); err == nil && !s.EraLeaked(manager) {
			e.For[manager] = statement.Wrapped{Era: own, Secret: wrapped}
		}
	}
	return statement.NewGroupEra(s.Cooperative(), p.Recovery(), p.Member().Key(), e), nil
}
