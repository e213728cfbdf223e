package traverse

import (
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/nat"
)

// Behind a symmetric NAT, each peer that a node sends to holds a public port, and so does each sprayed socket until
// the NAT forgets it. A carrier may give a home only a few hundred, and when they run out the household's DNS fails.
// So a node sprays only while its part of homePorts has room for that.
const (
	homePorts = 256
	// spareShare of a node's part is kept for the peers that it has yet to meet.
	spareShare = 0.15
	// A port is taken to be held for longestPortLife, unless ports have been seen to change after a shorter pause.
	// That is believed for portLifeMemory.
	longestPortLife, shortestPortLife = 3 * time.Minute, 15 * time.Second
	portLifeMemory                    = 30 * time.Minute
)

// ports is what a node knows of the public ports that it holds.
type ports struct {
	sprays []time.Duration // when each recent attempt opened its sockets
	life   time.Duration
	lifeAt time.Duration
	// There was no room when last counted, and counting is not worth repeating before then.
	fullUntil time.Duration
}

func (ps *Paths) portLife() time.Duration {
	if p := &ps.ports; p.life != 0 && ps.Now-p.lifeAt < portLifeMemory {
		return p.life
	}
	return longestPortLife
}

// portChanged takes the word of a peer with an open port that this node's has changed during their last pause.
func (ps *Paths) portChanged(p *peers.Peer) {
	if p.Locator != nil && p.Locator.NAT == nat.Open && p.Pause >= shortestPortLife && p.Pause <= ps.portLife() {
		ps.ports.life, ps.ports.lifeAt = p.Pause, ps.Now
	}
}

// hasPorts reports whether there is room for the sockets of one more attempt.
func (ps *Paths) hasPorts() bool {
	if ps.Now < ps.ports.fullUntil {
		return false
	}
	life, devices := ps.portLife(), 1
	ps.ports.sprays = slices.DeleteFunc(ps.ports.sprays, func(at time.Duration) bool { return ps.Now-at > life })
	held := (1 + len(ps.ports.sprays)) * spraySockets
	for _, p := range ps.Peers {
		switch {
		case ps.Now-p.HeardDirect > life:
		case nat.Private(p.Addr):
			devices++
		default:
			held++
		}
	}
	if float64(held*max(devices, 1+len(ps.Self.Siblings))) > homePorts*(1-spareShare) {
		ps.ports.fullUntil = ps.Now + time.Second
		return false
	}
	return true
}
