package pages

import (
	"bytes"
	"io"
	"slices"
	"sort"
)

// entry is a key with its value, or in a branch with the child that begins at that key.
type entry struct {
	key, value []byte
	child      link
}

// link leads to a page in the file, or else to a node that the transaction has changed. The zero link is an empty leaf.
type link struct {
	name    uint64
	changed *node
}

// node is a page of a table. Once changed it has entries in place of bytes, and may be of any size until the commit.
type node struct {
	name    uint64
	branch  bool
	page    page
	entries []entry
}

func (n *node) len() int {
	if n.page != nil {
		return n.page.count()
	}
	return len(n.entries)
}

func (n *node) at(i int) entry {
	if n.page != nil {
		return n.page.entry(i)
	}
	return n.entries[i]
}

// editable returns a copy that can be changed.
func (n *node) editable() *node {
	entries := make([]entry, n.len(), n.len()+1)
	for i := range entries {
		entries[i] = n.at(i)
	}
	return &node{branch: n.branch, entries: entries}
}

// search finds the first entry at or after key.
func (n *node) search(key []byte) (i int, exact bool) {
	return sort.Find(n.len(), func(i int) int { return bytes.Compare(key, n.at(i).key) })
}

// route finds the child of a branch in which key belongs. The first child also takes the keys before its own, and may
// hold some already.
func (n *node) route(key []byte) int {
	i, exact := n.search(key)
	if exact {
		return i
	}
	return max(i-1, 0)
}

// Tx is one goroutine's view of the file. Nobody may change the slices that it returns or is given.
type Tx struct {
	// Uncached has every page read from the file, so that its rot is found.
	Uncached bool
	// ReadAt, if set, makes the reads of the tables' pages. It fills p, or fails.
	ReadAt func(file io.ReaderAt, p []byte, at int64) error

	file   *File
	base   *state
	leaves [32]*node // read lately, by number

	// These are for a writer.
	roots    map[string]link // of the tables that it has changed
	packed   map[string]bool
	freed    []run
	changed  int // nodes
	edits    int
	sweptAll bool   // a sweep has ended, so the pages that belong to no table are moved too
	next     *state // from the commit on
	written  []run  // likewise
	mayGrow  bool   // likewise
}

// Changed is how many of the file's pages the transaction has changed.
func (tx *Tx) Changed() int { return tx.changed }

// Pack has the commit leave little room in a table's pages, which suits keys that come in order.
func (tx *Tx) Pack(table []byte) { tx.packed[string(table)] = true }

func (tx *Tx) root(table []byte) link {
	if root, changed := tx.roots[string(table)]; changed {
		return root
	}
	return link{name: tx.base.roots[string(table)]}
}

// follow returns the child of a branch's entry, or with no key a root.
func (tx *Tx) follow(e entry) (*node, error) {
	if e.key == nil && e.child == (link{}) {
		return &node{}, nil
	}
	n, err := tx.fetch(e.child)
	if err == nil && e.key != nil && n.page != nil && (n.len() == 0 || !bytes.Equal(n.at(0).key, e.key)) {
		return nil, damaged("page %d is out of order", number(n.name))
	}
	return n, err
}

func (tx *Tx) fetch(l link) (*node, error) {
	if l.changed != nil {
		return l.changed, nil
	}
	leaf, branch := &tx.leaves[number(l.name)%uint64(len(tx.leaves))], &tx.file.branches[number(l.name)%cachedBranches]
	if n := *leaf; n != nil && n.name == l.name {
		return n, nil
	} else if n = branch.Load(); n != nil && n.name == l.name && !tx.Uncached {
		return n, nil
	}
	p, err := tx.base.readWhole(txReader{tx}, l.name)
	if err != nil {
		return nil, err
	}
	n := &node{name: l.name, branch: p.kind() == branchPage, page: p}
	if n.branch {
		branch.Store(n)
	} else {
		*leaf = n
	}
	return n, nil
}

// txReader reads the file as a transaction has asked.
type txReader struct{ tx *Tx }

func (r txReader) ReadAt(p []byte, at int64) (int, error) {
	if r.tx.ReadAt == nil {
		return r.tx.file.disk.ReadAt(p, at)
	}
	return len(p), r.tx.ReadAt(r.tx.file.disk, p, at)
}

// descend finds the leaf in which key belongs, and the least key that belongs in a later one, or nil.
func (tx *Tx) descend(table, key []byte) (leaf *node, limit []byte, err error) {
	var next entry
	n, err := tx.follow(entry{child: tx.root(table)})
	for depth := 0; err == nil && n.branch; depth++ {
		if depth == maxDepth {
			return nil, nil, damaged("a table's pages go round in a circle")
		}
		i := n.route(key)
		if i+1 < n.len() {
			next = n.at(i + 1)
		}
		n, err = tx.follow(n.at(i))
	}
	return n, next.key, err
}

// Get returns nil if the key is absent.
func (tx *Tx) Get(table, key []byte) ([]byte, error) {
	leaf, _, err := tx.descend(table, key)
	if err != nil {
		return nil, err
	}
	if i, exact := leaf.search(key); exact {
		return leaf.at(i).value, nil
	}
	return nil, nil
}

// change makes an entry lead to a node that can be changed, and frees the page that it led to.
func (tx *Tx) change(e *entry) (*node, error) {
	if e.child.changed == nil {
		old, err := tx.follow(*e)
		if err != nil {
			return nil, err
		}
		if old.page != nil {
			tx.freed = append(tx.freed, tx.base.run(old.page))
		}
		tx.changed++
		e.child = link{changed: old.editable()}
	}
	return e.child.changed, nil
}

// Set deletes the key if value is nil. A key has at least one byte, and at most a few hundred.
func (tx *Tx) Set(table, key, value []byte) error {
	if old, err := tx.Get(table, key); err != nil || old == nil && value == nil {
		return err
	}
	root := entry{child: tx.root(table)}
	n, err := tx.change(&root)
	for tx.roots[string(table)] = root.child; err == nil && n.branch; {
		n, err = tx.change(&n.entries[n.route(key)])
	}
	if err != nil {
		return err
	}
	tx.edits++
	switch i, exact := n.search(key); {
	case value == nil:
		n.entries = slices.Delete(n.entries, i, i+1)
	case exact:
		n.entries[i].value = value
	default:
		n.entries = slices.Insert(n.entries, i, entry{key: bytes.Clone(key), value: value})
	}
	return nil
}

// Cursor is a place in a table. The table may change between its steps.
type Cursor struct {
	Key, Value []byte // nil past the end

	tx    *Tx
	table []byte
	leaf  *node
	i     int
	limit []byte // see descend
	edits int    // the transaction's, when leaf was found
}

// Seek returns a cursor at the first entry at or after key.
func (tx *Tx) Seek(table, key []byte) (*Cursor, error) {
	c := &Cursor{tx: tx, table: table}
	return c, c.seek(key)
}

func (c *Cursor) seek(key []byte) (err error) {
	if c.leaf, c.limit, err = c.tx.descend(c.table, key); err != nil {
		return err
	}
	c.i, _ = c.leaf.search(key)
	c.edits = c.tx.edits
	return c.arrive()
}

func (c *Cursor) arrive() error {
	switch {
	case c.i < c.leaf.len():
		e := c.leaf.at(c.i)
		c.Key, c.Value = e.key, e.value
	case c.limit != nil:
		return c.seek(c.limit)
	default:
		c.Key, c.Value = nil, nil
	}
	return nil
}

// Next moves a cursor that is not past the end to the next entry.
func (c *Cursor) Next() error {
	if c.edits != c.tx.edits {
		return c.seek(append(slices.Clip(c.Key), 0))
	}
	c.i++
	return c.arrive()
}
