package gateway

import (
	"net"
	"net/netip"
	"testing"
)

func TestTheEndpointOfEveryAddressIsOneThatTheCertificateCovers(t *testing.T) {
	for listening, want := range map[string]string{"[::]:7476": "127.0.0.1:7476", "0.0.0.0:7476": "127.0.0.1:7476", "[::1]:7476": "[::1]:7476"} {
		if got := Endpoint(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(listening)), true); got != "https://"+want {
			t.Errorf("listening on %s, clients are sent to %s", listening, got)
		}
	}
}
