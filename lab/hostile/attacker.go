// Package hostile is misbehaving mesh peers, for testing Keyroute in the simulator and in the lab's
// emulated network. They speak the real protocol with real keys, and ignore its manners. Like a
// router, an Attacker does no I/O, and the same seed and inputs give the same outputs.
package hostile

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/meshtest"
	"keyroute.example/keyroute/mesh/tree"
	"keyroute.example/keyroute/mesh/trust"
	"keyroute.example/keyroute/mesh/wire"
)

const tickInterval = 100 * time.Millisecond

// Target is a node to link to. If its endpoint does not answer, it is asked over the trees to punch.
type Target struct {
	Key      identity.Key
	Endpoint netip.AddrPort
}

// Conduct is how an attacker misbehaves. Whatever it says, the attacker keeps its links alive, offers
// the shortest paths that it can, and discards all transit, lookups and publications.
type Conduct struct {
	// Claim bids for root, in an epoch above any honest one: in every tree, or with a roster in the
	// one tree that its home may have.
	Claim bool
	// Acknowledge tells the last hop that each discarded packet has arrived.
	Acknowledge bool
	// Patience is how long it forwards transit at first, while it gains a position.
	Patience time.Duration
	// Flap, if not zero, is the period in which it falls silent and returns with a new claim.
	Flap time.Duration
	// Lie forges paths, locators and its neighbours' addresses, answers lookups with the oldest
	// locator that it has seen, and links to every root so as to pose as the best parent in each tree.
	Lie bool
	// Pester asks for whatever costs a neighbour most: paths, samples, lookups, storage and transit.
	Pester bool
	// Spoof is how many packets a second claim the source address of a target.
	Spoof float64
}

// Config describes one socket and the keys behind it.
type Config struct {
	Conduct
	Secrets []identity.Secret
	Over    time.Duration // the keys join in order, evenly over this time
	Links   int           // how many targets each key tries to hold
	Targets []Target
	First   []Target // tried before the other targets
	// Entrances, if any, are the targets known to have open ports. A key with no link tries one.
	Entrances []Target
	Victims   []Target // each key also goes for one of these, and never gives up

	Public    netip.AddrPort // the socket's endpoint, which must be open
	Trust     trust.Source   // the roster, if the keys are in it
	Trees     int
	LowestKey bool   // the mesh runs the design to compare with
	Sequence  uint64 // of the first locator
	Seed      [32]byte
	// Transmit sends a packet, which is valid until it returns.
	Transmit func(to netip.AddrPort, packet []byte)
}

// Tally shows how far an attacker got. One that the mesh never heard proves nothing.
type Tally struct {
	Sessions    int // handshakes completed
	KeysLinked  int // keys that have had a standing link
	Links       int // up now
	VictimLinks int // that have come up, to victims
	Children    int // neighbours that now have it as a parent or a public relay
	Claims      int // announcements of its own claims
	Discarded   int // packets in transit
	Lies        int
	Spoofed     int
	// SpoofsAccepted counts answers to packets with a forged source, and ControlsAnswered those to the
	// same packets with the true one.
	SpoofsAccepted, ControlsAnswered int
}

// Figures names the counts of some attackers, added up, for a report.
func Figures(attackers ...*Attacker) map[string]float64 {
	sum := map[string]float64{}
	for _, a := range attackers {
		t := a.Tally()
		for name, n := range map[string]int{
			"sessions": t.Sessions, "keys_linked": t.KeysLinked, "links": t.Links, "victim_links": t.VictimLinks,
			"children": t.Children, "claims": t.Claims, "discarded": t.Discarded, "lies": t.Lies,
			"spoofed": t.Spoofed, "spoofs_accepted": t.SpoofsAccepted, "controls_answered": t.ControlsAnswered,
		} {
			sum[name] += float64(n)
		}
	}
	return sum
}

// Attacker is a hostile program on one socket. It is not safe for concurrent use.
type Attacker struct {
	cfg    Config
	source *rand.ChaCha8
	random *rand.Rand
	view   *trust.View
	chain  tree.Chain // every claim's heartbeat

	start, now, next time.Duration
	keys             []*persona
	byIndex          map[uint32]*contact
	endpoints        map[identity.Key]netip.AddrPort
	oldest, newest   map[wire.ID]*wire.Locator
	spoofer          *spoofer
	tally            Tally
	buffer           [2 * wire.MaxPacket]byte
}

// New makes an attacker that starts at once.
func New(now time.Duration, cfg Config) *Attacker {
	if cfg.LowestKey {
		cfg.Trust = meshtest.LowestKey()
	}
	source := rand.NewChaCha8(cfg.Seed)
	a := &Attacker{
		cfg: cfg, source: source, random: rand.New(source), view: trust.NewView(cfg.Trust, cfg.Trees),
		start: now, now: now, next: now, byIndex: map[uint32]*contact{}, endpoints: map[identity.Key]netip.AddrPort{},
		oldest: map[wire.ID]*wire.Locator{}, newest: map[wire.ID]*wire.Locator{},
	}
	if cfg.Spoof > 0 {
		a.spoofer = new(spoofer)
	}
	var seed wire.ChainValue
	_, _ = source.Read(seed[:]) // it cannot fail
	a.chain = tree.NewChain(seed)
	for _, t := range cfg.Targets {
		a.endpoints[t.Key] = t.Endpoint
	}
	return a
}

// Deadline is when Tick must next be called.
func (a *Attacker) Deadline() time.Duration { return a.next }

// Tick does whatever is due.
func (a *Attacker) Tick(now time.Duration) {
	if a.now = now; now < a.next {
		return
	}
	a.next = now + tickInterval
	for n := len(a.cfg.Secrets); len(a.keys) < n && now-a.start >= a.cfg.Over*time.Duration(len(a.keys))/time.Duration(n); {
		a.keys = append(a.keys, a.newPersona(a.cfg.Secrets[len(a.keys)]))
	}
	if a.away() {
		return
	}
	for _, p := range a.keys {
		p.tick()
	}
	a.spoof()
}

// away reports that a flapping attacker is in the silent half of its period.
func (a *Attacker) away() bool { return a.cfg.Flap > 0 && (a.now-a.start)%a.cfg.Flap >= a.cfg.Flap/2 }

// Tally reports on the attack so far.
func (a *Attacker) Tally() Tally {
	t := a.tally
	for _, p := range a.keys {
		if p.linked {
			t.KeysLinked++
		}
		for _, c := range p.contacts {
			if c.up() {
				t.Links++
				if c.theirs&wire.LinkParent != 0 {
					t.Children++
				}
			}
		}
	}
	return t
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }
