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
