package store

// Each value ends with a checksum of its table, key and contents, by which mending tells the whole entries of a rotten
// page. A transaction that meets damage panics, and guard turns that into ErrDamaged.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/store/pages"
)

// ErrDamaged means that the file has rotted. The store then mends itself.
var ErrDamaged = pages.ErrDamaged

const checksumSize = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(table, key, value []byte) uint32 {
	return crc32.Update(crc32.Update(crc32.Update(uint32(len(key)), castagnoli, table), castagnoli, key), castagnoli, value)
}

func wrap(table, key, value []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(value), checksum(table, key, value))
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

// guard turns a panic into ErrDamaged, unless it is an interruption. Neither the store nor its file holds a lock while a transaction runs.
func guard(do func() error) (err error) {
	defer func() {
		cause := recover()
		if stop, is := cause.(interruption); is {
			err = stop.cause
		} else if cause != nil {
			if err, _ = cause.(error); !errors.Is(err, ErrDamaged) {
				err = fmt.Errorf("%w: %v", ErrDamaged, cause)
			}
		}
	}()
	return do()
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// lookup returns nil if the key is absent.
func (t *Tx) lookup(table, key []byte) []byte {
	stored, err := t.tx.Get(table, key)
	if must(err); stored == nil {
		return nil
	}
	return mustUnwrap(table, key, stored)
}

// get is a lookup in one of the large tables.
func (t *Tx) get(table, key []byte) []byte {
	defer t.store.waited(time.Now(), &t.store.warmer.lookups)
	return t.lookup(table, key)
}

// scan walks the keys that have the prefix, starting at prefix+from, and yields them without it.
func (t *Tx) scan(table, prefix, from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(rest, value []byte) bool) {
		c, err := t.tx.Seek(table, slices.Concat(prefix, from))
		for must(err); c.Key != nil && bytes.HasPrefix(c.Key, prefix) && yield(c.Key[len(prefix):], mustUnwrap(table, c.Key, c.Value)); {
			t.next(c)
		}
	}
}

// partitionsIn walks those that have entries in a table, each with the value of its first.
func (t *Tx) partitionsIn(table []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for next := []byte{0, 0}; next != nil; {
			from := next
			next = nil
			for key, value := range t.scan(table, nil, from) {
				number := binary.BigEndian.Uint16(key)
				if yield(number, value) {
					next = binary.BigEndian.AppendUint16(nil, number+1)
				}
				break
			}
		}
	}
}

// set deletes the key if value is nil.
func (t *Tx) set(table, key, value []byte) {
	if t.dirty = true; value != nil {
		value = wrap(table, key, value)
	}
	must(t.tx.Set(table, key, value))
}
