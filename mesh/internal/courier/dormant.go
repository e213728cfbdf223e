package courier

import (
	"bytes"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

// dormantAfter is longer than a hole is trusted, so a dormant peer has no path to remember.
const dormantAfter = 30 * time.Second

// dormant is what a host keeps of a member's device between its calls. A host has sessions with thousands, and
// each calls once in a few minutes. This is a quarter the size of a peer, and is two objects in place of ten.
type dormant struct {
	locator []byte // encoded
	addr    netip.AddrPort
	key     identity.Key
	session session.Folded

	used, heard, heardDirect, keyed time.Duration
	introduced, told                uint64
	trip                            peers.Trip
	protocol                        wire.Protocol
	proof                           peers.Proof
}

// mayRest reports an idle member's device with nothing under way, and nothing held against it.
func (co *Courier) mayRest(p *peers.Peer) bool {
	return co.Standing.Host && p.Standing.Admitted && !p.Standing.Host && !co.View.Flat() &&
		len(co.dormant) < peers.MaxPeers &&
		co.Now > max(p.Used+dormantAfter, p.SprayAfter, p.LinkAfter, p.ExpelledUntil, p.Punch.FailedUntil,
			p.Punch.MissedUntil) &&
		p.Current != nil && p.Locator != nil && p.Previous == nil && p.Opening == nil && p.Lapsed == nil &&
		len(p.Offers) == 0 &&
		p.Link == nil && p.Spray == nil && !p.Hole.IsValid() && p.WakeAt == 0
}

// rest replaces a peer by its dormant form.
func (co *Courier) rest(p *peers.Peer) {
	d := &dormant{
		locator: bytes.Clone(wire.Append(co.Inner[:0], p.Locator)), addr: p.Addr, key: p.Key, session: p.Current.Fold(),
		used: p.Used, heard: p.Heard, heardDirect: p.HeardDirect, keyed: p.Keyed,
		introduced: p.Introduced, told: p.Told, trip: p.Trip, protocol: p.Protocol, proof: p.Proof,
	}
	co.Forget(p)
	co.dormant[p.ID], co.dormantAt[d.session.Local] = d, p.ID
}

func (co *Courier) forgetDormant(id wire.ID, d *dormant) {
	delete(co.dormant, id)
	delete(co.dormantAt, d.session.Local)
}

// Rouse puts a peer back in the table if it is dormant.
func (co *Courier) Rouse(key identity.Key) {
	if len(co.dormant) > 0 {
		co.rouse(wire.IDOf(key))
	}
}

// rouse returns nil if the peer is not dormant, or has lost its admission meanwhile.
func (co *Courier) rouse(id wire.ID) *peers.Peer {
	d := co.dormant[id]
	if d == nil {
		return nil
	}
	co.forgetDormant(id, d)
	if !co.View.Standing(d.key).Admitted {
		return nil
	}
	p := co.PeerFor(d.key)
	if p == nil {
		return nil
	}
	if own, ok := peers.Parse[wire.Locator](co.Table, d.locator); ok && (p.Locator == nil || own.Seq > p.Locator.Seq) {
		p.Locator = own
	}
	p.Current, p.Protocol, p.Keyed, p.Introduced, p.Told = d.session.Unfold(), d.protocol, d.keyed, d.introduced, d.told
	p.Addr, p.Used, p.Heard, p.HeardDirect, p.Trip = d.addr, d.used, d.heard, d.heardDirect, d.trip
	p.Proof = d.proof
	co.byIndex[p.Current.Local], co.byRemote[p.Current.Remote] = p, p
	return p
}

// peerAt finds the peer that puts an index on its packets, or nil.
func (co *Courier) peerAt(index uint32) *peers.Peer {
	if p := co.byIndex[index]; p != nil {
		return p
	}
	if id, ok := co.dormantAt[index]; ok {
		return co.rouse(id)
	}
	return nil
}
