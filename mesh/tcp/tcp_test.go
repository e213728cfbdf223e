package tcp

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"
)

type arrival struct {
	from   netip.AddrPort
	packet []byte
}

func streams(t *testing.T) (*Streams, chan arrival) {
	arrivals := make(chan arrival, 1024)
	return New(t.Context(), func(from netip.AddrPort, packet []byte, _ time.Time) {
		arrivals <- arrival{from, bytes.Clone(packet)}
	}), arrivals
}

func server(t *testing.T) (*Streams, chan arrival, netip.AddrPort) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ss, arrivals := streams(t)
	go ss.Serve(listener)
	return ss, arrivals, netip.MustParseAddrPort(listener.Addr().String())
}

// greeted connects from an address, and returns once the server has taken the stream.
func greeted(t *testing.T, from string, to netip.AddrPort) net.Conn {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", to.String())
	if err != nil {
		t.Skipf("this system has no %s: %v", from, err)
	}
	t.Cleanup(func() { conn.Close() })
	if err := greet(t.Context(), conn); err != nil {
		t.Fatal(err)
	}
	return conn
}

func isClosed(conn net.Conn) bool {
	conn.SetReadDeadline(time.Now().Add(idleLife / 2))
	_, err := io.Copy(io.Discard, conn)
	timeout, _ := err.(net.Error) //nolint:errorlint // it is not wrapped
	return timeout == nil || !timeout.Timeout()
}

func TestPacketsKeepTheirBoundsAndEndpointsBothWays(t *testing.T) {
	host, atHost, address := server(t)
	device, atDevice := streams(t)
	packets := [][]byte{{1}, bytes.Repeat([]byte{2}, 1400), {3, 3}}
	device.Dial(address)
	device.Write(address, packets...) // before it is open
	for _, want := range packets {
		got := <-atHost
		if !host.Write(got.from, got.packet) {
			t.Fatal("the host has no stream to answer by")
		}
		if back := <-atDevice; back.from != address || !bytes.Equal(back.packet, want) {
			t.Fatalf("sent %v, and got %v", want, back)
		}
	}
	if device.HangUp(); device.Write(address, packets...) || len(device.Dialled()) > 0 {
		t.Error("a stream has outlived HangUp")
	}
}

func TestAFloodFromOneAddressPushesOutOnlyItsOwn(t *testing.T) {
	_, arrivals, address := server(t)
	member, first := greeted(t, "127.0.0.1", address), greeted(t, "127.0.0.2", address)
	for range maxAccepted {
		greeted(t, "127.0.0.2", address)
	}
	if !isClosed(first) {
		t.Error("the streams have no bound")
	}
	member.Write([]byte{0, 1, 7})
	select {
	case <-arrivals:
	case <-time.After(idleLife):
		t.Error("the member's stream was pushed out")
	}
}

func TestAStreamEndsOnALongPacketOrWhenUDPHasItsEndpoint(t *testing.T) {
	host, _, address := server(t)
	long, displaced := greeted(t, "127.0.0.1", address), greeted(t, "127.0.0.1", address)
	long.Write([]byte{0xff, 0xff})
	host.Yield(netip.MustParseAddrPort(displaced.LocalAddr().String()))
	if !isClosed(long) || !isClosed(displaced) {
		t.Error("a stream is still open")
	}
}

func TestAStreamThatIsNotReadHoldsLittle(t *testing.T) {
	var s stream
	for range 1000 {
		s.queue([][]byte{make([]byte, 1400)})
	}
	if len(s.queued) > maxQueued+2 || len(s.queued)%1402 != 0 {
		t.Errorf("%d bytes wait", len(s.queued))
	}
}
