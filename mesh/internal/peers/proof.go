package peers

// A peer can name any address as its own: by forging a packet's source, or in its locator or a punch. It could then turn
// its downloads on somebody else. So an address gets only a little until the peer has repeated a secret number that was
// sent there. journal/bug-mesh-unproved-address.md has the costs.

import (
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// Advance is the bytes that go on a peer's word alone. It covers the first round trip at any home's rate, so that a
	// new hole waits for nothing. What an address has had comes back once it is proved, and the rest by advanceRate a second.
	Advance     = 1 << 20
	advanceRate = 2 << 10
	// askAbove spares the question those peers that are sent only small calls. It leaves time for the answer.
	askAbove = Advance / 8
	askGap   = 300 * time.Millisecond
)

// Proof is what a peer has shown of its addresses. It outlasts a rest.
type Proof struct {
	proved  [2]netip.AddrPort // the latest first; a peer may go back and forth between two ways
	spent   int               // of the advance
	spentAt time.Duration
}

// claim is an address that has yet to be proved.
type claim struct {
	addr    netip.AddrPort
	nonce   uint32
	askedAt time.Duration
	had     int // of the advance
}

// trusts reports whether so many bytes may go to an address of a peer, and asks for the proof if that is due.
func (tb *Table) trusts(p *Peer, to netip.AddrPort, size int) bool {
	proof := &p.Proof
	if slices.Contains(proof.proved[:], to) {
		return true
	}
	proof.spent = max(0, proof.spent-int((tb.Now-proof.spentAt)/time.Second)*advanceRate)
	proof.spentAt = tb.Now - (tb.Now-proof.spentAt)%time.Second
	if p.claim.yieldsTo(to, p.Addr, tb.Now) && proof.spent+size > askAbove {
		p.claim = &claim{addr: to, nonce: tb.Random.Uint32()}
	}
	c := p.claim
	if c == nil || c.addr != to {
		c = &claim{}
	} else {
		tb.ask(p, c)
	}
	if proof.spent+size > Advance {
		return false
	}
	proof.spent, c.had = proof.spent+size, c.had+size
	return true
}

// yieldsTo reports whether another address may be asked about. The one that is in use comes first.
func (c *claim) yieldsTo(other, inUse netip.AddrPort, now time.Duration) bool {
	if c == nil {
		return true
	}
	return c.addr != other && c.addr != inUse && (other == inUse || now-c.askedAt >= askGap)
}

// ask sends the secret number, which any release repeats. It has its own buffer, as another packet is on its way out.
func (tb *Table) ask(p *Peer, c *claim) {
	if p.Current == nil || c.askedAt != 0 && tb.Now-c.askedAt < askGap {
		return
	}
	c.askedAt = tb.Now
	const room = 64
	ping := &wire.Ping{Nonce: c.nonce, Mode: wire.PingDirect}
	if packet := p.Current.Seal(wire.AppendFrame(session.Begin(make([]byte, room)), wire.FramePing, ping)); packet != nil {
		tb.Transmit(c.addr, pace.Control, packet)
	}
}

// Proves reports whether a pong is the answer to ask, and if so trusts the address.
func (tb *Table) Proves(p *Peer, pong *wire.Ping) bool {
	c := p.claim
	if c == nil || c.askedAt == 0 || pong.Mode != wire.PingDirect || pong.Nonce != c.nonce {
		return false
	}
	p.Proof.proved = [2]netip.AddrPort{c.addr, p.Proof.proved[0]}
	p.Proof.spent, p.claim = max(0, p.Proof.spent-c.had), nil
	return true
}
