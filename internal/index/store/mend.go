package store

// Mending writes a new file and new logs, from every entry and body of the old ones that is whole.
// A partition whose records then have the
// digest that they should has lost nothing, and carries on. Any other is marked blank: its seat votes only as an
// empty disk may, and serves again in the next epoch, after copying what it lacks. What it has lost is
// noted, in case too many seats are blank for there to be a next epoch.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store/pages"
	"keyroute.example/keyroute/internal/safefile"
)

const (
	damagedSuffix = ".damaged"
	mendBatch     = 4 << 20 // bytes of records in one commit
	newSuffix     = ".new"
)

// memory is what a running store knows its file to have held. The file may have been replaced by an older one.
type memory struct {
	header     pages.Header
	partitions map[uint16]*Tx
	notes      map[string][]byte
}

// mender fills the new file.
type mender struct {
	store   *Store
	db      *pages.File
	tx      *pages.Tx
	known   *memory           // nil at a start
	damaged bool              // and not just of an earlier format
	hurt    map[string]bool   // the old file's tables that have lost entries; "" stands for any
	format  byte              // of the new file
	tails   map[string][]byte // the old file's tailsTable
	pending int               // bytes of records in it
	copied  map[uint16]*Tx    // what the new file holds
	stated  map[uint16]*Tx    // what the old one says that it held
}

// mend replaces the file, which must be closed. Only a running store knows anything.
func (s *Store) mend(cause error, known *memory) error {
	if err := s.checkAccess(); err != nil {
		return err
	}
	options := pages.Options{NoSync: true}
	if known != nil {
		options.After = known.header.Number() // so that this run's note tells every earlier copy from the new file
	} else if !s.rewritten {
		s.found = s.trace()
	}
	fresh := s.path() + newSuffix
	if err := errors.Join(os.MkdirAll(s.config.Dir, 0o700), os.RemoveAll(fresh)); err != nil {
		return err
	}
	db, err := openFile(fresh, options)
	if err != nil {
		return errors.Join(err, safefile.Remove(fresh))
	}
	m := &mender{
		store: s, db: db, tx: db.Write(), known: known, damaged: errors.Is(cause, ErrDamaged),
		format: s.allowedFormat(), tails: map[string][]byte{},
		hurt: map[string]bool{}, copied: map[uint16]*Tx{}, stated: map[uint16]*Tx{},
	}
	s.lastLog = slices.Max(append(s.logFiles(), s.lastLog))
	lost, lastOld := 0, s.lastLog
	err = guard(func() (err error) { lost, err = m.fill(); return err })
	for _, t := range m.copied {
		t.closeLogs()
	}
	if err = errors.Join(err, db.Sync(), db.Close()); err != nil {
		s.removeLogs(func(number uint32) bool { return number > lastOld })
		return errors.Join(err, os.Remove(fresh))
	}
	if m.damaged {
		s.config.Log.Warn("the index file was damaged, and has been mended; what it lost will be copied from the other seats",
			"partitions_to_copy", lost, "kept_as", s.path()+damagedSuffix, "error", cause)
		// A link and not a rename, so that there is an index file whenever the power fails.
		if err := errors.Join(safefile.Remove(s.path()+damagedSuffix), os.Link(s.path(), s.path()+damagedSuffix)); err != nil {
			s.config.Log.Warn("the damaged index file cannot be kept", "error", err)
		}
	}
	s.rewritten = true
	return errors.Join(safefile.Rename(fresh, s.path()), s.syncFolder())
}

// fill returns how many partitions have lost records.
func (m *mender) fill() (lost int, err error) {
	var header pages.Header
	if m.known != nil {
		header = m.known.header
	}
	if err := m.store.walk(header, m.take); err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	if m.known != nil {
		m.stated = m.known.partitions
		for name, value := range m.known.notes {
			m.partition(0).SetNote(name, value)
		}
	}
	m.partition(0).set(hostTable, formatKey, []byte{m.format})
	// A partition that has lost its digest along with its records would pass for an empty one.
	blind := m.known == nil && (m.hurt[""] || m.hurt[string(totalsTable)] && m.hurt[string(recordsTable)])
	earlier, losses := m.partition(0).Losses(), map[uint16]Loss{}
	for number, was := range m.stated {
		t, state := m.partition(number), was.state
		loss, noted := earlier[number]
		noted = noted && state.Blank && loss.Epoch == state.Config.Epoch
		if t.sum != was.sum || blind && t.sum.Count == 0 {
			if !state.Blank {
				loss, noted = Loss{Epoch: state.Config.Epoch, Held: was.sum}, state.Known()
			}
			loss.Lacking = loss.Held.Sub(t.sum)
			state.Blank, lost = true, lost+1
		}
		if noted {
			losses[number] = loss
		}
		if state.Known() {
			t.set(statesTable, t.key(), codec.Marshal(state))
		}
	}
	if len(earlier)+len(losses) > 0 {
		m.partition(0).SetNote(lossesNote, codec.Marshal(losses))
	}
	return lost, m.commit()
}

// take copies one entry of the old file, if it is whole.
func (m *mender) take(table, key, stored []byte) error {
	value, whole := unwrap(table, key, stored)
	if !whole {
		m.damaged, m.hurt[string(table)] = true, true
		return nil
	}
	switch {
	case bytes.Equal(table, hostTable) && bytes.Equal(key, formatKey):
		m.format = max(m.format, min(value[0], format))
	case bytes.Equal(table, hostTable) && m.known == nil:
		m.partition(0).set(hostTable, key, value)
	case bytes.Equal(table, statesTable) && len(key) == prefixSize:
		if was := m.was(key); codec.Unmarshal(value, &was.state) != nil {
			was.state = Tx{}.state
		}
	case bytes.Equal(table, totalsTable) && len(key) == prefixSize:
		m.was(key).sum = decodeSum(value)
	case bytes.Equal(table, tailsTable):
		m.tails[string(key)] = bytes.Clone(value)
	case bytes.Equal(table, recordsTable) && m.wants(binary.BigEndian.Uint16(key)):
		return m.takeRecord(splitRecord(key, value))
	}
	return nil
}

// takeRecord copies a record, unless its body is lost.
func (m *mender) takeRecord(number uint16, row Row) error {
	t, item := m.partition(number), record.Item{Key: row.Key, Stamp: row.Stamp, Body: row.body}
	if row.inLog() {
		var err error
		if item.Body, err = t.readBody(row, m.tails[string(t.tailKey(row.place.log, row.place.offset))]); err != nil {
			m.damaged, m.hurt[string(recordsTable)] = true, true
			return nil //nolint:nilerr // its partition's digest shows the loss
		}
	}
	t.Bulk()
	t.Replace(item)
	if m.pending += row.Size(); m.pending < mendBatch && !t.Full() {
		return nil
	}
	m.pending = 0
	return m.commit()
}

// wants reports whether a partition may have records. An older file has those of partitions that have been dropped.
func (m *mender) wants(number uint16) bool {
	return m.known == nil || m.known.partitions[number] != nil && m.known.partitions[number].sum.Count > 0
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
	m.copied[number].tx, m.copied[number].format = m.tx, m.format
	return m.copied[number]
}

// commit also begins another transaction.
func (m *mender) commit() error {
	for _, t := range m.copied {
		t.tx = m.tx
		t.settle()
		t.finish()
		t.closeLogs()
	}
	if _, err := m.tx.Commit(); err != nil {
		return err
	}
	m.tx.Show()
	m.tx = m.db.Write()
	return nil
}
