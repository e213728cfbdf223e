package router

import (
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/trust"
	"keyroute.example/keyroute/mesh/wire"
)

// Receive takes a packet from the socket, and may change it.
func (r *Router) Receive(now time.Duration, from netip.AddrPort, packet []byte) {
	r.begin(now)
	r.courier.Receive(from, packet)
}

// Send sends each payload to another node as one unreliable datagram.
func (r *Router) Send(now time.Duration, to identity.Key, opts SendOptions, payloads ...[]byte) error {
	r.begin(now)
	return r.courier.Send(to, opts, payloads...)
}

// Connect starts opening a path fit for bulk data.
func (r *Router) Connect(now time.Duration, to identity.Key) {
	r.begin(now)
	r.paths.ConnectKey(to)
}

// Path says how a datagram would travel now, what Connect should reach, and the round trip if known.
func (r *Router) Path(now time.Duration, to identity.Key) (kind, best link.Kind, rtt time.Duration) {
	r.begin(now)
	return r.paths.PathTo(to)
}

// Way tells apart the paths of one kind to a peer, and gives the share of the relay's uplink that is in use.
func (r *Router) Way(to identity.Key, kind link.Kind) (way uint64, load float64) {
	return r.paths.WayTo(to, kind)
}

// Delay is how long a peer's answer to a datagram sent now should take to begin arriving, if it is large.
func (r *Router) Delay(to identity.Key) time.Duration {
	return r.paths.Delay(to)
}

// Protocol is the number that a peer has stated, or zero if there is no session with it.
func (r *Router) Protocol(of identity.Key) wire.Protocol {
	return r.courier.ProtocolOf(of)
}

// Suspect reports that a peer's answers have stopped.
func (r *Router) Suspect(now time.Duration, to identity.Key) {
	r.begin(now)
	r.paths.SuspectKey(to)
}

// Ping asks a node for a Ponged event. Without a session it only starts one, so call it again.
func (r *Router) Ping(now time.Duration, to identity.Key, nonce uint32) error {
	r.begin(now)
	return r.paths.PingKey(to, nonce)
}

// Resolve asks for a Located event, unless it can return the locator at once.
func (r *Router) Resolve(now time.Duration, id wire.ID) *wire.Locator {
	r.begin(now)
	return r.overlay.Resolve(id)
}

// Trace asks for a Traced event. If the node has to be looked up first, call it again.
func (r *Router) Trace(now time.Duration, to identity.Key, nonce uint32) error {
	r.begin(now)
	return r.overlay.Trace(to, nonce)
}

// Waited reports how long a packet lay in the socket. A node whose timers are punctual can still be
// seconds behind with its packets, and a queue that stands there counts like one on the line.
func (r *Router) Waited(d time.Duration) {
	r.table.Waited(d)
}

// SetLocal gives the endpoints of the node's own interfaces.
func (r *Router) SetLocal(endpoints []netip.AddrPort) {
	r.overlay.SetLocal(endpoints)
}

// SetMapped gives the endpoint that the home's router has promised to forward; zero for none.
func (r *Router) SetMapped(outside netip.AddrPort) {
	r.overlay.SetMapped(outside)
}

// SetAway stops or resumes offering transit and standing as a root.
func (r *Router) SetAway(now time.Duration, away bool) {
	r.begin(now)
	r.overlay.SetAway(away)
}

// Spares gives the IPv6 endpoints of the contacts that have one.
func (r *Router) Spares() map[netip.AddrPort]netip.AddrPort { return r.overlay.Spares() }

// SetSpares takes what Spares gave when the router last ran. The contacts must have been added.
func (r *Router) SetSpares(spares map[netip.AddrPort]netip.AddrPort) { r.overlay.SetSpares(spares) }

// AddOpenContacts gives the router endpoints that anyone could reach when it last ran.
func (r *Router) AddOpenContacts(endpoints ...netip.AddrPort) {
	r.overlay.AddOpenContacts(endpoints...)
}

// AddContacts gives the router endpoints to join through. Pinned ones are never forgotten.
func (r *Router) AddContacts(pinned bool, endpoints ...netip.AddrPort) {
	r.overlay.AddContacts(pinned, endpoints...)
}

// Dial tries endpoints for a few minutes, and links to whoever answers.
func (r *Router) Dial(now time.Duration, endpoints ...netip.AddrPort) {
	r.begin(now)
	r.overlay.Dial(endpoints...)
}

// Greet tries an endpoint once, and links to whoever answers if there is room.
func (r *Router) Greet(now time.Duration, endpoint netip.AddrPort) {
	r.begin(now)
	r.overlay.Greet(endpoint)
}

// WaysIn lists the endpoints through which a newcomer may join, likeliest first.
func (r *Router) WaysIn() []netip.AddrPort { return r.overlay.WaysIn() }

// Contacts lists the endpoints worth keeping for the next start: those with open ports, and the rest.
func (r *Router) Contacts() (open, others []netip.AddrPort) {
	return r.overlay.KnownContacts()
}

// Standing is a node's, as this one sees it.
func (r *Router) Standing(key identity.Key) trust.Standing { return r.table.View.Standing(key) }

// Dialable reports whether this node may send to an endpoint that another has named.
func (r *Router) Dialable(endpoint netip.AddrPort) bool { return r.table.Dialable(endpoint) }

// UpdateLasting brings a list of hosts' lasting addresses, which may be from an earlier run, up to date.
func (r *Router) UpdateLasting(addresses map[identity.Key]string) { r.overlay.UpdateLasting(addresses) }

// Hint says that a host has fallen asleep, or woken.
func (r *Router) Hint(now time.Duration, host identity.Key, asleep bool) {
	r.begin(now)
	r.overlay.Hint(host, asleep)
}

// Refer sends a peer the locator of a third node, if there is a session with the one and a locator of the other.
func (r *Router) Refer(now time.Duration, to, third identity.Key) {
	r.begin(now)
	r.courier.Refer(to, third)
}
