package rpc

import (
	"context"
	"testing"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// loopback starts two nodes on real sockets, and returns one and the key of the other.
func loopback(tb testing.TB) (*Node, identity.Key) {
	var (
		nodes [2]*Node
		peers []string
	)
	for i := range nodes {
		network, err := mesh.Listen(mesh.Config{Secret: identity.Generate(), Listen: "127.0.0.1:0", Peers: peers, Punch: true, Protocol: Protocol})
		if err != nil {
			tb.Fatal(err)
		}
		nodes[i], peers = New(Config{Network: network}), []string{network.Stats().Local.String()}
		serveTestMethods(nodes[i])
		tb.Cleanup(func() { _, _ = nodes[i].Close(), network.Close() })
	}
	return nodes[1], nodes[0].Self()
}

func TestOnARealMesh(t *testing.T) {
	node, peer := loopback(t)
	if _, err := node.Call(t.Context(), Call{To: peer, Method: putMethod, Class: pace.Live, Body: content}); err != nil {
		t.Fatal(err)
	}
}

func BenchmarkLoopback(b *testing.B) {
	for name, size := range map[string]int{"100B": 100, "140KB": 140_000, "1MB": 1_000_000} {
		b.Run(name, func(b *testing.B) {
			node, peer := loopback(b)
			put := func() {
				if _, err := node.Call(context.Background(), Call{To: peer, Method: putMethod, Class: pace.Live, Body: content[:size]}); err != nil {
					b.Fatal(err)
				}
			}
			put()
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				put()
			}
		})
	}
}
