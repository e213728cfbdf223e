package mesh

import (
	"net/netip"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/udp"
	"keyroute.example/keyroute/mesh/wire"
)

func TestTheSocketThatIsHitCarriesItsPeerUntilReleased(t *testing.T) {
	n, err := Listen(Config{Secret: identity.Generate(), Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	peer, err := udp.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	const count = 8
	sources := make(chan netip.AddrPort, 2*count)
	go peer.Read(func(from netip.AddrPort, _ []byte, _ time.Time) { sources <- from })
	next := func() netip.AddrPort {
		select {
		case from := <-sources:
			return from
		case <-time.After(20 * time.Second):
			t.Fatal("no packet came")
			return netip.AddrPort{}
		}
	}

	n.do(func(time.Duration) { n.sockets.Spray(peer.LocalAddr(), count, []byte("open")) })
	var hit netip.AddrPort
	ports := map[netip.AddrPort]bool{n.conn.LocalAddr(): true}
	for range count {
		hit = next()
		ports[hit] = true
	}
	if len(ports) != count+1 {
		t.Fatalf("sprayed from %v", ports)
	}
	// The first Hello wakes the socket, and the second is read in the usual way.
	for range 2 {
		if peer.Write(hit, wire.Packet(wire.PacketHello, &wire.Hello{})); next() != hit {
			t.Error("the answer came from another socket")
		}
	}
	n.do(func(time.Duration) {
		if len(n.sockets.waiting) > 0 {
			t.Error("the other sockets are still open")
		}
		n.sockets.Release(peer.LocalAddr())
		n.out.Transmit(peer.LocalAddr(), pace.Control, []byte("after"))
	})
	if from := next(); from != n.conn.LocalAddr() {
		t.Errorf("after its release, a packet came from %v", from)
	}
}

func BenchmarkSpray(b *testing.B) {
	n, err := Listen(Config{Secret: identity.Generate(), Listen: "127.0.0.1:0"})
	if err != nil {
		b.Fatal(err)
	}
	defer n.Close()
	peer, err := udp.Listen("127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer peer.Close()
	for b.Loop() {
		n.do(func(time.Duration) { n.sockets.Spray(peer.LocalAddr(), 256, []byte{0}) })
		n.do(func(time.Duration) { n.sockets.Release(peer.LocalAddr()) })
	}
}
