package host

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
)

// headroomShare is the part of a host's capacity that blocks leave for the index to grow into. A seat
// cannot refuse to catch up, so the host gives up its seats once half of that is gone.
const headroomShare = 100

// spaceGap is how often a host looks at that. No home line brings half of the headroom so soon.
const spaceGap = 10 * time.Second

// measureGap is how often the index file is measured.
const measureGap = time.Second

// watchSpace tells the index when it must stop growing.
func (h *Host) watchSpace(ctx context.Context) {
	for wake.After(ctx, spaceGap) {
		h.Index.SetCrowded(h.crowded())
	}
}

// usable is what the blocks and the index file may take together before blocks are refused.
func usable(host roster.Device) int64 { return host.Capacity - host.Capacity/headroomShare }

// indexSize is the size of the index file. It is measured in the background, because the block store reads it
// under a lock that every call needs, and a disk can hang.
type indexSize struct {
	path  string
	bytes atomic.Int64
}

func newIndexSize(dir string) *indexSize {
	size := &indexSize{path: filepath.Join(dir, store.FileName)}
	size.measure()
	return size
}

func (s *indexSize) measure() {
	if info, err := os.Stat(s.path); err == nil {
		s.bytes.Store(info.Size())
	}
}

func (s *indexSize) watch(ctx context.Context) {
	for wake.After(ctx, measureGap) {
		s.measure()
	}
}
