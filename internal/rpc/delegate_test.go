package rpc

import (
	"context"
	"errors"
	"testing"

	"keyroute.example/keyroute/mesh/identity"
)

func TestOnlyItsOwnNodeCallsAsADelegate(t *testing.T) {
	server, manager, other := identity.Generate(), identity.Generate(), identity.Generate()
	delegate, revoked := identity.Key{1}, identity.Key{2}
	config := Config{
		Delegates: func(key identity.Key) (identity.Key, bool) { return manager.Key(), key == delegate || key == revoked },
		Gate: func(key identity.Key) Access {
			if key == revoked {
				return Anyone
			}
			return Members
		},
	}
	start := func(secret identity.Secret, peers ...string) (*Node, string) {
		network := listen(t, Protocol, secret, "127.0.0.1:0", peers...)
		config.Network = network
		n := New(config)
		t.Cleanup(func() { n.Close() })
		return n, network.Stats().Local.String()
	}
	servers, address := start(server)
	managers, _ := start(manager, address)
	others, _ := start(other, address)
	write, forHosts := Method{ID: 200, Access: Members, MaxRequest: 10}, Method{ID: 201, Access: Hosts}
	tellCaller := func(_ context.Context, from identity.Key, _ []byte) ([]byte, error) { return from[:], nil }
	servers.Handle(write, tellCaller)
	servers.Handle(forHosts, tellCaller)
	managers.As(delegate).Handle(write, tellCaller)

	for _, from := range []Endpoint{managers.As(delegate), managers, others} {
		eventually(t, "the handler sees its caller", func() bool {
			seen, err := from.Call(t.Context(), Call{To: server.Key(), Method: write})
			return err == nil && identity.Key(seen) == from.Self()
		})
	}
	eventually(t, "a delegate is called", func() bool {
		seen, err := servers.Call(t.Context(), Call{To: delegate, Method: write})
		return err == nil && identity.Key(seen) == server.Key()
	})
	replayable, roomy := write, write
	replayable.ReadOnly, roomy.MaxRequest = true, 100
	for what, c := range map[string]struct {
		from   Endpoint
		method Method
	}{
		"another node's delegate": {others.As(delegate), write},
		"another node":            {others.As(manager.Key()), write},
		"a revoked delegate":      {managers.As(revoked), write},
		"a method for hosts":      {managers.As(delegate), forHosts},
		"a write as a read":       {managers.As(delegate), replayable},
	} {
		if _, err := c.from.Call(t.Context(), Call{To: server.Key(), Method: c.method}); !errors.Is(err, ErrDenied) {
			t.Errorf("%s gives %v", what, err)
		}
	}
	if _, err := managers.As(delegate).Call(t.Context(), Call{To: server.Key(), Method: roomy, Body: make([]byte, 11)}); err == nil {
		t.Error("the method's own limit is passed")
	}
}
