package rpc

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

func TestASilencedNodeCanOnlyCallALifeline(t *testing.T) {
	network := listen(t, Protocol, identity.Generate(), "127.0.0.1:0")
	other := New(Config{Network: network})
	defer other.Close()
	address := network.Stats().Local.String()
	silenced := New(Config{Network: listen(t, Protocol, identity.Generate(), "127.0.0.1:0", address)})
	defer silenced.Close()
	lifeline, ordinary := Method{ID: 200, Lifeline: true}, Method{ID: 201}
	var leaks atomic.Int64
	leak := func(context.Context, identity.Key, []byte) ([]byte, error) { leaks.Add(1); return nil, nil }
	other.Handle(lifeline, func(context.Context, identity.Key, []byte) ([]byte, error) {
		return make([]byte, 100_000), nil
	})
	other.Handle(ordinary, leak)
	silenced.Handle(lifeline, leak)
	silenced.Silence()

	eventually(t, "the lifeline holds", func() bool {
		reply, _ := silenced.Call(t.Context(), Call{To: other.Self(), Method: lifeline, Body: make([]byte, 5000)})
		return len(reply) == 100_000
	})
	for from, call := range map[*Node]Call{
		silenced: {To: other.Self(), Method: ordinary},
		other:    {To: silenced.Self(), Method: lifeline},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		from.Notify(call.To, call.Method, nil)
		if _, err := from.Call(ctx, call); err == nil || leaks.Load() > 0 {
			t.Errorf("method %d got through", call.Method.ID)
		}
		cancel()
	}
}
