package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store/pages"
	"keyroute.example/keyroute/internal/safefile"
)

// FileName is the store's one file.
const FileName = "index.db"

const (
	// format goes up with any change to the tables. Format 1 had no checksums, and other names for them.
	format = 2

	lockWait = 5 * time.Second // for an earlier process to let go of the file
	maxBoots = 256             // runs remembered
	maxValue = 2 * record.MaxSize
	// inspectFor is how long a start spends on checking the file. Scrub does the rest of a large one.
	inspectFor = 2 * time.Second
)

// The tables. Every key starts with the partition. Mending keeps the first three, and works out or drops the rest.
var (
	hostTable    = []byte("host")     // no partition: formatKey, bootsKey or a key of Tx.Note
	statesTable  = []byte("states2")  // -> seat.State
	recordsTable = []byte("records2") // bucket, name -> version, body
	namedTable   = []byte("named2")   // upload -> how many records name it
	totalsTable  = []byte("totals2")  // nothing, or bucket -> sum
	slicesTable  = []byte("slices2")  // bucket, a name's first byte -> sum
	usageTable   = []byte("usage2")   // no partition: owner -> the cost of its records
	tables       = [][]byte{hostTable, usageTable, statesTable, recordsTable, namedTable, totalsTable, slicesTable, snapshotsTable, marksTable}

	formatKey = []byte("format")
	bootsKey  = []byte("boots") // the latest runs
)

// ceiling is the largest file that the program can map: bbolt asks a 32-bit system for 2 GiB once it passes 1 GiB.
// Zero is no limit.
var ceiling int64 = 1 << 30 * (64 - bits.UintSize) / 32

var (
	errNewer     = errors.New("it was written by a newer version of keyroute")
	errOlder     = errors.New("the index file has an earlier format")
	errInspected = errors.New("the time for inspecting is over")
)

func (s *Store) path() string { return filepath.Join(s.config.Dir, FileName) }

// start opens the file, after mending it if it needs that.
func (s *Store) start() error {
	if err := os.MkdirAll(s.config.Dir, 0o700); err != nil {
		return err
	}
	err := s.inspect()
	if err == nil {
		err = s.attach()
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, errOlder) {
		if err = s.mend(err, nil); err == nil {
			err = s.attach()
		}
	}
	if err != nil {
		return fmt.Errorf("open %s: %w", s.path(), err)
	}
	return errors.Join(safefile.SyncDir(s.config.Dir), safefile.SyncDir(filepath.Dir(s.config.Dir)))
}

// beginNote follows the first attempt to open the file. A file that had to be mended has no past to show.
func (s *Store) beginNote() {
	found, now := lineage.Position{}, lineage.Position{Boot: s.config.Boot, Commit: uint64(s.durable)} //nolint:gosec // it counts up from zero
	if runs := len(s.boots); runs > 1 && !s.rewritten {
		found = lineage.Position{Boot: s.boots[runs-2], Commit: now.Commit - 1}
	}
	if s.note, s.earlier = lineage.Begin(s.config.Memory, s.config.Dir, found, now); s.db == nil {
		s.note.Withdraw()
	}
}

// inspect looks for damage before bbolt can trip over it.
func (s *Store) inspect() error {
	info, err := os.Stat(s.path())
	if errors.Is(err, os.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	}
	// A file that another process is still writing would look damaged.
	held, err := openDB(s.path(), true)
	if errors.Is(err, bolterrors.ErrTimeout) {
		return err
	} else if err == nil {
		defer held.close()
	}
	var found error
	began, sums, stated := time.Now(), map[uint16]record.Sum{}, map[uint16]record.Sum{}
	err = s.walk(func(table, key, stored []byte) error {
		value, whole := unwrap(table, key, stored)
		switch {
		case olderTables[string(table)] != nil:
			return errOlder
		case whole && bytes.Equal(table, hostTable) && bytes.Equal(key, formatKey) && value[0] > format:
			return errNewer
		case !whole:
			found = fmt.Errorf("%w: an entry of %q has the wrong checksum", ErrDamaged, table)
		case bytes.Equal(table, recordsTable):
			p, item := splitRecord(key, value)
			sums[p] = sums[p].Add(record.SumOf(item.Key, item.Version))
		case bytes.Equal(table, totalsTable) && len(key) == prefixSize:
			stated[binary.BigEndian.Uint16(key)] = decodeSum(value)
		}
		if bytes.Compare(table, hostTable) > 0 && time.Since(began) > inspectFor {
			return errInspected
		}
		return nil
	})
	switch {
	case errors.Is(err, errNewer):
		return err
	case found != nil:
		return found
	case info != nil && ceiling > 0 && info.Size() > ceiling:
		return fmt.Errorf("%w: it is too large for a 32-bit program", ErrDamaged)
	case errors.Is(err, errInspected):
		return nil
	case err == nil && !maps.Equal(sums, stated):
		return fmt.Errorf("%w: its records do not match their digests", ErrDamaged)
	}
	return err
}

func (s *Store) walk(visit func(table, key, stored []byte) error) error {
	file, err := os.Open(s.path())
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return pages.Walk(file, info.Size(), visit)
}

// splitRecord takes a key of the right length.
func splitRecord(key, value []byte) (uint16, record.Item) {
	rest := key[prefixSize:]
	bucket := record.BucketID(rest)
	return binary.BigEndian.Uint16(key), decodeItem(record.Key{Bucket: bucket, Name: record.Name(rest[len(bucket):])}, value)
}

// database is an open file.
type database struct {
	*bolt.DB
	file   *os.File
	wedged bool // bbolt panicked while it held its locks
}

func openDB(path string, readOnly bool) (*database, error) {
	db := &database{}
	open := func(name string, flag int, mode os.FileMode) (_ *os.File, err error) {
		db.file, err = os.OpenFile(name, flag, mode)
		return db.file, err
	}
	err := guard(func() (err error) {
		db.DB, err = bolt.Open(path, 0o600, &bolt.Options{
			Timeout: lockWait, FreelistType: bolt.FreelistMapType, OpenFile: open, ReadOnly: readOnly, MaxSize: int(ceiling),
		})
		return err
	})
	if errors.Is(err, ErrDamaged) {
		_ = db.file.Close() // a panic leaves it open, and Windows renames no open file
	}
	return db, err
}

func (db *database) close() error {
	if db.wedged {
		return db.file.Close()
	}
	return db.Close()
}

// abort ends a transaction that may have been committed.
func (db *database) abort(tx *bolt.Tx) {
	db.wedged = db.wedged || errors.Is(guard(tx.Rollback), ErrDamaged)
}

// prepare makes the tables of a new file.
func prepare(tx *bolt.Tx, t *Tx) error {
	for _, name := range tables {
		if _, err := tx.CreateBucket(name); err != nil {
			return err
		}
	}
	t.set(hostTable, formatKey, []byte{format})
	return t.err
}

// attach opens the file, notes this run in it, and takes every partition's state from it.
func (s *Store) attach() error {
	db, err := openDB(s.path(), false)
	if err != nil {
		return err
	}
	var boots []seat.Boot
	var forgotten Bits
	loaded, durable := map[uint16]*Tx{}, 0
	tx, err := db.Begin(true)
	if err == nil {
		err = guard(func() (err error) {
			durable = tx.ID()
			if boots, err = s.load(tx, loaded); err != nil {
				return err
			}
			forgotten = (&Tx{tx: tx, store: s}).forgotten()
			return tx.Commit()
		})
		db.abort(tx)
	}
	if err != nil {
		return errors.Join(err, db.close())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.db, s.boots, s.durable, s.failure, s.broken, s.replaced = db, boots, durable, nil, nil, nil
	s.forgotten = forgotten
	for number := range s.partitions {
		if loaded[number] == nil {
			loaded[number] = &Tx{}
		}
	}
	for number, t := range loaded {
		t.stateChanged = true
		s.partition(number).publish(t)
	}
	return nil
}

func (s *Store) load(tx *bolt.Tx, loaded map[uint16]*Tx) (boots []seat.Boot, err error) {
	// bbolt maps only what is there, so touch would give up memory that is not the file's.
	if info, err := os.Stat(s.path()); err != nil {
		return nil, err
	} else if info.Size() < tx.Size() {
		return nil, fmt.Errorf("%w: it has %d of its %d bytes", ErrDamaged, info.Size(), tx.Size())
	}
	t := &Tx{tx: tx, store: s}
	if first, _ := tx.Cursor().First(); first == nil {
		if err := prepare(tx, t); err != nil {
			return nil, err
		}
	}
	if slices.ContainsFunc(tables, func(name []byte) bool { return tx.Bucket(name) == nil }) {
		return nil, fmt.Errorf("%w: a table is missing", ErrDamaged)
	}
	if stored := t.lookup(hostTable, bootsKey); stored != nil {
		err = codec.Unmarshal(stored, &boots)
	}
	if len(boots) == 0 {
		t.forget()
	}
	if !slices.Contains(boots, s.config.Boot) {
		boots = append(boots[max(0, len(boots)-maxBoots):], s.config.Boot)
	}
	t.set(hostTable, bootsKey, codec.Marshal(boots))
	of := func(key []byte) *Tx {
		number := binary.BigEndian.Uint16(key)
		if loaded[number] == nil {
			loaded[number] = &Tx{}
		}
		return loaded[number]
	}
	for key, value := range t.scan(statesTable, nil, nil) {
		err = errors.Join(err, codec.Unmarshal(value, &of(key).state))
	}
	// A shelf of records may have no state, so the totals are sought one partition after another.
	for next := []byte{0, 0}; next != nil; {
		_, key, value := t.seek(totalsTable, next)
		if next = nil; key != nil {
			of(key).sum = decodeSum(value)
			next = binary.BigEndian.AppendUint16(nil, binary.BigEndian.Uint16(key)+1)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return boots, t.err
}
