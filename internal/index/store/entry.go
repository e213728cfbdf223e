package store

// bbolt has no checksums, so each value ends with one of its table, key and contents. A transaction that meets a
// wrong one panics, and guard turns that into ErrDamaged. A bad page could make bbolt skip entries, or use up the
// process's memory, so each page is checked before bbolt reads it.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"

	"keyroute.example/keyroute/internal/index/store/pages"
)

// ErrDamaged means that the file has rotted. The store then mends itself.
var ErrDamaged = pages.ErrDamaged

const checksumSize = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(table, key, value []byte) uint32 {
	return crc32.Update(crc32.Update(crc32.Update(uint32(len(key)), castagnoli, table), castagnoli, key), castagnoli, value)
}

// unwrap returns a stored value without its checksum, and whether that is right.
func unwrap(table, key, stored []byte) (value []byte, ok bool) {
	n := len(stored) - checksumSize
	if n < 0 || n > maxValue {
		return nil, false
	}
	return stored[:n:n], binary.BigEndian.Uint32(stored[n:]) == checksum(table, key, stored[:n])
}

func mustUnwrap(table, key, stored []byte) []byte {
	value, ok := unwrap(table, key, stored)
	if !ok {
		panic(fmt.Sprintf("an entry of %s has the wrong checksum", table))
	}
	return value
}

// guard turns a panic or a memory fault into ErrDamaged.
func guard(do func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrDamaged, cause)
		}
	}()
	return do()
}

func must(err error) {
	if err != nil {
		panic(err.Error())
	}
}

// cursor is a place in a table, with the last leaf that has been checked for it.
type cursor struct {
	*bolt.Cursor
	file pages.Mapped
	leaf pages.Leaf
}

// reach checks the pages that lead to key, and returns a cursor that has yet to go there.
func (t *Tx) reach(table, key []byte, deleting bool) *cursor {
	if t.listed != t.tx {
		t.file = mapped(t.tx)
		must(t.file.Tables(uint64(t.tx.Cursor().Bucket().Root())))
		t.listed = t.tx
	} else {
		t.file.Remember() // a lone lookup is spared the memory
	}
	c := &cursor{Cursor: t.tx.Bucket(table).Cursor(), file: t.file}
	c.check(key, deleting)
	return c
}

func (c *cursor) check(key []byte, siblings bool) {
	if root := uint64(c.Bucket().Root()); root != 0 { // otherwise it lies within the list of tables
		var err error
		c.leaf, err = c.file.Path(root, key, siblings)
		must(err)
	}
}

// pass checks the next leaf, if the entry after key is there.
func (c *cursor) pass(key []byte) {
	for c.leaf.Next != nil && bytes.Compare(key, c.leaf.Last) >= 0 {
		c.check(c.leaf.Next, false)
	}
}

// seek finds the first entry at or after key. A rotten key would hide its entry or send the search astray, so
// unless it finds key itself, it checks that the entries on both sides are whole and lie on both sides.
func (t *Tx) seek(table, key []byte) (c *cursor, found, value []byte) {
	if c = t.reach(table, key, false); !bytes.Equal(key, c.leaf.Last) {
		c.pass(key)
	}
	found, value = c.Seek(key)
	if found != nil {
		value = mustUnwrap(table, found, value)
	}
	if bytes.Equal(found, key) {
		return c, found, value
	}
	back := c.Bucket().Cursor()
	back.Seek(key)
	before, stored := back.Prev()
	if before != nil {
		mustUnwrap(table, before, stored)
	}
	if found != nil && bytes.Compare(found, key) < 0 || before != nil && bytes.Compare(before, key) >= 0 {
		panic(fmt.Sprintf("%s is out of order", table))
	}
	return c, found, value
}

// lookup returns nil if the key is absent.
func (t *Tx) lookup(table, key []byte) []byte {
	if _, found, value := t.seek(table, key); bytes.Equal(found, key) {
		return value
	}
	return nil
}

// get is a lookup in one of the large tables.
func (t *Tx) get(table, key []byte) []byte {
	t.touch(stepsPerLookup)
	defer t.store.waited(time.Now(), &t.store.warmer.lookups)
	return t.lookup(table, key)
}

// scan walks the keys that have the prefix, starting at prefix+from, and yields them without it.
func (t *Tx) scan(table, prefix, from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(rest, value []byte) bool) {
		t.touch(stepsPerLookup)
		c, key, value := t.seek(table, slices.Concat(prefix, from))
		for key != nil && bytes.HasPrefix(key, prefix) && yield(key[len(prefix):], value) {
			before := key
			if key, value = t.next(c, key); key == nil {
				return
			}
			if value = mustUnwrap(table, key, value); bytes.Compare(key, before) <= 0 {
				panic(fmt.Sprintf("%s is out of order", table))
			}
		}
	}
}

// set deletes the key if value is nil.
func (t *Tx) set(table, key, value []byte) {
	t.dirty = true
	bucket := t.reach(table, key, value == nil).Bucket()
	if value == nil {
		t.err = errors.Join(t.err, bucket.Delete(key))
		return
	}
	stored := binary.BigEndian.AppendUint32(slices.Clip(value), checksum(table, key, value))
	t.err = errors.Join(t.err, bucket.Put(key, stored))
}
