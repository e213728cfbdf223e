package store

// Mending writes a new file from every entry of the old one that is whole. A partition whose records then have the
// digest that they should has lost nothing, and carries on. Any other is marked blank: its seat votes only as an
// empty disk may, and serves again in the next epoch, after copying what it lacks.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"

	bolt "go.etcd.io/bbolt"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/safefile"
)

const (
	damagedSuffix = ".damaged"
	mendBatch     = 512 << 10 // bytes of records in one commit
	newSuffix     = ".new"
	recordKeySize = prefixSize + len(record.BucketID{}) + len(record.Name{})
)

// olderTables gives, for each table of format 1, the table that takes its place.
var olderTables = map[string][]byte{
	"boots1": hostTable, "states1": statesTable, "records1": recordsTable, "totals1": totalsTable,
	"named1": namedTable, "slices1": slicesTable, "usage1": usageTable,
}

// mender fills the new file.
type mender struct {
	store   *Store
	db      *database
	tx      *bolt.Tx
	pending int            // bytes of records in it
	copied  map[uint16]*Tx // what the new file holds
	stated  map[uint16]*Tx // what the old one says that it held
}

// mend replaces the file, which must be closed. A running store passes what it knows each partition to have been.
func (s *Store) mend(cause error, known map[uint16]*Tx) error {
	s.rewritten = true
	s.note.Withdraw() // the new file counts its commits anew
	fresh := s.path() + newSuffix
	if err := os.RemoveAll(fresh); err != nil {
		return err
	}
	db, err := openDB(fresh, false)
	if err != nil {
		return err
	}
	db.NoSync = true
	m := &mender{store: s, db: db, copied: map[uint16]*Tx{}, stated: map[uint16]*Tx{}}
	lost, err := m.fill(known, errors.Is(cause, ErrDamaged))
	if err = errors.Join(err, db.Sync(), db.close()); err != nil {
		return errors.Join(err, os.Remove(fresh))
	}
	if errors.Is(cause, ErrDamaged) {
		s.config.Log.Warn("the index file was damaged, and has been mended; what it lost will be copied from the other seats",
			"partitions_to_copy", lost, "kept_as", s.path()+damagedSuffix, "error", cause)
		// A link and not a rename, so that there is an index file whenever the power fails.
		if err := errors.Join(safefile.Remove(s.path()+damagedSuffix), os.Link(s.path(), s.path()+damagedSuffix)); err != nil {
			s.config.Log.Warn("the damaged index file cannot be kept", "error", err)
		}
	}
	return errors.Join(safefile.Rename(fresh, s.path()), safefile.SyncDir(s.config.Dir))
}

// fill returns how many partitions have lost records.
func (m *mender) fill(known map[uint16]*Tx, damaged bool) (lost int, err error) {
	if m.tx, err = m.db.Begin(true); err != nil {
		return 0, err
	}
	defer func() {
		if m.tx != nil {
			m.db.abort(m.tx)
		}
	}()
	if err := prepare(m.tx, m.partition(0)); err != nil {
		return 0, err
	}
	if err := m.store.walk(m.take); err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	if known != nil {
		m.stated = known
		m.partition(0).set(hostTable, bootsKey, codec.Marshal(m.store.Boots()))
	} else if damaged { // nothing says whether a partition's state was in what is lost
		m.partition(0).forget()
	}
	for number, was := range m.stated {
		t, state := m.partition(number), was.state
		if t.sum != was.sum {
			state.Blank, lost = true, lost+1
		}
		if state.Known() {
			t.set(statesTable, t.key(), codec.Marshal(state))
		}
	}
	return lost, m.commit()
}

// take copies one entry of the old file, if it is whole.
func (m *mender) take(table, key, stored []byte) error {
	value, whole := unwrap(table, key, stored)
	if now := olderTables[string(table)]; now != nil {
		table, value, whole = now, stored, len(key) >= prefixSize && (!bytes.Equal(now, recordsTable) || plausible(key, stored))
		if bytes.Equal(table, hostTable) {
			key = bootsKey
			whole = codec.Unmarshal(value, new([]uint64)) == nil
		}
	}
	if !whole {
		return nil
	}
	switch {
	case bytes.Equal(table, hostTable):
		m.partition(0).set(hostTable, key, value)
	case bytes.Equal(table, statesTable) && len(key) == prefixSize:
		if was := m.was(key); codec.Unmarshal(value, &was.state) != nil {
			was.state = Tx{}.state
		}
	case bytes.Equal(table, totalsTable) && len(key) == prefixSize:
		m.was(key).sum = decodeSum(value)
	case bytes.Equal(table, recordsTable) && !m.store.crowds(m.tx.Size()):
		number, item := splitRecord(key, value)
		t := m.partition(number)
		t.Replace(item)
		t.Bulk()
		if m.pending += len(stored); m.pending >= mendBatch || t.Full() {
			m.pending = 0
			return m.next()
		}
	}
	return nil
}

// plausible checks a record that has no checksum against its own key and version. Its signature is checked by
// whoever copies or reads it.
func plausible(key, value []byte) bool {
	if len(key) != recordKeySize || len(value) < versionSize {
		return false
	}
	_, item := splitRecord(key, value)
	entry := decodeBody(item).Record.Entry
	return item.Key.Bucket == record.Releases || entry.Name == item.Key.Name && entry.Version == item.Version
}

func (m *mender) was(key []byte) *Tx {
	number := binary.BigEndian.Uint16(key)
	if m.stated[number] == nil {
		m.stated[number] = &Tx{}
	}
	return m.stated[number]
}

func (m *mender) partition(number uint16) *Tx {
	if m.copied[number] == nil {
		m.copied[number] = &Tx{number: number, store: m.store}
	}
	m.copied[number].tx = m.tx
	return m.copied[number]
}

func (m *mender) commit() (err error) {
	for _, t := range m.copied {
		err = errors.Join(err, t.err)
	}
	if err != nil {
		return err
	}
	return m.tx.Commit()
}

// next commits, and begins another transaction.
func (m *mender) next() (err error) {
	if err = m.commit(); err == nil {
		m.tx, err = m.db.Begin(true)
	}
	return err
}

// crowds reports whether so many bytes leave too little room under the ceiling.
func (s *Store) crowds(size int64) bool { return ceiling > 0 && size > ceiling/5*4 }

// Crowded reports whether the file is near the most that a 32-bit program can map.
func (s *Store) Crowded() (crowded bool) {
	_ = s.View(0, func(t *Tx) error { // a store that cannot be read has given up its seats already
		crowded = s.crowds(t.tx.Size() - int64(t.tx.DB().Stats().FreeAlloc))
		return nil
	})
	return crowded
}
