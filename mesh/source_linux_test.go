package mesh_test

import (
	"net/netip"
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
