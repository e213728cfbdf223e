package router

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/wire"
)

// A node has one neighbour over sound IPv4, and one over IPv6 whose path silently drops large packets from some time on.
func TestANarrowIPv6PathCarriesBulkData(t *testing.T) {
	b := &bench{now: time.Hour}
	for i, addr := range []string{"198.18.0.1:7400", "198.18.0.2:7400", "[2001:db8::3]:7400"} {
		n := &benchNode{bench: b, addr: netip.MustParseAddrPort(addr)}
		var err error
		if n.Router, err = New(b.now, Config{Secret: identity.FromSeed([32]byte{byte(i)}), Seed: [32]byte{byte(i)}}, n); err != nil {
			t.Fatal(err)
		}
		if b.nodes = append(b.nodes, n); i > 0 {
			b.nodes[0].AddContacts(true, n.addr)
		}
	}
	b.run(12 * time.Second)
	from, to := b.nodes[0], b.nodes[2]
	send := func(count, width int) (arrived, whole int) {
		to.got = nil
		for range count {
			if err := from.Send(b.now, to.table.Key, SendOptions{Class: pace.Live}, make([]byte, MaxBulkPayload)); err != nil {
				t.Fatal(err)
			}
			b.wire = slices.DeleteFunc(b.wire, func(s sent) bool { return s.to == to.addr && len(s.packet) > width })
			if slices.ContainsFunc(b.wire, func(s sent) bool { return len(s.packet) > MaxBulkPayload && len(s.packet) < wire.MaxPacket }) {
				whole++
			}
			b.run(time.Second)
		}
		return len(to.got), whole
	}
	if arrived, _ := send(20, 1352); arrived != 20 {
		t.Errorf("%d of 20 crossed a narrow path", arrived)
	}
	if arrived, whole := send(40, wire.MaxPacket); arrived != 40 || whole < 34 {
		t.Errorf("%d of 40 crossed a wide path, %d in one piece", arrived, whole)
	}
	if arrived, _ := send(40, 1352); arrived < 25 {
		t.Errorf("%d of 40 crossed a path that has narrowed", arrived)
	}
}
