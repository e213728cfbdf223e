package router_test

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/lab/meshsim"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/wire"
)

// homes is a simulated cooperative whose NATs all forget in 15 s, and whose public relays are busy.
type homes struct{ *meshsim.World }

func newHomes(t *testing.T, seed uint64) homes { return homesThatForgetIn(t, seed, 15*time.Second) }

func homesThatForgetIn(t *testing.T, seed uint64, timeout time.Duration) homes {
	t.Parallel()
	w := meshsim.NewWorld(meshsim.Options{Seed: seed, Nodes: 30, Gateways: 40, NAT: true, Punch: true})
	for _, n := range w.Nodes() {
		n.Home.Timeout = timeout
		if n.Home.NAT <= nat.AddressRestricted {
			n.Load = 0.8
		}
	}
	w.Run(20 * time.Second)
	h := homes{w}
	h.chat(4 * time.Second)
	return h
}

// chat has the gateways behind symmetric NATs ping each other, from which they learn the public relays' load.
func (w homes) chat(d time.Duration) {
	hard := w.behind(nat.Symmetric)
	for end := w.Now() + d; w.Now() < end; w.Run(300 * time.Millisecond) {
		for i, n := range hard {
			n.Router.Ping(w.Now(), hard[(i+2)%len(hard)].Key, 0)
			n.Rearm()
		}
	}
}

func (w homes) behind(kind nat.Kind) []*meshsim.Node {
	return slices.DeleteFunc(slices.Clone(w.Gateways), func(n *meshsim.Node) bool { return n.Home.NAT != kind })
}

// transfer sends so many full packets, lets things settle, and says how a last one arrives.
func (w homes) transfer(from, to *meshsim.Node, packets int) (via link.Kind) {
	from.Router.Connect(w.Now(), to.Key)
	from.Rearm()
	w.Run(time.Second)
	for range packets {
		from.Send(to, router.SendOptions{Class: pace.Live}, make([]byte, router.MaxBulkPayload))
	}
	w.Run(4 * time.Second)
	to.OnDatagram = func(d router.Datagram) { via = d.Via }
	from.Send(to, router.SendOptions{Class: pace.Live}, []byte("last"))
	w.Run(200 * time.Millisecond)
	return via
}

// makeHole allows for the one attempt in sixty that misses.
func (w homes) makeHole(hard, easy *meshsim.Node) {
	if w.transfer(hard, easy, 100) != link.Direct {
		w.Run(20 * time.Second)
		w.transfer(hard, easy, 100)
	}
}

func openers(n *meshsim.Node) uint64 { return n.Router.Status().Openers }

func TestOnlyBulkDataEarnsASprayedHole(t *testing.T) {
	w := newHomes(t, 1)
	hard, easy := w.behind(nat.Symmetric), w.behind(nat.PortRestricted)
	if via := w.transfer(hard[0], easy[0], 5); via != link.Relayed || openers(hard[0])+openers(easy[0]) > 0 {
		t.Errorf("after a few packets: %s, with %d and %d openers", via, openers(hard[0]), openers(easy[0]))
	}
	if via := w.transfer(hard[0], easy[0], 100); via != link.Direct {
		t.Errorf("after an upload: %s", via)
	}
	if via := w.transfer(easy[1], hard[1], 100); via != link.Direct {
		t.Errorf("after a download: %s", via)
	}
	if w.transfer(hard[2], hard[3], 100); openers(hard[2])+openers(hard[3]) > 0 {
		t.Error("two symmetric NATs were sprayed at each other")
	}
}

func TestIdleDoorsAreLeftToCarrySmallTransfers(t *testing.T) {
	w := newHomes(t, 8)
	for _, n := range w.Nodes() {
		n.Load = 0
	}
	w.chat(10 * time.Second)
	hard, easy := w.behind(nat.Symmetric)[0], w.behind(nat.PortRestricted)[0]
	if via := w.transfer(hard, easy, 100); via != link.Relayed || openers(hard) > 0 {
		t.Errorf("after 140 KB: %s, with %d openers", via, openers(hard))
	}
	if w.transfer(hard, easy, 1000); openers(hard) == 0 {
		t.Error("1.5 MB earned no hole")
	}
}

func TestANodeThatWillNotSprayStaysRelayed(t *testing.T) {
	w := newHomes(t, 9)
	hard, easy := w.behind(nat.Symmetric)[0], w.behind(nat.PortRestricted)[0]
	easy.NoSpray = true
	easy.Start()
	w.Run(5 * time.Second)
	if via := w.transfer(hard, easy, 1000); via != link.Relayed || openers(hard)+openers(easy) > 0 {
		t.Errorf("%s, with %d and %d openers", via, openers(hard), openers(easy))
	}
}

// One attempt in twenty misses by chance, so it takes several hundred to tell that from one in ten.
func TestMostAttemptsHitAndCostLittle(t *testing.T) {
	t.Parallel()
	var attempts, holes, sprayed atomic.Uint64
	t.Cleanup(func() {
		attempts, holes, sprayed := attempts.Load(), holes.Load(), sprayed.Load()
		if t.Logf("%d holes in %d attempts, for %d ports tried", holes, attempts, sprayed); 10*holes < 9*attempts || sprayed > 1600*attempts {
			t.Fail()
		}
	})
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			w := newHomes(t, seed+1)
			easy, made := w.behind(nat.PortRestricted), 0
			for range 8 {
				for _, hard := range w.behind(nat.Symmetric) {
					w.transfer(hard, easy[made%len(easy)], 100)
					made++
				}
				w.Run(25 * time.Second) // for ports to come free
				w.chat(4 * time.Second)
			}
			attempts.Add(uint64(made))
			for _, n := range easy {
				sprayed.Add(openers(n))
			}
			for _, hard := range w.behind(nat.Symmetric) {
				holes.Add(hard.Router.Status().Holes)
			}
		})
	}
}

func TestSprayingKeepsAHomeUnder256Ports(t *testing.T) {
	for _, timeout := range []time.Duration{15 * time.Second, 3 * time.Minute} {
		t.Run(timeout.String(), func(t *testing.T) {
			w := homesThatForgetIn(t, 6, timeout)
			hard := w.behind(nat.Symmetric)[0]
			for range 24 {
				for _, easy := range w.behind(nat.PortRestricted) {
					hard.Router.Connect(w.Now(), easy.Key)
					for range 50 {
						hard.Send(easy, router.SendOptions{Class: pace.Live}, make([]byte, router.MaxBulkPayload))
					}
					if w.Run(400 * time.Millisecond); hard.Home.Ports(w.Now()) > 256 {
						t.Fatalf("%d ports", hard.Home.Ports(w.Now()))
					}
				}
			}
			if holes := hard.Router.Status().Holes; holes < 3 {
				t.Errorf("only %d holes", holes)
			}
		})
	}
}

func TestSprayedHoleIsKeptUntilIdle(t *testing.T) {
	w := newHomes(t, 2)
	hard, easy := w.behind(nat.Symmetric)[0], w.behind(nat.PortRestricted)[0]
	w.makeHole(hard, easy)
	w.Run(2 * time.Minute)
	if via, s := w.transfer(easy, hard, 0), hard.Router.Status(); via != link.Direct || s.Holes != 1 {
		t.Errorf("after two quiet minutes: %s, with %d holes made", via, s.Holes)
	}
	w.Run(11 * time.Minute)
	if via := w.transfer(easy, hard, 0); via != link.Relayed {
		t.Errorf("after eleven more: %s", via)
	}
}

func TestSprayedHoleIsMadeAgainAfterEitherEndMoves(t *testing.T) {
	w := newHomes(t, 3)
	hard, easy := w.behind(nat.Symmetric)[0], w.behind(nat.PortRestricted)[0]
	w.makeHole(hard, easy)
	for _, moved := range []*meshsim.Node{hard, easy} {
		w.Renumber(moved.Home)
		w.Run(6 * time.Second)
		if via := w.transfer(easy, hard, 100); via != link.Direct {
			t.Errorf("after the %s end has moved: %s", moved.Home.NAT, via)
		}
	}
}

func TestHatchRelaysBetweenSymmetricNATs(t *testing.T) {
	w := newHomes(t, 4)
	hard, punchedRelay := w.behind(nat.Symmetric), w.behind(nat.PortRestricted)[0]
	w.makeHole(hard[1], punchedRelay)
	w.transfer(hard[1], hard[0], 0)
	w.transfer(hard[0], punchedRelay, 0)
	// The two have no punched relay in common, so their own transfer must find them one.
	w.transfer(hard[0], hard[1], 100)
	if w.transfer(hard[0], hard[1], 100); punchedRelay.Router.Status().RelayedBytes < 100*router.MaxBulkPayload {
		t.Errorf("it relayed %d bytes", punchedRelay.Router.Status().RelayedBytes)
	}
	punchedRelay.Freeze()
	for range 3 {
		hard[0].Router.Suspect(w.Now(), hard[1].Key)
		w.Run(400 * time.Millisecond)
	}
	if via := w.transfer(hard[0], hard[1], 0); via != link.Relayed {
		t.Errorf("after it has gone to sleep: %s", via)
	}
}

// beg has a hostile member ask for sprays at an endpoint without pause, with whatever proof it can get.
func (w homes) beg(liar, easy *meshsim.Node, at netip.AddrPort, d time.Duration, prove func(nonce uint64) []wire.Voucher) {
	var echo uint64
	for end := w.Now() + d; w.Now() < end; w.Run(20 * time.Millisecond) {
		for _, m := range []wire.Spray{{From: at, Nonce: 1}, {From: at, Nonce: 1, Echo: echo, Flags: wire.SprayOpened, Proof: prove(echo)}} {
			echo = cmp.Or(liar.Router.SendSpray(easy.Key, &m), echo)
			w.Run(50 * time.Millisecond)
		}
	}
}

// The liar has the keys of a home's laptops and of the sprayer's public relays that are not hosts, and true vouchers from anyone.
func TestSprayingIsBoundedAndReachesNoThirdParty(t *testing.T) {
	w := newHomes(t, 5)
	liar, easy, bystander := w.behind(nat.Symmetric)[0], w.behind(nat.PortRestricted)[0], w.AddDevice(w.AddHome(nat.Open)).Public()
	w.transfer(liar, easy, 0)
	i := 0
	for w.Hosts[i].Home != w.Hosts[i+1].Home {
		i++
	}
	own, sibling, honest := w.Hosts[i], w.Hosts[i+1], w.Hosts[len(w.Hosts)-1]
	publicRelay := w.Gateways[slices.IndexFunc(w.Gateways, func(n *meshsim.Node) bool {
		return slices.ContainsFunc(easy.Router.Status().Locator.PublicRelays, func(d wire.PublicRelay) bool { return d.Key == n.Key })
	})]
	sent := 0
	w.Tap = func(_ *meshsim.Device, to netip.AddrPort, _ pace.Class, _ []byte) {
		if to.Addr() == bystander.Addr() {
			sent++
		}
	}
	there := func(by *meshsim.Node, nonce uint64) wire.Voucher {
		return by.Router.Voucher(liar.Key, bystander.Addr(), nonce)
	}
	here := func(by *meshsim.Node, nonce uint64) wire.Voucher {
		return by.Router.Voucher(liar.Key, liar.Public().Addr(), nonce)
	}
	for _, lie := range []struct {
		name   string
		second func(nonce uint64) []wire.Voucher
	}{
		{"one host", func(uint64) []wire.Voucher { return nil }},
		{"one host twice", func(n uint64) []wire.Voucher { return []wire.Voucher{there(own, n)} }},
		{"two hosts of a home", func(n uint64) []wire.Voucher { return []wire.Voucher{there(sibling, n)} }},
		{"the sprayer's door", func(n uint64) []wire.Voucher { return []wire.Voucher{there(publicRelay, n)} }},
		{"its own word", func(n uint64) []wire.Voucher { return []wire.Voucher{there(liar, n)} }},
		{"a voucher for its true address", func(n uint64) []wire.Voucher { return []wire.Voucher{here(honest, n)} }},
		{"one from when it had that address", func(n uint64) []wire.Voucher { return []wire.Voucher{there(honest, n+2)} }},
		{"another member's", func(n uint64) []wire.Voucher {
			return []wire.Voucher{honest.Router.Voucher(publicRelay.Key, bystander.Addr(), n)}
		}},
	} {
		tried := false
		w.beg(liar, easy, bystander, 25*time.Second, func(n uint64) []wire.Voucher {
			tried = tried || n != 0
			return append(lie.second(n), there(own, n))
		})
		if sent > 0 || openers(easy) > 0 || !tried {
			t.Fatalf("%s: %d packets went to the bystander, of %d sprayed; got a nonce: %t", lie.name, sent, openers(easy), tried)
		}
	}
	// One pair backs off by itself, so it takes many to reach the budget.
	began := w.Now()
	for _, liar = range w.behind(nat.Symmetric) {
		w.transfer(liar, easy, 0)
		w.beg(liar, easy, liar.Public(), 30*time.Second, func(n uint64) []wire.Voucher { return []wire.Voucher{here(own, n), here(honest, n)} })
	}
	if n, passed := openers(easy), w.Now()-began; n < 3000 || float64(n) > 4096+8*passed.Seconds() { // one burst, and then 8 a second
		t.Errorf("%d openers in %v", n, passed)
	}
}

func TestLiarsCannotMoveANodesAddress(t *testing.T) {
	w := newHomes(t, 7)
	easy := w.behind(nat.PortRestricted)
	victim, liars, elsewhere := easy[0], easy[1:9], w.AddDevice(w.AddHome(nat.Open)).Public()
	for _, liar := range liars {
		liar.Router.Connect(w.Now(), victim.Key)
	}
	w.Run(time.Second)
	before := victim.Router.Status().Locator.Public
	for range 150 {
		for _, liar := range liars {
			liar.Router.SendDirect(victim.Key, wire.FrameMoved, &wire.Moved{Seen: elsewhere})
		}
		if w.Run(100 * time.Millisecond); victim.Router.Status().Locator.Public != before {
			t.Fatalf("it has moved to %v", victim.Router.Status().Locator.Public)
		}
	}
}
