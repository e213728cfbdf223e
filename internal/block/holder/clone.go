package holder

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// clonesAtOnce bounds their memory, and the queue that a reader finds at the disk. No line does that for them.
const clonesAtOnce = 4

func (s *Server) serveClones() {
	block.HeaderMethod.Handle(s.cfg.Endpoint, s.header)
	turns := semaphore.NewWeighted(clonesAtOnce)
	inTurn := func(ctx context.Context, from identity.Key, request block.StoreRequest) (block.StoreReply, error) {
		if err := turns.Acquire(ctx, 1); err != nil {
			return block.StoreReply{}, err
		}
		defer turns.Release(1)
		reply, err := s.clone(ctx, from, request)
		reply.Status, err = block.StatusOf(err)
		return reply, err
	}
	rpc.Typed[block.StoreRequest, block.StoreReply]{Method: block.CloneMethod}.Handle(s.cfg.Endpoint, inTurn)
}

// header returns nil for a block that this host cannot show.
func (s *Server) header(_ context.Context, _ identity.Key, ref block.Ref) (*block.Header, error) {
	if ref.Volume >= layout.Volumes {
		return nil, errors.New("no such volume")
	}
	h, err := s.cfg.Store.Header(ref)
	if errors.Is(err, block.ErrNotHeld) || errors.Is(err, block.ErrDamaged) {
		return nil, nil
	}
	return &h, err
}

// clone is put with the data of a block that this host has. The new header must fit that data, as any other must.
func (s *Server) clone(ctx context.Context, from identity.Key, request block.StoreRequest) (block.StoreReply, error) {
	if request.Source == nil || request.Duty == block.MakeSecond || len(request.Pass) >= layout.Copies {
		return block.StoreReply{}, errors.New("malformed clone")
	}
	ref := block.Ref{ID: *request.Source, Volume: request.Header.Volume}
	source, err := s.cfg.Store.Get(ref)
	if errors.Is(err, block.ErrDamaged) {
		s.doubt(ref)
		err = block.ErrNotHeld
	}
	if err != nil {
		return block.StoreReply{}, err
	}
	b := block.Block{Header: request.Header, Data: source.Data}
	if err := verify(b); err != nil {
		return block.StoreReply{}, err
	}
	return s.put(ctx, from, request, b)
}
