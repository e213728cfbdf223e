package scrub

import (
	"sync"

	"keyroute.example/keyroute/internal/block"
)

// Damage seldom comes alone. So each find makes the scrub read the whole disk rotHaste times as fast, which is
// 7 MB a second for 300 GB, and a disk that has spoilt maxRelapses mended blocks again is given up.
const (
	rotHaste    = 64
	maxRelapses = 8
	// mendedMemory bounds the mended blocks that are remembered.
	mendedMemory = 4096
)

// Rot is what the damage found so far says of the disk.
type Rot struct {
	mu       sync.Mutex
	found    map[block.Ref]bool
	relapses int
	unread   float64 // the part of the disk that the scrub has yet to read in haste
}

// Note takes a block that was good and is now damaged, and reports whether to give the disk up.
func (r *Rot) Note(ref block.Ref) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.found == nil || len(r.found) == mendedMemory {
		r.found = map[block.Ref]bool{}
	}
	relapse := r.found[ref]
	if relapse {
		r.relapses++
	}
	r.found[ref], r.unread = true, 1
	return relapse && r.relapses >= maxRelapses
}

// Hasten has the whole disk read in haste, as a find does.
func (r *Rot) Hasten() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unread = 1
}

// Pace is the part of the disk to read in a step that usually covers the given part.
func (r *Rot) Pace(usual float64) float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unread > 0 {
		usual *= rotHaste
		r.unread -= usual
	}
	return min(1, usual)
}
