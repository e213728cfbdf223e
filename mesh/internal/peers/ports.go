package peers

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/nat"
)

// Behind a symmetric NAT, each endpoint that a node sends to holds a public port, and so does each sprayed socket,
// until the NAT forgets it. A carrier may give a home only a few hundred, and when they run out the household's DNS
// fails. So the devices of a home divide homePorts. As a node's part fills, it stops opening ports that it can do
// without.
const (
	homePorts = 256
	// A port is taken to be held for longestPortLife, unless ports have been seen to change after a shorter pause.
	// That is believed for portLifeMemory.
	longestPortLife, shortestPortLife = 3 * time.Minute, 15 * time.Second
	portLifeMemory                    = 30 * time.Minute
)

// Need is what a new port is for, given as the share of a node's part that it may fill. The rest is kept for ports
// without which a peer could not be reached.
type Need float64

// The needs.
const (
	ForComfort Need = 0.6  // a faster small call, or a choice of public relays
	ForBulk    Need = 0.85 // a link, or data that would otherwise cost a relay its uplink
)

// ports is what a node knows of the public ports that it holds.
type ports struct {
	sentTo    map[netip.AddrPort]time.Duration // when each endpoint was last sent to
	sprayed   []time.Duration                  // when each sprayed socket was opened
	residents int                              // members' devices on the LAN, which the roster does not place

	life, lifeAt time.Duration
	movedAt      time.Duration
}

// notePort records a packet that leaves. A NAT of unknown kind may turn out to be symmetric.
func (tb *Table) notePort(to netip.AddrPort) {
	if kind := tb.NAT.Kind(); (kind == nat.Symmetric || kind == nat.Unknown) && to.Addr().Is4() && !nat.Private(to) {
		tb.ports.sentTo[to] = tb.Now
	}
}

// NoteSprayed records that so many sockets have each opened a port.
func (tb *Table) NoteSprayed(sockets int) {
	tb.ports.sprayed = append(tb.ports.sprayed, slices.Repeat([]time.Duration{tb.Now}, sockets)...)
}

// ForgetPorts follows a change of public address, which ends every mapping.
func (tb *Table) ForgetPorts() {
	clear(tb.ports.sentTo)
	tb.ports.sprayed, tb.ports.movedAt = nil, tb.Now
}

// SweepPorts forgets the ports that the NAT has forgotten.
func (tb *Table) SweepPorts() {
	lapsed := func(at time.Duration) bool { return tb.Now-at > tb.portLife() }
	maps.DeleteFunc(tb.ports.sentTo, func(_ netip.AddrPort, at time.Duration) bool { return lapsed(at) })
	tb.ports.sprayed, tb.ports.residents = slices.DeleteFunc(tb.ports.sprayed, lapsed), 0
	for _, p := range tb.Links {
		if !p.Standing.Host && nat.Private(p.Addr) {
			tb.ports.residents++
		}
	}
}

func (tb *Table) portLife() time.Duration {
	if p := &tb.ports; p.life != 0 && tb.Now-p.lifeAt < portLifeMemory {
		return p.life
	}
	return longestPortLife
}

// PortChanged takes the word of a peer with an open port that this node's has changed during their last pause. If the
// home has moved meanwhile, that says nothing of how long ports last.
func (tb *Table) PortChanged(p *Peer) {
	if p.Locator != nil && p.Locator.NAT == nat.Open && p.Pause >= shortestPortLife && p.Pause <= min(tb.portLife(),
		tb.Now-tb.ports.movedAt) {
		tb.ports.life, tb.ports.lifeAt = p.Pause, tb.Now
	}
}

// HasPorts reports whether there is room for n more ports.
func (tb *Table) HasPorts(n int, need Need) bool {
	held, devices := len(tb.ports.sentTo)+len(tb.ports.sprayed), 1+len(tb.Self.Siblings)+tb.ports.residents
	return tb.NAT.Kind() != nat.Symmetric || float64((held+n)*devices) <= homePorts*float64(need)
}

// LacksPort reports that a direct path to a peer would take a new port, and that there is no room for one.
func (tb *Table) LacksPort(p *Peer, bulk bool) bool {
	need := ForComfort
	if bulk || p.Punch.Until != 0 {
		need = ForBulk
	}
	if tb.HasPorts(1, need) || p.Link != nil || p.Spray != nil || p.Locator == nil || tb.SameLine(p.Locator) {
		return false
	}
	_, held := tb.ports.sentTo[p.Locator.Public]
	return !held
}

// SparesPort reports that a peer is to be answered the long way, as it came, for lack of a port.
func (tb *Table) SparesPort(p *Peer, bulk bool) bool {
	return p.Heard > p.HeardDirect && tb.Now-p.Heard < nat.HoleLife && tb.LacksPort(p, bulk)
}
