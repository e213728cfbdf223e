// Package pages keeps sorted tables in one file, each a B+tree whose pages are copied when they change.
//
// The layout is bbolt's, which wrote the earlier formats, with three changes. A page's name is its number and a random
// serial, so that no pointer can lead to an older page in the same place or elsewhere. A page ends with a checksum.
// And the free pages are stored as a log.
//
// The file is read by system calls and never mapped: Go cannot pause a thread that waits for a mapped page, so a
// hung disk would stop the whole process at its next collection.
package pages

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// Numbers are in the machine's byte order.
const (
	headerSize   = 16 // a page's name, kind, count of elements, and count of further pages
	elementSize  = 16
	checksumSize = 4
	tableSize    = 16 // the start of a table's value: its root page, or zero if the page follows

	branchPage, leafPage, headerPage, freeLogPage = 0x01, 0x02, 0x04, 0x20

	tableElement = 0x01

	maxDepth = 16
	// maxNode bounds what is read for one page and those that continue it.
	maxNode = 64 << 20
)

// ErrDamaged means that part of the file cannot be read, or is not what was written.
var ErrDamaged = errors.New("the index file is damaged")

var (
	order      = binary.NativeEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// number is a page's place in the file. The upper half of its name is its serial.
func number(name uint64) uint64 { return name & (1<<32 - 1) }

// page is the bytes of one page and of those that continue it.
type page []byte

// read fails unless the page has that name. Its contents may have rotted.
func (h Header) read(file io.ReaderAt, name uint64) (page, error) {
	p, at := make(page, h.pageSize), int64(number(name)*h.pageSize)
	_, err := file.ReadAt(p, at)
	more := uint64(order.Uint32(p[12:])) * h.pageSize
	if err == nil && (order.Uint64(p) != name || more > maxNode || number(name)+more/h.pageSize >= h.end) {
		return nil, damaged("page %d is not the one that was written", number(name))
	}
	if err == nil && more > 0 {
		p = append(p, make(page, more)...)
		_, err = file.ReadAt(p[h.pageSize:], at+int64(h.pageSize))
	}
	if err != nil {
		return nil, damaged("page %d cannot be read: %v", number(name), err)
	}
	return p, nil
}

func (p page) checksum() uint32 { return crc32.Checksum(p[:len(p)-checksumSize], castagnoli) }

func (p page) seal() { order.PutUint32(p[len(p)-checksumSize:], p.checksum()) }

func (p page) verify() error {
	if order.Uint32(p[len(p)-checksumSize:]) != p.checksum() {
		return damaged("page %d has the wrong checksum", number(order.Uint64(p)))
	}
	return nil
}

func (p page) kind() uint16 { return order.Uint16(p[8:]) }

func (p page) count() int { return int(order.Uint16(p[10:])) }

func (p page) describe(kind uint16, count int) {
	order.PutUint16(p[8:], kind)
	order.PutUint16(p[10:], uint16(count))
}

// element gives where an element lies, and from there where its key begins, its value begins, and that ends.
func (p page) element(i int) (at, from, middle, to uint64) {
	at = uint64(headerSize + i*elementSize)
	field := func(n uint64) uint64 { return uint64(order.Uint32(p[at+4*n:])) }
	if p.kind() == branchPage {
		return at, field(0), field(0) + field(1), field(0) + field(1)
	}
	return at, field(1), field(1) + field(2), field(1) + field(2) + field(3)
}

// entry needs a page that has been checked.
func (p page) entry(i int) entry {
	at, from, middle, to := p.element(i)
	e := p[at:]
	if p.kind() == branchPage {
		return entry{key: e[from:to:to], child: link{name: order.Uint64(e[8:])}}
	}
	return entry{key: e[from:middle:middle], value: e[middle:to:to]}
}

// fill lays out a page of a table, or with the flag tableElement the list of tables.
func (p page) fill(kind uint16, flags uint32, entries []entry) {
	p.describe(kind, len(entries))
	end := headerSize + len(entries)*elementSize
	for i, e := range entries {
		at := headerSize + i*elementSize
		element, from, size := p[at:at], uint32(end-at), uint32(len(e.key))
		if kind == branchPage {
			order.AppendUint64(order.AppendUint32(order.AppendUint32(element, from), size), e.child.name)
		} else {
			order.AppendUint32(order.AppendUint32(order.AppendUint32(order.AppendUint32(element, flags), from), size), uint32(len(e.value)))
		}
		end += copy(p[end:], e.key)
		end += copy(p[end:], e.value)
	}
}
