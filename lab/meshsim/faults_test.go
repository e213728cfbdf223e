package meshsim

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/tree"
	"keyroute.example/keyroute/mesh/wire"
)

func settled(t *testing.T, o Options) *World {
	t.Parallel()
	w := NewWorld(o)
	w.Run(30 * time.Second)
	return w
}

// probe runs flows between two sets of nodes for a while, and scores all of it.
func probe(w *World, pairs int, these, those []*Node, d time.Duration) Score {
	p, start := w.NewProbes(), w.Now()
	p.AddPairs(pairs, these, those)
	w.Run(d)
	p.Stop()
	return p.Score(start, w.Now(), nil)
}

func wantDelivered(t *testing.T, what string, s Score, least float64) {
	t.Helper()
	if s.Probes == 0 || s.Delivered < least {
		t.Errorf("%s: %+v, want at least %v delivered", what, s, least)
	}
}

func without(nodes []*Node, out ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return slices.Contains(out, n) })
}

func (w *World) neighbours(n *Node) []*Node {
	links := n.Router.Neighbours()
	return slices.DeleteFunc(w.Nodes(), func(m *Node) bool {
		return !slices.ContainsFunc(links, func(l router.Neighbour) bool { return l.Key == m.Key })
	})
}

func TestScenarios(t *testing.T) {
	for name, least := range map[string]float64{"steady": 1, "bedtime": 0.99, "blackout": 0.98} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := Run(name, Scenarios[name], Options{Seed: 1, Nodes: 80, Degree: 8})
			wantDelivered(t, name, r.Score, least)
			if r.OutageP99 > 1.5 || r.RestMeanShare > 0.005 {
				t.Errorf("%+v", r)
			}
		})
	}
}

func TestSameSeedSameRun(t *testing.T) {
	t.Parallel()
	o := Options{Seed: 2, Nodes: 30, Gateways: 5, NAT: true, Punch: true}
	a, b := Run("", Scenarios["bedtime"], o), Run("", Scenarios["bedtime"], o)
	if a.ControlBytes != b.ControlBytes || a.Score != b.Score {
		t.Errorf("runs differ:\n%+v\n%+v", a, b)
	}
}

func TestLostRootStartsNoChase(t *testing.T) {
	w := settled(t, Options{Seed: 3, Nodes: 80, Degree: 4, Trees: 1})
	root := w.Roots()[0]
	rest, deepest := without(w.Hosts, root), 0
	depth := func() (most int) {
		for _, n := range rest {
			for _, p := range n.Router.Status().Trees {
				if p.Root == root.Key {
					most = max(most, p.Depth)
				}
			}
		}
		return most
	}
	before := depth()
	root.Freeze()
	for range 100 {
		w.Run(250 * time.Millisecond)
		deepest = max(deepest, depth())
	}
	if deepest > before+2 || depth() != 0 {
		t.Errorf("paths to the lost root grew from %d to %d hops, and are now %d", before, deepest, depth())
	}
	wantDelivered(t, "under the new root", probe(w, 100, rest, rest, 5*time.Second), 1)
}

func TestLeavingRootIsReplacedBeforeItSleeps(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := NewWorld(Options{Seed: seed, Nodes: 80, Degree: 8})
		w.Run(time.Minute)
		old := w.Roots()[0]
		followed := func() bool {
			return slices.ContainsFunc(w.Hosts, func(n *Node) bool {
				return slices.ContainsFunc(n.Router.Status().Trees, func(p router.Place) bool { return p.Root == old.Key })
			})
		}
		trees, rest, start := len(w.Roots()), without(w.Hosts, old), w.Now()
		probes := w.NewProbes()
		probes.AddPairs(100, rest, rest)
		old.Router.SetAway(w.Now(), true)
		for w.Now()-start < 20*time.Second && (old.Router.AwaitsSuccessor() || followed()) {
			w.Run(50 * time.Millisecond)
		}
		took := w.Now() - start
		t.Logf("replaced everywhere after %v", took)
		if took > 4500*time.Millisecond || len(w.Roots()) != trees {
			t.Errorf("after %v there are %d roots of %d", took, len(w.Roots()), trees)
		}
		old.Freeze()
		w.Run(5 * time.Second)
		probes.Stop()
		wantDelivered(t, "meanwhile", probes.Score(start, w.Now(), nil), 0.999)
	}
}

func TestWakingRootDoesNotTakeItsTreeBack(t *testing.T) {
	w := settled(t, Options{Seed: 4, Nodes: 80, Degree: 8})
	old := w.Roots()[0]
	old.Freeze()
	w.Run(40 * time.Second)
	roots := w.Roots()
	old.Wake()
	w.Run(20 * time.Second)
	if now := w.Roots(); !slices.Equal(now, roots) {
		t.Errorf("roots changed when an old one woke")
	}
	homes := map[*Home]bool{}
	for _, n := range roots {
		homes[n.Home] = true
	}
	if len(homes) != len(roots) || len(roots) < 6 {
		t.Errorf("%d roots in %d homes", len(roots), len(homes))
	}
}

func TestOneWayLinksAreGivenUp(t *testing.T) {
	w := settled(t, Options{Seed: 5, Nodes: 80, Degree: 8})
	deaf := map[[2]*Device]bool{}
	for _, n := range w.Hosts[:40] {
		deaf[[2]*Device{n.Device, w.neighbours(n)[0].Device}] = true
	}
	w.Blocked = func(from, to *Device) bool { return deaf[[2]*Device{from, to}] }
	wantDelivered(t, "from the moment of the fault", probe(w, 200, w.Hosts, w.Hosts, 20*time.Second), 0.995)
	for _, n := range w.Hosts {
		for _, m := range w.neighbours(n) {
			if w.Blocked(n.Device, m.Device) || w.Blocked(m.Device, n.Device) {
				t.Errorf("%s keeps a one-way link to %s", n.Key.Short(), m.Key.Short())
			}
		}
	}
}

func TestClockSetBackAcrossARestart(t *testing.T) {
	w := settled(t, Options{Seed: 6, Nodes: 60, Degree: 4})
	n := without(w.Hosts, w.Roots()...)[0]
	n.Freeze()
	w.Run(10 * time.Second)
	cfg := w.RouterConfig(n.Secret, n.Trust)
	old := n.Router.Status().Locator.Seq
	cfg.Sequence = 1
	n.Router, n.contacts = nil, nil
	n.StartWith(cfg, w.KnownPeers()...)
	w.Run(5 * time.Second)
	if seq := n.Router.Status().Locator.Seq; seq <= old {
		t.Errorf("its locator is numbered %d, under the old %d", seq, old)
	}
	wantDelivered(t, "to the restarted node", probe(w, 30, []*Node{n}, w.Hosts, 5*time.Second), 0.98)
}

func TestNeighboursLoseNothingWhileCoordinatesChange(t *testing.T) {
	w := settled(t, Options{Seed: 7, Nodes: 80, Degree: 8})
	roots, p := w.Roots(), w.NewProbes()
	for _, n := range without(w.Hosts, roots...) {
		for _, m := range without(w.neighbours(n), roots...) {
			if m.Home == n.Home {
				p.Add(n, m)
			}
		}
	}
	for _, root := range roots {
		root.Freeze()
	}
	start, before := w.Now(), totals(w.Hosts).CoordinateChanges
	w.Run(25 * time.Second)
	p.Stop()
	s := p.Score(start, w.Now(), nil)
	wantDelivered(t, "inside homes", s, 1)
	if s.MeanHops != 1 || totals(w.Hosts).CoordinateChanges == before {
		t.Errorf("%.2f hops between neighbours, or no coordinates changed", s.MeanHops)
	}
}

func TestDirectLinkIsTaken(t *testing.T) {
	w := settled(t, Options{Seed: 8, Nodes: 80, Degree: 4})
	a := w.Hosts[0]
	b := without(w.Hosts[40:], w.neighbours(a)...)[0]
	if s := probe(w, 1, []*Node{a}, []*Node{b}, 2*time.Second); s.MeanHops < 2 {
		t.Fatalf("before the link: %+v", s)
	}
	a.Router.Dial(w.Now(), b.Public())
	w.Run(time.Second)
	if s := probe(w, 1, []*Node{a}, []*Node{b}, 2*time.Second); s.MeanHops != 1 || s.Delivered != 1 {
		t.Errorf("after it: %+v", s)
	}
}

func TestUndeliverablePacketsDoNotMultiply(t *testing.T) {
	w := settled(t, Options{Seed: 9, Nodes: 80, Degree: 8})
	from := w.Hosts[0]
	to := without(w.Hosts[40:], w.neighbours(from)...)[0]
	probe(w, 1, []*Node{from}, []*Node{to}, 2*time.Second)
	to.Freeze()
	w.Loss = 0.2 // lost acknowledgements are what makes copies
	copies, last := 0, time.Duration(0)
	w.Tap = func(_ *Device, _ netip.AddrPort, class pace.Class, _ []byte) {
		if class == pace.Index {
			copies, last = copies+1, w.Now()
		}
	}
	const sent = 100
	for range sent {
		from.Send(to, router.SendOptions{Class: pace.Index}, make([]byte, 50))
		w.Run(100 * time.Millisecond)
	}
	end := w.Now()
	w.Run(30 * time.Second)
	if copies > sent*tree.MaxHops/2 || last > end+5*time.Second {
		t.Errorf("%d packets crossed %d links, the last %v after the end", sent, copies, last-end)
	}
}

func TestWokenLaptopRoutesWithinThreeSeconds(t *testing.T) {
	w := settled(t, Options{Seed: 10, Nodes: 100, NAT: true, Punch: true})
	probe(w, 300, w.Hosts, w.Hosts, 2*time.Second)
	var sleepers []*Node
	for _, n := range w.Hosts {
		if i := slices.Index(w.homes, n.Home); i%4 == 0 {
			sleepers = append(sleepers, n)
			n.Freeze()
		}
	}
	w.Run(4 * time.Minute)
	for _, n := range sleepers {
		if n.Home.Devices[0] == n.Device {
			w.Renumber(n.Home)
		}
		n.Wake()
	}
	w.Run(3 * time.Second)
	wantDelivered(t, "3 s after waking", probe(w, 200, sleepers, without(w.Hosts, sleepers...), 2*time.Second), 0.99)
}

func TestNewPublicAddressWhileAwake(t *testing.T) {
	w := settled(t, Options{Seed: 11, Nodes: 100, Gateways: 30, NAT: true, Punch: true})
	p := w.NewProbes()
	p.AddPairs(300, w.Gateways, w.Hosts)
	w.Run(5 * time.Second)
	start := w.Now()
	for i := 0; i < len(w.homes); i += 5 {
		w.Renumber(w.homes[i])
	}
	w.Run(20 * time.Second)
	p.Stop()
	wantDelivered(t, "after 8 s", p.Score(start+8*time.Second, w.Now(), nil), 0.999)
	t.Logf("%+v", p.Score(start, w.Now(), nil))
}

func TestReformsAfterEveryoneSleeps(t *testing.T) {
	w := settled(t, Options{Seed: 12, Nodes: 100, Gateways: 20, NAT: true, Punch: true})
	for _, n := range w.Nodes() {
		n.Freeze()
		w.After(8*time.Hour+w.Between(0, 10*time.Second), n.Wake)
	}
	w.Run(8*time.Hour + 30*time.Second)
	wantDelivered(t, "30 s after the first woke", probe(w, 300, w.Nodes(), w.Hosts, 5*time.Second), 1)
}

func TestPartitionKeepsRoutingAndMerges(t *testing.T) {
	w := settled(t, Options{Seed: 13, Nodes: 120, NAT: true, Punch: true})
	left := func(d *Device) bool { return slices.Index(w.homes, d.Home)%2 == 0 }
	var sides [2][]*Node
	for _, n := range w.Hosts {
		if left(n.Device) {
			sides[0] = append(sides[0], n)
		} else {
			sides[1] = append(sides[1], n)
		}
	}
	w.Blocked = func(from, to *Device) bool { return left(from) != left(to) }
	p, start := w.NewProbes(), w.Now()
	p.AddPairs(100, sides[0], sides[0])
	p.AddPairs(100, sides[1], sides[1])
	w.Run(4 * time.Minute)
	p.Stop()
	wantDelivered(t, "inside the halves", p.Score(start, w.Now(), nil), 0.99)
	w.Blocked = nil
	w.Run(10 * time.Second)
	wantDelivered(t, "10 s after healing", probe(w, 200, sides[0], sides[1], 3*time.Second), 0.99)
}

func TestRestartedPeerIsReachedAgain(t *testing.T) {
	for name, o := range map[string]Options{"trees": {Degree: 4}, "punching": {NAT: true, Punch: true}} {
		t.Run(name, func(t *testing.T) {
			o.Seed, o.Nodes = 14, 60
			w := settled(t, o)
			p := w.NewProbes()
			for i, n := range w.Hosts[:10] {
				for _, m := range w.Hosts[10+5*i:][:5] {
					p.Add(m, n)
				}
				w.After(5*time.Second+time.Duration(i)*time.Second, func() { n.Start() })
			}
			start := w.Now()
			w.Run(25 * time.Second)
			p.Stop()
			if s := p.Score(start, w.Now(), nil); s.OutageMax > 2.5 {
				t.Errorf("%+v", s)
			}
		})
	}
}

func TestEveryPairOfNATKinds(t *testing.T) {
	w := settled(t, Options{Seed: 15, Nodes: 80, Gateways: 20, NAT: true, Punch: true})
	for _, n := range w.Nodes() {
		if got := n.Router.Status().Locator.NAT; got != n.Home.NAT {
			t.Errorf("%s is behind %s NAT and says %s", n.Key.Short(), n.Home.NAT, got)
		}
	}
	for _, g := range w.Gateways {
		for _, h := range w.Hosts {
			g.Router.Connect(w.Now(), h.Key)
			g.Rearm()
			w.Run(600 * time.Millisecond)
			want, arrived := link.Direct, 0
			if !nat.Punchable(g.Home.NAT, h.Home.NAT) {
				want = link.Relayed
			}
			count := func(d router.Datagram) {
				if d.Via == want && len(d.Payload) == router.MaxBulkPayload {
					arrived++
				}
			}
			g.OnDatagram, h.OnDatagram = count, count
			g.Send(h, router.SendOptions{Class: pace.Live}, make([]byte, router.MaxBulkPayload))
			w.Run(50 * time.Millisecond)
			h.Send(g, router.SendOptions{Class: pace.Live}, make([]byte, router.MaxBulkPayload))
			w.Run(50 * time.Millisecond)
			if kind, best, _ := g.Router.Path(w.Now(), h.Key); kind != want || best != want || arrived != 2 {
				t.Errorf("%s to %s: path %s, best %s, %d of 2 arrived %s", g.Home.NAT, h.Home.NAT, kind, best, arrived, want)
			}
			if h == w.Hosts[19] {
				break
			}
		}
	}
}

func TestTreesAloneBehindNAT(t *testing.T) {
	w := settled(t, Options{Seed: 16, Nodes: 80, Gateways: 20, NAT: true})
	wantDelivered(t, "with punching off", probe(w, 200, w.Nodes(), w.Hosts, 5*time.Second), 1)
}

func TestWithoutARoster(t *testing.T) {
	w := settled(t, Options{Seed: 17, Nodes: 80, NoRoster: true, NAT: true, Punch: true})
	roots := w.Roots()
	for range 20 {
		n := w.NewNode(w.AddHome(nat.PortRestricted))
		n.Start(w.KnownPeers()...)
		w.Hosts = append(w.Hosts, n)
		w.Run(500 * time.Millisecond)
	}
	w.Run(5 * time.Second)
	if !slices.Equal(w.Roots(), roots) {
		t.Error("a newcomer has unseated a root")
	}
	wantDelivered(t, "among equals", probe(w, 200, w.Hosts, w.Hosts, 5*time.Second), 1)
}

func TestStrangersJoinAndAreFound(t *testing.T) {
	w := settled(t, Options{Seed: 18, Nodes: 40, Gateways: 10, NAT: true, Punch: true})
	w.Run(time.Minute) // until the members' own links have stopped changing
	publicRelay := w.Gateways[slices.IndexFunc(w.Gateways, func(n *Node) bool { return n.Home.NAT == nat.Open })]
	var strangers []*Node
	for i, kind := range []nat.Kind{nat.Open, nat.PortRestricted, nat.Symmetric, nat.Symmetric} {
		n := w.NewNode(w.AddHome(kind))
		if i > 0 {
			n.Trust = nil // like a device that has yet to fetch the roster
		}
		n.Start(publicRelay.Public())
		strangers = append(strangers, n)
	}
	before := totals(w.Hosts).CoordinateChanges
	w.Run(6 * time.Second)
	wantDelivered(t, "to members", probe(w, 20, strangers, w.Nodes(), 5*time.Second), 1)
	wantDelivered(t, "to each other", probe(w, 6, strangers, strangers, 5*time.Second), 1)
	if moved := totals(w.Hosts).CoordinateChanges - before; moved > 0 {
		t.Errorf("%d coordinates moved", moved)
	}
}

func TestFewHostsCarryManyMembers(t *testing.T) {
	w := settled(t, Options{Seed: 19, Nodes: 12, Gateways: 200, NAT: true, Punch: true})
	wantDelivered(t, "from members", probe(w, 400, w.Gateways, w.Hosts, 2*time.Second), 1)
}

// A symmetric node relays most of its data, and counts three times. Other members' devices relay little.
func TestThoseWhoRelayMostSpreadOverTheDoors(t *testing.T) {
	w := settled(t, Options{Seed: 20, Nodes: 100, Gateways: 60, NAT: true, Punch: true})
	clients, total := map[identity.Key]int{}, 0
	for _, n := range w.Nodes() {
		weight := 1
		if n.Home.NAT == nat.Symmetric {
			weight = 3
		} else if !w.Roster.Standing(n.Key).Host {
			continue
		}
		for _, publicRelay := range n.Router.Status().Locator.PublicRelays {
			clients[publicRelay.Key] += weight
			total += weight
		}
	}
	t.Log(slices.Sorted(maps.Values(clients)))
	for key, count := range clients {
		if w.Roster.Standing(key).Host && 100*count > total || len(clients) < 8 || 2*count*len(clients) > 3*total {
			t.Errorf("one of %d public relays has %d of %d places; host: %v", len(clients), count, total, w.Roster.Standing(key).Host)
		}
	}
}

func TestBulkDataCrossesNarrowLines(t *testing.T) {
	t.Parallel()
	w := NewWorld(Options{Seed: 21, Nodes: 40, Gateways: 12, NAT: true, Punch: true})
	for i, h := range w.homes {
		h.MTU = []int{1500, 1460, 1492, 1280, 1500, 576}[i%6]
	}
	w.Run(30 * time.Second)
	for i, g := range w.Gateways {
		for _, h := range w.Hosts[3*i:][:6] {
			g.Router.Connect(w.Now(), h.Key)
			w.Run(time.Second)
			arrived := 0
			g.OnDatagram = func(router.Datagram) { arrived++ }
			h.OnDatagram = func(d router.Datagram) { h.Send(g, router.SendOptions{Class: pace.Live}, d.Payload) }
			g.Send(h, router.SendOptions{Class: pace.Live}, make([]byte, router.MaxBulkPayload))
			if w.Run(200 * time.Millisecond); arrived != 1 {
				t.Errorf("no echo between lines of %d and %d bytes", g.Home.MTU, h.Home.MTU)
			}
		}
	}
}

func TestRootsRenewTheirChainsUnnoticed(t *testing.T) {
	w := settled(t, Options{Seed: 22, Nodes: 10, Degree: 3})
	roots := w.Roots()
	w.Run(tree.ChainLength*tree.BeatInterval - time.Minute)
	before := totals(w.Hosts).CoordinateChanges
	wantDelivered(t, "across the renewal", probe(w, 20, w.Hosts, w.Hosts, time.Minute), 1)
	if !slices.Equal(roots, w.Roots()) || totals(w.Hosts).CoordinateChanges == before {
		t.Error("the roots changed, or were not renewed")
	}
}

func TestNATsThatForgetEarlyAreFoundOut(t *testing.T) {
	t.Parallel()
	w := NewWorld(Options{Seed: 23, Nodes: 30, Gateways: 20, NAT: true, Punch: true})
	for i, h := range w.homes {
		h.Timeout = []time.Duration{15 * time.Second, 30 * time.Second}[i%2]
	}
	w.Run(30 * time.Second)
	opts, byKey, answers := router.SendOptions{Class: pace.Index, Early: true}, map[identity.Key]*Node{}, 0
	for _, g := range w.Gateways {
		byKey[g.Key], g.OnDatagram = g, func(router.Datagram) { answers++ }
	}
	for _, h := range w.Hosts {
		h.OnDatagram = func(d router.Datagram) { h.Send(byKey[d.From], opts, d.Payload) }
	}
	// Every pair talks once in 20 s, and asks again if it must.
	var first []int
	for range 5 {
		for try := range 2 {
			answers = 0
			for _, g := range w.Gateways {
				for _, h := range w.Hosts {
					if try > 0 {
						g.Router.Suspect(w.Now(), h.Key)
					}
					g.Send(h, opts, []byte("?"))
				}
			}
			if w.Run(400 * time.Millisecond); try == 0 {
				first = append(first, answers)
			}
		}
		w.Run(19 * time.Second)
	}
	if all := len(w.Hosts) * len(w.Gateways); first[1] >= all || first[4] < all*99/100 {
		t.Errorf("of %d calls, answered at the first try in each round: %v", all, first)
	}
}

func TestHandshakeOutlastsASlowPeer(t *testing.T) {
	w := settled(t, Options{Seed: 24, Nodes: 30, Gateways: 1, Punch: true})
	g := w.Gateways[0]
	h := without(w.Hosts, w.neighbours(g)...)[0]
	h.Run(&slow{h.Program, w, 6 * time.Second})
	inits, arrived := map[string]bool{}, 0
	w.Tap = func(from *Device, to netip.AddrPort, _ pace.Class, packet []byte) {
		if from == g.Device && to == h.Public() && wire.PacketType(packet[0]) == wire.PacketInit {
			inits[string(packet)] = true
		}
	}
	h.OnDatagram = func(router.Datagram) { arrived++ }
	for range 30 {
		g.Send(h, router.SendOptions{Class: pace.Index}, []byte("write"))
		w.Run(500 * time.Millisecond)
	}
	if arrived == 0 || len(inits) > 2 {
		t.Errorf("%d datagrams arrived, after %d handshakes", arrived, len(inits))
	}
}

// slow is a program that reads each packet long after it came.
type slow struct {
	Program
	world *World
	by    time.Duration
}

func (s *slow) Receive(_ time.Duration, from netip.AddrPort, packet []byte) {
	s.world.After(s.by, func() { s.Program.Receive(s.world.Now(), from, packet) })
}

func TestFullNodeStillJoinsAnotherMesh(t *testing.T) {
	t.Parallel()
	w := NewWorld(Options{Seed: 25, Degree: 4, NoRoster: true, Punch: true})
	// Each hub fills up with its own followers before the first can reach the second.
	hubs := []*Node{w.NewNode(w.AddHome(nat.Open)), w.NewNode(w.AddHome(nat.Open))}
	var sides [2][]*Node
	for i, peers := range [][]netip.AddrPort{{hubs[1].Public()}, nil} {
		hubs[i].Start(peers...)
		for range 20 {
			n := w.NewNode(w.AddHome(nat.PortRestricted))
			n.Start(hubs[i].Public())
			sides[i] = append(sides[i], n)
		}
	}
	w.Blocked = func(from, to *Device) bool { return from == hubs[0].Device && to == hubs[1].Device }
	w.Run(15 * time.Second)
	w.Blocked = nil
	w.Run(20 * time.Second)
	wantDelivered(t, "between the two", probe(w, 50, sides[0], sides[1], 3*time.Second), 0.99)
}
