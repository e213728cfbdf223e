package mesh_test

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"keyroute.example/keyroute/mesh/udp"
)

// A laptop has two addresses, and the router forwards to the one that the kernel would not send from.
func TestAnAnswerLeavesFromTheAddressThatWasAsked(t *testing.T) {
	if !atHome(t) {
		return
	}
	lan, err := netlink.LinkByName("lan")
	must(t, err)
	for _, c := range []struct{ peer, asked string }{{"192.168.77.2/24", "192.168.77.3/24"}, {"2001:db8::2/64", "2001:db8::3/64"}} {
		var addr *netlink.Addr
		for _, text := range []string{c.peer, c.asked} {
			addr, _ = netlink.ParseAddr(text)
			addr.Flags = syscall.IFA_F_NODAD
			must(t, netlink.AddrAdd(lan, addr))
		}
		open := func(at string) (*udp.Conn, chan netip.AddrPort) {
			conn, err := udp.Listen(at)
			must(t, err)
			t.Cleanup(func() { conn.Close() })
			heard := make(chan netip.AddrPort, 1000)
			go conn.Read(func(from netip.AddrPort, _ []byte, _ time.Time) { heard <- from })
			return conn, heard
		}
		laptop, questions := open(":0")
		peer, answers := open(netip.AddrPortFrom(netip.MustParsePrefix(c.peer).Addr(), 0).String())
		asked, ctx := netip.AddrPortFrom(netip.MustParsePrefix(c.asked).Addr(), laptop.LocalAddr().Port()), patient(t)
		for ; len(questions) == 0 && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) { // a new address takes a moment to work
			_ = peer.Write(asked, []byte{1})
		}
		answer := func(packets ...[]byte) (from netip.AddrPort) {
			must(t, laptop.Write(peer.LocalAddr(), packets...))
			for range packets {
				select {
				case from = <-answers:
				case <-ctx.Done():
					t.Fatal("no answer from", asked)
				}
			}
			return from
		}
		if one, train := answer([]byte{1}), answer([]byte{1}, []byte{2}); one != asked || train != asked {
			t.Errorf("asked at %v, it answers from %v and %v", asked, one, train)
		}
		must(t, netlink.AddrDel(lan, addr))
		answer([]byte{1})
	}
}

// Packets arrive by a second card, and the default route leaves by another. The peer is beyond that route.
func TestAnAnswerFollowsTheDefaultRoute(t *testing.T) {
	if !atHome(t) {
		return
	}
	card := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "card"}, PeerName: "air"}
	must(t, netlink.LinkAdd(card))
	must(t, netlink.RouteDel(&netlink.Route{Gw: net.ParseIP(routerAddr)}))
	links := map[string]netlink.Link{}
	for _, name := range []string{"card", "air", "lan", "wall"} {
		link, err := netlink.LinkByName(name)
		must(t, err)
		must(t, netlink.LinkSetUp(link))
		links[name] = link
	}
	for _, name := range []string{"all", "card"} {
		must(t, os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/rp_filter", []byte("0"), 0o600))
	}
	lan, gateway, peer := links["lan"].Attrs().Index, net.ParseIP("192.168.77.254"), netip.MustParseAddr("198.18.0.1")
	must(t, netlink.NeighAdd(&netlink.Neigh{LinkIndex: lan, State: netlink.NUD_PERMANENT, IP: gateway, HardwareAddr: links["wall"].Attrs().HardwareAddr}))
	must(t, netlink.RouteAdd(&netlink.Route{LinkIndex: lan, Gw: gateway}))
	laptop, err := udp.Listen(":0")
	must(t, err)
	defer laptop.Close()
	go laptop.Read(func(from netip.AddrPort, _ []byte, _ time.Time) { _ = laptop.Write(from, []byte{1}) })
	ipv4 := binary.NativeEndian.Uint16([]byte{8, 0})
	wire, err := syscall.Socket(syscall.AF_PACKET, syscall.SOCK_DGRAM|syscall.SOCK_NONBLOCK, int(ipv4))
	must(t, err)
	defer syscall.Close(wire)
	must(t, syscall.Bind(wire, &syscall.SockaddrLinklayer{Protocol: ipv4, Ifindex: links["wall"].Attrs().Index}))

	// The second address is on the LAN, and the third on a network that the default route would not carry.
	for asked, want := range map[string]string{"192.168.77.3/24": "192.168.77.3", "10.9.9.9/24": routerAddr} {
		addr, _ := netlink.ParseAddr(asked)
		must(t, netlink.AddrAdd(card, addr))
		peer = peer.Next()
		question := datagram(peer, netip.AddrPortFrom(netip.MustParsePrefix(asked).Addr(), laptop.LocalAddr().Port()))
		to := &syscall.SockaddrLinklayer{Protocol: ipv4, Ifindex: links["air"].Attrs().Index, Halen: 6}
		copy(to.Addr[:], links["card"].Attrs().HardwareAddr)
		answer := make([]byte, 100)
		for ctx := patient(t); netip.AddrFrom4([4]byte(answer[16:])) != peer; time.Sleep(10 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("asked at %s, it sends nothing by the default route", asked)
			} else if _, err := syscall.Read(wire, answer); err != nil {
				_ = syscall.Sendto(wire, question, 0, to) // a new link takes a moment to work
			}
		}
		if from := netip.AddrFrom4([4]byte(answer[12:])); from.String() != want {
			t.Errorf("asked at %s, it answers from %v", asked, from)
		}
	}
}

// datagram is an IPv4 packet with one byte of UDP.
func datagram(from netip.Addr, to netip.AddrPort) []byte {
	p := slices.Concat([]byte{0x45, 0, 0, 29, 0, 0, 0, 0, 64, syscall.IPPROTO_UDP, 0, 0}, from.AsSlice(), to.Addr().AsSlice())
	var sum uint32
	for word := range slices.Chunk(p, 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	binary.BigEndian.PutUint16(p[10:], ^uint16(sum%0xffff))
	return append(binary.BigEndian.AppendUint16(append(p, 0, 9), to.Port()), 0, 9, 0, 0, 1)
}
