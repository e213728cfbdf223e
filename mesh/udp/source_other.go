//go:build !linux && !windows

package udp

import (
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// askForSources reports whether either family's option could be set. A socket that serves both may use either.
func askForSources(conn *net.UDPConn) bool {
	v4 := ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
	v6 := ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true)
	return v4 == nil || v6 == nil
}

// parseSource is zero unless the control messages say at which address a packet arrived.
func parseSource(control []byte) (local netip.Addr) {
	var v4 ipv4.ControlMessage
	var v6 ipv6.ControlMessage
	if v4.Parse(control) == nil && v4.Dst != nil {
		local, _ = netip.AddrFromSlice(v4.Dst)
	} else if v6.Parse(control) == nil {
		local, _ = netip.AddrFromSlice(v6.Dst)
	}
	return local
}

// sourceMessage makes a packet leave from an IPv4 address.
func sourceMessage(local netip.Addr) []byte {
	return (&ipv4.ControlMessage{Src: local.AsSlice()}).Marshal()
}
