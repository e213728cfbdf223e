package era

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// chainsFile holds the keys of a group that a device has been given.
const chainsFile = "eras.key"

// ErrLackingOfGroup is ErrLacking for a group.
var ErrLackingOfGroup = errors.New("this device lacks the group's newest key: run `keyroute group renew`, " +
	"which asks for your recovery phrase")

// GroupDir is where a node keeps what it has for a group.
func GroupDir(dir string, group identity.Key) string {
	return filepath.Join(dir, "groups", group.String())
}

// loadChains gives none for a file that is missing or damaged. The roster then replaces it.
func loadChains(dir string) (chains, error) {
	data, err := safefile.ReadChecked(filepath.Join(dir, chainsFile))
	if _, isOfDisk := errors.AsType[*fs.PathError](err); isOfDisk && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	held, _ := decodeChains(data)
	return held, nil
}

// GroupRing is the eras of a group that a manager's device holds. It is to the group what a Keyring is to a member.
type GroupRing struct {
	*Keyring // the manager's
	group    identity.Key
	dir      string

	mu      sync.Mutex
	seen    *ledger.State
	held    chains
	unsaved bool
	secrets map[int]identity.Secret
}

// OpenGroup reads what the device holds of a group.
func (k *Keyring) OpenGroup(group identity.Key) (*GroupRing, error) {
	dir := GroupDir(k.dir, group)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	held, err := loadChains(dir)
	return &GroupRing{Keyring: k, group: group, dir: dir, held: held, secrets: map[int]identity.Secret{}}, err
}

// Secret returns the secret of one of the group's eras, or ErrLackingOfGroup. Era 0 has the group's own.
func (r *GroupRing) Secret(number int) (identity.Secret, error) {
	_ = r.Update() // the node's own calls report that
	r.mu.Lock()
	defer r.mu.Unlock()
	l, ok := r.held[number/statement.TermEras]
	if !ok || number < 0 || number > l.number {
		return identity.Secret{}, ErrLackingOfGroup
	}
	if _, ok := r.secrets[number]; !ok {
		r.secrets[number] = l.back(number).secret()
	}
	return r.secrets[number], nil
}

// Update takes the group's present era from the roster, and with it all earlier ones.
func (r *GroupRing) Update() (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.store.State()
	g, exists := s.Group(r.group)
	if r.seen == s || !exists {
		return nil
	}
	next := maps.Clone(r.held)
	for _, id := range s.TermEraStatements(g.TermID) {
		l, ok, failure := r.unwrap(id, g.Term)
		if err = errors.Join(err, failure); ok {
			next.add(l)
		}
	}
	if l := next[g.Serial]; l.isOf(g.Term) {
		takeEarlier(next, s.TermsUpTo(g.TermID), l)
	} else {
		delete(next, g.Serial) // nothing must be sealed under a rival's key of the same number
	}
	if !maps.Equal(next, r.held) {
		r.held, r.secrets, r.unsaved = next, map[int]identity.Secret{}, true
	}
	if r.unsaved {
		err = errors.Join(err, safefile.WriteChecked(filepath.Join(r.dir, chainsFile), r.held.encode()))
	}
	if err == nil {
		r.seen, r.unsaved = s, false
	}
	return err
}

// unwrap reports whether a statement gives this manager one of a term's links.
func (r *GroupRing) unwrap(id roster.Hash, t *statement.Term) (link, bool, error) {
	var one statement.Statement
	encoded, err := r.store.Read(id)
	if err != nil || codec.Unmarshal(encoded, &one) != nil {
		return link{}, false, errors.Join(errors.New("cannot read a group's newest key from the roster"), err)
	}
	act, _ := one.Signed.Act() // it was checked on arrival
	wrapped := act.GroupEra.For[r.member.Key()]
	own, err := r.Keyring.Secret(wrapped.Era)
	if err != nil {
		return link{}, false, nil //nolint:nilerr // the manager's own keys are lacking, which is reported apart
	}
	seed, _ := seal.UnwrapWith(own, groupEraPurpose, wrapped.Secret) // one that does not open has no length
	if len(seed) != len(link{}.seed) {
		return link{}, false, nil
	}
	l := link{t.Era(act.GroupEra.Step), [32]byte(seed)}
	return l, l.isOf(t), nil
}

// takeEarlier adds what the first of the terms hands on. A link that the roster cannot vouch for replaces none.
func takeEarlier(held chains, terms []*statement.Motion, present link) {
	earlier, _ := openEarlier(terms[0].Term, present) // those who signed the term have opened it
	if own, ok := earlier[0]; ok && own.secret().Key() == terms[0].About() {
		held[0] = own
	}
	delete(earlier, 0)
	for _, m := range terms {
		if l := earlier[m.Term.Serial]; l.isOf(m.Term) {
			held.add(l)
		}
		delete(earlier, m.Term.Serial)
	}
	for serial, l := range earlier {
		if _, ok := held[serial]; !ok {
			held[serial] = l
		}
	}
}
