package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store/migrate"
	"keyroute.example/keyroute/internal/index/store/pages"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/wake"
)

// FileName is the file that holds all of the store but its logs.
const FileName = "index.db"

const (
	// format goes up with any change that an earlier release would misread. Package migrate knows the earlier ones.
	format = 5
	// formatWithoutLogs is written below level.Fourth. It is the same, but that every row holds its body.
	formatWithoutLogs = 4

	lockName = "lock"
	lockWait = 5 * time.Second // for an earlier process to let go of it
	maxBoots = 256             // runs remembered
	maxValue = 2 * record.MaxSize
	// inspectFor is how long a start spends on checking the file. Scrub does the rest of a large one.
	inspectFor = 2 * time.Second
)

// The tables. Every key starts with the partition. Mending keeps the first three and the logs' bodies, and works out or drops the rest.
var (
	hostTable    = []byte("host")     // no partition: formatKey, bootsKey or a key of Tx.Note
	statesTable  = []byte("states2")  // -> seat.State
	recordsTable = []byte("records2") // bucket, name -> Row
	namedTable   = []byte("named2")   // upload -> how many records name it
	totalsTable  = []byte("totals2")  // nothing, or bucket -> sum
	slicesTable  = []byte("slices2")  // bucket, a name's first byte -> sum
	usageTable   = []byte("usage2")   // no partition: owner -> the cost of its records
	tables       = [][]byte{
		hostTable, usageTable, statesTable, recordsTable, namedTable, totalsTable, slicesTable, hashesTable, snapshotsTable, marksTable,
		keptTable, versionsTable, latestTable, logsTable, tailsTable, timesTable, uncountedTable, unconvertedTable,
	}

	formatKey = []byte("format")
	bootsKey  = []byte("boots") // the latest runs
)

var (
	errNewer     = errors.New("it was written by a newer version of keyroute")
	errInUse     = errors.New("another process is using it")
	errOlder     = errors.New("the index file has an earlier format")
	errInspected = errors.New("the time for inspecting is over")
)

func (s *Store) path() string { return filepath.Join(s.config.Dir, FileName) }

// allowedFormat is the latest that may be written.
func (s *Store) allowedFormat() byte {
	if s.config.Level != nil && s.config.Level() < level.Fourth || s.config.OnTrial != nil && s.config.OnTrial() {
		return formatWithoutLogs
	}
	return format
}

// start opens the file, after mending it if it needs that.
func (s *Store) start() error {
	if err := os.MkdirAll(s.config.Dir, 0o700); err != nil {
		return err
	}
	err := s.occupy()
	if err == nil {
		s.warmAtStart()
		err = s.inspect()
	}
	if err == nil {
		err = s.attach()
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, errOlder) {
		err = s.mend(err, nil)
		if err == nil {
			err = s.attach()
		}
	}
	if err != nil {
		return fmt.Errorf("open %s: %w", s.path(), err)
	}
	return s.syncFolder()
}

// syncFolder makes the names of the file and of its folder durable.
func (s *Store) syncFolder() error {
	return errors.Join(safefile.SyncDir(s.config.Dir), safefile.SyncDir(filepath.Dir(s.config.Dir)))
}

// occupy fails only if another process has the lock. A disk too full to make it may still serve.
func (s *Store) occupy() error {
	ctx, cancel := context.WithTimeout(context.Background(), lockWait)
	defer cancel()
	if _, err := s.lock.TryLockContext(ctx, lockWait/100); errors.Is(err, context.DeadlineExceeded) {
		return errInUse
	}
	return nil
}

// beginNote follows the attempt that opens the file, or rewrites it. A file that had to be mended has no past to show.
func (s *Store) beginNote() {
	found, now := lineage.Position{}, lineage.Position{Boot: s.config.Boot}
	if s.db != nil {
		now.Commit = s.db.Written().Number()
	}
	if runs := len(s.boots); runs > 1 && !s.rewritten {
		found = lineage.Position{Boot: s.boots[runs-2], Commit: now.Commit - 1}
	}
	var earlier seat.Lineage
	if s.note, earlier = lineage.Begin(s.config.Memory, s.config.Dir, found, now, s.Named()); s.db == nil {
		s.note.Withdraw()
		return
	}
	select {
	case <-s.opened:
	default:
		s.earlier = earlier
		close(s.opened)
	}
}

// startLate is start, for a run that could not open the file at first. That has stored nothing, and has left the last run's note alone.
func (s *Store) startLate() error {
	err := s.start()
	if s.db != nil {
		s.beginNote()
	}
	return err
}

// inspect looks for damage, and for another format.
func (s *Store) inspect() error {
	info, err := os.Stat(s.path())
	if errors.Is(err, os.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	}
	var found error // the damage
	hurt := false
	began, sums, stated := time.Now(), map[uint16]record.Sum{}, map[uint16]record.Sum{}
	err = s.walk(pages.Header{}, func(table, key, stored []byte) error {
		value, whole := unwrap(table, key, stored)
		formatted := whole && bytes.Equal(table, hostTable) && bytes.Equal(key, formatKey)
		switch {
		case formatted && value[0] < migrate.InPlace:
			return errOlder
		case formatted && value[0] > format:
			return errNewer
		case key == nil: // the walk says what is wrong
			hurt = true
		case !whole:
			found = fmt.Errorf("%w: an entry of %q has the wrong checksum", ErrDamaged, table)
		case bytes.Equal(table, recordsTable):
			p, row := splitRecord(key, value)
			sums[p] = sums[p].Add(record.ChecksumOf(row.Key, row.Stamp))
		case bytes.Equal(table, totalsTable) && len(key) == prefixSize:
			stated[binary.BigEndian.Uint16(key)] = decodeSum(value)
		}
		if bytes.Compare(table, hostTable) > 0 && !hurt && time.Since(began) > inspectFor {
			return errInspected
		}
		return nil
	})
	switch {
	case errors.Is(err, errNewer) || errors.Is(err, errOlder):
		return err
	case found != nil:
		return found
	case errors.Is(err, errInspected):
		return nil
	case err == nil && !maps.Equal(sums, stated):
		return fmt.Errorf("%w: its records do not match their digests", ErrDamaged)
	}
	return err
}

// walk follows the header that this run last wrote. Without one, the file may be of any format.
func (s *Store) walk(known pages.Header, visit func(table, key, stored []byte) error) error {
	file, err := os.Open(s.path())
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if known == (pages.Header{}) {
		return migrate.Walk(file, info.Size(), wrap, visit)
	}
	return pages.Walk(file, info.Size(), known, visit)
}

// splitRecord takes a key of the right length.
func splitRecord(key, value []byte) (uint16, Row) {
	return binary.BigEndian.Uint16(key), decodeRow(splitKey(key[prefixSize:]), value)
}

// splitKey takes a bucket and a name.
func splitKey(both []byte) record.Key {
	bucket := record.BucketID(both)
	return record.Key{Bucket: bucket, Name: record.Name(both[len(bucket):])}
}

func openFile(path string, options pages.Options) (*pages.File, error) {
	options.Sign = pages.Sign{Table: hostTable, Key: formatKey, Value: wrap(hostTable, formatKey, []byte{format})}
	return pages.Open(path, options)
}

// attach opens the file, notes this run in it, and takes every partition's state from it.
func (s *Store) attach() error {
	db, err := openFile(s.path(), pages.Options{Earlier: migrate.FreeList, Reserve: s.config.Reserve})
	if err != nil {
		return err
	}
	var boots []seat.Boot
	var notes map[string][]byte
	var logs map[string]bool
	t, loaded := &Tx{tx: db.Write(), store: s}, map[uint16]*Tx{}
	err = guard(func() (err error) {
		if logs, err = s.checkLogs(t); err != nil {
			return err
		}
		if boots, err = s.load(t, loaded, db.Written().Number()); err != nil {
			return err
		}
		notes = t.allNotes()
		_, err = t.tx.Commit()
		return err
	})
	if err != nil {
		return errors.Join(err, db.Close())
	}
	s.noteCommit(db.Written().Number())
	s.markUsed()
	t.tx.Show()
	s.removeLogs(func(number uint32) bool { return !logs[logName(number)] })
	s.emptied = nil
	wake.Signal(s.untidy)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.db, s.boots, s.notes, s.failure, s.broken, s.replaced = db, boots, notes, nil, nil, nil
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

func (s *Store) load(t *Tx, loaded map[uint16]*Tx, commit uint64) (boots []seat.Boot, err error) {
	if stored := t.lookup(hostTable, formatKey); stored == nil || stored[0] < formatWithoutLogs {
		t.set(hostTable, formatKey, []byte{formatWithoutLogs})
	}
	t.raiseFormat()
	if stored := t.lookup(hostTable, bootsKey); stored != nil {
		err = codec.Unmarshal(stored, &boots)
	}
	restored, certain := s.restored(t, boots, commit)
	if restored {
		boots = nil // it can no longer show that it was given an epoch which names one of them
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
	for number, value := range t.partitionsIn(totalsTable) { // a shelf of records may have no state
		key := binary.BigEndian.AppendUint16(nil, number)
		of(key).sum = decodeSum(value)
		of(key).total = t.withHash(key, of(key).sum)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if restored {
		s.blank(t, loaded, certain)
	}
	return boots, nil
}
