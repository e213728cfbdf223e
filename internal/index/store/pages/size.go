package pages

// The file is longer than its pages by a reserve. The system has given that room to the file, so commits can use it
// whatever else has filled the disk.
//
// Commits use the lowest free pages, and drop those at the end. So the file shrinks once a sweep has moved what
// lies near its end. That needs no room, and each step is an ordinary commit.

import (
	"bytes"
	"maps"
	"slices"
)

const (
	// The reserve is one reserveShare of the pages, from Options.Reserve up to mostReserve bytes.
	reserveShare, mostReserve = 4, 256 << 20
	// A commit adds at most growStep bytes to the reserve, and none until a quarter of that, or of the reserve, is missing.
	growStep = 1 << 20
	// openSteps is how many of those steps opening the file takes at once.
	openSteps = 4
	// The file is cramped once only one crampedShare of the reserve is left.
	crampedShare = 4
	// The file is cut when it is too long by one cutShare, and by growStep.
	cutShare = 16
	// A file is worth a sweep if one sparseShare of it is free, and leastSparse bytes.
	sparseShare, leastSparse = 4, 4 << 20
	// A sweep leaves one slackShare as many pages free as are in use, and leastSlack, for the commits beside it.
	slackShare, leastSlack = 16, 64
)

// trim drops the free pages at the end.
func (tx *Tx) trim() {
	space, end := &tx.file.space, tx.next.end
	for space.free.has(tx.next.end - 1) {
		tx.next.end--
	}
	if end > tx.next.end {
		space.take(run{tx.next.end, end - tx.next.end})
	}
}

// resize follows a durable commit, so no header that a start could choose needs what it cuts. If it fails, the
// next commit tries again.
func (f *File) resize(h Header, freed []run, steps int64) {
	info, err := f.disk.Stat()
	if err != nil {
		return
	}
	size, pages := info.Size(), int64(h.end*h.pageSize)
	var reserve int64
	if f.options.Reserve > 0 {
		reserve = min(max(pages/reserveShare, f.options.Reserve), mostReserve)
	}
	want := pages + reserve
	switch {
	case size-want > max(want/cutShare, growStep):
		if f.disk.Truncate(want) == nil {
			size = want
		}
	case size >= pages && want-size > min(growStep, reserve)/4:
		n, _ := f.disk.WriteAt(make([]byte, min(want-size, steps*growStep)), size)
		size += int64(n)
	}
	free := int64(f.space.free.count * h.pageSize)
	f.cramped.Store(size-pages+free < reserve/crampedShare)
	for _, r := range freed {
		free += int64(r.count * h.pageSize)
	}
	f.sparse.Store(free > max(pages/sparseShare, leastSparse))
}

// Cramped reports whether the reserve is nearly used up, and the last commit could not add to it.
func (f *File) Cramped() bool { return f.cramped.Load() }

// Sparse reports whether so much of the file is free that a Sweep is due.
func (f *File) Sparse() bool { return f.sparse.Load() }

// CommitsAfterSweep is how many more commits it takes for the file to shrink, if nobody reads the pages that were moved.
const CommitsAfterSweep = 2

// Sweep is a pass over all tables that moves their pages away from the file's end. The zero value begins one.
type Sweep struct {
	Done bool

	limit  uint64   // the first page that is to become free
	tables []string // that are left
	key    []byte   // in the first of them
}

// Sweep takes a step, which changes up to a few hundred pages. The transaction must then be committed.
func (tx *Tx) Sweep(s *Sweep) error {
	if s.limit == 0 {
		used := tx.base.end - tx.file.space.free.count
		s.limit = used + used/slackShare + leastSlack
		s.tables = slices.Sorted(maps.Keys(tx.base.roots))
	}
	if len(s.tables) == 0 {
		s.Done, tx.sweptAll = true, true
		return nil
	}
	next, err := tx.sweepBranch([]byte(s.tables[0]), s.key, s.limit)
	if err != nil {
		return err
	}
	s.key = bytes.Clone(next)
	if next == nil {
		s.tables = s.tables[1:]
	}
	return nil
}

// sweepBranch looks at the lowest branch in which key belongs, at its leaves, and at the branches above it. It changes
// those that lie past the limit, so that the commit writes them elsewhere. It returns a key of the next such branch, or nil.
func (tx *Tx) sweepBranch(table, key []byte, limit uint64) (next []byte, _ error) {
	past := func(l link) bool { return number(l.name) >= limit }
	root := entry{child: tx.root(table)}
	var lowest *node
	var pending []byte // the key after the child that was last followed
	moving, depth := past(root.child), 0
	n, err := tx.follow(root)
	for ; err == nil && n.branch; depth++ {
		if pending != nil {
			next = pending
		}
		i := n.route(key)
		lowest, pending = n, nil
		if i+1 < n.len() {
			pending = n.at(i + 1).key
		}
		moving = moving || past(n.at(i).child)
		n, err = tx.follow(n.at(i))
	}
	for i := 0; lowest != nil && i < lowest.len(); i++ {
		moving = moving || past(lowest.at(i).child)
	}
	if err != nil || !moving {
		return next, err
	}

	n, err = tx.change(&root)
	tx.roots[string(table)] = root.child
	for ; err == nil && depth > 1; depth-- {
		n, err = tx.change(&n.entries[n.route(key)])
	}
	for i := 0; err == nil && n.branch && i < len(n.entries); i++ {
		if past(n.entries[i].child) {
			_, err = tx.change(&n.entries[i])
		}
	}
	return next, err
}
