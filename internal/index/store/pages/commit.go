package pages

import (
	"maps"
	"slices"
)

// How full pages are, in percent.
const (
	mergeBelow  = 25
	afterSplit  = 50
	afterPacked = 90
)

// Commit makes the changes durable. It writes only to free pages, syncs them, and then writes and syncs a header.
// If it fails and the commit is not doubtful, nothing has changed. A doubtful commit may or may not be found at the
// next start, and nothing more may be written.
func (tx *Tx) Commit() (doubtful bool, err error) {
	if err := tx.writePages(); err != nil {
		return false, err
	}
	reached, err := tx.file.writeHeader(tx.next.Header)
	if err != nil {
		return reached, err
	}
	tx.file.resize(tx.next.Header, tx.freed)
	return false, nil
}

// Show lets later transactions see a commit that has succeeded. It must come before the next Write, and does not touch the disk.
func (tx *Tx) Show() {
	f := tx.file
	f.space.show(tx.next.commit, tx.written, tx.freed)
	if tx.sweptAll {
		f.space.vacating, f.space.shrinking = bitmap{}, false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.shown = tx.next
}

func (tx *Tx) writePages() error {
	tx.next = &state{Header: tx.base.Header, roots: map[string]uint64{}, log: tx.base.log}
	tx.next.commit++
	tx.mayGrow = tx.file.space.mayGrow(tx.base.end)
	maps.Copy(tx.next.roots, tx.base.roots)
	if err := tx.writeSign(); err != nil {
		return err
	}
	for _, table := range slices.Sorted(maps.Keys(tx.roots)) {
		root, err := tx.writeTable([]byte(table))
		if err != nil {
			return err
		}
		if tx.next.roots[table] = root; root == 0 {
			delete(tx.next.roots, table)
		}
	}
	if err := tx.writeList(); err != nil {
		return err
	}
	tx.trim()
	if err := tx.writeFree(); err != nil {
		return err
	}
	return tx.file.flush()
}

// writeSign writes it in a new file, and moves it at the end of a sweep.
func (tx *Tx) writeSign() error {
	if tx.next.sign != 0 {
		if !tx.sweptAll {
			return nil
		}
		tx.freed = append(tx.freed, run{tx.next.sign, 1})
	}
	name, p := tx.allocate(0)
	tx.next.sign = number(name)
	order.PutUint64(p, tx.next.sign)
	tx.file.options.Sign.fill(p)
	return tx.write(p)
}

// writeTable returns the name of the root, or zero if the table is empty.
func (tx *Tx) writeTable(table []byte) (uint64, error) {
	root := tx.root(table)
	if err := tx.merge(root.changed, tx.packed[string(table)]); err != nil {
		return 0, err
	}
	for root.changed != nil && root.changed.branch && len(root.changed.entries) == 1 {
		root = root.changed.entries[0].child
	}
	if root.changed == nil {
		return root.name, nil
	}
	share := afterSplit
	if tx.packed[string(table)] {
		share = afterPacked
	}
	pieces, err := tx.writeNode(root.changed, share)
	for err == nil && len(pieces) > 1 {
		pieces, err = tx.writeNode(&node{branch: true, entries: pieces}, share)
	}
	if err != nil || len(pieces) == 0 {
		return 0, err
	}
	return pieces[0].child.name, nil
}

// weight is the bytes that entries take in a page.
func weight(entries []entry) (bytes int) {
	for _, e := range entries {
		bytes += elementSize + len(e.key) + len(e.value)
	}
	return bytes
}

// room is that share of what a page has for entries.
func (tx *Tx) room(percent int) int {
	return (int(tx.base.pageSize) - headerSize - checksumSize) * percent / 100
}

// merge drops the changed nodes below n that are empty, and joins those that are small to a neighbour. In a table that is
// packed, it also joins changed leaves that lie side by side.
func (tx *Tx) merge(n *node, packed bool) error {
	if n == nil || !n.branch {
		return nil
	}
	for _, e := range n.entries {
		if err := tx.merge(e.child.changed, packed); err != nil {
			return err
		}
	}
	n.entries = slices.DeleteFunc(n.entries, func(e entry) bool { return e.child.changed != nil && len(e.child.changed.entries) == 0 })
	for i := 1; packed && i < len(n.entries); {
		left, right := n.entries[i-1].child.changed, n.entries[i].child.changed
		if left == nil || right == nil || left.branch || right.branch {
			i++
			continue
		}
		left.entries, n.entries = append(left.entries, right.entries...), slices.Delete(n.entries, i, i+1)
	}
	for i := 0; i < len(n.entries) && len(n.entries) > 1; {
		if child := n.entries[i].child.changed; child == nil || weight(child.entries) >= tx.room(mergeBelow) {
			i++
			continue
		}
		i = max(i-1, 0)
		left, err := tx.change(&n.entries[i])
		if err != nil {
			return err
		}
		right, err := tx.change(&n.entries[i+1])
		if err != nil {
			return err
		}
		left.entries, n.entries = append(left.entries, right.entries...), slices.Delete(n.entries, i+1, i+2)
	}
	return nil
}

// writeNode writes a changed node, after those below it, in as many pages as it needs. It returns their entries in its parent.
func (tx *Tx) writeNode(n *node, share int) (pieces []entry, err error) {
	entries, kind := n.entries, uint16(leafPage)
	if n.branch {
		entries, kind = make([]entry, 0, len(n.entries)+1), branchPage
		for _, e := range n.entries {
			below := []entry{e}
			if e.child.changed != nil {
				if below, err = tx.writeNode(e.child.changed, share); err != nil {
					return nil, err
				}
			}
			entries = append(entries, below...)
		}
	}
	for left := weight(entries); len(entries) > 0; {
		count, size := len(entries), left
		if left > tx.room(100) {
			for count, size = 1, weight(entries[:1]); count < len(entries) && size+weight(entries[count:count+1]) <= tx.room(share); count++ {
				size += weight(entries[count : count+1])
			}
		}
		name, p := tx.allocate(size)
		p.fill(kind, 0, entries[:count])
		if err := tx.write(p); err != nil {
			return nil, err
		}
		pieces = append(pieces, entry{key: entries[0].key, child: link{name: name}})
		entries, left = entries[count:], left-size
	}
	return pieces, nil
}

// writeList writes the list of tables.
func (tx *Tx) writeList() error {
	next := tx.next
	var tables []entry
	for _, table := range slices.Sorted(maps.Keys(next.roots)) {
		value := make([]byte, tableSize)
		order.PutUint64(value, next.roots[table])
		tables = append(tables, entry{key: []byte(table), value: value})
	}
	var p page
	next.list, p = tx.allocate(weight(tables))
	next.listed = next.run(p)
	if tx.base.list != 0 {
		tx.freed = append(tx.freed, tx.base.listed)
	}
	p.fill(leafPage, tableElement, tables)
	return tx.write(p)
}

func (tx *Tx) write(p page) error {
	n := number(order.Uint64(p))
	tx.file.branches[n%cachedBranches].Store(nil) // so that the cache does not rest on serials
	p.seal()
	_, err := tx.file.disk.WriteAt(p, int64(n*tx.base.pageSize))
	return err
}
