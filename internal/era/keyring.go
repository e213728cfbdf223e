package era

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// FileName holds the latest era that a device has.
	FileName = "era.key"
	// The public key is stored too, so that a flipped digit cannot pass for another secret.
	fileForm = "keyroute-era-1:%d:%x:%x\n"
)

// ErrLacking means that the member's keys have changed, and this device was not given the new ones.
var ErrLacking = errors.New("this device lacks your newest key: run `keyroute device rekey` on it, " +
	"which asks for the recovery phrase")

func save(dir string, l link) error {
	key := l.secret().Key()
	return nodestate.In(dir).Write(FileName, fmt.Appendf(nil, fileForm, l.number, l.seed, key[:]))
}

// load gives era 0 for a file that is missing or damaged. The roster or the phrase then replaces it.
func load(dir string) (link, error) {
	data, err := nodestate.In(dir).Read(FileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return link{}, err
	}
	var (
		l         link
		seed, key []byte
	)
	if _, err := fmt.Sscanf(string(data), fileForm, &l.number, &seed, &key); err != nil || len(seed) != len(l.seed) {
		return link{}, nil
	}
	l.seed = [32]byte(seed)
	if want := l.secret().Key(); string(key) != string(want[:]) || l.number > statement.MaxEra {
		return link{}, nil
	}
	return l, nil
}

// Keyring is the eras that one of a member's own devices holds.
type Keyring struct {
	dir            string
	device, member identity.Secret
	store          *ledger.Store

	standing atomic.Pointer[standing]

	seen    atomic.Pointer[ledger.State] // the last that held was brought up to date with
	mu      sync.Mutex
	held    link
	unsaved bool
	secrets map[int]identity.Secret
}

// Open reads a device's keyring.
func Open(dir string, device, member identity.Secret, store *ledger.Store) (*Keyring, error) {
	held, err := load(dir)
	return &Keyring{
		dir: dir, device: device, member: member, store: store, held: held, secrets: map[int]identity.Secret{},
	}, err
}

// Of is a member's present era, and the public key to wrap shared keys to.
func (k *Keyring) Of(member identity.Key) (int, identity.Key) { return k.store.State().Era(member) }

// Leaked reports whether a revoked device was given a member's present era. Every device holds era 0, and
// `keyroute status` asks a member who revoked one before there were eras to begin the first.
func (k *Keyring) Leaked(member identity.Key) bool {
	s := k.store.State()
	present, _ := s.Era(member)
	return present > 0 && s.EraLeaked(member)
}

// Dismissed implements seal.Eras.
func (k *Keyring) Dismissed(group, member identity.Key, era int) bool {
	return k.store.State().Dismissed(group, member, era)
}

// Secret returns the secret of one of this member's eras, or ErrLacking. Era 0 has the member's own.
func (k *Keyring) Secret(number int) (identity.Secret, error) {
	if number == 0 {
		return k.member, nil
	}
	_ = k.Update() // the node's own calls report that
	k.mu.Lock()
	defer k.mu.Unlock()
	if number < 0 || number > k.held.number {
		return identity.Secret{}, ErrLacking
	}
	if _, ok := k.secrets[number]; !ok {
		k.secrets[number] = k.held.back(number).secret()
	}
	return k.secrets[number], nil
}

// Recover takes the present era from the phrase, and no later one. The roster must be known.
func (k *Keyring) Recover(p phrase.Phrase) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	present, _ := k.store.State().Era(k.member.Key())
	k.held, k.secrets = lastLink(p).back(present), map[int]identity.Secret{}
	return save(k.dir, k.held)
}

// Update takes the present era from the roster. A directory that an earlier release recovered may hold the later ones
// too, which it forgets.
func (k *Keyring) Update() error {
	s := k.store.State()
	if k.seen.Load() == s || !s.Known() {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	s = k.store.State()
	next := k.held
	present, key := s.Era(k.member.Key())
	if present > 0 && next.number >= present && next.back(present).secret().Key() != key {
		next = link{} // the file's number is damaged
	}
	if next.number == statement.MaxEra {
		next = next.back(present)
	}
	for _, id := range s.PresentEra(k.member.Key()) {
		var one statement.Statement
		if next.number >= present {
			break
		}
		encoded, err := k.store.Read(id)
		if err != nil || codec.Unmarshal(encoded, &one) != nil {
			return errors.Join(errors.New("cannot read the newest key from the roster"), err)
		}
		if l, err := unwrap(one.Era(), k.device); err == nil {
			next = l
		}
	}
	if next != k.held {
		k.held, k.secrets, k.unsaved = next, map[int]identity.Secret{}, true
	}
	if k.unsaved {
		if err := save(k.dir, k.held); err != nil {
			return err
		}
	}
	k.unsaved = false
	k.seen.Store(s)
	return nil
}
