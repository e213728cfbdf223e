package holder

import (
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh/identity"
)

// Fresh is a block that has just been written, and a host that should get its third copy.
type Fresh struct {
	block.Header
	Third identity.Key
	// First is the holder that passed the block on to this one. It is zero on that holder itself, which only
	// has to check later that the copy was made.
	First identity.Key
}

// OnFresh sets a function that sees to third copies. It must not block.
func (s *Server) OnFresh(f func(Fresh)) { s.onFresh.Store(&f) }

func (s *Server) fresh(b Fresh) {
	if f := s.onFresh.Load(); f != nil {
		(*f)(b)
	}
}
