package store

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	bolt "go.etcd.io/bbolt"
)

// bbolt maps its file, and has the kernel read one page at each fault. Left alone, that keeps every page
// that was ever read in the process's resident memory, and makes a walk over a cold partition a seek for
// every seven records. What follows is only advice to the kernel, and changes no result.
const (
	// unmapEvery is after how many lookups the pages are given up. They stay in the page cache while the
	// system has room. Linux maps 64 KiB or more at a fault, so these lookups have mapped 2 to 7 MiB.
	unmapEvery = 16
	// stepsPerLookup is how many steps of a walk enter about as many pages as a lookup does.
	stepsPerLookup = 16
	// smallFile is not worth the faults that follow.
	smallFile = 4 << 20

	// A step that takes seekTime has waited for a slow disk.
	seekTime = 2 * time.Millisecond
	// After manySeeks with no pause of walkPause, a walk is taken for a copy, and each further seek also
	// fetches the stretch of the file around it. That triples the cost of a seek on a spinning disk, but a
	// 15th of the stretch's 256 pages are the same partition's.
	manySeeks = 128
	walkPause = 3 * time.Second
	stretch   = 1 << 20
)

// mapping is how the file has lately been read.
type mapping struct {
	steps atomic.Uint32 // since its pages were given up

	mu       sync.Mutex
	seeks    int
	lastSeek time.Time
}

// seek counts one, and reports whether there have been many.
func (m *mapping) seek(now time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now.Sub(m.lastSeek) > walkPause {
		m.seeks = 0
	}
	m.seeks, m.lastSeek = m.seeks+1, now
	return m.seeks > manySeeks
}

// mapped is the whole file. It cannot move while the transaction is open.
func (t *Tx) mapped() []byte {
	address := t.tx.DB().Info().Data
	return unsafe.Slice(*(**byte)(unsafe.Pointer(&address)), t.tx.Size())
}

// get is a lookup in one of the large tables.
func (t *Tx) get(table, key []byte) []byte {
	t.touch(stepsPerLookup)
	return t.tx.Bucket(table).Get(key)
}

// next is a step of a walk.
func (t *Tx) next(c *bolt.Cursor) (key, value []byte) {
	t.touch(1)
	start := time.Now()
	key, value = c.Next()
	if time.Since(start) >= seekTime && t.mapping.seek(start) {
		prefetch(around(t.mapped(), key))
	}
	return key, value
}

func (t *Tx) touch(steps uint32) {
	if t.mapping.steps.Add(steps) < unmapEvery*stepsPerLookup {
		return
	}
	if t.mapping.steps.Store(0); t.tx.Size() > smallFile {
		unmap(t.mapped())
	}
}

// around is the stretch of file in which part begins. It is empty for a part that a transaction still has on the heap.
func around(file, part []byte) []byte {
	offset := uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(file)))
	if offset >= uintptr(len(file)) {
		return nil
	}
	rest := file[offset-offset%stretch:]
	return rest[:min(len(rest), stretch)]
}
