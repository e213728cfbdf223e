package host

import (
	"context"
	"os"
	"path/filepath"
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

// watchSpace tells the index when it must stop growing.
func (h *Host) watchSpace(ctx context.Context) {
	for wake.After(ctx, spaceGap) {
		h.Index.SetCrowded(h.crowded())
	}
}

// usable is what the blocks and the index file may take together before blocks are refused.
func usable(host roster.Device) int64 { return host.Capacity - host.Capacity/headroomShare }

// indexSize returns a function that measures the index file in dir.
func indexSize(dir string) func() int64 {
	path := filepath.Join(dir, store.FileName)
	return func() int64 {
		info, err := os.Stat(path)
		if err != nil {
			return 0
		}
		return info.Size()
	}
}
