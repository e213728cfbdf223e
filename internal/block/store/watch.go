package store

import "keyroute.example/keyroute/internal/block"

// OnChange sets a function to call when a block of a volume is stored or deleted. It must not block, or call the store.
func (s *Store) OnChange(f func(block.Volume)) { s.onChange.Store(&f) }

func (s *Store) changed(v block.Volume) {
	if f := s.onChange.Load(); f != nil {
		(*f)(v)
	}
}
