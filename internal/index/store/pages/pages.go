// Package pages reads a bbolt file without trusting it. bbolt itself follows every pointer and length that it
// finds, so one flipped bit can send it round in circles or have it allocate gigabytes.
package pages

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
)

// bbolt's file format, version 2. Numbers are in the machine's byte order.
const (
	magic, version = 0xED0CDAED, 2

	headerSize  = 16 // a page's number, kind, count of elements, and count of further pages
	elementSize = 16
	metaSize    = 64
	tableSize   = 16 // the start of a table's value: its root page, or zero if the page follows

	branchPage, leafPage, freePage = 0x01, 0x02, 0x10
	tableElement                   = 0x01
	longCount                      = 0xffff // the free list's true count follows

	maxDepth = 16
	// maxNode bounds what is read for one page. bbolt leaves up to four values in a page, however large.
	maxNode = 64 << 20
)

// ErrDamaged means that part of the file could not be followed.
var ErrDamaged = errors.New("the index file is damaged")

var order = binary.NativeEndian

type walker struct {
	file     io.ReaderAt
	pageSize uint64
	seen     []bool // one for each page that is in the file
	visit    func(table, key, value []byte) error
	damage   error // the first found
	stopped  error // by visit
}

// Walk passes visit every entry that it can reach, and goes on past damage, which it then returns. An error from
// visit ends it, and is returned as it is. The slices are valid only during the call.
func Walk(file io.ReaderAt, size int64, visit func(table, key, value []byte) error) error {
	meta := latestMeta(file)
	if meta == nil {
		return fmt.Errorf("%w: it has no header", ErrDamaged)
	}
	w := &walker{file: file, pageSize: uint64(order.Uint32(meta[8:])), visit: visit}
	pages, present := order.Uint64(meta[40:]), uint64(size)/w.pageSize
	if present < pages {
		w.fault("it has %d of its %d pages", present, pages)
	}
	w.seen = make([]bool, min(pages, present))
	w.node(w.page(order.Uint64(meta[16:])), &span{}, 0)
	if w.stopped != nil {
		return w.stopped
	}
	w.freeList(w.page(order.Uint64(meta[32:])))
	return w.damage
}

// latestMeta picks, as bbolt does, the later of the two headers that are whole.
func latestMeta(file io.ReaderAt) (latest []byte) {
	next := int64(os.Getpagesize())
	for i := range int64(2) {
		meta, sum := make([]byte, metaSize), fnv.New64a()
		_, err := file.ReadAt(meta, i*next+headerSize)
		sum.Write(meta[:metaSize-8])
		if err != nil || order.Uint32(meta) != magic || order.Uint32(meta[4:]) != version || order.Uint64(meta[metaSize-8:]) != sum.Sum64() {
			continue
		}
		next = int64(order.Uint32(meta[8:]))
		if latest == nil || order.Uint64(meta[48:]) > order.Uint64(latest[48:]) {
			latest = meta
		}
	}
	return latest
}

func (w *walker) fault(format string, args ...any) {
	if w.damage == nil {
		w.damage = damaged(format, args...)
	}
}

// claim notes that a page is in use, or free. Each may be claimed once.
func (w *walker) claim(id uint64) bool {
	if id < 2 || id >= uint64(len(w.seen)) || w.seen[id] {
		w.fault("page %d is out of place", id)
		return false
	}
	w.seen[id] = true
	return true
}

// page returns a page with those that continue it, or nil.
func (w *walker) page(id uint64) []byte {
	if !w.claim(id) {
		return nil
	}
	page := make([]byte, w.pageSize)
	_, err := w.file.ReadAt(page, int64(id*w.pageSize))
	more := uint64(order.Uint32(page[12:]))
	if err != nil || order.Uint64(page) != id || more*w.pageSize > maxNode {
		w.fault("page %d cannot be read: %v", id, err)
		return nil
	}
	for i := range more {
		if !w.claim(id + 1 + i) {
			return nil
		}
	}
	page = append(page, make([]byte, more*w.pageSize)...)
	if _, err := w.file.ReadAt(page[w.pageSize:], int64((id+1)*w.pageSize)); more > 0 && err != nil {
		w.fault("page %d cannot be read: %v", id, err)
		return nil
	}
	return page
}

// span is the walk through one table, or through the list of tables.
type span struct {
	table       []byte // nil in the list
	last, least []byte // the key before, and what the next must reach
}

func (w *walker) node(page []byte, s *span, depth int) {
	if len(page) < headerSize || depth > maxDepth {
		w.fault("a table's page is missing")
		return
	}
	kind, count := order.Uint16(page[8:]), int(order.Uint16(page[10:]))
	if kind != branchPage && kind != leafPage || kind == branchPage && count == 0 || headerSize+count*elementSize > len(page) {
		w.fault("page %d is not part of a table", order.Uint64(page))
		return
	}
	for i := 0; i < count && w.stopped == nil; i++ {
		element := page[headerSize+i*elementSize:]
		field := func(n int) uint64 { return uint64(order.Uint32(element[4*n:])) }
		if kind == branchPage {
			s.least = w.cut(element, field(0), field(1))
			if s.last != nil && bytes.Compare(s.least, s.last) <= 0 {
				w.fault("page %d is out of order", order.Uint64(page))
			}
			w.node(w.page(order.Uint64(element[8:])), s, depth+1)
		} else if key, value := w.cut(element, field(1), field(2)), w.cut(element, field(1)+field(2), field(3)); key != nil && value != nil {
			w.entry(s, field(0), key, value, depth)
		}
	}
}

func (w *walker) entry(s *span, flags uint64, key, value []byte, depth int) {
	if len(key) == 0 || bytes.Compare(key, s.last) <= 0 || bytes.Compare(key, s.least) < 0 {
		w.fault("a key is out of order")
	}
	s.last = key
	if s.table != nil {
		if flags != 0 {
			w.fault("an entry has flags")
		}
		w.stopped = w.visit(s.table, key, value)
		return
	}
	if flags != tableElement || len(value) < tableSize {
		w.fault("%q is not a table", key)
	} else if root := order.Uint64(value); root == 0 {
		w.node(value[tableSize:], &span{table: key}, depth+1)
	} else {
		w.node(w.page(root), &span{table: key}, depth+1)
	}
}

func (w *walker) cut(element []byte, from, size uint64) []byte {
	if from+size > uint64(len(element)) {
		w.fault("an entry reaches past its page")
		return nil
	}
	return element[from : from+size]
}

// freeList checks that bbolt will write over no page that is in use.
func (w *walker) freeList(page []byte) {
	if page == nil || order.Uint16(page[8:]) != freePage {
		w.fault("the list of free pages is missing")
		return
	}
	ids, count := page[headerSize:], uint64(order.Uint16(page[10:]))
	if count == longCount {
		ids, count = ids[8:], order.Uint64(ids)
	}
	if count > uint64(len(ids)/8) {
		w.fault("the list of free pages is too long")
		return
	}
	for i := range count {
		w.claim(order.Uint64(ids[8*i:]))
	}
}
