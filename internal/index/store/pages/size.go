package pages

// The file is longer than its pages by a reserve. The system has given that room to the file, so commits can use it
// whatever else has filled the disk.
//
// Commits use the lowest runs of free pages, and drop those at the end. So the file shrinks once a sweep has moved what
// lies near its end. That needs no room, and each step is an ordinary commit.

const (
	// The reserve is one reserveShare of the pages, from Options.Reserve up to mostReserve bytes.
	reserveShare, mostReserve = 4, 256 << 20
	// A commit adds at most growStep bytes to the reserve, and none until that much, or a quarter of it, is missing.
	growStep = 4 << 20
	// The file is cramped once only one crampedShare of the reserve is left.
	crampedShare = 4
	// The file is cut when it is too long by one cutShare, and by leastCut bytes.
	cutShare, leastCut = 16, 1 << 20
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
func (f *File) resize(h Header, freed []run) {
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
	refused := false
	switch {
	case size-want > max(want/cutShare, leastCut):
		if f.disk.Truncate(want) == nil {
			size = want
		}
	case size >= pages && want-size > min(growStep, reserve/4):
		n, err := f.disk.WriteAt(make([]byte, min(want-size, growStep)), size)
		size += int64(n)
		refused = err != nil
	}
	f.space.roomy = !refused && reserve > 0 && size-pages > min(reserve, growStep)/2
	free := int64(f.space.free.count * h.pageSize)
	f.cramped.Store(size-pages+free < reserve/crampedShare)
	f.riddled.Store(f.space.holes(h) > max(mostFree(h.end)*riddledThirds/3, leastSparse/h.pageSize))
	f.sparse.Store(f.space.sweepDue(h, freed) != noSweep)
}

// Cramped reports whether the reserve is nearly used up, and the last commit could not add to it.
func (f *File) Cramped() bool { return f.cramped.Load() }
