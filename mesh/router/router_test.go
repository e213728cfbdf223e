package router

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/internal/courier"
	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

// bench is a line of three routers on a network without delay, whose packets a test can see and make.
type bench struct {
	now   time.Duration
	nodes []*benchNode
	wire  []sent
}

type sent struct {
	from, to netip.AddrPort
	packet   []byte
}

type benchNode struct {
	paces bool
	*Router
	bench *bench
	addr  netip.AddrPort
	got   []Datagram
	cut   netip.AddrPort // nothing gets there
}

func (n *benchNode) Transmit(to netip.AddrPort, _ pace.Class, packet []byte) {
	if len(packet) > wire.MaxPacket {
		panic("oversized packet")
	}
	if to != n.cut {
		n.bench.wire = append(n.bench.wire, sent{n.addr, to, bytes.Clone(packet)})
	}
}

func (n *benchNode) Deliver(d Datagram) { n.got = append(n.got, d) }

func (n *benchNode) Notify(Event) {}

func (n *benchNode) Uplink() (rate, load float64) { return 2.5e6, 0 }
func (n *benchNode) Paces() bool                  { return n.paces }

func newBench(t testing.TB, punch bool) (b *bench, left, middle, right *benchNode) {
	b = &bench{now: time.Hour}
	for i := range byte(3) {
		n := &benchNode{bench: b, addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 7400+uint16(i))}
		var err error
		if n.Router, err = New(b.now, Config{Secret: identity.FromSeed([32]byte{i}), Seed: [32]byte{i}, Degree: 1, Punch: punch}, n); err != nil {
			t.Fatal(err)
		}
		if i > 0 {
			n.AddContacts(true, b.nodes[i-1].addr)
		}
		b.nodes = append(b.nodes, n)
	}
	b.run(12 * time.Second)
	return b, b.nodes[0], b.nodes[1], b.nodes[2]
}

func (b *bench) deliver() {
	for len(b.wire) > 0 {
		s := b.wire[0]
		b.wire = b.wire[1:]
		for _, n := range b.nodes {
			if n.addr == s.to {
				n.Receive(b.now, s.from, s.packet)
			}
		}
	}
}

func (b *bench) run(d time.Duration) {
	for end := b.now + d; b.now < end; b.now += 50 * time.Millisecond {
		for _, n := range b.nodes {
			n.Tick(b.now)
		}
		b.deliver()
	}
}

// seal makes a packet of any frames in a node's session with another.
func (n *benchNode) seal(to *benchNode, frames []byte) []byte {
	return n.table.Peers[to.table.Key].Current.Seal(append(session.Begin(make([]byte, wire.MaxPacket)), frames...))
}

func TestForgedSourceIsDroppedAndCounted(t *testing.T) {
	b, left, middle, right := newBench(t, false)
	left.Send(b.now, right.table.Key, SendOptions{}, []byte("true"))
	b.run(time.Second)
	// With no hops the first hop catches it. With some, it passes for transit, and the destination does.
	for hops, catcher := range []*benchNode{middle, right} {
		m := wire.Routed{Src: 42, Dst: right.table.ID, Hops: uint8(hops), Distance: 9, Packet: left.seal(right, []byte("\x00forged"))}
		middle.Receive(b.now, left.addr, left.seal(middle, m.AppendFrame(nil)))
		b.deliver()
		if catcher.table.Counters.Dropped[DropForgedSource] != 1 {
			t.Errorf("not counted after %d hops", hops)
		}
	}
	if len(right.got) != 1 || string(right.got[0].Payload) != "true" {
		t.Errorf("delivered %v", right.got)
	}
}

func TestReplayedInitChangesNothingAndEarnsLittle(t *testing.T) {
	b, left, _, right := newBench(t, true)
	if p := left.table.Peers[right.table.Key]; p != nil {
		left.courier.Forget(p)
	}
	left.Resolve(b.now, right.table.ID)
	b.deliver()
	left.Send(b.now, right.table.Key, SendOptions{Early: true}, []byte("ask"))
	init := bytes.Clone(b.wire[0].packet)
	b.run(2 * courier.OfferLife)
	if wire.PacketType(init[0]) != wire.PacketInit || len(right.got) != 1 || !right.got[0].Early {
		t.Fatalf("the payload did not ride in the Init: %v", right.got)
	}

	// The newest Init is known again and ignored, so this one has to be older than that.
	left.courier.Open(left.table.Peers[right.table.Key], netip.AddrPort{})
	b.run(courier.OfferFresh)
	victim, p := netip.MustParseAddrPort("127.0.0.1:9"), right.table.Peers[left.table.Key]
	before := p.Current
	right.Receive(b.now, victim, bytes.Clone(init))
	for range 20 {
		right.Send(b.now, left.table.Key, SendOptions{}, make([]byte, 300))
	}
	earned := 0
	for _, s := range b.wire {
		if s.to == victim {
			earned += len(s.packet)
		}
	}
	b.deliver()
	if earned == 0 || earned > courier.Amplification*len(init) || p.Current != before || p.Addr == victim || len(left.got) != 20 {
		t.Errorf("an Init of %d bytes earned %d; endpoint %v; %d of 20 reached the real peer", len(init), earned, p.Addr, len(left.got))
	}
}

func TestOnlyEarlyPayloadsRideInAnInit(t *testing.T) {
	b, left, _, right := newBench(t, false)
	left.Send(b.now, right.table.Key, SendOptions{}, []byte("write"))
	b.run(time.Second)
	if len(right.got) != 1 || right.got[0].Early {
		t.Errorf("%v", right.got)
	}
	if err := left.Send(b.now, right.table.Key, SendOptions{}, make([]byte, MaxBulkPayload)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("a bulk payload over the trees: %v", err)
	}
}

func TestAwayNodeGivesUpItsRootAndStaysReachable(t *testing.T) {
	b, left, middle, _ := newBench(t, false)
	isRoot := func() bool {
		return slices.ContainsFunc(left.Status().Trees, func(p Place) bool { return p.Depth == 0 })
	}
	was := isRoot()
	left.SetAway(b.now, true)
	b.run(time.Second)
	middle.Send(b.now, left.table.Key, SendOptions{}, []byte("still here"))
	b.run(time.Second)
	if !was || isRoot() || middle.table.Peers[left.table.Key].Link.Neighbour.Transit || len(left.got) != 1 {
		t.Errorf("root %v then %v; got %v", was, isRoot(), left.got)
	}
}

// FuzzNeighbour gives a router any frames from a standing neighbour, or any packet from anywhere.
// It must go on routing for honest nodes.
func FuzzNeighbour(f *testing.F) {
	b, left, middle, right := newBench(f, true)
	trace := wire.Packet(wire.PacketTrace, &wire.Trace{Return: wire.Label{}.With(1)})
	for _, frames := range [][]byte{
		wire.AppendFrame(nil, wire.FrameKeepalive, &wire.Keepalive{Flags: wire.LinkProbe, Beats: left.overlay.Forest.Beats()}),
		wire.AppendFrame(nil, wire.FrameAnnounce, left.overlay.Forest.Announcement(int(left.overlay.Forest.Beats()[0].Tree), &left.table.Links[0].Link.Neighbour)),
		wire.AppendFrame(nil, wire.FrameSelf, left.table.Self.Locator),
		wire.AppendFrame(nil, wire.FrameFound, right.table.Self.Locator),
		wire.AppendFrame(nil, wire.FramePublish, &wire.Publish{Trees: 255, Locator: *left.table.Self.Locator}),
		wire.AppendFrame(nil, wire.FrameLookup, &wire.Lookup{Target: right.table.ID}),
		wire.AppendFrame(nil, wire.FramePing, &wire.Ping{}),
		wire.AppendFrame(nil, wire.FrameKnock, &wire.Knock{Target: right.addr}),
		wire.AppendFrame(wire.AppendFrame(nil, wire.FrameSample, new(wire.Sample)), wire.FrameUnlink, nil),
		(&wire.Routed{Src: left.table.ID, Dst: right.table.ID, Ack: 1, Label: right.table.Self.Locator.Label, Packet: trace}).AppendFrame(nil),
		(&wire.Routed{Src: left.table.ID, Dst: middle.table.ID, Packet: trace}).AppendFrame(nil),
		(&wire.Routed{Src: left.table.ID, Dst: middle.table.ID, Packet: left.seal(middle, wire.AppendFrame(nil, wire.FramePunch, &wire.Punch{From: left.addr}))}).AppendFrame(nil),
		wire.Relay{Peer: right.table.ID, Packet: trace}.AppendFrame(nil, wire.FrameRelay),
		wire.Relay{Peer: right.table.ID, Packet: trace}.AppendFrame(nil, wire.FrameBounced),
		wire.Packet(wire.PacketHello, &wire.Hello{}),
	} {
		f.Add(frames)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		left.Send(b.now, middle.table.Key, SendOptions{}, nil) // keeps their session, linked or not
		b.deliver()
		if len(input) <= wire.MaxPacket-session.Overhead {
			middle.Receive(b.now, left.addr, left.seal(middle, input))
		}
		middle.Receive(b.now, netip.MustParseAddrPort("127.0.0.1:9"), bytes.Clone(input))
		b.run(peers.TickInterval)
		middle.got = nil
		right.Send(b.now, middle.table.Key, SendOptions{}, []byte("hello"))
		if b.deliver(); !slices.ContainsFunc(middle.got, func(d Datagram) bool { return d.From == right.table.Key }) {
			t.Fatal("the other neighbour is cut off")
		}
	})
}

func BenchmarkBulkPacket(b *testing.B) {
	net, left, middle, _ := newBench(b, true)
	payload := make([]byte, MaxBulkPayload)
	b.SetBytes(MaxBulkPayload)
	for b.Loop() {
		left.Send(net.now, middle.table.Key, SendOptions{Class: pace.Live}, payload)
		net.deliver()
		middle.got = middle.got[:0]
	}
}

// Among three homes a port that is forwarded by hand never shows as open, as no two strangers knock.
func TestAnInvitationNamesThePeerThatThisNodeJoinedThrough(t *testing.T) {
	b, dead := &bench{now: time.Hour}, netip.MustParseAddrPort("198.18.0.9:7400")
	for i := range byte(2) {
		n := &benchNode{bench: b, addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, 1 + i}), 7400)}
		var err error
		if n.Router, err = New(b.now, Config{Secret: identity.FromSeed([32]byte{i}), Seed: [32]byte{i}}, n); err != nil {
			t.Fatal(err)
		}
		b.nodes = append(b.nodes, n)
	}
	forwarded, member := b.nodes[0], b.nodes[1]
	member.AddContacts(true, dead, forwarded.addr)
	b.run(time.Minute)
	if open, _ := member.Contacts(); len(open) > 0 {
		t.Fatalf("%v are known to be open", open)
	}
	if ways := member.WaysIn(); len(ways) == 0 || ways[0] != forwarded.addr {
		t.Errorf("it names %v", ways)
	}
}
