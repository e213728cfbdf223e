package router

import (
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/wire"
)

// SendVia sends any frame to a peer through a relay, as a hostile node might. It returns the nonce of
// the last challenge from that peer, if one has come since the call before.
func (r *Router) SendVia(to, relay identity.Key, t wire.FrameType, m wire.Message) (challenge uint64) {
	p := r.peers[to]
	if p.spray != nil {
		challenge = p.spray.echo
	}
	p.spray = &spraying{hard: true, opened: true, target: p.locator.Public}
	r.sendFrames(p, way{kind: link.Relayed, relay: r.peers[relay]}, wire.AppendFrame(nil, t, m))
	return challenge
}

// SendDirect sends any frame to a peer that is reached directly.
func (r *Router) SendDirect(to identity.Key, t wire.FrameType, m wire.Message) {
	r.queue(r.peers[to], t, m)
	r.flush()
}

// Waste is the most openers that may make no hole in a time.
func Waste(d time.Duration) uint64 {
	return wasteBurst + maxSpraying*sprayRounds*roundPorts + uint64(wasteRate*d.Seconds())
}
