package claim

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"time"
)

const (
	// Port is where an unclaimed laptop listens, by UDP. Calls are broadcast, so it hears them on any network that it
	// joins later.
	Port = 7398
	// Wi-Fi sends a broadcast once, with no acknowledgement, so a call is repeated.
	repeatGap = 250 * time.Millisecond
	maxPacket = 4096
)

// ErrNoAnswer ends a call that no laptop has answered. One with another code stays silent.
var ErrNoAnswer = errors.New("no laptop has answered")

// HomeNetworks returns the broadcast address of each IPv4 network that this computer is on.
func HomeNetworks() (targets []netip.AddrPort, _ error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	for _, i := range interfaces {
		if i.Flags&net.FlagUp == 0 || i.Flags&net.FlagBroadcast == 0 {
			continue
		}
		addresses, _ := i.Addrs() // an interface that has just gone has none
		for _, address := range addresses {
			if network, err := netip.ParsePrefix(address.String()); err == nil && network.Addr().Is4() {
				targets = append(targets, netip.AddrPortFrom(lastAddress(network), Port))
			}
		}
	}
	return targets, nil
}

func lastAddress(network netip.Prefix) netip.Addr {
	address := network.Addr().As4()
	for i, mask := range net.CIDRMask(network.Bits(), 8*len(address)) {
		address[i] |= ^mask
	}
	return netip.AddrFrom4(address)
}

// Call sends a body to the targets until the laptop that has the key answers, or ctx ends.
func (k Key) Call(ctx context.Context, targets []netip.AddrPort, body []byte) ([]byte, error) {
	conn, err := net.ListenUDP("udp4", nil)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	call := k.seal(body, nil)
	for ctx.Err() == nil {
		for _, target := range targets {
			_, _ = conn.WriteToUDPAddrPort(call, target) // the laptop may be on another of the networks
		}
		answer, err := k.await(conn, call)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return answer, err
		}
	}
	return nil, ErrNoAnswer
}

func (k Key) await(conn *net.UDPConn, call []byte) ([]byte, error) {
	if err := conn.SetReadDeadline(time.Now().Add(repeatGap)); err != nil {
		return nil, err
	}
	for packet := make([]byte, maxPacket); ; {
		size, err := conn.Read(packet)
		if err != nil {
			return nil, err
		}
		if answer, ok := k.open(packet[:size], call); ok {
			return answer, nil
		}
	}
}

// Serve answers the calls that were sealed with the key, one at a time, until ctx ends. A call may come more than once.
func (k Key) Serve(ctx context.Context, conn net.PacketConn, answer func(body []byte) []byte) error {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for packet := make([]byte, maxPacket); ; {
		size, from, err := conn.ReadFrom(packet)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil && size < maxPacket { // Windows gives an error with a packet that is too long
			return err
		}
		call := packet[:size]
		if body, ok := k.open(call, nil); ok {
			_, _ = conn.WriteTo(k.seal(answer(body), call), from) // the call is repeated if this is lost
		}
	}
}
