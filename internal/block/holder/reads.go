package holder

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/rpc"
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
	s.source.SetRoster(s.cfg.Roster)
	serve.DoubtMethod.Handle(e, func(_ context.Context, _ identity.Key, ref block.Ref) (struct{}, error) {
		s.doubt(ref)
		return struct{}{}, nil
	})
	serve.ListedMethod.Handle(e, s.listed)
}

// listed reads one catalogue, where looking for each block's file would take a seek for each.
func (s *Server) listed(_ context.Context, _ identity.Key, q serve.ListedQuery) ([]bool, error) {
	if q.Volume >= layout.Volumes {
		return nil, rpc.ErrTooLarge
	}
	infos, err := s.cfg.Store.List(q.Volume)
	held := make(map[block.ID]bool, len(infos))
	for _, info := range infos {
		held[info.ID] = true
	}
	has := make([]bool, len(q.Blocks))
	for i, id := range q.Blocks {
		has[i] = held[id]
	}
	return has, err
}

// OnDoubt sets a function to call, without blocking, when a reader says, or a confirmation finds, that this host's copy
// of a block is bad. Any member can say so of any block, so check before acting.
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

// Lenders is serve.Source.Lenders.
func (s *Server) Lenders(v block.Volume, except identity.Key) int { return s.source.Lenders(v, except) }
