package meshsim

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/trust"
	"keyroute.example/keyroute/mesh/wire"
)

func TestNoSecondOutageWhenAllRootsTimeOutTogether(t *testing.T) {
	w := settled(t, Options{Seed: 1, Nodes: 200, NoRoster: true})
	fault := w.lidsClose(0)
	p := w.NewProbes()
	p.AddPairs(300, fault.Spared, fault.Spared)
	w.Run(3 * time.Second)
	fault.Begin()
	start := w.Now()
	w.Run(24 * time.Second)
	p.Stop()
	for at := 5 * time.Second; at < 24*time.Second; at += time.Second {
		wantDelivered(t, "at "+at.String(), p.Score(start+at, start+at+time.Second, nil), 0.995)
	}
}

func TestOneLateCheckIsSoonForgotten(t *testing.T) {
	w := settled(t, Options{Seed: 2, Nodes: 80, Degree: 4})
	p := w.NewProbes()
	p.AddPairs(60, w.Hosts, w.Hosts)
	hops := func() float64 {
		start := w.Now()
		w.Run(6 * time.Second)
		return p.Score(start, w.Now()-time.Second, nil).MeanHops
	}
	hops()
	before := hops()
	for _, f := range p.flows {
		f.from.Router.Suspect(w.Now(), f.to.Key)
	}
	during := hops()
	w.Run(15 * time.Second)
	if after := hops(); during < before+0.2 || after > before+0.05 {
		t.Errorf("routes had %.2f hops, %.2f after a late answer, and %.2f twenty seconds later", before, during, after)
	}
}

func TestAStrangerGetsInWhenEverySlotIsHeldByAnotherAddress(t *testing.T) {
	w := settled(t, Options{Seed: 3, Nodes: 1, Gateways: 1})
	stranger := func() *Node {
		n := w.NewNode(w.AddHome(nat.PortRestricted))
		n.Start(w.Hosts[0].Public())
		return n
	}
	for range 60 {
		stranger()
		w.Run(100 * time.Millisecond)
	}
	w.Run(8 * time.Second)
	newcomer := stranger()
	w.Run(3 * time.Second)
	for second := range 7 {
		if w.Run(time.Second); len(newcomer.Router.Neighbours()) == 0 {
			t.Fatalf("no link after %d s", 4+second)
		}
	}
}

// addMember adds a member's device to a home.
func (w *World) addMember(home *Home, change func(*router.Config)) *Node {
	n := w.NewNode(home)
	w.Roster.Admit(n.Key, trust.Standing{Admitted: true})
	cfg := w.RouterConfig(n.Secret, n.Trust)
	change(&cfg)
	n.StartWith(cfg, w.KnownPeers()...)
	return n
}

func TestRelaysKeepOffHostLinesAndMeteredOnes(t *testing.T) {
	w := settled(t, Options{Seed: 4, Nodes: 40, Gateways: 60, NAT: true, Punch: true})
	open := w.Hosts[slices.IndexFunc(w.Hosts, func(n *Node) bool { return n.Home.NAT == nat.Open })].Home
	resident := w.addMember(open, func(*router.Config) {})
	metered := w.addMember(w.AddHome(nat.Open), func(c *router.Config) { c.Metered = true })
	w.Run(90 * time.Second)
	if inHome := slices.DeleteFunc(w.neighbours(resident), func(n *Node) bool { return n.Home != open }); len(inHome) != len(open.Devices)-1 {
		t.Errorf("a resident is linked to %d of its home's %d laptops", len(inHome), len(open.Devices)-1)
	}
	forming := map[*Node]uint64{}
	for _, n := range w.Nodes() {
		forming[n] = n.Router.Status().RelayedBytes
	}
	w.pulls(60*time.Second, 30*time.Second)
	var all, onHostLines uint64
	for _, n := range append(w.Nodes(), resident) {
		relayed := n.Router.Status().RelayedBytes - forming[n]
		if all += relayed; slices.Contains(w.hostHomes(), n.Home) {
			onHostLines += relayed
		}
	}
	if spared := metered.Router.Status().RelayedBytes; all == 0 || onHostLines > all/20 || spared > 0 {
		t.Errorf("of %d bytes, hosts' lines relayed %d, and a metered one %d", all, onHostLines, spared)
	}
}

func TestTrafficAtRest(t *testing.T) {
	w := settled(t, Options{Seed: 5, Nodes: 60, Gateways: 120, NAT: true, Punch: true})
	w.Run(2 * time.Minute)
	sent := map[*Device]float64{}
	w.Tap = func(from *Device, to netip.AddrPort, _ pace.Class, packet []byte) {
		if !nat.Private(to) {
			sent[from] += float64(len(packet) + ipOverhead)
		}
	}
	w.Run(time.Minute)
	rate := func(nodes []*Node) (mean float64) {
		for _, n := range nodes {
			mean += sent[n.Device] / 60 / float64(len(nodes))
		}
		return mean
	}
	if hosts, members := rate(w.Hosts), rate(w.Gateways); hosts > 1400 || members > 200 {
		t.Errorf("a host sends %.0f bytes a second, and a member's device %.0f", hosts, members)
	}
}

// A host answers an admitted peer's first handshake at any length. Someone who has recorded that handshake must not be
// able to aim the answer elsewhere, or have it again and again.
func TestAReplayedFirstCallEarnsNoBulkDataForOthers(t *testing.T) {
	w := settled(t, Options{Seed: 6, Nodes: 30, Gateways: 10, Punch: true})
	caller := w.Gateways[0]
	var opened []bool
	var host *Node
	var init []byte
	for _, host = range w.Hosts {
		if kind, _, _ := caller.Router.Path(w.Now(), host.Key); kind == link.None {
			break
		}
	}
	host.OnDatagram = func(d router.Datagram) { opened = append(opened, d.Opened) }
	w.Tap = func(from *Device, to netip.AddrPort, _ pace.Class, packet []byte) {
		if from == caller.Device && to == host.Public() && wire.PacketType(packet[0]) == wire.PacketInit {
			init = bytes.Clone(packet)
		}
	}
	caller.Send(host, router.SendOptions{Early: true}, []byte("pull"))
	w.Run(time.Second)
	caller.Freeze()
	replay := func(from netip.AddrPort) {
		host.Router.Receive(w.Now(), from, bytes.Clone(init))
		w.Run(70 * time.Second) // until the host no longer knows it by sight
	}
	w.Run(70 * time.Second)
	replay(caller.Public())
	host.Start() // it forgets the session
	w.Run(5 * time.Second)
	replay(w.AddDevice(w.AddHome(nat.Open)).Public())
	replay(caller.Public())
	replay(caller.Public())
	if want := []bool{true, false, false, true, false}; !slices.Equal(opened, want) {
		t.Errorf("opened at once: %v, want %v", opened, want)
	}
}

// A symmetric home would hold a port for each of its laptops and each member that they can reach directly.
func TestManyCallersKeepAHomeUnder256Ports(t *testing.T) {
	w := settled(t, Options{Seed: 7, Nodes: 30, NAT: true, Punch: true})
	for i := range 80 {
		w.Gateways = append(w.Gateways, w.addMember(w.AddHome(nat.Open+nat.Kind(i%2)), func(*router.Config) {}))
	}
	w.Run(20 * time.Second)
	w.Hosts = slices.DeleteFunc(w.Hosts, func(n *Node) bool { return n.Home.NAT != nat.Symmetric })
	most := 0
	for second := range 40 {
		w.After(time.Duration(second)*time.Second, func() {
			for _, n := range w.Hosts {
				most = max(most, n.Home.Ports(w.Now()))
			}
		})
	}
	if s := summarise(w.pulls(10*time.Second, 40*time.Second)); most > 256 || s.answered < 1 || s.direct < 0.3 || s.p99 > 5 {
		t.Errorf("a home held %d ports: %+v", most, s)
	} else {
		t.Log(most, s)
	}
}
