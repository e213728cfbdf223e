package pages

// A file that bbolt wrote can be used where it lies, for a disk with no room to rewrite it. Its pages get serials and
// checksums only as they change. The others are checked by their layout, which finds rot but no older page.

import (
	"bytes"
	"slices"
)

func numbered(name uint64) bool { return name != number(name) }

// adopt writes a commit, but for its header, that moves bbolt's list of tables and the tables within it to new pages.
func (f *File) adopt(h Header) error {
	if err := f.Sync(); err != nil { // see open
		return err
	}
	free, err := h.read(f.disk, h.free)
	if err == nil {
		f.space.free, err = free.freePages()
	}
	if err != nil {
		return err
	}
	// The list is read as a table with no name, whose pages are freed as it is emptied.
	f.shown = &state{Header: h, roots: map[string]uint64{"": h.list}, lists: appendRun(nil, h.free, uint64(len(free))/h.pageSize)}
	tx := f.Write()
	c, err := tx.Seek(nil, nil)
	for ; err == nil && c.Key != nil; err = c.Next() {
		if err := tx.adoptTable(c.Key, c.Value); err != nil {
			return err
		}
		if err := tx.Set(nil, c.Key, nil); err != nil {
			return err
		}
	}
	if err == nil {
		err = tx.writePages()
	}
	tx.Show()
	return err
}

func (tx *Tx) adoptTable(table, value []byte) error {
	if len(value) < tableSize {
		return damaged("%q is not a table", table)
	}
	if root := order.Uint64(value); root != 0 {
		tx.roots[string(table)] = link{name: root}
		return nil
	}
	small := page(value[tableSize:])
	if err := tx.checkLayout(table, small); err != nil || small.kind() != leafPage {
		return damaged("%q is not a table", table)
	}
	tx.roots[string(table)] = link{changed: (&node{page: small}).editable()}
	return nil
}

// checkLayout relies on bbolt writing keys and values end to end, just after the elements. A flipped bit in the count,
// or in any position or length but the last, then leaves a gap or an overlap.
func (tx *Tx) checkLayout(table []byte, p page) error {
	if len(p) < headerSize {
		return damaged("a page is cut short")
	}
	branch, end := p.kind() == branchPage, uint64(headerSize+p.count()*elementSize)
	// With a count of zero there is no position to contradict it, but a page that is truly empty holds only zeros.
	whole := end <= uint64(len(p)) && (branch || p.kind() == leafPage) &&
		(p.count() > 0 || !branch && !slices.ContainsFunc(p[headerSize:], func(b byte) bool { return b != 0 }))
	for i := 0; whole && i < p.count(); i++ {
		at, from, middle, to := p.element(i)
		whole, end = at+from == end && at+to <= uint64(len(p)) && middle > from, at+to
		whole = whole && (i == 0 || bytes.Compare(p.entry(i-1).key, p.entry(i).key) < 0) &&
			(branch || len(table) == 0 || tx.file.options.Whole(table, p.entry(i).key, p.entry(i).value))
	}
	if !whole || uint64(len(p))-end > tx.base.pageSize {
		return damaged("page %d does not add up", order.Uint64(p))
	}
	return nil
}
