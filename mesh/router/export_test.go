package router

import (
	"math"
	"net/netip"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/wire"
)

// SendSpray sends any Spray to a peer, as a hostile node might. It returns the nonce that the peer has
// named since the call before, if any.
func (r *Router) SendSpray(to identity.Key, m *wire.Spray) (nonce uint64) {
	p := r.table.Peers[to]
	if p.Spray != nil {
		nonce = p.Spray.Echo
	}
	p.Spray = &peers.Spraying{Hard: true, Opened: true, Target: p.Locator.Public, AskAfter: math.MaxInt64}
	r.courier.SendFrames(p, r.paths.Indirect(p), wire.AppendFrame(nil, wire.FrameSpray, m))
	return nonce
}

// Voucher is this node's word, true or not, that another receives at an address.
func (r *Router) Voucher(subject identity.Key, at netip.Addr, nonce uint64) wire.Voucher {
	return wire.Voucher{By: r.table.Key, Sig: r.paths.Voucher(subject, at, nonce)}
}

// SendDirect sends any frame to a peer that is reached directly.
func (r *Router) SendDirect(to identity.Key, t wire.FrameType, m wire.Message) {
	r.table.Queue(r.table.Peers[to], t, m)
	r.table.Flush()
}

// InTable reports whether a peer is known, and not dormant.
func (r *Router) InTable(key identity.Key) bool { return r.table.Peers[key] != nil }
