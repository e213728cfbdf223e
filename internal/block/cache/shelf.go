package cache

import (
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
)

// ServeToo has other gateways served from a disk that this one lends, where the cache lacks a block.
func (c *Cache) ServeToo(lent serve.Shelf) { c.lent.Store(&lent) }

// shelf is the cache as other gateways read it.
type shelf struct{ *Cache }

func (s shelf) Has(ref block.Ref, end int) bool {
	if s.Get(ref.ID, end-1, 1, Shared) != nil {
		return true
	}
	lent := s.lent.Load()
	return lent != nil && (*lent).Has(ref, end)
}

func (s shelf) ReadAt(ref block.Ref, p []byte, offset int) error {
	data := s.Get(ref.ID, offset, len(p), 0)
	if data != nil {
		copy(p, data)
		return nil
	}
	lent := s.lent.Load()
	if lent == nil {
		return block.ErrNotHeld
	}
	return (*lent).ReadAt(ref, p, offset)
}

func (s shelf) Delay() time.Duration {
	lent := s.lent.Load()
	if lent == nil {
		return 0
	}
	return (*lent).Delay()
}
