package udp

import (
	"bytes"
	"net/netip"
	"testing"
	"time"
)

func listen(t testing.TB, addr string) *Conn {
	c, err := Listen(addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func TestBatchesKeepTheirBoundaries(t *testing.T) {
	for _, addr := range []string{"127.0.0.1:0", ":0"} {
		a, b := listen(t, addr), listen(t, addr)
		loopback := netip.MustParseAddr("127.0.0.1")
		var packets [][]byte
		for i, size := range []int{1400, 1400, 1400, 90, 1400, 7, 7, 1452, 1} {
			packets = append(packets, bytes.Repeat([]byte{byte(i)}, size))
		}
		for i := range 70 {
			packets = append(packets, bytes.Repeat([]byte{byte(i)}, 1000))
		}
		got, done := make(chan []byte, len(packets)), make(chan error)
		go func() {
			done <- b.Read(func(from netip.AddrPort, p []byte, _ time.Time) {
				if from != netip.AddrPortFrom(loopback, a.LocalAddr().Port()) {
					t.Errorf("packet from %v", from)
				}
				got <- bytes.Clone(p)
			})
		}()
		if err := a.Write(netip.AddrPortFrom(loopback, b.LocalAddr().Port()), packets...); err != nil {
			t.Fatal(err)
		}
		for i, want := range packets {
			select {
			case p := <-got:
				if !bytes.Equal(p, want) {
					t.Fatalf("packet %d has %d bytes, want %d", i, len(p), len(want))
				}
			case <-time.After(20 * time.Second):
				t.Fatalf("packet %d never came", i)
			}
		}
		_ = b.Close()
		if err := <-done; err != nil {
			t.Fatalf("Read after Close: %v", err)
		}
	}
}
