package pages

// The free pages are stored as a log, so that a commit writes only what it has changed. Each page of the log names the one
// before it, and lists runs of pages that became free or were taken. Once the log has doubled, a commit starts
// another with all that is free. That costs no more than the commits since the last start have written.
//
// The log does not list its own pages as taken, as that would change what they must hold. Whoever reads it knows them.

import "slices"

const (
	// After the header, a page of the log has the name of the one before it, or zero. Each change is then the number of a
	// page and a count, of 32 bits each.
	logStart, changeSize = headerSize + 8, 8
	takenFlag            = 1 << 31
	// shortLog is how many pages the log may gain before it is worth starting again.
	shortLog = 8
)

type change struct {
	run
	taken bool
}

// freeLog is where a commit's log lies.
type freeLog struct {
	pages []run // oldest first
	limit int   // the length from which a commit starts another
}

// EarlierList reads a list of free pages as earlier formats stored it.
type EarlierList func(page []byte) (free []uint64, err error)

// readFree follows the log. A file may have an earlier list in its place, which its next commit replaces.
func (h Header) readFree(read func(name uint64) (page, error), earlier EarlierList) (free bitmap, log freeLog, err error) {
	var changes []change // newest first
	for name := h.free; name != 0; {
		p, err := read(name)
		if err != nil {
			return free, log, err
		}
		log.pages = append(log.pages, h.run(p))
		var more []change
		if p.kind() != freeLogPage && earlier != nil {
			name = 0
			more, err = earlier.changes(p, h.end)
		} else {
			name = order.Uint64(p[headerSize:])
			more, err = p.changes()
		}
		if err != nil {
			return free, log, err
		}
		slices.Reverse(more)
		changes = append(changes, more...)
	}
	for _, c := range slices.Backward(changes) {
		c.count = min(c.count, h.end-min(c.first, h.end)) // the file may have shrunk since
		if c.taken {
			free.remove(c.run)
		} else {
			free.add(c.run)
		}
	}
	for _, r := range log.pages {
		free.remove(r)
	}
	slices.Reverse(log.pages)
	return free, log, nil
}

func (earlier EarlierList) changes(p page, end uint64) ([]change, error) {
	free, err := earlier(p)
	changes := make([]change, len(free))
	for i, n := range free {
		if n >= end {
			return nil, damaged("page %d is out of place", n)
		}
		changes[i].run = run{n, 1}
	}
	return changes, err
}

func (p page) changes() ([]change, error) {
	if p.kind() != freeLogPage || logStart+p.count()*changeSize > len(p) {
		return nil, damaged("the list of free pages is missing")
	}
	changes := make([]change, p.count())
	for i := range changes {
		at := p[logStart+i*changeSize:]
		count := order.Uint32(at[4:])
		changes[i] = change{run{uint64(order.Uint32(at)), uint64(count &^ takenFlag)}, count&takenFlag != 0}
	}
	return changes, nil
}

func (p page) fillChanges(before uint64, changes []change) {
	p.describe(freeLogPage, len(changes))
	order.PutUint64(p[headerSize:], before)
	for i, c := range changes {
		at, count := p[logStart+i*changeSize:], uint32(c.count)
		if c.taken {
			count |= takenFlag
		}
		order.PutUint32(at, uint32(c.first))
		order.PutUint32(at[4:], count)
	}
}

// writeFree comes last in a commit, when all else has been taken and freed.
func (tx *Tx) writeFree() error {
	next, space := tx.next, &tx.file.space
	var changes []change
	afresh := tx.sweptAll || len(next.log.pages) >= next.log.limit
	if afresh {
		tx.freed = append(tx.freed, next.log.pages...)
		next.free, next.log.pages = 0, nil
		for r := range space.free.runs() {
			changes = append(changes, change{run: r})
		}
		for _, pins := range space.pinned { // no reader outlasts a restart
			for _, p := range pins {
				changes = append(changes, change{run: p.run})
			}
		}
	} else {
		for _, r := range space.taken {
			changes = append(changes, change{run: r, taken: true})
		}
	}
	for _, r := range tx.freed {
		changes = append(changes, change{run: r})
	}

	perPage := (int(next.pageSize) - logStart - checksumSize) / changeSize
	for some := range slices.Chunk(changes, perPage) {
		name, p := tx.allocate(0)
		p.fillChanges(next.free, some)
		next.free = name
		next.log.pages = append(slices.Clip(next.log.pages), next.run(p))
		if err := tx.write(p); err != nil {
			return err
		}
	}
	if afresh {
		next.log.limit = 2*len(next.log.pages) + shortLog
	}
	return nil
}
