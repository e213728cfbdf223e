package pages

import (
	"bytes"
	"fmt"
	"sort"
)

// remembered bounds the pages that a long transaction knows to be whole.
const remembered = 1024

// Mapped is a file as bbolt has it in memory. The system reads a page from the disk again whenever it has dropped it,
// so one that was whole at the start may have rotted since.
type Mapped struct {
	Data     []byte
	PageSize uint64
	checked  map[uint64]node // nil unless Remember was called
}

// Remember has each page checked only once, which pays when a transaction passes the same ones many times.
func (m *Mapped) Remember() {
	if m.checked == nil || len(m.checked) >= remembered {
		m.checked = map[uint64]node{}
	}
}

// Leaf is the page at the end of a path. Its slices point into the file.
type Leaf struct {
	Last []byte // its last key
	Next []byte // the first key of the leaf that follows, or nil
}

// Path checks the pages that a search for key passes, from a table's root down. With siblings it also checks those
// beside them, which bbolt may merge with after a deletion.
func (m Mapped) Path(root uint64, key []byte, siblings bool) (leaf Leaf, err error) {
	n, err := m.node(root, nil)
	for depth := 0; err == nil && n.branch; depth++ {
		if depth == maxDepth {
			return leaf, damaged("a table's pages go round in a circle")
		}
		i := max(sort.Search(n.count, func(i int) bool { return bytes.Compare(n.key(i), key) > 0 })-1, 0)
		for _, beside := range []int{i - 1, i + 1} {
			if siblings && beside >= 0 && beside < n.count {
				if _, err := m.child(n, beside); err != nil {
					return leaf, err
				}
			}
		}
		if i+1 < n.count {
			leaf.Next = n.key(i + 1)
		}
		n, err = m.child(n, i)
	}
	if err == nil && n.count > 0 {
		leaf.Last = n.key(n.count - 1)
	}
	return leaf, err
}

// Tables checks the list of tables, and the small tables that lie within it.
func (m Mapped) Tables(root uint64) error { return m.tables(root, nil, 0) }

func (m Mapped) tables(id uint64, first []byte, depth int) error {
	list, err := m.node(id, first)
	for i := 0; err == nil && i < list.count; i++ {
		switch {
		case depth == maxDepth:
			err = damaged("the list of tables goes round in a circle")
		case list.branch:
			err = m.tables(list.pointer(i), list.key(i), depth+1)
		case len(list.value(i)) < tableSize:
			err = damaged("%q is not a table", list.key(i))
		case order.Uint64(list.value(i)) == 0:
			var small node
			if small, err = parse(list.value(i)[tableSize:]); err == nil && small.branch {
				err = damaged("%q has no pages to branch to", list.key(i))
			}
		}
	}
	return err
}

// FreeList checks the length of the list of free pages, as a commit frees that many.
func (m Mapped) FreeList() error {
	meta := latestMeta(bytes.NewReader(m.Data))
	if meta == nil {
		return damaged("it has no header")
	}
	page, err := m.page(order.Uint64(meta[32:]))
	if err != nil {
		return err
	}
	count := uint64(order.Uint16(page[10:]))
	if count == longCount {
		count = order.Uint64(page[headerSize:])
	}
	// bbolt makes room for the list before it takes the list's own pages from it.
	if pages := uint64(len(page)) / m.PageSize; pages > (headerSize+8*(count+pages+1))/m.PageSize+1 {
		return damaged("the list of free pages has the wrong length")
	}
	return nil
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// page returns a page with those that continue it.
func (m Mapped) page(id uint64) ([]byte, error) {
	if pages := uint64(len(m.Data)) / m.PageSize; id >= 2 && id < pages {
		page := m.Data[id*m.PageSize:]
		if more := uint64(order.Uint32(page[12:])); order.Uint64(page) == id && id+more < pages {
			return page[:(1+more)*m.PageSize], nil
		}
	}
	return nil, damaged("page %d is out of place", id)
}

// node checks a page of a table. first, if set, is the key that it must begin with.
func (m Mapped) node(id uint64, first []byte) (node, error) {
	n, known := m.checked[id]
	if !known {
		page, err := m.page(id)
		if err == nil {
			n, err = parse(page)
		}
		if err != nil {
			return n, err
		}
		if m.checked != nil {
			m.checked[id] = n
		}
	}
	if uint64(len(n.page))-n.size > m.PageSize || first != nil && (n.count == 0 || !bytes.Equal(n.key(0), first)) {
		return n, damaged("page %d is not the one that was written", id)
	}
	return n, nil
}

func (m Mapped) child(n node, i int) (node, error) { return m.node(n.pointer(i), n.key(i)) }

// node is a page whose elements are known to lie within it.
type node struct {
	page   []byte
	branch bool
	count  int
	size   uint64 // of the part in use
}

// parse relies on bbolt writing keys and values end to end, just after the elements. A flipped bit in the count, or
// in any position or length but the last, then leaves a gap or an overlap.
func parse(page []byte) (node, error) {
	if len(page) < headerSize {
		return node{}, damaged("a page is cut short")
	}
	kind := order.Uint16(page[8:])
	n := node{page: page, branch: kind == branchPage, count: int(order.Uint16(page[10:]))}
	n.size = uint64(headerSize + n.count*elementSize)
	// With a count of zero there is no position to contradict it, but a page that is truly empty holds only zeros.
	whole := n.size <= uint64(len(page)) && (n.branch || kind == leafPage) &&
		(n.count > 0 || !n.branch && len(bytes.Trim(page[headerSize:], "\x00")) == 0)
	for i := 0; whole && i < n.count; i++ {
		from, key, value := n.element(i)
		whole, n.size = from == n.size, from+key+value
		whole = whole && n.size <= uint64(len(page)) && (!n.branch || i == 0 || bytes.Compare(n.key(i-1), n.key(i)) < 0)
	}
	if !whole {
		return node{}, damaged("page %d does not add up", order.Uint64(page))
	}
	return n, nil
}

// element gives where in the page a key begins, and the lengths of it and its value.
func (n node) element(i int) (from, key, value uint64) {
	at := headerSize + i*elementSize
	e := n.page[at : at+elementSize]
	if n.branch {
		return uint64(at) + uint64(order.Uint32(e)), uint64(order.Uint32(e[4:])), 0
	}
	return uint64(at) + uint64(order.Uint32(e[4:])), uint64(order.Uint32(e[8:])), uint64(order.Uint32(e[12:]))
}

func (n node) key(i int) []byte {
	from, key, _ := n.element(i)
	return n.page[from : from+key]
}

func (n node) value(i int) []byte {
	from, key, value := n.element(i)
	return n.page[from+key : from+key+value]
}

func (n node) pointer(i int) uint64 { return order.Uint64(n.page[headerSize+i*elementSize+8:]) }
