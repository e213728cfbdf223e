package portmap

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"
)

// A router answers a search within two seconds. It is asked searchCopies times, as multicast is often lost.
const searchWait, searchCopies = 2500 * time.Millisecond, 3

var ssdpGroup = netip.MustParseAddrPort("239.255.255.250:1900")

// locate asks a group where the router's description is. Anyone on the LAN can answer, and only the router is believed.
// goupnp's own search does not say who has answered.
func locate(ctx context.Context, router string, group netip.AddrPort) (*url.URL, error) {
	local, err := addressTowards(router)
	if err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(local)})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, searchWait)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	search := fmt.Appendf(nil, "M-SEARCH * HTTP/1.1\r\nHOST: %s\r\nMAN: \"ssdp:discover\"\r\nMX: 2\r\nST: %s\r\n\r\n",
		group, upnpRouter)
	for range searchCopies {
		if _, err := conn.WriteToUDPAddrPort(search, group); err != nil {
			return nil, err
		}
	}
	for packet := make([]byte, 2048); ; {
		size, from, err := conn.ReadFromUDPAddrPort(packet)
		if err != nil {
			return nil, errors.New("no router answers")
		}
		if from.Addr().String() != router {
			continue
		}
		if answer, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(packet[:size])), nil); err == nil {
			_ = answer.Body.Close()
			return answer.Location()
		}
	}
}
