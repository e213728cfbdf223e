package mesh_test

import (
	"net"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"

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

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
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
