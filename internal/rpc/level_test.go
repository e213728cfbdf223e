package rpc

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/level"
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

func TestAProgramThatTheLevelHasPassedIsNeitherServedNorBelieved(t *testing.T) {
	network := listen(t, Protocol, identity.Generate(), "127.0.0.1:0")
	current := New(Config{Network: network})
	defer current.Close()
	old := New(Config{Network: listen(t, Protocol, identity.Generate(), "127.0.0.1:0", network.Stats().Local.String())})
	defer old.Close()
	old.mu.Lock()
	old.stated = 0 // as 0.6 and earlier releases leave those flags
	old.mu.Unlock()
	old.SetLevel(level.Checks)
	open := Method{ID: 200, Access: Members, AnyProgram: true}
	members, hosts := Method{ID: 201, Access: Members}, Method{ID: 202, Access: Hosts}
	var served atomic.Int64
	for _, m := range []Method{open, members, hosts} {
		old.Handle(m, func(_ context.Context, _ identity.Key, body []byte) ([]byte, error) { return body, nil })
		current.Handle(m, func(_ context.Context, _ identity.Key, body []byte) ([]byte, error) {
			served.Add(1)
			return body, nil
		})
	}
	call := func(from, to *Node, m Method, size int) error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := from.Call(ctx, Call{To: to.Self(), Method: m, Body: make([]byte, size)})
		return err
	}
	bothWays := func(m Method) func() bool {
		return func() bool { return call(old, current, m, 50_000) == nil && call(current, old, m, 50_000) == nil }
	}

	current.SetLevel(level.Checks)
	eventually(t, "they work together below the level", bothWays(members))
	current.SetLevel(level.Fourth)
	eventually(t, "the old program can still fetch an upgrade", bothWays(open))
	served.Store(0)
	for _, size := range []int{1, 50_000} {
		old.Notify(current.Self(), members, nil)
		if err := call(old, current, members, size); err == nil || !strings.Contains(err.Error(), "keyroute upgrade install") {
			t.Errorf("a device is told %v", err)
		}
		if err := call(old, current, hosts, size); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a laptop is told %v", err)
		}
		if err := call(current, old, members, size); !errors.Is(err, ErrUnreachable) {
			t.Errorf("its answer counts: %v", err)
		}
	}
	if served.Load() > 0 {
		t.Error("a handler has run for the old program")
	}
}
