package store

import "unsafe"

// bbolt maps its file, so every page that was ever read would stay in the process's resident memory.
const (
	// unmapEvery is after how many lookups the pages are given up. They stay in the page cache while the
	// system has room. Linux maps 64 KiB or more at a fault, so these lookups have mapped 2 to 7 MiB.
	unmapEvery = 16
	// stepsPerLookup is how many steps of a walk enter about as many pages as a lookup does.
	stepsPerLookup = 12
	// smallFile is not worth the faults that follow.
	smallFile = 4 << 20
)

// get is a lookup in one of the large tables.
func (t *Tx) get(table, key []byte) []byte {
	t.touch(stepsPerLookup)
	return t.tx.Bucket(table).Get(key)
}

// touch counts steps in the file. The mapping cannot move while a transaction is open.
func (t *Tx) touch(steps uint32) {
	if t.store.steps.Add(steps) < unmapEvery*stepsPerLookup {
		return
	}
	if t.store.steps.Store(0); t.tx.Size() > smallFile {
		address := t.tx.DB().Info().Data
		unmap(unsafe.Slice(*(**byte)(unsafe.Pointer(&address)), t.tx.Size()))
	}
}
