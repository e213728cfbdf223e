package rpc

import (
	"context"
	"errors"
	"testing"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

func TestNeitherRequestNorReplySwells(t *testing.T) {
	simulate(t, func(s *sim) {
		type list [][1024]byte
		a, b, nulls := s.fresh(), s.fresh(), codec.Marshal(make([]any, 30_000))
		method := Typed[list, list]{Method: Method{ID: 9, Name: "lists"}}
		b.Handle(method.Method, func(context.Context, identity.Key, []byte) ([]byte, error) { return nulls, nil })
		if reply, err := method.Call(context.Background(), a, Call{To: b.Key}, nil); !errors.Is(err, codec.ErrSwells) {
			t.Errorf("%d bytes became %d KiB: %v", len(nulls), len(reply), err)
		}
		method.Handle(b, func(_ context.Context, _ identity.Key, request list) (list, error) {
			t.Errorf("a request of %d bytes became %d KiB", len(nulls), len(request))
			return nil, nil
		})
		_, _ = a.Call(context.Background(), Call{To: b.Key, Method: method.Method, Body: nulls})
	})
}
