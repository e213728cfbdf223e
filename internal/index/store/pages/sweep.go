package pages

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
)

const (
	// A file is worth a sweep if one sparseShare of it is free. To shrink it, that must be leastSparse bytes. To gather
	// its holes, it must be leastHoles.
	sparseShare, leastSparse, leastHoles = 4, 4 << 20, 1 << 20
	// A sweep leaves one slackShare as many pages free as are in use, and leastSlack, for the commits beside it.
	slackShare, leastSlack = 16, 64
	// One that gathers holes moves one movedShare of the pages in use.
	movedShare = 8
	// A sweep cannot wait once the holes are riddledThirds of the way to where commits must use them.
	riddledThirds = 2
)

// purpose is what a sweep is for.
type purpose int

const (
	noSweep purpose = iota
	toGather
	toShrink
)

// sweepDue says what the file needs most. freed is what the last commit has added to the free pages.
func (s *space) sweepDue(h Header, freed []run) purpose {
	free, holes := s.free.count, s.holes(h)
	for _, r := range freed {
		free += r.count
	}
	share := h.end / sparseShare
	switch {
	case holes > max(share, leastHoles/h.pageSize):
		return toGather
	case free > share && free-holes > max(share/2, leastSparse/h.pageSize):
		return toShrink
	}
	return noSweep
}

// holes counts the free pages that commits pass over. On a full disk they pass over none.
func (s *space) holes(h Header) uint64 {
	if !s.roomy {
		return 0
	}
	return s.free.count - s.free.inRuns(h.runWords())
}

// Sparse reports whether so much of the file is free that a Sweep is due.
func (f *File) Sparse() bool { return f.sparse.Load() }

// Riddled reports whether commits make holes faster than sweeps gather them.
func (f *File) Riddled() bool { return f.riddled.Load() }

// CommitsAfterSweep is how many more commits it takes for the file to shrink, if nobody reads the pages that were moved.
const CommitsAfterSweep = 2

// Sweep is a pass over all tables that moves their pages out of some parts of the file: those with the most holes, or
// else its end. The zero value begins one.
type Sweep struct {
	Done bool

	begun  bool
	tables []string // that are left
	key    []byte   // in the first of them
}

// Sweep takes a step, which changes up to a few hundred pages. The transaction must then be committed.
func (tx *Tx) Sweep(s *Sweep) error {
	if !s.begun {
		s.begun = true
		s.tables = slices.Sorted(maps.Keys(tx.base.roots))
		tx.file.space.planSweep(tx.base.Header)
	}
	if len(s.tables) == 0 {
		s.Done, tx.sweptAll = true, true
		return nil
	}
	next, err := tx.sweepBranch([]byte(s.tables[0]), s.key)
	if err != nil {
		return err
	}
	s.key = bytes.Clone(next)
	if next == nil {
		s.tables = s.tables[1:]
	}
	return nil
}

// planSweep chooses the pages to clear.
func (s *space) planSweep(h Header) {
	used := h.end - s.free.count
	s.vacating = bitmap{}
	s.shrinking = s.sweepDue(h, nil) != toGather
	if s.shrinking {
		limit := min(used+s.holes(h)+used/slackShare+leastSlack, h.end)
		s.vacating.add(run{limit, h.end - limit})
		return
	}
	length := h.runWords()
	inUse := func(word int) uint64 { return s.free.inUse(word, length) }
	var words []int // that begin runs
	for word := 0; word+length <= int(h.end/wordBits); word += length {
		if inUse(word) > 0 {
			words = append(words, word)
		}
	}
	slices.SortStableFunc(words, func(a, b int) int { return cmp.Compare(inUse(a), inUse(b)) })
	var moved uint64
	for _, word := range words {
		if moved > used/movedShare+leastSlack {
			break
		}
		moved += inUse(word)
		s.vacating.add(run{uint64(word) * wordBits, uint64(length) * wordBits})
	}
}

// sweepBranch looks at the lowest branch in which key belongs, at its leaves, and at the branches above it. It changes
// those that are to be cleared, so that the commit writes them elsewhere.
// It returns a key of the next such branch, or nil.
func (tx *Tx) sweepBranch(table, key []byte) (next []byte, _ error) {
	cleared := func(l link) bool { return tx.file.space.vacating.has(number(l.name)) }
	root := entry{child: tx.root(table)}
	var lowest *node
	var pending []byte // the key after the child that was last followed
	moving, depth := cleared(root.child), 0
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
		moving = moving || cleared(n.at(i).child)
		n, err = tx.follow(n.at(i))
	}
	for i := 0; lowest != nil && i < lowest.len(); i++ {
		moving = moving || cleared(lowest.at(i).child)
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
		if cleared(n.entries[i].child) {
			_, err = tx.change(&n.entries[i])
		}
	}
	return next, err
}
