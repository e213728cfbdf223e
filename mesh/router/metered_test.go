package router

import (
	"net/netip"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

// forwardedBy has two nodes that cannot reach each other exchange 40 datagrams, and counts those that the metered ones between them pass on.
func forwardedBy(t *testing.T, seed byte, metered ...bool) (count uint64) {
	b := &bench{now: time.Hour}
	for i, metered := range append([]bool{false, false}, metered...) {
		n := &benchNode{bench: b, addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(i), 1}), 7400)}
		var err error
		if n.Router, err = New(b.now, Config{Secret: identity.FromSeed([32]byte{byte(i), seed}), Seed: [32]byte{byte(i), seed}, Metered: metered}, n); err != nil {
			t.Fatal(err)
		}
		for _, earlier := range b.nodes {
			n.AddContacts(true, earlier.addr)
		}
		b.nodes = append(b.nodes, n)
	}
	left, right := b.nodes[0], b.nodes[1]
	left.cut, right.cut = right.addr, left.addr
	b.run(30 * time.Second)
	for range 20 {
		left.Send(b.now, right.table.Key, SendOptions{}, []byte("there"))
		right.Send(b.now, left.table.Key, SendOptions{}, []byte("back"))
		b.run(time.Second)
	}
	if len(left.got)+len(right.got) != 40 {
		t.Errorf("%d and %d of 20 arrived", len(left.got), len(right.got))
	}
	for _, n := range b.nodes {
		if n.table.Config.Metered {
			count += n.table.Counters.Forwarded
		}
	}
	return count
}

func TestAMeteredHostIsTheLastResortOfARoute(t *testing.T) {
	for seed := range byte(8) {
		if count := forwardedBy(t, seed, true, false); count > 0 {
			t.Errorf("beside another way, it passed on %d packets", count)
		}
	}
	if count := forwardedBy(t, 0, true); count < 40 {
		t.Errorf("as the only way, it passed on %d packets", count)
	}
}

// Each has greeted the other in vain, and so takes it for asleep. Then both call at once.
func TestTwoNodesThatSeekEachOtherMeet(t *testing.T) { forwardedBy(t, 0, false) }
