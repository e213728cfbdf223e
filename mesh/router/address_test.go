package router

import (
	"net/netip"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/wire"
)

// flood sends three times the advance to a peer, and returns how much of it has gone to an address.
func (b *bench) flood(from, to *benchNode, at netip.AddrPort) (bytes int) {
	for range 3 * peers.Advance / 1000 / 100 {
		for range 100 {
			from.Send(b.now, to.table.Key, SendOptions{}, make([]byte, 1000))
		}
		for _, s := range b.wire {
			if s.to == at {
				bytes += len(s.packet)
			}
		}
		b.deliver()
		b.now += time.Millisecond
	}
	return bytes
}

func TestAPeerCannotTurnItsTrafficOnAnAddressThatItDoesNotOwn(t *testing.T) {
	b, left, middle, _ := newBench(t, true)
	victim := netip.MustParseAddrPort("127.0.0.1:9")
	middle.Receive(b.now, victim, left.seal(middle, wire.AppendFrame(nil, wire.FramePing, &wire.Ping{})))
	got := b.flood(middle, left, victim)
	// Proving its own address in between earns it no second advance.
	middle.Receive(b.now, left.addr, left.seal(middle, wire.AppendFrame(nil, wire.FramePing, &wire.Ping{})))
	b.deliver()
	if own := b.flood(middle, left, left.addr); own < 2*peers.Advance {
		t.Errorf("its own address gets only %d bytes", own)
	}
	middle.table.Peers[left.table.Key].Addr = victim // as from a locator or a punch
	if got += b.flood(middle, left, victim); got < peers.Advance/2 || got > peers.Advance*101/100 {
		t.Errorf("%d bytes went to an address that has never answered", got)
	}
}

func TestAPeerThatHasTrulyMovedLosesNothing(t *testing.T) {
	b, left, middle, _ := newBench(t, true)
	left.addr = netip.MustParseAddrPort("127.0.0.2:7400")
	middle.Receive(b.now, left.addr, left.seal(middle, wire.AppendFrame(nil, wire.FramePing, &wire.Ping{})))
	b.deliver()
	if got := b.flood(middle, left, left.addr); got < 3*peers.Advance {
		t.Errorf("it gets only %d bytes", got)
	}
}
