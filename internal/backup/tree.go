package backup

import (
	"maps"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// maxSplit is the most entries of a folder that is split among batches. restic tries every pattern on every name.
const maxSplit = 2000

// item is a name in the part of a backup that is being restored. Names that are not UTF-8 can look alike in restic's
// listings. Those share an item, and count as restored only together.
type item struct {
	name     string
	parent   *item
	children map[string]*item
	size     int64

	// names counts the entries that look like this. Of those, equal are files that a folder has as the backup does,
	// and unequal are files that it has not. The rest are empty folders, links, further names of files and the like.
	names, equal, unequal int32
	// found counts those that are on the disk, and known to be right.
	found int32

	isUnlisted bool   // restic cannot tell all that is in this folder
	isTied     bool   // two of its entries hold names of one file, so they must be restored together
	isBeyond   bool   // the disk can hold nothing of its kind
	why        string // it is not restored
	isSettled  bool   // a further try would change nothing

	// These count its leaves, for the round that is being planned.
	leaves, wanted int32
	wantedBytes    int64
}

// at makes the item at a path below this one, if it must.
func (it *item) at(below string) *item {
	for name := range strings.FieldsFuncSeq(below, func(r rune) bool { return r == '/' }) {
		if it.children == nil {
			it.children = map[string]*item{}
		}
		if it.children[name] == nil {
			name = strings.Clone(name) // and not the whole path's memory
			it.children[name] = &item{name: name, parent: it}
		}
		it = it.children[name]
	}
	return it
}

// twin is the item with the same path in another tree, or nil.
func (it *item) twin(root *item) *item {
	if it.parent == nil {
		return root
	}
	if above := it.parent.twin(root); above != nil {
		return above.children[it.name]
	}
	return nil
}

func (it *item) path() string {
	if it.parent == nil {
		return "/"
	}
	return path.Join(it.parent.path(), it.name)
}

func (it *item) isLeaf() bool { return len(it.children) == 0 && it.parent != nil }
func (it *item) isDone() bool { return it.found >= it.names && !it.isUnlisted }

// isShared is true of a folder that looks like another entry. That may be a file, for which nothing below it stands.
func (it *item) isShared() bool { return len(it.children) > 0 && it.names > 1 }

// counts reports whether the item is restored, or found missing, in its own right.
func (it *item) counts() bool { return it.isLeaf() || it.isShared() }

// each visits the item and all below it, in the order of their names.
func (it *item) each(visit func(*item)) {
	visit(it)
	for _, name := range slices.Sorted(maps.Keys(it.children)) {
		it.children[name].each(visit)
	}
}

// reason is why an item is not restored, which may be known only of a folder above it.
func (it *item) reason() string {
	if it.why != "" || it.parent == nil {
		return it.why
	}
	return it.parent.reason()
}

// giveWayTo takes the files for done that another tree has a later version of. A name that is not UTF-8 may only look
// like that of the later file, and so stays.
func (it *item) giveWayTo(later *item) {
	later.each(func(late *item) {
		earlier, isExact := late.twin(it), !strings.ContainsRune(late.path(), utf8.RuneError)
		if earlier != nil && late.isLeaf() && earlier.isLeaf() && isExact {
			earlier.found = earlier.names
		}
	})
}

// tie keeps two names of one file in the same batch, as restic links only what it restores in one run.
func tie(a, b *item) {
	above := map[*item]bool{}
	for ; a != nil; a = a.parent {
		above[a] = true
	}
	for !above[b] {
		b = b.parent
	}
	b.isTied = true
}

// want chooses the leaves for a round. With apart, it leaves out those that a disk may take for another of them.
func (it *item) want(apart bool) {
	var taken map[pathHash]bool
	if apart {
		taken = map[pathHash]bool{}
	}
	it.count(taken)
}

func (it *item) count(taken map[pathHash]bool) {
	it.leaves, it.wanted, it.wantedBytes = 0, 0, 0
	if it.isLeaf() {
		it.leaves = 1
		if it.isDone() || it.isSettled || it.isUnlisted {
			return
		}
		if taken != nil {
			folded := hashOf(strings.ToLower(norm.NFC.String(it.path())))
			if taken[folded] {
				return
			}
			taken[folded] = true
		}
		it.wanted, it.wantedBytes = 1, it.size
	}
	for _, name := range slices.Sorted(maps.Keys(it.children)) {
		child := it.children[name]
		child.count(taken)
		it.leaves += child.leaves
		it.wanted += child.wanted
		it.wantedBytes += child.wantedBytes
	}
	if it.isShared() && !it.isDone() && !it.isSettled && !it.isUnlisted { // one pattern fits them all
		it.wanted = it.leaves
		it.wantedBytes += it.size
	}
}

// batch is files and whole folders, which one run of restic restores.
type batch struct {
	items []*item
	bytes int64
}

// batches divides what is wanted below the root.
func (it *item) batches(size int64) (all []batch) {
	var divide func(*item)
	divide = func(it *item) {
		staysWhole := it.counts() || it.wantedBytes <= size || it.isTied || len(it.children) > maxSplit
		switch {
		case it.wanted == 0:
		case it.parent != nil && it.wanted == it.leaves && staysWhole:
			if len(all) == 0 || all[len(all)-1].bytes >= size {
				all = append(all, batch{})
			}
			last := &all[len(all)-1]
			last.items, last.bytes = append(last.items, it), last.bytes+it.wantedBytes
		default:
			for _, name := range slices.Sorted(maps.Keys(it.children)) {
				divide(it.children[name])
			}
		}
	}
	divide(it)
	return all
}

// exclusions are the patterns that leave out all but some items. restic cannot both include and exclude, and of its
// patterns the last that fits counts.
func exclusions(items ...*item) (patterns []string) {
	opened := map[*item]bool{}
	var open func(folder *item)
	open = func(folder *item) {
		if opened[folder] {
			return
		}
		opened[folder] = true
		if folder.parent != nil {
			open(folder.parent)
			patterns = append(patterns, "!"+literal(folder.path()))
		}
		patterns = append(patterns, path.Join(literal(folder.path()), "*"))
	}
	for _, it := range items {
		if it.parent != nil {
			open(it.parent)
			patterns = append(patterns, "!"+literal(it.path()))
		}
	}
	return patterns
}
