package meshsim

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/meshtest"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/trust"
)

const (
	knownPeers = 5
	// startSpread is how long the nodes take to be switched on.
	startSpread = 2 * time.Second
)

// Options describes a cooperative.
type Options struct {
	Seed     uint64 `json:"seed"`
	Nodes    int    `json:"nodes"`    // hosts
	Gateways int    `json:"gateways"` // each in a further home
	Degree   int    `json:"degree"`   // zero means the default
	Trees    int    `json:"trees"`    // zero means the default
	NAT      bool   `json:"nat"`      // put 85% of homes behind NAT; otherwise all forward ports
	Hard     bool   `json:"hard"`     // with NAT, put 55% behind symmetric ones and leave 7% open
	Remap    bool   `json:"remap"`    // with NAT, make the port-restricted routers remap
	Punch    bool   `json:"punch"`
	// Quiet sends a hundredth of the probes, to show control traffic without their acknowledgements.
	Quiet bool `json:"quiet"`
	// NoRoster makes everyone equal.
	NoRoster bool `json:"no_roster"`
	// LowestKey is the design to compare with: no roster and one tree, rooted at the lowest key.
	LowestKey bool `json:"lowest_key"`
}

// World is a cooperative on a network.
type World struct {
	*Network
	Options  Options
	Roster   *Roster
	Hosts    []*Node
	Gateways []*Node

	verified map[[sha256.Size]byte]bool
}

// Node is a router on a device.
type Node struct {
	*Device
	Router *router.Router
	Secret identity.Secret
	Key    identity.Key
	// OnDatagram and OnEvent, if set, are called once the router has returned.
	OnDatagram func(router.Datagram)
	OnEvent    func(router.Event)
	// Trust is what the node is started with.
	Trust trust.Source
	// Load is the share of its uplink that it finds in use.
	Load float64
	// NoSpray starts it without further sockets.
	NoSpray bool
	// Checked counts the signatures that it has checked.
	Checked int

	world    *World
	contacts []netip.AddrPort
}

// Roster is a trust.Source that can be changed.
type Roster struct {
	standings map[identity.Key]trust.Standing
	hosts     []identity.Key
	revision  uint64
}

// Admit adds a key.
func (r *Roster) Admit(key identity.Key, s trust.Standing) {
	r.standings[key] = s
	if r.revision++; s.Host {
		r.hosts = append(r.hosts, key)
	}
}

// Standing implements trust.Source.
func (r *Roster) Standing(key identity.Key) trust.Standing { return r.standings[key] }

// Hosts implements trust.Source.
func (r *Roster) Hosts() []identity.Key { return r.hosts }

// Revision implements trust.Source.
func (r *Roster) Revision() uint64 { return r.revision }

// NewWorld builds a cooperative whose homes are like those of evening-peak, and switches it on.
func NewWorld(o Options) *World {
	w := &World{Network: NewNetwork(o.Seed), Options: o, Roster: &Roster{standings: map[identity.Key]trust.Standing{}}, verified: map[[sha256.Size]byte]bool{}}
	for homes := uint64(1); len(w.Hosts) < o.Nodes; homes++ {
		home, standing := w.AddHome(w.dealNAT(homes)), trust.Standing{Admitted: true, Host: true}
		binary.BigEndian.PutUint64(standing.Home[:], w.Random.Uint64())
		for range min(w.dealLaptops(homes), o.Nodes-len(w.Hosts)) {
			n := w.NewNode(home)
			w.Roster.Admit(n.Key, standing)
			w.Hosts = append(w.Hosts, n)
		}
	}
	w.Random.Shuffle(o.Nodes, func(i, j int) { w.Roster.hosts[i], w.Roster.hosts[j] = w.Roster.hosts[j], w.Roster.hosts[i] })
	for i := range o.Gateways {
		n := w.NewNode(w.AddHome(w.dealNAT(uint64(i))))
		w.Roster.Admit(n.Key, trust.Standing{Admitted: true})
		w.Gateways = append(w.Gateways, n)
	}
	for _, n := range w.Nodes() {
		n.Home.Remaps = o.Remap && n.Home.NAT == nat.PortRestricted
		peers := w.KnownPeers()
		for peers[0].Addr() == n.Public().Addr() && w.openHomes() > 1 { // no NAT hairpins, so that one would be useless
			peers = w.KnownPeers()
		}
		w.After(w.Between(0, startSpread), func() { n.Start(peers...) })
	}
	return w
}

// dealNAT deals kinds in the shares 15, 10, 55 and 20%, or those of hard-nats, evenly enough for a small world.
func (w *World) dealNAT(i uint64) nat.Kind {
	if w.Options.NAT && w.Options.Hard {
		kind, _ := slices.BinarySearch([]uint64{7, 10, 45}, 1+(i*41+59)%100)
		return nat.Open + nat.Kind(kind)
	}
	switch slot := (i*7 + 13) % 20; {
	case !w.Options.NAT || slot < 3:
		return nat.Open
	case slot < 5:
		return nat.AddressRestricted
	case slot < 16:
		return nat.PortRestricted
	}
	return nat.Symmetric
}

// dealLaptops gives one home in 220 thirteen laptops, and the others one to five.
func (w *World) dealLaptops(i uint64) int {
	if i%220 == 110 {
		return 13
	}
	count, _ := slices.BinarySearch([]int{45, 105, 165, 193, 219}, 1+w.Random.IntN(219))
	return count + 1
}

// Nodes lists hosts, then gateways.
func (w *World) Nodes() []*Node { return slices.Concat(w.Hosts, w.Gateways) }

// KnownPeers draws the endpoints of a few hosts, of which at least one has an open port.
func (w *World) KnownPeers() (peers []netip.AddrPort) {
	for len(peers) < knownPeers {
		if h := w.Hosts[w.Random.IntN(len(w.Hosts))]; len(peers) > 0 || h.Home.NAT == nat.Open {
			peers = append(peers, h.Public())
		}
	}
	return peers
}

// Seed draws 32 bytes.
func (w *World) Seed() (seed [32]byte) {
	for i := 0; i < len(seed); i += 8 {
		binary.BigEndian.PutUint64(seed[i:], w.Random.Uint64())
	}
	return seed
}

// NewNode makes a node with a new key, which knows the roster but is not in it, and is not started.
func (w *World) NewNode(home *Home) *Node {
	secret := identity.FromSeed(w.Seed())
	n := &Node{Device: w.AddDevice(home), Secret: secret, Key: secret.Key(), world: w}
	if !w.Options.NoRoster && !w.Options.LowestKey {
		n.Trust = w.Roster
	}
	return n
}

// RouterConfig is how this world's routers are set up.
func (w *World) RouterConfig(secret identity.Secret, source trust.Source) router.Config {
	o := w.Options
	if o.LowestKey {
		o.Trees, source = 1, meshtest.LowestKey()
	}
	return router.Config{
		Secret: secret, Trust: source, Degree: o.Degree, Trees: o.Trees, Punch: o.Punch,
		Seed: w.Seed(), Sequence: uint64(w.Now().Milliseconds()), Verify: w.verify,
	}
}

// verify checks each distinct signature once for the whole world.
func (w *World) verify(key identity.Key, purpose string, message []byte, sig identity.Signature) bool {
	sum := sha256.Sum256(slices.Concat(key[:], sig[:], []byte(purpose), message))
	good, known := w.verified[sum]
	if !known {
		good = key.Verify(purpose, message, sig)
		w.verified[sum] = good
	}
	return good
}

// Start starts the node, or restarts it with nothing but its key and its peer cache.
func (n *Node) Start(peers ...netip.AddrPort) {
	n.StartWith(n.world.RouterConfig(n.Secret, n.Trust), peers...)
}

// StartWith is Start with a configuration of the caller's.
func (n *Node) StartWith(cfg router.Config, peers ...netip.AddrPort) {
	if n.Router != nil {
		l := n.Router.Status().Locator
		cfg.NAT = nat.Result{Public: l.Public, Kind: l.NAT}
	}
	if !n.NoSpray {
		cfg.Sockets = n.Device
	}
	verify := cfg.Verify
	cfg.Verify = func(key identity.Key, purpose string, message []byte, sig identity.Signature) bool {
		n.Checked++
		return verify(key, purpose, message, sig)
	}
	clear(n.sprays)
	r, err := router.New(n.world.Now(), cfg, n)
	if err != nil {
		panic(err) // the simulation made the key itself
	}
	n.contacts = append(n.contacts, peers...)
	r.SetLocal([]netip.AddrPort{n.Local})
	r.AddContacts(true, n.contacts...)
	if n.Router != nil {
		open, others := n.Router.Contacts()
		r.AddContacts(false, slices.Concat(open, others)...)
	}
	n.Router = r
	n.Run(r)
}

// Send sends one datagram.
func (n *Node) Send(to *Node, opts router.SendOptions, payload []byte) error {
	defer n.Rearm()
	return n.Router.Send(n.world.Now(), to.Key, opts, payload)
}

// Deliver implements router.Environment.
func (n *Node) Deliver(d router.Datagram) {
	if n.OnDatagram != nil {
		n.world.After(0, func() { n.OnDatagram(d) })
	}
}

// Notify implements router.Environment.
func (n *Node) Notify(e router.Event) {
	if n.OnEvent != nil {
		n.world.After(0, func() { n.OnEvent(e) })
	}
}

// Uplink implements router.Environment.
func (n *Node) Uplink() (rate, load float64) { return Uplink, n.Load }

// Paces implements router.Env.
func (n *Node) Paces() bool { return false }

// Roots lists the hosts that are the root of some tree in their own eyes.
func (w *World) Roots() (roots []*Node) {
	for _, n := range w.Hosts {
		if n.Router != nil && !n.Frozen() && slices.ContainsFunc(n.Router.Status().Trees, func(p router.Place) bool { return p.Depth == 0 }) {
			roots = append(roots, n)
		}
	}
	return roots
}

func (w *World) hostHomes() []*Home {
	return w.homes[:slices.Index(w.homes, w.Hosts[w.Options.Nodes-1].Home)+1]
}

func (w *World) openHomes() (n int) {
	for _, h := range w.hostHomes() {
		if h.NAT == nat.Open {
			n++
		}
	}
	return n
}
