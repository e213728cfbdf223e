package router

import (
	"net/netip"
	"testing"

	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/mesh/internal/courier"
	"keyroute.example/keyroute/mesh/wire"
)

func TestAPeerCannotTurnItsTrafficOnAnAddressThatItDoesNotOwn(t *testing.T) {
	if knownbug.Open(t, "mesh-unproved-address", `bytes went to an address that has never answered`) {
		return
	}
	b, left, middle, _ := newBench(t, true)
	victim := netip.MustParseAddrPort("127.0.0.1:9")
	forged := left.seal(middle, wire.AppendFrame(nil, wire.FramePing, &wire.Ping{}))
	middle.Receive(b.now, victim, forged)
	for range 20 {
		middle.Send(b.now, left.table.Key, SendOptions{}, make([]byte, 300))
	}
	earned := 0
	for _, s := range b.wire {
		if s.to == victim {
			earned += len(s.packet)
		}
	}
	if earned > courier.Amplification*len(forged) {
		t.Errorf("%d bytes went to an address that has never answered", earned)
	}
}
