package pages

import (
	"bytes"
	"cmp"
	"io"
)

type walker struct {
	file    io.ReaderAt
	header  Header
	earlier EarlierList // nil unless earlier formats are read too
	seen    []bool      // one for each page that is in the file
	visit   func(table, key, value []byte) error
	table   []byte // that is being walked; nil in the list
	damage  error  // the first found
	stopped error  // by visit
}

// Walk reads a file without trusting it. It passes visit every entry that it can reach,
// and goes on past damage, which it then returns. The entries of a rotten page are passed too, but never those of a page
// that is not the one its parent names. Where entries may be lost it passes a nil key, and a nil table if they may be any table's.
// An error from visit ends the walk, and is returned as it is.
//
// It follows the known header, if that is set and the file has its list of tables, and otherwise the file's own.
func Walk(file io.ReaderAt, size int64, known Header, visit func(table, key, value []byte) error) error {
	return walk(file, size, known, nil, visit)
}

// WalkEarlier is Walk for a file that may be of an earlier format. Its pages that have no serial have no checksum either.
func WalkEarlier(file io.ReaderAt, size int64, earlier EarlierList, visit func(table, key, value []byte) error) error {
	return walk(file, size, Header{}, earlier, visit)
}

func walk(file io.ReaderAt, size int64, known Header, earlier EarlierList, visit func(table, key, value []byte) error) error {
	h, found := known, known.list != 0
	if found {
		_, err := h.read(file, h.list)
		found = err == nil
	}
	if !found {
		if h, found = latestHeader(file); !found {
			return damaged("it has no header")
		}
	}
	w := &walker{file: file, header: h, earlier: earlier, visit: visit}
	present := uint64(size) / h.pageSize
	if present < h.end {
		w.damage = damaged("it has %d of its %d pages", present, h.end)
	}
	w.seen = make([]bool, min(h.end, present))
	w.node(w.page(h.list), &span{}, 0)
	if w.stopped != nil {
		return w.stopped
	}
	w.visit = func(_, _, _ []byte) error { return nil } // no entry is lost with the free list
	w.freeList()
	return w.damage
}

func (w *walker) fault(format string, args ...any) { w.note(damaged(format, args...)) }

func (w *walker) note(damage error) {
	if w.damage = cmp.Or(w.damage, damage); damage != nil && w.stopped == nil {
		w.stopped = w.visit(w.table, nil, nil)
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
func (w *walker) page(name uint64) []byte {
	p, err := w.header.read(w.file, name)
	if err != nil {
		w.note(err)
		return nil
	}
	for i := range uint64(len(p)) / w.header.pageSize {
		if !w.claim(number(name) + i) {
			return nil
		}
	}
	if w.earlier == nil || name != number(name) {
		w.note(p.verify())
	}
	return p
}

// span is the walk through one table, or through the list of tables.
type span struct {
	last, least []byte // the key before, and what the next must reach
}

func (w *walker) node(page []byte, s *span, depth int) {
	if len(page) < headerSize || depth > maxDepth {
		w.fault("a table's page is missing")
		return
	}
	kind, count := order.Uint16(page[8:]), int(order.Uint16(page[10:]))
	if kind != branchPage && kind != leafPage || kind == branchPage && count == 0 || headerSize+count*elementSize > len(page) {
		w.fault("page %d is not part of a table", number(order.Uint64(page)))
		return
	}
	for i := 0; i < count && w.stopped == nil; i++ {
		element := page[headerSize+i*elementSize:]
		field := func(n int) uint64 { return uint64(order.Uint32(element[4*n:])) }
		if kind == branchPage {
			s.least = w.cut(element, field(0), field(1))
			if s.last != nil && bytes.Compare(s.least, s.last) <= 0 {
				w.fault("page %d is out of order", number(order.Uint64(page)))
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
	if w.table != nil {
		if flags != 0 {
			w.fault("an entry has flags")
		}
		if w.stopped == nil {
			w.stopped = w.visit(w.table, key, value)
		}
		return
	}
	if flags != tableElement || len(value) < tableSize {
		w.fault("%q is not a table", key)
		return
	}
	w.table = key
	if root := order.Uint64(value); root == 0 {
		w.node(value[tableSize:], &span{}, depth+1)
	} else {
		w.node(w.page(root), &span{}, depth+1)
	}
	w.table = nil
}

func (w *walker) cut(element []byte, from, size uint64) []byte {
	if from+size > uint64(len(element)) {
		w.fault("an entry reaches past its page")
		return nil
	}
	return element[from : from+size]
}

// freeList checks that no commit will write over a page that is in use.
func (w *walker) freeList() {
	if w.header.sign != 0 {
		w.claim(w.header.sign)
	}
	read := func(name uint64) (page, error) {
		p := w.page(name)
		if p == nil {
			return nil, damaged("the list of free pages is missing")
		}
		return p, nil
	}
	free, _, err := w.header.readFree(read, w.earlier)
	w.note(err)
	for r := range free.runs() {
		for i := range r.count {
			w.claim(r.first + i)
		}
	}
}
