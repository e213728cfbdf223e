package read

import "keyroute.example/keyroute/internal/block/serve"

// ServeToo is cache.Cache.ServeToo.
func (r *Reader) ServeToo(lent serve.Shelf) { r.cache.ServeToo(lent) }

// Cost is that of this gateway as a lender.
func (r *Reader) Cost() serve.Cost {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.world.Cost()
}
