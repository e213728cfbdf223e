package traverse

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

// A sprayed hole is dear, so it is made only for a pair that relays bulk data, and is then kept open.
// Its far end is a punched relay: a relay to this node for whoever reaches that end directly.
const (
	// A pair earns a hole by relaying holeWorth bytes, with no pause above holeIdle. That is twice
	// what the spraying sends.
	holeWorth = 64 << 10
	// While the public relays in use have a mean load below quietPublicRelays, it must relay holeWorthAlways.
	holeWorthAlways   = 1 << 20
	quietPublicRelays = 0.15
	maxHoles          = wire.MaxPunchedRelays
	// A node that has all its holes gives up the one longest unused for a pair that relays holeOusts.
	holeOusts = 4 << 20
	holeIdle  = 10 * time.Minute
	// A quiet hole is probed from holeQuiet on, and given up when the briefest NATs would have.
	holeQuiet = 9 * time.Second
	holeDead  = 15 * time.Second
	// maxSpraying bounds the attempts that an easy end serves at once.
	maxSpraying = 2
	// punchedRelaysGap spaces the news of changed punched relays to one peer, and the punches to one peer's punched relays. The
	// news is repeated after punchedRelaysRepeat, as it may have been lost.
	punchedRelaysGap    = 2 * time.Second
	punchedRelaysRepeat = time.Minute
	busyPublicRelay     = 0.4
)

// holes is the sprayed holes of a node.
type holes struct {
	kept              []*peers.Peer // at the hard end
	version           uint32        // of kept
	leading           *peers.Peer   // of the last attempt that this node led
	spraying          int
	publicRelayLoad   float64 // the mean over a few seconds, as of publicRelayLoadAt
	publicRelayLoadAt time.Duration
	spent             float64 // openers, as of spentAt
	wasted            float64 // those of attempts that failed
	spentAt           time.Duration
}

// weighPublicRelay takes in the load that a relay has just stated. Samples are spaced, or transfers would outvote calls.
func (ps *Paths) weighPublicRelay(relay *peers.Peer) {
	const memory = 6 // samples
	if h := &ps.holes; !relay.LikePunchedRelay() && ps.Now-h.publicRelayLoadAt >= peers.TickInterval {
		h.publicRelayLoad += (ps.statedLoad(relay) - h.publicRelayLoad) / memory
		h.publicRelayLoadAt = ps.Now
	}
}

// Carried notes bulk data to or from p through a relay, and looks for a better way at each holeWorth of it.
func (ps *Paths) Carried(p *peers.Peer, size int) {
	if ps.Now-p.BulkAt > holeIdle {
		p.Relayed = 0
	}
	ps.recruiting.relayed += int64(size)
	before, h := p.Relayed, &ps.holes
	p.BulkAt, p.Relayed = ps.Now, p.Relayed+int64(size)
	if before/holeWorth == p.Relayed/holeWorth || h.spraying > 0 || len(h.kept) >= maxHoles && p.Relayed < holeOusts ||
		ps.NAT.Kind() != nat.Symmetric || !ps.mayOpen() {
		return
	}
	if p.Relayed < holeWorthAlways && h.publicRelayLoad < quietPublicRelays {
		return
	}
	target := p
	if !ps.wantsHole(p) {
		target = ps.punchedRelayToShare(p)
	}
	if target != nil {
		p.Relayed = 0
		ps.lead(target)
	}
}

func (ps *Paths) wantsHole(p *peers.Peer) bool {
	return ps.Now >= p.SprayAfter && !p.Hole.IsValid() && ps.sprayable(p)
}

// punchedRelayToShare picks one of a peer's punched relays to make a hole to, unless there is a hole to one already.
func (ps *Paths) punchedRelayToShare(p *peers.Peer) (punchedRelay *peers.Peer) {
	for _, id := range p.PunchedRelays {
		switch h := ps.ByID[id]; {
		case h == nil:
		case h.Hole.IsValid():
			return nil
		case punchedRelay == nil && ps.wantsHole(h):
			punchedRelay = h
		}
	}
	return punchedRelay
}

func (ps *Paths) lead(p *peers.Peer) {
	h := &ps.holes
	ps.beginSpray(p, true)
	h.leading, p.Spray.Next = p, ps.Now
	ps.Wake(p, ps.Now) // the caller is using the buffers
}

// holeMade ends an attempt, now that the peer has been heard directly.
func (ps *Paths) holeMade(p *peers.Peer, at netip.AddrPort) {
	s, h := p.Spray, &ps.holes
	switch {
	case s.Opened && at == s.Target:
		if len(h.kept) >= maxHoles {
			ps.CloseHole(slices.MinFunc(h.kept, func(a, b *peers.Peer) int { return cmp.Compare(a.SentAt, b.SentAt) }))
		}
		p.Hole, p.SentAt = at, ps.Now
		h.kept, h.version = append(h.kept, p), h.version+1
		ps.Counters.Holes++
	case s.Hard || s.Sent == 0 || at.Addr() != s.Target.Addr():
		return
	}
	s.Sent, p.SprayFailures = 0, 0
	p.TrustDirect()
	ps.EndSpray(p)
}

// CloseHole gives up a sprayed hole and its socket.
func (ps *Paths) CloseHole(p *peers.Peer) {
	h := &ps.holes
	ps.Config.Sockets.Release(p.Hole)
	if p.Addr == p.Hole {
		p.HoleUntil = 0
	}
	p.Hole = netip.AddrPort{}
	h.kept, h.version = slices.DeleteFunc(h.kept, func(q *peers.Peer) bool { return q == p }), h.version+1
}

// TendHoles keeps sprayed holes open, and closes those that are dead or idle.
func (ps *Paths) TendHoles() {
	ps.recruitPunchedRelay()
	for _, p := range slices.Backward(ps.holes.kept) {
		switch quiet := ps.Now - p.HeardDirect; {
		case quiet > holeDead || ps.Now-p.SentAt > holeIdle || p.Addr != p.Hole || ps.NAT.Kind() != nat.Symmetric ||
			!p.Standing.Admitted ||
			p.Locator.Public.Addr() != p.Hole.Addr():
			ps.CloseHole(p)
		case quiet > holeQuiet && ps.Now-p.ProbedAt > doubtTime:
			ps.Probe(p, p.Hole)
		}
	}
}

// warmPunchedRelay punches to one of a peer's punched relays, if the best relay so far is a busy public relay.
func (ps *Paths) warmPunchedRelay(p, relay *peers.Peer) {
	if len(p.PunchedRelays) == 0 || ps.Now < p.WarmAfter || relay.LikePunchedRelay() || ps.statedLoad(relay) < busyPublicRelay {
		return
	}
	p.WarmAfter = ps.Now + punchedRelaysGap
	l := ps.overlay.Find(p.PunchedRelays[ps.Random.IntN(len(p.PunchedRelays))])
	if l == nil || !ps.View.Standing(l.Key).Admitted {
		return
	}
	if h := ps.PeerFor(l.Key); h != nil && ps.Punchable(h) {
		h.Used = ps.Now
		ps.WantBulk(h)
		ps.Connect(h)
	}
}

// AppendPunchedRelays tells a peer that is not reached directly which relays it might use.
func (ps *Paths) AppendPunchedRelays(b []byte, p *peers.Peer) []byte {
	since := ps.Now - p.PunchedRelaysAt
	known := p.ToldPunchedRelays == ps.holes.version && (since < punchedRelaysRepeat || len(ps.holes.kept) == 0)
	if known || since < punchedRelaysGap || !p.Standing.Admitted {
		return b
	}
	p.ToldPunchedRelays, p.PunchedRelaysAt = ps.holes.version, ps.Now
	punchedRelays := make(wire.PunchedRelays, 0, len(ps.holes.kept))
	for _, q := range ps.holes.kept {
		punchedRelays = append(punchedRelays, q.ID)
	}
	return wire.AppendFrame(b, wire.FramePunchedRelays, &punchedRelays)
}
