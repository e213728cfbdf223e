package holder

import (
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh/identity"
)

// Fresh is a block that has just been written.
type Fresh struct {
	block.Header
	// Third is the host that should get its third copy, and First the other that has it. They are zero unless
	// that duty falls to this host.
	Third, First identity.Key
}

// OnFresh sets a function that sees to third copies. It is called for every block that a writer waits for,
// whatever becomes of the call, and must not block.
func (s *Server) OnFresh(f func(Fresh)) { s.onFresh.Store(&f) }

func (s *Server) fresh(b Fresh) {
	if f := s.onFresh.Load(); f != nil {
		(*f)(b)
	}
}
