package pages

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"keyroute.example/keyroute/internal/knownbug"
)

// Such a file system needs room even to overwrite a page, so the reserve inside the file is of no use.
func TestADeleteIsCommittedOnAFullCopyOnWriteDisk(t *testing.T) {
	if knownbug.Open(t, "last-byte", syscall.ENOSPC.Error()) {
		return
	}
	d := &memoryDisk{}
	f := mustOpen(t, d)
	commit(t, f, func(set func(int, []byte)) { set(1, []byte("old")) })
	size := d.Size()
	d.random = rand.New(rand.NewPCG(1, 2))
	d.before = func(operation string) error {
		if operation == "write" && d.Size() >= size { // only what the file gives back is free
			return syscall.ENOSPC
		}
		return nil
	}
	commit(t, f, func(set func(int, []byte)) { set(1, nil) })
}
