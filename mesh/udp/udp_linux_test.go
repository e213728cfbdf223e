package udp

import (
	"net/netip"
	"testing"
	"time"
)

func TestAPacketThatWaitedKnowsWhenItArrived(t *testing.T) {
	const wait = 100 * time.Millisecond
	a, b := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	waited := make(chan time.Duration)
	go func() {
		_ = b.Read(func(_ netip.AddrPort, _ []byte, arrived time.Time) { waited <- time.Since(arrived) })
	}()
	// The kernel starts to stamp packets a moment after the first socket asks it to.
	for range 50 {
		for range 2 { // the reader is held up by the first
			if err := a.Write(b.LocalAddr(), []byte{1}); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(wait)
		if <-waited; <-waited >= wait/2 {
			return
		}
	}
	t.Fatal("packets seem to arrive when they are read")
}

func TestEveryFamilyKeepsItsAddress(t *testing.T) {
	for _, c := range []struct{ listen, to string }{{"127.0.0.1:0", "127.0.0.1"}, {":0", "127.0.0.1"}, {":0", "::ffff:127.0.0.1"}, {":0", "::1"}} {
		to := netip.MustParseAddr(c.to)
		if probe, err := Listen(netip.AddrPortFrom(to, 0).String()); err != nil {
			t.Skipf("this machine has no %v: %v", to, err)
		} else {
			probe.Close()
		}
		a, b, got := listen(t, c.listen), listen(t, c.listen), make(chan netip.AddrPort, 1)
		go b.Read(func(from netip.AddrPort, _ []byte, _ time.Time) { got <- from })
		if err := a.Write(netip.AddrPortFrom(to, b.LocalAddr().Port()), []byte{1}); err != nil {
			t.Fatal(c, err)
		}
		if from := <-got; from != netip.AddrPortFrom(to.Unmap(), a.LocalAddr().Port()) {
			t.Errorf("%v: packet from %v", c, from)
		}
	}
}
