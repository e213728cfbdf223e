package roster

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/safefile"
)

// FileName is the roster's file in a node's directory.
const FileName = "roster.cbor"

// file is followed on disk by its SHA-256. Signatures are checked once, as statements arrive, so
// starting a node checks none.
type file struct {
	_           struct{} `cbor:",toarray"`
	Format      int
	Cooperative Hash
	Charter     *Charter
	Anchor      Hash
	Entries     []entry
}

func (f file) encode() []byte {
	f.Format = format
	data := codec.Marshal(f)
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

// Store is a node's copy of the roster. One process at a time may add to it.
type Store struct {
	path    string
	current atomic.Pointer[State]

	mu       sync.Mutex
	watchers []func(View)

	saving sync.Mutex // taken before mu
	saved  *State
}

// Founding is the contents of FileName for a cooperative that has just been founded.
func Founding(c *Charter) []byte { return file{Cooperative: c.Hash(), Charter: c}.encode() }

// Create starts a roster in dir, or opens the one there if it is of the same cooperative. The charter
// may be nil: the node then fetches it once it is admitted.
func Create(dir string, cooperative Hash, charter *Charter) (*Store, error) {
	s, err := Open(dir)
	if errors.Is(err, fs.ErrNotExist) {
		s = &Store{path: filepath.Join(dir, FileName)}
		s.current.Store(fold(cooperative, nil, nil, Hash{}))
		err = s.save()
	}
	if err != nil {
		return nil, err
	}
	if have := s.State().cooperative; have != cooperative {
		return nil, fmt.Errorf("%s belongs to another cooperative (%s): choose another directory with --dir", dir, have.Short())
	}
	return s, s.add(charter, Hash{}, nil)
}

// Open reads the roster in dir. The error wraps fs.ErrNotExist if there is none.
func Open(dir string) (*Store, error) {
	s := &Store{path: filepath.Join(dir, FileName)}
	data, err := os.ReadFile(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is in no cooperative yet (%s: %w): run `keyroute join` with an invitation or, "+
			"if you are a founder, with the charter that `keyroute found finish` prints", dir, FileName, fs.ErrNotExist)
	} else if err != nil {
		return nil, err
	}
	var f file
	body := data[:max(0, len(data)-sha256.Size)]
	if sum := sha256.Sum256(body); !bytes.Equal(sum[:], data[len(body):]) {
		return nil, fmt.Errorf("%s is damaged: delete it, then run `keyroute join` with a fresh invitation to fetch it again", s.path)
	}
	if err := codec.Unmarshal(body, &f); err != nil || f.Format != format {
		return nil, fmt.Errorf("%s was written by another version of Keyroute: install the newest", s.path)
	}
	s.saved = fold(f.Cooperative, f.Charter, f.Entries, f.Anchor)
	s.current.Store(s.saved)
	return s, nil
}

// Current implements Source.
func (s *Store) Current() View { return s.current.Load() }

// State is Current, with all that membership commands need besides.
func (s *Store) State() *State { return s.current.Load() }

// Watch implements Source. Watchers are called in the order of the changes, and must not add statements.
func (s *Store) Watch(f func(View)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watchers = append(s.watchers, f)
}

// ErrForged means that a statement was malformed, or that a signature did not hold.
var ErrForged = errors.New("a statement is malformed or was not signed for this cooperative")

// Add checks statements, and stores durably those that matter. It adds none if one is forged.
func (s *Store) Add(statements ...Statement) error { return s.add(nil, Hash{}, statements) }

// add saves before it publishes, so that a node never forgets what it has signed and others have seen.
func (s *Store) add(charter *Charter, anchor Hash, statements []Statement) error {
	fresh, err := s.State().unseen(statements)
	if err != nil {
		return err
	}
	s.saving.Lock()
	defer s.saving.Unlock()
	old := s.State()
	next, err := old.extended(charter, anchor, fresh)
	if err != nil {
		return err
	}
	if err := s.write(next); err != nil {
		return err
	}
	return s.publish(func(now *State) (*State, error) {
		if now == old {
			return next, nil
		}
		return now.extended(charter, anchor, fresh)
	})
}

// merge takes in what a peer sent, and leaves the disk to save: a full or stalled one must not keep a
// revoked device in.
func (s *Store) merge(statements ...Statement) error {
	fresh, err := s.State().unseen(statements)
	if err != nil {
		return err
	}
	return s.publish(func(now *State) (*State, error) { return now.extended(nil, Hash{}, fresh) })
}

func (s *Store) publish(change func(*State) (*State, error)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	next, err := change(s.State())
	if err != nil || next == s.State() {
		return err
	}
	s.current.Store(next)
	for _, watch := range s.watchers {
		watch(next)
	}
	return nil
}

// save writes what merge has taken in.
func (s *Store) save() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	return s.write(s.State())
}

func (s *Store) write(next *State) error {
	if next == s.saved {
		return nil
	}
	// The anchor trails the head by one settlement, since two can be made at once. Older ones are
	// never replaced, whoever signs: so those who once were the majority keep no power from it.
	f := file{Cooperative: next.cooperative, Charter: next.charter, Anchor: next.settled.before, Entries: next.entries}
	if err := safefile.Write(s.path, f.encode(), 0o600); err != nil {
		return err
	}
	s.saved = next
	return nil
}

// extended is s itself if nothing new matters. The charter and the anchor count only on first contact.
func (s *State) extended(charter *Charter, anchor Hash, fresh []entry) (*State, error) {
	switch {
	case s.charter != nil || charter == nil:
		if len(fresh) == 0 {
			return s, nil
		}
		charter, anchor = s.charter, s.settled.before
	case charter.Hash() != s.cooperative:
		return nil, errors.New("the charter is not this cooperative's")
	default:
		if err := charter.check(); err != nil {
			return nil, err
		}
	}
	if next := s.with(charter, anchor, fresh); next.charter == nil || next.digest != s.digest {
		return next, nil
	}
	return s, nil
}

func (s *State) has(id Hash) bool {
	_, found := slices.BinarySearchFunc(s.entries, id, func(e entry, id Hash) int { return e.ID.Compare(id) })
	return found
}

// unseen checks the statements that s lacks.
func (s *State) unseen(statements []Statement) (fresh []entry, err error) {
	for _, statement := range statements {
		id := statement.id()
		if s.has(id) {
			continue
		}
		if id == (Hash{}) || !statement.valid(s.cooperative) {
			return nil, ErrForged
		}
		fresh = append(fresh, entry{ID: id, Statement: statement})
	}
	return fresh, nil
}

// with folds more entries in and drops what does not matter, until the state is the fold of exactly
// the entries that it holds. Before the charter arrives there is no telling, so it keeps them all.
func (s *State) with(charter *Charter, anchor Hash, fresh []entry) *State {
	entries := slices.Concat(s.entries, fresh)
	slices.SortFunc(entries, func(a, b entry) int { return a.ID.Compare(b.ID) })
	entries = slices.CompactFunc(entries, func(a, b entry) bool { return a.ID == b.ID })
	for {
		next := fold(s.cooperative, charter, entries, anchor)
		if charter == nil {
			return next
		}
		if entries = next.retained(); len(entries) == len(next.entries) {
			return next
		}
	}
}
