package overlay

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	maxContacts = 96
	// A node with hardly any links tries all its contacts every lonelyGap at first, and later slows
	// down to maxLonelyGap, which is well inside the life of a mapping.
	lonelyGap    = 500 * time.Millisecond
	maxLonelyGap = 8 * time.Second
	// A node with links still tries one lost contact every mendGap. That is what rejoins two halves.
	mendGap     = 4 * time.Second
	leafMendGap = 30 * time.Second // a leaf joins no halves
	// An invited endpoint is tried every dialGap for dialTime, so two people need not be punctual.
	dialGap  = time.Second
	dialTime = 5 * time.Minute
	// Public relays follow IPv4, so a contact is linked to at its spare endpoint only when that alone has answered for
	// spareAfter.
	spareAfter = 10 * time.Second
)

// contact is an endpoint at which there has been, or should be, a node.
type contact struct {
	addr      netip.AddrPort
	nonce     uint64
	tried     time.Duration
	dialUntil time.Duration
	missing   bool // never reached, or lost since
	open      bool // known to take packets from anyone
	pinned    bool
	// spare is the node's IPv6 endpoint, which often stays when its home gets another IPv4 address.
	spare      netip.AddrPort
	spareSince time.Duration // when it first answered; zero if it has not since the contact was lost
}

type contacts struct {
	list []*contact
	next time.Duration
	gap  time.Duration
	turn int
	// nextOpen is when the open hosts are next looked for among the locators.
	nextOpen time.Duration
}

func (c *contacts) find(addr netip.AddrPort) *contact {
	if i := slices.IndexFunc(c.list, func(k *contact) bool { return k.addr == addr }); i >= 0 {
		return c.list[i]
	}
	return nil
}

func (c *contacts) add(addr netip.AddrPort) *contact {
	if k := c.find(addr); k != nil {
		return k
	}
	if len(c.list) >= maxContacts {
		// Open ports go last: after everyone has slept, they are the way back.
		i := slices.IndexFunc(c.list, func(k *contact) bool { return !k.pinned && !k.open })
		if i < 0 {
			i = max(slices.IndexFunc(c.list, func(k *contact) bool { return !k.pinned }), 0)
		}
		c.list = slices.Delete(c.list, i, i+1)
	}
	k := &contact{addr: addr, missing: true}
	c.list = append(c.list, k)
	return k
}

func (c *contacts) linked(addr netip.AddrPort) {
	k := c.add(addr)
	k.missing, k.dialUntil = false, 0
}

func (c *contacts) lost(addr netip.AddrPort) {
	if k := c.find(addr); k != nil {
		k.missing, k.spareSince = true, 0
	}
}

func (c *contacts) hurry() { c.next, c.gap = 0, 0 }

// HurryContacts has the contacts that lack a link greeted at the next tick.
func (ov *Overlay) HurryContacts() { ov.contacts.hurry() }

// AddContacts gives the router endpoints to join through. Pinned ones are never forgotten.
func (ov *Overlay) AddContacts(pinned bool, endpoints ...netip.AddrPort) {
	for _, addr := range endpoints {
		if ov.contacts.find(addr) == nil {
			ov.contacts.hurry()
		}
		k := ov.contacts.add(addr)
		k.pinned = k.pinned || pinned
	}
}

// AddOpenContacts gives the router endpoints that anyone could reach when it last ran.
func (ov *Overlay) AddOpenContacts(endpoints ...netip.AddrPort) {
	for _, addr := range endpoints {
		ov.contacts.add(addr).open = true
	}
}

// Spares gives the IPv6 endpoints of the contacts that have one.
func (ov *Overlay) Spares() map[netip.AddrPort]netip.AddrPort {
	spares := map[netip.AddrPort]netip.AddrPort{}
	for _, k := range ov.contacts.list {
		if k.spare.IsValid() {
			spares[k.addr] = k.spare
		}
	}
	return spares
}

// SetSpares takes what Spares gave when the router last ran.
func (ov *Overlay) SetSpares(spares map[netip.AddrPort]netip.AddrPort) {
	for _, k := range ov.contacts.list {
		if spare := spares[k.addr]; nat.Dialable(spare) {
			k.spare = spare
		}
	}
}

// Dial tries endpoints for a few minutes, and links to whoever answers.
func (ov *Overlay) Dial(endpoints ...netip.AddrPort) {
	for _, addr := range endpoints {
		k := ov.contacts.add(addr)
		k.dialUntil = ov.Now + dialTime
		ov.hello(k)
	}
}

// Greet tries an endpoint once, and links to whoever answers if there is room.
func (ov *Overlay) Greet(endpoint netip.AddrPort) {
	if !ov.Dialable(endpoint) {
		return
	}
	if k := ov.contacts.add(endpoint); k.missing {
		ov.hello(k)
	}
}

// KnownContacts lists the endpoints worth keeping for the next start: those with open ports, and the rest.
func (ov *Overlay) KnownContacts() (open, others []netip.AddrPort) {
	ov.learnOpenHosts() // the node may stop before it would look again
	for _, missing := range [...]bool{false, true} {
		for _, k := range ov.contacts.list {
			if k.missing == missing && k.open {
				open = append(open, k.addr)
			} else if k.missing == missing {
				others = append(others, k.addr)
			}
		}
	}
	return open, others
}

// WaysIn lists the endpoints through which a newcomer may join, likeliest first. A port that was forwarded by hand
// often does not show as open, so the peers that this node was told to join through are among them, and all other
// neighbours too if none is known to be open.
func (ov *Overlay) WaysIn() (ways []netip.AddrPort) {
	add := func(wanted func(*contact) bool) {
		for _, k := range ov.contacts.list {
			if wanted(k) && !slices.Contains(ways, k.addr) {
				ways = append(ways, k.addr)
			}
		}
	}
	add(func(k *contact) bool { return k.open && !k.missing })
	sure := len(ways) > 0
	add(func(k *contact) bool { return k.pinned && !k.missing && !nat.Private(k.addr) })
	add(func(k *contact) bool { return k.open })
	add(func(k *contact) bool { return !sure && (k.pinned || !k.missing) && !nat.Private(k.addr) })
	return ways
}

func (ov *Overlay) hello(k *contact) {
	if k.nonce == 0 {
		k.nonce = ov.Random.Uint64()
	}
	k.tried = ov.Now
	for _, to := range [...]netip.AddrPort{k.addr, k.spare} {
		if to.IsValid() {
			ov.Transmit(to, pace.Control, wire.Packet(wire.PacketHello, &wire.Hello{Nonce: k.nonce}))
		}
	}
}

// TendContacts greets the endpoints that should have a link and lack one.
func (ov *Overlay) TendContacts() {
	c := &ov.contacts
	if ov.Now >= c.nextOpen {
		c.nextOpen = ov.Now + learnGap
		ov.learnOpenHosts()
	}
	for _, k := range c.list {
		if ov.Now < k.dialUntil && ov.Now-k.tried >= dialGap {
			ov.hello(k)
		}
	}
	working := 0
	for _, p := range ov.Links {
		if p.Link.Usable() && p.Standing.Host && !ov.sibling(p) {
			working++
		}
	}
	lonely := working < min(needyBelow, ov.Config.Degree)
	if lonely && c.gap == 0 {
		c.next = 0
	}
	if ov.Now < c.next {
		return
	}
	linked := make(map[netip.AddrPort]bool, len(ov.Links))
	for _, p := range ov.Links {
		linked[p.Addr] = p.Link.Usable()
		if k := c.find(p.Addr); k != nil && p.Locator != nil {
			k.open = p.Locator.NAT == nat.Open && p.Addr == p.Locator.Public
			if p.Addr.Addr().Is4() && p.Standing.Admitted {
				k.spare = ov.EndpointIPv6(p.Locator)
			}
		}
	}
	if lonely {
		c.gap = min(max(lonelyGap, c.gap*5/4), maxLonelyGap)
		c.next = ov.Now + c.gap
		for _, k := range c.list {
			if !linked[k.addr] {
				ov.hello(k)
			}
		}
		return
	}
	c.gap, c.next = 0, ov.Now+mendGap
	if !ov.Standing.Host {
		c.next = ov.Now + leafMendGap
	}
	for range c.list {
		c.turn++
		if k := c.list[c.turn%len(c.list)]; k.missing && !linked[k.addr] {
			ov.hello(k)
			break
		}
	}
}

// OnHello answers a greeting, or links to the node that has answered one.
func (ov *Overlay) OnHello(from netip.AddrPort, t wire.PacketType, m *wire.Hello) {
	if t == wire.PacketHello {
		ov.Answer(from, wire.Packet(wire.PacketIdentity, &wire.Hello{Nonce: m.Nonce, Key: ov.Key}))
		return
	}
	i := slices.IndexFunc(ov.contacts.list, func(k *contact) bool { return k.nonce == m.Nonce && k.nonce != 0 })
	if i < 0 {
		return
	}
	k := ov.contacts.list[i]
	if from == k.spare {
		k.spareSince = cmp.Or(k.spareSince, ov.Now)
		if ov.Now-k.spareSince < spareAfter {
			return
		}
	}
	k.nonce, k.spareSince = 0, 0
	p := ov.PeerFor(m.Key)
	if p == nil || p.Link != nil && p.Link.Usable() {
		k.missing, k.dialUntil = k.missing && from == k.spare, 0
		return
	}
	if p.Link == nil {
		t := ov.tally()
		invited := ov.Now < k.dialUntil
		if !invited && (t.hosts+t.attempts >= 2*ov.degree(t) && !ov.mayBridge(p) ||
			!p.Standing.Admitted && t.hosts > 0 || ov.Now < p.LinkAfter && t.hosts >= needyBelow) {
			k.missing = k.missing && ov.Standing.Host
			return
		}
		ov.addLink(p)
		p.Link.Invited = invited
	}
	p.Link.LostAt = ov.Now
	// The answer is not authenticated, so a session has to prove the endpoint.
	p.Link.Deadline = ov.Now + linkPatience
	if p.Ready() {
		ov.paths.Probe(p, from)
	} else {
		ov.courier.Open(p, from)
	}
}

// Unsettle tests every link and greets every contact at once.
func (ov *Overlay) Unsettle() {
	ov.WokeAt, ov.NextTick = ov.Now, ov.Now
	ov.contacts.hurry()
	ov.Line.Prober.Restart()
	for _, p := range ov.Links {
		p.Link.Stall()
	}
}
