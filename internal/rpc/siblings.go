package rpc

import (
	"math"
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// siblings tells the other devices of the home, over the LAN, while this one is using their line.
type siblings struct {
	keys   []identity.Key
	listed time.Time
	until  time.Time // what they have been told
}

// announce renews the announcement, if it is about to run out, ahead of a train.
func (n *Node) announce(now time.Time, train int) {
	s := &n.siblings
	if now.Sub(s.listed) > searchEvery {
		s.keys, s.listed = s.keys[:0], now
		n.pacer.SetResident(n.resident(n.self))
		for _, link := range n.network.Links() {
			if link.Kind == mesh.LAN && !n.stranger(link.Key) {
				s.keys = append(s.keys, link.Key)
			}
		}
	}
	if len(s.keys) == 0 || s.until.Sub(now) > n.pacer.Time(now, train) {
		return
	}
	length := min(n.pacer.Time(now, train+n.ahead(now, pace.Copy, 0)), pace.MaxTurn)
	s.until = now.Add(length)
	id := uint64(n.ahead(now, pace.Live, 0))<<32 | uint64(length.Microseconds()) // both are positive
	for _, key := range s.keys {
		n.send(key, urgent, &packet{kind: kindSending, id: id})
	}
}

func (n *Node) onSending(now time.Time, d mesh.Datagram, p *packet) {
	if d.Via == mesh.LAN && !n.stranger(d.From) {
		// The pacer bounds what a sibling may claim.
		n.pacer.SiblingSends(now, d.From, n.resident(d.From), time.Duration(uint32(p.id))*time.Microsecond,
			int(min(p.id>>32, math.MaxInt32)))
	}
}

// SiblingBacklog implements Endpoint.
func (n *Node) SiblingBacklog() time.Duration { return n.pacer.SiblingBacklog(time.Now()) }

// resident reports a member's own device, as opposed to a host.
func (n *Node) resident(key identity.Key) bool { return n.gate != nil && n.gate(key) == Members }
