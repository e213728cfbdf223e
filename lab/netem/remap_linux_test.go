package netem

import (
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/need"
)

// linuxRouter masquerades, and does not filter its own input.
const linuxRouter = `
ip link add lan type veth peer name eth0 netns %[1]s
ip addr add 192.168.1.1/24 dev lan
ip link set lan up
nsenter --net=%[1]s sh -ec 'ip addr add 192.168.1.10/24 dev eth0; ip link set eth0 up; ip route add default via 192.168.1.1'
echo 1 >/proc/sys/net/ipv4/ip_forward
nft 'table ip home { chain leaving { type nat hook postrouting priority srcnat; oifname eth0 masquerade; }; }'`

func TestTheRemappingKindIsTheKernels(t *testing.T) {
	need.Programs(t, "nft", "ip", "nsenter")
	n := start(t, Config{Homes: []Home{testHome(Remapping), testHome(None), testHome(None)}})
	router := n.Namespace(ID{1, 0})
	inside, err := NewNamespace()
	if err != nil {
		t.Fatal(err)
	}
	defer inside.Close()
	if err := router.Do(exec.Command("sh", "-ec", fmt.Sprintf(linuxRouter, inside.Path())).Run); err != nil {
		t.Fatal(err)
	}
	socket := func(ns *Namespace) (conn *net.UDPConn) {
		if err := ns.Do(func() (err error) { conn, err = net.ListenUDP("udp4", nil); return err }); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	// within returns the source that a packet arrives with, or nothing if it does not.
	within := func(wait time.Duration, from, to *net.UDPConn, at netip.AddrPort) netip.AddrPort {
		from.WriteToUDPAddrPort([]byte{1}, at)
		to.SetReadDeadline(time.Now().Add(wait))
		_, source, _ := to.ReadFromUDPAddrPort(make([]byte, 8))
		return source
	}
	// A packet that is due is waited for, however busy the machine: this is no test of speed.
	send := func(from, to *net.UDPConn, at netip.AddrPort) netip.AddrPort {
		return within(20*time.Second, from, to, at)
	}
	dropped := func(from, to *net.UDPConn, at netip.AddrPort) bool {
		return !within(500*time.Millisecond, from, to, at).IsValid()
	}
	for name, ns := range map[string]*Namespace{"emulated": n.Namespace(ID{0, 0}), "kernel": inside} {
		device := socket(ns)
		var peers [2]*net.UDPConn
		for i := range peers {
			peers[i] = socket(n.Namespace(ID{2, 0}))
		}
		seenBy := func(peer *net.UDPConn) netip.AddrPort {
			return send(device, peer, netip.AddrPortFrom(toAddr(publicIP(2, 0)), peer.LocalAddr().(*net.UDPAddr).AddrPort().Port()))
		}
		usual := seenBy(peers[0])
		keptOut := dropped(peers[1], device, usual)
		moved := seenBy(peers[1])
		for what, holds := range map[string]bool{
			"an unasked packet is not let in":           usual.IsValid() && keptOut,
			"its sender then sees another port":         moved.Addr() == usual.Addr() && moved != usual,
			"and goes on seeing that":                   seenBy(peers[1]) == moved,
			"it gets in by that port":                   send(peers[1], device, moved).IsValid(),
			"but not by the usual one":                  dropped(peers[1], device, usual),
			"a peer that was asked first is unaffected": seenBy(peers[0]) == usual && send(peers[0], device, usual).IsValid(),
		} {
			if !holds {
				t.Errorf("%s: not so that %s", name, what)
			}
		}
	}
}
