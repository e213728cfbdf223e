package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/logfile"
	"keyroute.example/keyroute/internal/roster/statement"
)

// slackFrames is how many dropped statements the file may hold, besides one for every four that are kept.
const slackFrames = 1024

// Store is a node's copy of the roster. One process at a time may add to it.
type Store struct {
	current atomic.Pointer[State]

	confirmed atomic.Pointer[clock.Instant] // see Confirm

	mu       sync.Mutex
	watchers []func(roster.View)

	saving sync.Mutex // taken before mu
	file   *logfile.File
	saved  *State // nil if the file must be written anew

	savedDigest atomic.Pointer[roster.Hash] // of saved, for those who must not wait for the disk
}

// Create starts a roster in dir, or opens the one there if it is of the same cooperative. The charter
// may be nil: the node then fetches it once it is admitted.
func Create(dir string, cooperative roster.Hash, charter *statement.Charter) (*Store, error) {
	s, c, err := load(dir)
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, logfile.ErrDamaged):
		c.Cooperative = cmp.Or(c.Cooperative, cooperative)
		err = s.restart(c)
	case err == nil:
		s.start(c)
	}
	if err != nil {
		return nil, err
	}
	if have := s.State().cooperative; have != cooperative {
		return nil, fmt.Errorf("%s belongs to another cooperative (%s): choose another directory with --dir",
			dir, have.Short())
	}
	if charter == nil {
		return s, nil
	}
	return s, s.Adopt(charter, roster.Hash{}, nil)
}

// Open reads the roster in dir, and writes nothing. The error wraps fs.ErrNotExist if there is none.
func Open(dir string) (*Store, error) {
	s, c, err := load(dir)
	if errors.Is(err, logfile.ErrDamaged) {
		s.Close()
		s, c, err = load(dir) // the running node may have been writing the head
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s is in no cooperative yet (%s: %w): run `keyroute join` with an invitation or, "+
			"if you are a founder, with the charter that `keyroute found finish` prints", dir,
			logfile.Name, fs.ErrNotExist)
	case errors.Is(err, logfile.ErrDamaged):
		s.Close()
		return nil, fmt.Errorf("%s: %w: start `keyroute run` again, which fetches it from the other nodes. "+
			"If that fails too, run `keyroute join` with a fresh invitation", filepath.Join(dir, logfile.Name),
			logfile.ErrDamaged)
	case err != nil:
		return nil, err
	}
	s.start(c)
	return s, nil
}

// Mend is Open for the node itself. If the file is damaged or lost it starts again as a new node does, and says so.
// What is left might lack a revocation or half the hosts, so it admits nobody until a peer has filled it in.
func Mend(dir string) (s *Store, mended bool, err error) {
	if s, err = Open(dir); !errors.Is(err, logfile.ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
		return s, false, err
	}
	s, c, _ := load(dir)
	if c.Cooperative == (roster.Hash{}) {
		var ok bool
		if c.Cooperative, ok = logfile.CooperativeOf(dir); !ok {
			s.Close()
			return nil, false, err
		}
	}
	_ = s.restart(c) // on a disk that takes no writes it runs from memory, and Save reports that
	return s, true, nil
}

// contents is what could be read of a file.
type contents struct {
	logfile.Header
	records []record
}

func load(dir string) (s *Store, c contents, err error) {
	s, in := &Store{}, newIntake()
	s.file, c.Header, err = logfile.Load(dir, func(id roster.Hash, one statement.Statement) *logfile.Place {
		r := in.newRecord(id, one)
		if r == nil {
			return nil
		}
		c.records = append(c.records, r)
		return &r.head().place
	})
	return s, c, err
}

func (s *Store) start(c contents) {
	state := refold(newOrigin(c.Cooperative, c.Charter), c.Anchor, nil, c.records)
	s.current.Store(state)
	if s.file.IsLog() {
		s.saved = state
		s.savedDigest.Store(new(state.digest))
	}
}

func (s *Store) restart(c contents) error {
	s.current.Store(refold(newOrigin(c.Cooperative, nil), c.Anchor, nil, c.records))
	return s.Save()
}

// Close releases the file.
func (s *Store) Close() {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.file.Close()
}

// Current implements Source.
func (s *Store) Current() roster.View { return s.current.Load() }

// State is Current, with all that membership commands need besides.
func (s *Store) State() *State { return s.current.Load() }

// Watch implements Source. Watchers are called in the order of the changes, and must not add statements.
func (s *Store) Watch(f func(roster.View)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watchers = append(s.watchers, f)
}

// MaxUnconfirmed is how long after Confirm a store counts as caught up.
const MaxUnconfirmed = 5 * time.Second

// Confirm notes when gossip last knew that it was in touch with the other nodes. The zero instant means not yet.
func (s *Store) Confirm(at clock.Instant) { s.confirmed.Store(&at) }

// CaughtUp implements Source.
func (s *Store) CaughtUp() bool {
	at := s.confirmed.Load()
	return at == nil || at.Elapsed() < MaxUnconfirmed
}

// ErrForged means that a statement was malformed, or that a signature did not hold.
var ErrForged = errors.New("a statement is malformed or was not signed for this cooperative")

// Add checks statements, and stores durably those that matter. It adds none if one is forged. It saves before it
// publishes, so that a node never forgets what it has signed and others have seen.
func (s *Store) Add(statements ...statement.Statement) error {
	fresh, err := s.State().unseen(statements)
	if err != nil {
		return err
	}
	s.saving.Lock()
	defer s.saving.Unlock()
	if err := s.write(s.State(), true); err != nil {
		return err
	}
	old := s.State()
	next := old.with(fresh)
	if err := s.write(next, false); err != nil {
		return err
	}
	s.publish(func(now *State) *State {
		if now == old {
			return next
		}
		return now.with(fresh)
	})
	return nil
}

// Merge takes in encoded statements from a peer, and leaves the disk to Save: a full or stalled one must not
// keep a revoked device in.
func (s *Store) Merge(encoded [][]byte) error {
	fresh, err := s.State().decode(encoded)
	if err == nil {
		s.publish(func(now *State) *State { return now.with(fresh) })
	}
	return err
}

// Adopt is Merge on first contact. It also takes the charter and the anchor, if the node has none, and saves.
func (s *Store) Adopt(charter *statement.Charter, anchor roster.Hash, encoded [][]byte) error {
	if charter.Hash() != s.State().cooperative {
		return errors.New("the charter is not this cooperative's")
	}
	fresh, err := s.State().decode(encoded)
	if err = errors.Join(err, charter.Check()); err != nil {
		return err
	}
	s.publish(func(now *State) *State {
		if now.Known() {
			return now.with(fresh)
		}
		return refold(newOrigin(now.cooperative, charter), cmp.Or(now.anchor, anchor), now.records, fresh)
	})
	return s.Save()
}

func (s *Store) publish(change func(*State) *State) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if next := change(s.State()); next != s.State() {
		s.current.Store(next)
		for _, watch := range s.watchers {
			watch(next)
		}
	}
}

// HasSaved reports whether the file holds exactly the statements of a state.
func (s *Store) HasSaved(state *State) bool {
	saved := s.savedDigest.Load()
	return saved != nil && *saved == state.digest
}

// Save writes what Merge has taken in.
func (s *Store) Save() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	return s.write(s.State(), true)
}

// write drops from the file what next has dropped only if next is current, since a later state could want it.
func (s *Store) write(next *State, current bool) error {
	if next != s.saved {
		err := logfile.ErrReplaced
		if s.saved != nil && s.saved.origin == next.origin {
			err = s.file.Extend(next.anchor, next.places)
		}
		if current && errors.Is(err, logfile.ErrReplaced) {
			err = s.rewrite(next)
		}
		if err != nil {
			return err
		}
		s.saved = next
		s.savedDigest.Store(new(next.digest))
	}
	slack := len(next.records)/4 + slackFrames
	if len(next.records) < slackFrames {
		// Commands fold the file, and dropped statements can add up to a chain of settlements that no node follows.
		// Such rivals arise in small cooperatives, where votes settle themselves, and their files are cheap to write.
		slack = 1
	}
	if current && s.file.Frames() > len(next.records)+slack {
		_ = s.rewrite(next) // the longer file does as well
	}
	return nil
}

func (s *Store) rewrite(next *State) error {
	return s.file.Rewrite(logfile.Header{Cooperative: next.cooperative, Charter: next.charter, Anchor: next.anchor},
		next.places)
}

func (s *State) places(yield func(roster.Hash, *logfile.Place) bool) {
	for _, r := range s.records {
		if !yield(r.head().id, &r.head().place) {
			return
		}
	}
}

// Read returns an encoded statement, or nil if the roster does not hold it.
func (s *Store) Read(id roster.Hash) ([]byte, error) {
	if r := s.State().find(id); r != nil {
		return s.file.Read(id, &r.head().place)
	}
	return nil, nil
}

func (s *State) find(id roster.Hash) record {
	if i, found := slices.BinarySearchFunc(s.records, id,
		func(r record, id roster.Hash) int { return r.head().id.Compare(id) }); found {
		return s.records[i]
	}
	return nil
}

// unseen checks the statements that s lacks.
func (s *State) unseen(statements []statement.Statement) (fresh []record, err error) {
	in := newIntake()
	for _, one := range statements {
		if fresh, err = s.appendUnseen(in, fresh, one); err != nil {
			return nil, err
		}
	}
	return fresh, nil
}

func (s *State) appendUnseen(in intake, fresh []record, one statement.Statement) ([]record, error) {
	id := one.ID()
	if s.Has(id) {
		return fresh, nil
	}
	if id == (roster.Hash{}) || !one.Valid(s.cooperative) {
		return nil, ErrForged
	}
	return in.appendUnsaved(fresh, id, one), nil
}

// decode is unseen for encoded statements. It skips those of kinds that this version does not know, and lets go
// of each as it is done with it.
func (s *State) decode(encoded [][]byte) (fresh []record, err error) {
	in := newIntake()
	for i, data := range encoded {
		var one statement.Statement
		if codec.UnmarshalShort(data, &one) != nil {
			return nil, ErrForged
		}
		encoded[i] = nil
		if one == (statement.Statement{}) {
			continue
		}
		if fresh, err = s.appendUnseen(in, fresh, one); err != nil {
			return nil, err
		}
	}
	return fresh, nil
}

// with is s itself if nothing new matters.
func (s *State) with(fresh []record) *State {
	if len(fresh) == 0 {
		return s
	}
	if next := refold(s.origin, s.anchor, s.records, fresh); !s.Known() || next.digest != s.digest {
		return next
	}
	return s
}

// refold folds more records in and drops what does not matter, until the state is the fold of exactly
// the records that it holds. Before the charter arrives there is no telling, so it keeps them all.
func refold(o *origin, anchor roster.Hash, held, fresh []record) *State {
	records := slices.Concat(held, fresh)
	slices.SortStableFunc(records, func(a, b record) int { return a.head().id.Compare(b.head().id) })
	records = slices.CompactFunc(records, func(a, b record) bool { return a.head().id == b.head().id })
	for {
		next := fold(o, records, anchor)
		if !next.Known() {
			return next
		}
		records = next.retained()
		if len(records) == len(next.records) && anchor == next.anchor {
			return next
		}
		anchor = next.anchor
	}
}
