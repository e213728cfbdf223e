package serve

import (
	"sync"
	"time"

	"keyroute.example/keyroute/internal/fade"
)

const (
	// A host has uplink to spare while it has been asked for less than spareBytes in about the last
	// SpareMemory: a twenty-fifth of a usual line, if it had served every one of those reads itself.
	SpareBytes  = 1 << 20
	SpareMemory = 10 * time.Second
	// OnlyIfSpare is the patience of a pull that a host should refuse unless it has uplink to spare.
	OnlyIfSpare = 0
)

// interestInHost is how many bytes readers have lately asked a host about. Caches save hosts' uplinks
// at the price of waiting for the cache's answer, which is worth paying only when hosts are in demand.
type interestInHost struct {
	mu    sync.Mutex
	bytes fade.Sum
}

// spare counts a read, and reports whether the host has uplink to spare for it.
func (i *interestInHost) spare(length int) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.bytes.Add(float64(length), SpareMemory) < SpareBytes
}
