package store

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	bolt "go.etcd.io/bbolt"

	"keyroute.example/keyroute/internal/index/store/pages"
)

// bbolt maps its file, so every page that was ever read would stay in the process's resident memory.
const (
	// maxMapped is how much may be mapped before the pages are given up. They stay in the page cache while
	// the system has room.
	maxMapped = 4 << 20
	// maxCommitMapped is the same for a commit, which cannot be interrupted to give any up.
	maxCommitMapped = 8 << 20
	// watchEvery is how often the mapping is measured from outside a commit that is far larger.
	watchEvery = time.Millisecond
	// faultSize is what Linux maps when one page is read.
	faultSize = 64 << 10
	// measureEvery is after how many lookups the mapping is measured. They have added about 1 MiB at most.
	measureEvery = 4
	// stepsPerLookup is how many steps of a walk enter about as many pages as a lookup does.
	stepsPerLookup = 12
)

// mapping watches how much of the file is resident.
type mapping struct {
	steps atomic.Uint32 // since it was measured

	mu    sync.Mutex
	floor int64 // the process's mapped bytes without the file's
}

// mapped is the file's committed pages, until the transaction ends.
func mapped(tx *bolt.Tx) pages.Mapped {
	info := tx.DB().Info()
	return pages.Mapped{Data: unsafe.Slice(*(**byte)(unsafe.Pointer(&info.Data)), tx.Size()), PageSize: uint64(info.PageSize)} //nolint:gosec // it is positive
}

// touch counts steps in the file.
func (t *Tx) touch(steps uint32) {
	if m := &t.store.mapping; m.steps.Add(steps) >= measureEvery*stepsPerLookup {
		m.limit(t.tx, maxMapped)
		m.steps.Store(0) // only now, so that other readers wait too
	}
}

// Full reports whether the commit should take no more writes.
func (t *Tx) Full() bool { return commitMaps(t.tx) >= maxCommitMapped }

// Pages is how many of the file's pages the commit has changed so far. Each takes about 16 KiB of heap.
func (t *Tx) Pages() int64 { return commitMaps(t.tx) / faultSize }

// commitMaps is the most that a commit will map, as it reads each changed page once more to copy it.
func commitMaps(tx *bolt.Tx) int64 {
	stats := tx.Stats()
	return stats.GetNodeCount() * faultSize
}

// commit makes room for what the commit will map. An update that cannot be split may need more room than there
// is, so its pages are given up while it goes on.
func (m *mapping) commit(tx *bolt.Tx) error {
	needs := commitMaps(tx)
	if m.limit(tx, maxCommitMapped-needs); needs > 2*maxCommitMapped {
		done := make(chan struct{})
		defer close(done)
		go m.watch(tx.DB(), done)
	}
	return tx.Commit()
}

// watch uses short transactions of its own, as the commit may have to move the mapping.
func (m *mapping) watch(db *bolt.DB, done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-time.After(watchEvery):
			_ = db.View(func(tx *bolt.Tx) error { m.limit(tx, maxMapped); return nil }) // it fails once the file is closed
		}
	}
}

// limit gives the pages up if too many are mapped. The mapping cannot move while a transaction is open.
func (m *mapping) limit(tx *bolt.Tx, most int64) {
	if tx.Size() <= maxMapped {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	now, known := mappedBytes()
	if m.floor = min(m.floor, now); !known || now-m.floor > most {
		unmap(mapped(tx).Data)
		// A commit may have mapped some again already. The program's own share grows only slowly.
		if now, _ = mappedBytes(); m.floor > 0 {
			now = min(now, m.floor+faultSize)
		}
		m.floor = now
	}
}
