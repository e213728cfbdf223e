package pages

// A spinning disk takes as long for one seek as for 350 pages in a row. So a commit writes its pages one after another,
// in a run of free pages or at the end of the file. The pages that it replaces lie anywhere, and leave single holes.
// A sweep gathers those into runs again. Commits use the holes themselves only if the file may not grow.

import "math/rand/v2"

const (
	// A commit splits about one in splitShare of the pages that it has changed, and writes commitExtra more for its lists.
	splitShare, commitExtra = 4, 3
	// It would rather have the file grow than be cut into runs of under shortestRun pages, or in a large file of under half its length.
	shortestRun = 16
	// It asks for runs of up to one word of the bitmap, or in a file of over floodFrom pages up to longRunWords.
	longRunWords = 4
	// The file grows until half of it is free. A flood of writes makes holes faster than a sweep gathers them. So a file of
	// over floodFrom pages grows until only one floodShare is in use, or floodPages are free.
	floodFrom, floodShare, floodPages = 1 << 13, 5, 1 << 18
)

// allocate returns a page with a new name and room for so many bytes, which is valid until the next call.
func (tx *Tx) allocate(bytes int) (name uint64, p page) {
	pageSize := tx.base.pageSize
	pages := (uint64(headerSize+bytes+checksumSize) + pageSize - 1) / pageSize
	r := run{tx.place(pages), pages}
	if r.first == tx.next.end {
		tx.next.end += pages
	} else {
		tx.file.space.take(r)
	}
	tx.written = append(tx.written, r)
	name = r.first | (1+rand.Uint64N(1<<32-1))<<32
	p = tx.file.blank(pages * pageSize)
	order.PutUint64(p, name)
	order.PutUint32(p[12:], uint32(pages-1))
	return name, p
}

// place returns the first of so many free pages, or the end of the file.
func (tx *Tx) place(pages uint64) uint64 {
	space, end := &tx.file.space, tx.next.end
	if len(tx.written) > 0 {
		last := tx.written[len(tx.written)-1]
		next := run{last.first + last.count, pages}
		growing := next.first == end && end%wordBits != 0
		if space.offers(next) || (growing && tx.mayGrow) {
			return next.first
		}
	}
	wanted, least := max(tx.pagesToCome(), pages), max(shortestRun, pages)
	if tx.base.end > floodFrom {
		least = max(least, wanted/2)
	}
	for length := wanted; length >= pages; length /= 2 {
		r, found := space.free.find(length, &space.vacating)
		if found {
			return r.first
		}
		if length/2 < least && tx.mayGrow {
			return end
		}
	}
	r, found := space.free.find(pages, &bitmap{})
	if found {
		return r.first
	}
	return end
}

// pagesToCome guesses how long a run the rest of the commit needs. One that splits many pages outgrows any guess,
// and then asks for as much again as it has written.
func (tx *Tx) pagesToCome() uint64 {
	pages := tx.changed + tx.changed/splitShare + commitExtra - len(tx.written)
	if pages <= 0 {
		pages = len(tx.written)
	}
	return uint64(min(pages, tx.base.runWords()*wordBits))
}

// runWords is the length of the runs that commits ask for at most, and that sweeps clear.
func (h Header) runWords() int {
	if h.end > floodFrom {
		return longRunWords
	}
	return 1
}

// mayGrow reports whether the next commit may go to the end of the file although there are free pages.
func (s *space) mayGrow(end uint64) bool {
	return s.roomy && !s.shrinking && s.free.count < mostFree(end)
}

// mostFree is the free pages from which a file stops growing.
func mostFree(end uint64) uint64 {
	if end <= floodFrom {
		return end / 2
	}
	return max(end/2, min(end-end/floodShare, floodPages))
}

// InRuns reports whether the commit can count on long runs of pages.
func (tx *Tx) InRuns() bool { return tx.file.space.mayGrow(tx.base.end) }

// offers reports whether a run is free, and is not being cleared by a sweep.
func (s *space) offers(r run) bool {
	for n := r.first; n < r.first+r.count; n++ {
		if !s.free.has(n) || s.vacating.has(n) {
			return false
		}
	}
	return true
}
