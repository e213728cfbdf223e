package spare

import (
	"errors"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
)

// Shelf is a host's two stores as readers see them.
type Shelf struct {
	Required, Spares *store.Store
}

// Has reports whether either store has the block up to end.
func (s *Shelf) Has(ref block.Ref, end int) bool {
	return s.Required.Has(ref, end) || s.Spares.Has(ref, end)
}

// ReadAt fills p with a block's data from offset on, unverified.
func (s *Shelf) ReadAt(ref block.Ref, p []byte, offset int) error {
	err := s.Required.ReadAt(ref, p, offset)
	if errors.Is(err, block.ErrNotHeld) {
		return s.Spares.ReadAt(ref, p, offset)
	}
	return err
}

// Delay estimates how long a read would take. The stores share a disk.
func (s *Shelf) Delay() time.Duration { return max(s.Required.Delay(), s.Spares.Delay()) }
