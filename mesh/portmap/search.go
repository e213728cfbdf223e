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

// mostDescriptions bounds the work that a hostile router can cause.
const mostDescriptions = 8

var ssdpGroup = netip.MustParseAddrPort("239.255.255.250:1900")

// locate asks a group where the router's descriptions are, and passes each to try, until that succeeds. A router can have
// several, of which only one has the line. Anyone on the LAN can answer, and only the router is believed.
// goupnp's own search does not say who has answered.
func locate(ctx context.Context, router string, group netip.AddrPort, try func(*url.URL) error) error {
	local, err := addressTowards(router)
	if err != nil {
		return err
	}
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(local)})
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	search := fmt.Appendf(nil, "M-SEARCH * HTTP/1.1\r\nHOST: %s\r\nMAN: \"ssdp:discover\"\r\nMX: 2\r\nST: %s\r\n\r\n",
		group, upnpRouter)
	for range searchCopies {
		if _, err := conn.WriteToUDPAddrPort(search, group); err != nil {
			return err
		}
	}
	failure, tried := errors.New("no router answers"), map[string]bool{}
	for deadline := time.Now().Add(searchWait); len(tried) < mostDescriptions; {
		_ = conn.SetReadDeadline(deadline) // the read fails too
		at, err := nextAnswer(conn, router)
		if err != nil {
			break
		}
		if tried[at.String()] {
			continue
		}
		began := time.Now()
		if failure = try(at); failure == nil {
			break
		}
		tried[at.String()] = true
		deadline = deadline.Add(time.Since(began)) // other answers have waited meanwhile
	}
	return failure
}

// nextAnswer waits for the router to say where a description is.
func nextAnswer(conn *net.UDPConn, router string) (*url.URL, error) {
	for packet := make([]byte, 2048); ; {
		size, from, err := conn.ReadFromUDPAddrPort(packet)
		if err != nil {
			return nil, err
		}
		if from.Addr().String() != router {
			continue
		}
		answer, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(packet[:size])), nil)
		if err != nil {
			continue
		}
		_ = answer.Body.Close()
		if at, err := answer.Location(); err == nil {
			return at, nil
		}
	}
}
