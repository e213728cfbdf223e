package mesh_test

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	inHome     = "KEYROUTE_TEST_IN_HOME"
	routerAddr = "192.168.77.1"
)

// atHome runs the calling test again in a network namespace of its own, which leads nowhere and in
// which the router's address is a local one. It reports whether this is that second run.
func atHome(t *testing.T) bool {
	t.Helper()
	if os.Getenv(inHome) == "" {
		t.Parallel()
		if os.Geteuid() != 0 {
			t.Skip("a network namespace needs root")
		}
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env, cmd.SysProcAttr = append(os.Environ(), inHome+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return false
	}
	if interfaces, _ := net.Interfaces(); slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 }) {
		t.Fatalf("%s is set outside a fresh namespace", inHome)
	}
	lan := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "lan"}, PeerName: "wall"}
	addr, _ := netlink.ParseAddr(routerAddr + "/24")
	must(t, netlink.LinkAdd(lan))
	must(t, netlink.AddrAdd(lan, addr))
	for _, name := range []string{"lo", "wall", "lan"} {
		must(t, netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: name}}))
	}
	must(t, netlink.RouteAdd(&netlink.Route{LinkIndex: lan.Index, Gw: addr.IP}))
	return true
}

func TestNodesFindEachOtherOnTheLAN(t *testing.T) {
	if !atHome(t) {
		return
	}
	a := listen(t, mesh.Config{Secret: identity.Generate(), Listen: ":0", LANDiscovery: true})
	b := listen(t, mesh.Config{Secret: identity.Generate(), Listen: ":0", LANDiscovery: true})
	if pong, err := a.Ping(patient(t), b.Self()); err != nil || pong.Via != mesh.LAN {
		t.Fatalf("%+v, %v", pong, err)
	}
}

// Privacy extensions leave a laptop with old addresses beside the one that it sends from.
func TestTicketNamesTheIPv6AddressInUse(t *testing.T) {
	if !atHome(t) {
		return
	}
	lan, err := netlink.LinkByName("lan")
	must(t, err)
	const current = "2001:db8::3/64"
	for _, text := range []string{"172.17.0.1/16", "172.18.0.1/16", "2001:db8::1/64", "2001:db8::2/64", current, "2001:db8::4/64", "2001:db8::5/64"} {
		addr, _ := netlink.ParseAddr(text)
		if addr.ValidLft, addr.Flags = 1000, syscall.IFA_F_NODAD; text == current {
			addr.PreferedLft = 1000
		}
		must(t, netlink.AddrAdd(lan, addr))
	}
	must(t, netlink.RouteAdd(&netlink.Route{LinkIndex: lan.Attrs().Index, Gw: net.ParseIP("2001:db8::ff")}))
	endpoints := listen(t, mesh.Config{Secret: identity.Generate(), Listen: ":0"}).Ticket().Endpoints
	if len(endpoints) < 2 || !endpoints[0].Addr().Is4() || endpoints[1].Addr().String()+"/64" != current {
		t.Error(endpoints)
	}
}

func TestANodeFollowsItsLaptopToAnotherNetwork(t *testing.T) {
	if !atHome(t) {
		return
	}
	node := listen(t, mesh.Config{Secret: identity.Generate(), Listen: ":0"})
	time.Sleep(time.Second) // it has looked at its interfaces by now
	lan, err := netlink.LinkByName("lan")
	must(t, err)
	old, _ := netlink.ParseAddr(routerAddr + "/24")
	moved, _ := netlink.ParseAddr("10.7.7.7/24")
	must(t, netlink.AddrDel(lan, old))
	must(t, netlink.AddrAdd(lan, moved))
	ctx, want := patient(t), []netip.AddrPort{netip.AddrPortFrom(netip.MustParseAddr("10.7.7.7"), node.Stats().Local.Port())}
	for !slices.Equal(node.Ticket().Endpoints, want) {
		if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("the ticket still names %v", node.Ticket().Endpoints)
		}
	}
	visitor := listen(t, mesh.Config{Secret: identity.Generate(), Listen: ":0", Peers: []string{want[0].String()}})
	_, err = visitor.Ping(ctx, node.Self())
	must(t, err)
}
