package netem

import (
	"testing"
	"time"
)

// probe6 sends one IPv6 packet, and reports whether it arrived unchanged.
func (b *bench) probe6(from, to ID, port uint16) bool {
	frame := make([]byte, vnetLen+ip6Len+udpLen+1)
	ip := frame[vnetLen:]
	ip[0], ip[6] = 0x60, protoUDP
	copy(ip[8:], Addr6(from).AsSlice())
	copy(ip[24:], Addr6(to).AsSlice())
	be.PutUint16(ip[ip6Len:], port)
	be.PutUint16(ip[ip6Len+2:], port)
	b.got = nil
	b.send(b.now, from, frame)
	b.wait(200 * ms)
	return len(b.got) == 1 && b.got[0].to == to && b.got[0].src == endpoint{aliasOf(from), port}
}

func TestIPv6Firewall(t *testing.T) {
	dual := testHome(Symmetric)
	dual.IPv6 = true
	b := newBench(dual, dual, testHome(Symmetric))
	ann, bob, sibling, without := ID{0, 1}, ID{1, 0}, ID{1, 1}, ID{2, 0}
	for _, step := range []struct {
		what     string
		pause    time.Duration
		from, to ID
		port     uint16
		arrives  bool
	}{
		{"unasked", 0, ann, bob, 7000, false},
		{"through the hole that made", 0, bob, ann, 7000, true},
		{"answering", 0, ann, bob, 7000, true},
		{"from another port", 0, bob, ann, 7001, false},
		{"from another address", 0, sibling, ann, 7000, false},
		{"inside a home", 0, sibling, bob, 7000, true},
		{"to a home without IPv6", 0, ann, without, 7000, false},
		{"from a home without IPv6", 0, without, ann, 7000, false},
		{"after the timeout", 31 * time.Second, bob, ann, 7000, false},
	} {
		if b.wait(step.pause); b.probe6(step.from, step.to, step.port) != step.arrives {
			t.Errorf("%s: want arrival %v", step.what, step.arrives)
		}
	}
}

func TestPortMapping(t *testing.T) {
	willing := testHome(Symmetric)
	willing.PortMapping = true
	b := newBench(willing, testHome(None), testHome(Symmetric))
	ask := func(from ID, seconds byte) (granted bool) {
		b.got = nil
		b.send(b.now, from, udpFrame(endpoint{b.cfg.localIP(from), 9}, mapperAddr, []byte{0, pmpMapUDP, 0, 0, 0x1b, 0x59, 0, 0, 0, 0, 0, seconds}, 0))
		return len(b.got) == 1 && len(b.got[0].payload) == 16 && b.got[0].payload[3] == 0
	}
	laptop := ID{0, 1}
	expect := func(when string, want bool) {
		t.Helper()
		if d, open := b.probe(ID{1, 0}, 53, public(0, b.homes[0].resets, 7001)); open != want || open && d.to != laptop {
			t.Errorf("%s: open %v, want %v", when, open, want)
		}
	}
	expect("at first", false)
	if !ask(laptop, 5) || ask(ID{0, 0}, 5) || ask(ID{2, 1}, 5) {
		t.Error("only the first to ask a willing router should get the port")
	}
	expect("on request", true)
	b.wait(5 * time.Second)
	expect("after the lease", false)
	ask(laptop, 100)
	ask(laptop, 0)
	expect("after removal", false)
	ask(laptop, 100)
	b.homes[0].resetNAT()
	expect("after a reset", false)
}
