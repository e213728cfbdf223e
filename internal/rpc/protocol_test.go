package rpc

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

func listen(t *testing.T, protocol uint8, secret identity.Secret, address string, peers ...string) *mesh.Node {
	node, err := mesh.Listen(mesh.Config{Secret: secret, Listen: address, Peers: peers, Punch: true, Protocol: protocol})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { node.Close() })
	return node
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for end := time.Now().Add(20 * time.Second); !ok(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("never: %s", what)
		}
	}
}

func TestANodeOfAnotherProtocolIsNamedAndNeverAnswered(t *testing.T) {
	secret := identity.Generate()
	old := listen(t, 0, secret, "127.0.0.1:0")
	address := old.Stats().Local.String()
	var answers atomic.Int64
	const oldID = 77
	old.Handle(func(d mesh.Datagram) {
		if len(d.Payload) >= 10 && d.Payload[0]>>4 != Protocol || d.Payload[0]&15 == byte(kindReply) {
			answers.Add(1)
		}
	})
	node := New(Config{Network: listen(t, Protocol, identity.Generate(), "127.0.0.1:0", address)})
	defer node.Close()
	call := func() error {
		_, err := node.Call(context.Background(), Call{To: old.Self(), Method: Method{ID: 200, ReadOnly: true}})
		return err
	}
	eventually(t, "the call names protocol 1", func() bool {
		err := call()
		other, named := errors.AsType[*ProtocolError](err)
		return named && other.Theirs == 1 && errors.Is(err, ErrUnreachable)
	})
	if known := node.Health().Of(old.Self()); known.Protocol != 1 {
		t.Errorf("the table has %+v", known)
	}

	// Any answer to this request of protocol 1, even "no such method", could be taken for consent.
	request := []byte{0x10, 1, 0, 0, 0, 0, 0, 0, 0, oldID, 200, 0, 64, 0, 1, 0, 0, 0, 0, 0, 0}
	if err := old.Send(node.Self(), mesh.SendOptions{}, request); err != nil {
		t.Fatal(err)
	}
	if _, err := old.Ping(t.Context(), node.Self()); err != nil || answers.Load() != 0 {
		t.Errorf("%d answers to a request of another protocol; %v", answers.Load(), err)
	}

	old.Close()
	upgraded := New(Config{Network: listen(t, Protocol, secret, address)})
	defer upgraded.Close()
	eventually(t, "the upgraded node answers", func() bool { return errors.Is(call(), ErrNoMethod) })
	if node.Health().Doubted(old.Self()) {
		t.Error("the upgraded node is still doubted")
	}
}
