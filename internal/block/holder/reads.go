package holder

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// reads is what a host keeps to answer readers.
type reads struct {
	source  *serve.Source
	onDoubt atomic.Pointer[func(block.Ref)]
}

// serveReads starts answering readers.
func (s *Server) serveReads() {
	e := s.cfg.Endpoint
	s.source = serve.New(e, cmp.Or[serve.Shelf](s.cfg.Shelf, s.cfg.Store))
	serve.DoubtMethod.Handle(e, func(_ context.Context, _ identity.Key, ref block.Ref) (struct{}, error) {
		s.doubt(ref)
		return struct{}{}, nil
	})
}

// OnDoubt sets a function to call, without blocking, when a reader says, or a confirmation finds, that this host's copy of a
// block is bad. Any member can say so of any block, so check before acting.
func (s *Server) OnDoubt(f func(block.Ref)) { s.onDoubt.Store(&f) }

func (s *Server) doubt(ref block.Ref) {
	if f := s.onDoubt.Load(); f != nil {
		(*f)(ref)
	}
}

// OnRead is serve.Source.OnRead.
func (s *Server) OnRead(f func(ref block.Ref, lent bool)) { s.source.OnRead(f) }

// writeQueue is the uplink's queue. It counts towards overload, as a reader's does.
func (s *Server) writeQueue(writer identity.Key) (queue time.Duration, overloaded bool) {
	queue = s.cfg.Endpoint.Backlog(pace.Live, 0)
	return queue, s.source.Overloaded(writer, queue)
}
