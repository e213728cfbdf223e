// Package store keeps a host's partitions in one bbolt file. Concurrent updates share a commit, and
// nothing can be read before it is fsynced.
package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/safefile"
)

// FileName is the store's one file.
const FileName = "index.db"

const damagedSuffix = ".damaged"

var errDamaged = errors.New("the index file is damaged")

const (
	lockWait = 5 * time.Second // for an earlier process to let go of the file
	maxBoots = 256             // runs remembered
	maxGroup = 256             // updates in one commit
	// maxRecent is how many of a partition's latest changes are remembered. Someone further behind
	// compares digests instead, which takes more rounds.
	maxRecent = 512
	// After a commit that several updates shared, the next waits gatherFor for more. A fast disk would
	// otherwise commit them in ones and twos, and a commit costs the processor as much as five writes.
	gatherFor = 4 * time.Millisecond
	// After a commit that took over slowCommit, updates to empty partitions wait restShare times as long,
	// up to longestRest, unless another update takes them along. In a small cooperative each lid changes
	// hundreds of those, which would leave a slow disk no time for anything else.
	slowCommit  = 40 * time.Millisecond
	restShare   = 3
	longestRest = time.Second
)

// The tables. Every key starts with the partition. The names carry the format's version.
var (
	statesTable  = []byte("states1")  // -> seat.State
	recordsTable = []byte("records1") // bucket, name -> version, body
	namedTable   = []byte("named1")   // upload -> how many records name it
	totalsTable  = []byte("totals1")  // nothing, or bucket -> sum
	slicesTable  = []byte("slices1")  // bucket, a name's first byte -> sum
	bootsTable   = []byte("boots1")   // no partition: its own name -> the latest runs
	usageTable   = []byte("usage1")   // no partition: owner -> the cost of its records
	tables       = [][]byte{bootsTable, usageTable, statesTable, recordsTable, namedTable, totalsTable, slicesTable, snapshotsTable, marksTable}
)

// ErrClosed is returned after Close.
var ErrClosed = errors.New("the index store is closed")

// Config configures a Store.
type Config struct {
	Dir  string
	Boot seat.Boot
	Log  *slog.Logger // may be nil
	// BeforeCommit, if set, may delay or fail each commit, as a slow or full disk would.
	BeforeCommit func() error
}

// Status is the committed state of a partition.
type Status struct {
	seat.State
	Sum     record.Sum
	Changed <-chan struct{} // closed when State has changed
}

type partition struct {
	state   seat.State
	sum     record.Sum
	changed chan struct{}
	recent  []record.Key // oldest first; only appended to or replaced
}

type update struct {
	partition uint16
	apply     func(*Tx) error
	done      chan error
}

// Store is safe for concurrent use.
type Store struct {
	config  Config
	db      *bolt.DB
	boots   []seat.Boot
	damage  atomic.Pointer[error]
	mapping mapping
	warmer  warmer
	hurry   atomic.Int32
	updates chan update
	closing chan struct{}
	closed  chan struct{}
	rested  time.Time // belongs to the writer

	replaced []replaced // likewise; oldest first
	reseated chan struct{}

	mu         sync.Mutex
	committed  sync.Cond
	durable    int // the last transaction known to be fsynced
	committing bool
	failure    error // of the last commit
	partitions map[uint16]*partition
}

// Open opens or creates the store. Its cost does not depend on how many records there are.
//
// A file that cannot be read as a store is set aside. The host then returns as one with an empty disk.
func Open(config Config) (*Store, error) {
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(config.Dir, FileName)
	s, err := openFile(config, path)
	if errors.Is(err, errDamaged) || errors.Is(err, bolterrors.ErrInvalid) || errors.Is(err, bolterrors.ErrChecksum) {
		if config.Log != nil {
			config.Log.Warn("the index file is damaged; it will be copied again from the other seats", "kept_as", path+damagedSuffix, "error", err)
		}
		if err = os.Rename(path, path+damagedSuffix); err == nil {
			s, err = openFile(config, path)
		}
	}
	if err != nil {
		return nil, err
	}
	go s.write()
	return s, errors.Join(safefile.SyncDir(config.Dir), safefile.SyncDir(filepath.Dir(config.Dir)))
}

// guard turns what a damaged page does to bbolt, a panic or a memory fault, into an error.
func guard(do func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	return do()
}

func openFile(config Config, path string) (*Store, error) {
	var db *bolt.DB
	var file *os.File
	open := func(name string, flag int, mode os.FileMode) (_ *os.File, err error) {
		file, err = os.OpenFile(name, flag, mode)
		return file, err
	}
	err := guard(func() (err error) {
		db, err = bolt.Open(path, 0o600, &bolt.Options{Timeout: lockWait, FreelistType: bolt.FreelistMapType, OpenFile: open})
		return err
	})
	if errors.Is(err, errDamaged) {
		_ = file.Close() // a panic leaves it open, and Windows renames no open file
	}
	// A file that was torn as it was made. bbolt has no value for this error.
	if err != nil && strings.HasPrefix(err.Error(), "file size too small") {
		err = fmt.Errorf("%w: %w", errDamaged, err)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	s := &Store{
		config: config, db: db, partitions: map[uint16]*partition{},
		warmer:   warmer{walks: streak{many: manySeeks, pause: walkPause}, lookups: streak{many: manyLookups, pause: lookupPause}},
		reseated: make(chan struct{}, 1), updates: make(chan update), closing: make(chan struct{}), closed: make(chan struct{}),
	}
	s.committed.L = &s.mu
	if err := guard(func() error { return db.Update(s.load) }); err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", path, err), db.Close())
	}
	return s, nil
}

func (s *Store) load(tx *bolt.Tx) error {
	s.durable = tx.ID()
	// bbolt maps only what is there, so touch would give up memory that is not the file's.
	if info, err := os.Stat(s.db.Path()); err != nil {
		return err
	} else if info.Size() < tx.Size() {
		return fmt.Errorf("%w: it has %d of its %d bytes", errDamaged, info.Size(), tx.Size())
	}
	err := tx.ForEach(func(name []byte, _ *bolt.Bucket) error {
		if !slices.ContainsFunc(tables, func(t []byte) bool { return string(t) == string(name) }) {
			return fmt.Errorf("table %q was written by a newer version of keyroute", name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, name := range tables {
		if _, err := tx.CreateBucketIfNotExists(name); err != nil {
			return err
		}
	}
	if stored := tx.Bucket(bootsTable).Get(bootsTable); stored != nil {
		if err := codec.Unmarshal(stored, &s.boots); err != nil {
			return err
		}
	}
	s.boots = append(s.boots[max(0, len(s.boots)-maxBoots):], s.config.Boot)
	if err := tx.Bucket(bootsTable).Put(bootsTable, codec.Marshal(s.boots)); err != nil {
		return err
	}
	t := &Tx{tx: tx, store: s}
	return tx.Bucket(statesTable).ForEach(func(key, value []byte) error {
		p := s.partition(binary.BigEndian.Uint16(key))
		p.sum = decodeSum(t.get(totalsTable, key))
		return codec.Unmarshal(value, &p.state)
	})
}

// Close waits for the commit in progress. Call it once.
func (s *Store) Close() error {
	close(s.closing)
	<-s.closed
	defer s.warmer.running.Wait()
	return s.db.Close()
}

// Boots lists the runs that have used this disk, the current one last.
func (s *Store) Boots() []seat.Boot { return s.boots }

// partition needs s.mu.
func (s *Store) partition(number uint16) *partition {
	p := s.partitions[number]
	if p == nil {
		p = &partition{changed: make(chan struct{})}
		s.partitions[number] = p
	}
	return p
}

// Status does not touch the disk.
func (s *Store) Status(number uint16) Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.partition(number)
	return Status{State: p.state, Sum: p.sum, Changed: p.changed}
}

// Partitions lists those whose state matches, in order.
func (s *Store) Partitions(match func(*seat.State) bool) []uint16 {
	s.mu.Lock()
	defer s.mu.Unlock()
	var numbers []uint16
	for number, p := range s.partitions {
		if match(&p.state) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// Failure is the error of the last commit, or of any damaged page met since Open.
func (s *Store) Failure() error {
	if damage := s.damage.Load(); damage != nil {
		return *damage
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failure
}

// View runs read on one durable state of a partition.
func (s *Store) View(number uint16, read func(*Tx) error) error {
	for {
		tx, err := s.db.Begin(false)
		if err != nil {
			return err
		}
		s.mu.Lock()
		// bbolt shows a commit to readers before its last fsync has returned.
		for tx.ID() > s.durable && s.committing {
			s.committed.Wait()
		}
		durable, failure, view := s.durable, s.failure, s.begin(tx, number)
		s.mu.Unlock()
		switch {
		case tx.ID() == durable:
			err := guard(func() error { return read(view) })
			if errors.Is(err, errDamaged) {
				s.damage.Store(&err)
			}
			return errors.Join(err, view.err, tx.Rollback())
		case tx.ID() > durable:
			return errors.Join(failure, tx.Rollback())
		}
		if err := tx.Rollback(); err != nil {
			return err
		}
	}
}

// begin needs s.mu.
func (s *Store) begin(tx *bolt.Tx, number uint16) *Tx {
	p := s.partition(number)
	return &Tx{tx: tx, number: number, state: p.state, sum: p.sum, recent: p.recent, store: s}
}

// Update runs apply once, after all earlier updates, and returns when its changes are fsynced. An error
// from apply undoes nothing.
func (s *Store) Update(number uint16, apply func(*Tx) error) error {
	u := update{partition: number, apply: apply, done: make(chan error, 1)}
	select {
	case s.updates <- u:
		return <-u.done
	case <-s.closing:
		return ErrClosed
	}
}

func (s *Store) write() {
	defer close(s.closed)
	for group := []update(nil); ; {
		if len(group) == 0 {
			select {
			case u := <-s.updates:
				group = s.rest(u)
			case <-s.closing:
				return
			}
		}
		for more := true; more && len(group) < maxGroup; {
			select {
			case u := <-s.updates:
				group = append(group, u)
			default:
				more = false
			}
		}
		results, err := s.commit(group)
		for i, result := range results {
			group[i].done <- errors.Join(result, err)
		}
		if group = slices.Delete(group, 0, len(results)); len(results) > 1 && len(group) == 0 {
			time.Sleep(gatherFor)
		}
	}
}

// Hurry lets the disk have no rest, until done is called.
func (s *Store) Hurry() (done func()) {
	s.hurry.Add(1)
	return func() { s.hurry.Add(-1) }
}

// rest gathers updates for as long as all are to empty partitions, and the disk is owed a rest.
func (s *Store) rest(u update) []update {
	group := []update{u}
	for time.Now().Before(s.rested) && s.hurry.Load() == 0 && len(group) < maxGroup && s.Status(u.partition).Sum.Count == 0 {
		select {
		case u = <-s.updates:
			group = append(group, u)
		case <-time.After(time.Until(s.rested)):
		}
	}
	return group
}

// commit takes as many of the updates as fit, and at least one. It returns a result for each of those.
func (s *Store) commit(group []update) ([]error, error) {
	results := make([]error, len(group))
	tx, err := s.db.Begin(true)
	if err != nil {
		return results, err
	}
	defer tx.Rollback() //nolint:errcheck // fails only after a commit
	open, dirty := map[uint16]*Tx{}, false
	for i, u := range group {
		t := open[u.partition]
		if t == nil {
			s.mu.Lock()
			t = s.begin(tx, u.partition)
			s.mu.Unlock()
			open[u.partition] = t
		}
		if results[i] = guard(func() error { return u.apply(t) }); errors.Is(results[i], errDamaged) {
			t.err = results[i]
			s.damage.Store(&results[i])
		}
		dirty, err = dirty || t.dirty, errors.Join(err, t.err)
		if t.Full() {
			results = results[:i+1]
			break
		}
	}
	if !dirty && err == nil {
		return results, nil
	}
	if err == nil && s.config.BeforeCommit != nil {
		err = s.config.BeforeCommit()
	}
	id := tx.ID()
	if err == nil {
		s.mu.Lock()
		s.committing = true
		s.mu.Unlock()
		s.mapping.makeRoom(tx)
		start := time.Now()
		if err = guard(tx.Commit); time.Since(start) > slowCommit {
			s.rested = time.Now().Add(min(restShare*time.Since(start), longestRest))
		}
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.committed.Broadcast()
	s.committing, s.failure = false, err
	if err != nil {
		return results, err
	}
	s.durable = id
	for number, t := range open {
		s.partition(number).publish(t)
	}
	return results, nil
}

func (p *partition) publish(t *Tx) {
	p.state, p.sum = t.state, t.sum
	p.recent = append(t.recent, t.written...)
	if len(p.recent) > maxRecent*3/2 {
		p.recent = slices.Clone(p.recent[len(p.recent)-maxRecent:])
	}
	if t.stateChanged {
		close(p.changed)
		p.changed = make(chan struct{})
	}
}
