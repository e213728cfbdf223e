package holder

import (
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const maxPieces = block.MaxSize/block.PieceSize + 1

type assembly [maxPieces]chan []byte

func (s *Server) assembly(nonce block.Nonce) *assembly {
	a := &assembly{}
	for i := range a {
		a[i] = make(chan []byte, 1)
	}
	if old, ok, _ := s.pieces.PeekOrAdd(nonce, a); ok {
		return old
	}
	return a
}

func (s *Server) piece(_ context.Context, _ identity.Key, body []byte) ([]byte, error) {
	var p block.Piece
	data, err := codec.UnmarshalFirst(body, &p)
	if err != nil || p.Index < 0 || p.Index >= maxPieces {
		return nil, errors.New("malformed piece")
	}
	select {
	case s.assembly(p.Nonce)[p.Index] <- data:
	default:
	}
	if next := p.Next; !next.IsZero() {
		p.Next = identity.Key{}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
			defer cancel()
			_, _ = s.cfg.Endpoint.Call(ctx, rpc.Call{To: next, Method: block.PieceMethod, Class: pace.Live, Punch: true, Body: codec.Marshal(p), Tail: data})
		}()
	}
	return nil, nil
}

func (s *Server) assemble(ctx context.Context, request block.StoreRequest) (data []byte) {
	defer s.pieces.Remove(request.Nonce)
	for _, piece := range s.assembly(request.Nonce) {
		if len(data) >= request.Header.Size {
			break
		}
		select {
		case p := <-piece:
			data = append(data, p...)
		case <-ctx.Done():
			return nil
		}
	}
	return data
}
