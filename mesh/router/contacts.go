package router

import (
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
}

type contacts struct {
	list []*contact
	next time.Duration
	gap  time.Duration
	turn int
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
		k.missing = true
	}
}

func (c *contacts) hurry() { c.next, c.gap = 0, 0 }

// AddContacts gives the router endpoints to join through. Pinned ones are never forgotten.
func (r *Router) AddContacts(pinned bool, endpoints ...netip.AddrPort) {
	for _, addr := range endpoints {
		if r.contacts.find(addr) == nil {
			r.contacts.hurry()
		}
		k := r.contacts.add(addr)
		k.pinned = k.pinned || pinned
	}
}

// Dial tries endpoints for a few minutes, and links to whoever answers.
func (r *Router) Dial(now time.Duration, endpoints ...netip.AddrPort) {
	r.begin(now)
	for _, addr := range endpoints {
		k := r.contacts.add(addr)
		k.dialUntil = r.now + dialTime
		r.hello(k)
	}
}

// Greet tries an endpoint once, and links to whoever answers if there is room.
func (r *Router) Greet(now time.Duration, endpoint netip.AddrPort) {
	r.begin(now)
	if k := r.contacts.add(endpoint); k.missing {
		r.hello(k)
	}
}

// Contacts lists the endpoints worth keeping for the next start: those with open ports, and the rest.
func (r *Router) Contacts() (open, others []netip.AddrPort) {
	for _, missing := range [...]bool{false, true} {
		for _, k := range r.contacts.list {
			if k.missing == missing && k.open {
				open = append(open, k.addr)
			} else if k.missing == missing {
				others = append(others, k.addr)
			}
		}
	}
	return open, others
}

func (r *Router) hello(k *contact) {
	if k.nonce == 0 {
		k.nonce = r.random.Uint64()
	}
	k.tried = r.now
	r.transmit(k.addr, pace.Control, wire.Packet(wire.PacketHello, &wire.Hello{Nonce: k.nonce}))
}

func (r *Router) tendContacts() {
	c := &r.contacts
	for _, k := range c.list {
		if r.now < k.dialUntil && r.now-k.tried >= dialGap {
			r.hello(k)
		}
	}
	working := 0
	for _, p := range r.links {
		if p.link.Usable() && p.standing.Host && !r.sibling(p) {
			working++
		}
	}
	lonely := working < min(needyBelow, r.cfg.Degree)
	if lonely && c.gap == 0 {
		c.next = 0
	}
	if r.now < c.next {
		return
	}
	linked := make(map[netip.AddrPort]bool, len(r.links))
	for _, p := range r.links {
		linked[p.addr] = p.link.Usable()
		if k := c.find(p.addr); k != nil && p.locator != nil {
			k.open = p.locator.NAT == nat.Open && p.addr == p.locator.Public
		}
	}
	if lonely {
		c.gap = min(max(lonelyGap, c.gap*5/4), maxLonelyGap)
		c.next = r.now + c.gap
		for _, k := range c.list {
			if !linked[k.addr] {
				r.hello(k)
			}
		}
		return
	}
	if c.gap, c.next = 0, r.now+mendGap; !r.standing.Host {
		c.next = r.now + leafMendGap
	}
	for range c.list {
		c.turn++
		if k := c.list[c.turn%len(c.list)]; k.missing && !linked[k.addr] {
			r.hello(k)
			break
		}
	}
}

func (r *Router) onHello(from netip.AddrPort, t wire.PacketType, m *wire.Hello) {
	if t == wire.PacketHello {
		r.answer(from, wire.Packet(wire.PacketIdentity, &wire.Hello{Nonce: m.Nonce, Key: r.key}))
		return
	}
	i := slices.IndexFunc(r.contacts.list, func(k *contact) bool { return k.nonce == m.Nonce && k.nonce != 0 })
	if i < 0 {
		return
	}
	k := r.contacts.list[i]
	k.nonce = 0
	p := r.peerFor(m.Key)
	if p == nil || p.link != nil && p.link.Usable() {
		k.missing, k.dialUntil = false, 0
		return
	}
	if p.link == nil {
		t := r.tally()
		invited := r.now < k.dialUntil
		if !invited && (t.hosts+t.attempts >= 2*r.degree(t) && !r.mayBridge(p) || !p.standing.Admitted && t.hosts > 0 || r.now < p.linkAfter && t.hosts >= needyBelow) {
			k.missing = k.missing && r.standing.Host
			return
		}
		r.addLink(p)
		p.link.invited = invited
	}
	// The answer is not authenticated, so a session has to prove the endpoint.
	p.link.deadline = r.now + linkPatience
	if p.ready() {
		r.probe(p, from)
	} else {
		r.open(p, from)
	}
}
