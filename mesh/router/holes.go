package router

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

// A sprayed hole is dear, so it is made only for a pair that relays bulk data, and is then kept open.
// Its far end is a hatch: a relay to this node for whoever reaches that end directly.
const (
	// A pair earns a hole by relaying holeWorth bytes, with no pause above holeIdle. That is four times
	// what the spraying sends.
	holeWorth = 64 << 10
	// While the doors in use have a mean load below quietDoors, it must relay holeWorthAlways.
	holeWorthAlways = 1 << 20
	quietDoors      = 0.15
	maxHoles        = wire.MaxHatches
	// A node that has all its holes gives up the one longest unused for a pair that relays holeOusts.
	holeOusts = 4 << 20
	holeIdle  = 10 * time.Minute
	// A quiet hole is probed from holeQuiet on, and given up when the briefest NATs would have.
	holeQuiet = 9 * time.Second
	holeDead  = 15 * time.Second
	// maxSpraying bounds the attempts that an easy end serves at once.
	maxSpraying = 2
	// hatchesGap spaces the news of changed hatches to one peer, and the punches to one peer's hatches. The
	// news is repeated after hatchesRepeat, as it may have been lost.
	hatchesGap    = 2 * time.Second
	hatchesRepeat = time.Minute
	busyDoor      = 0.4
)

// holes is the sprayed holes of a node.
type holes struct {
	kept       []*peer // at the hard end
	version    uint32  // of kept
	leading    *peer   // of the last attempt that this node led
	spraying   int
	doorLoad   float64 // the mean over a few seconds, as of doorLoadAt
	doorLoadAt time.Duration
	spent      float64 // openers, as of spentAt
	wasted     float64 // those of attempts that failed
	spentAt    time.Duration
}

// sprayed is what is known of holes to one peer, and of its holes to others.
type sprayed struct {
	spray         *spraying
	sprayAfter    time.Duration
	sprayFailures int
	relayed       int64          // bytes of bulk data, towards holeWorth
	hole          netip.AddrPort // that this node keeps a socket for
	sentAt        time.Duration  // for the layer above, or as a relay

	hatches     wire.Hatches
	warmAfter   time.Duration // none of them is punched to before this
	toldHatches uint32
	hatchesAt   time.Duration // when it was told
}

// weighDoor takes in the load that a relay has just stated. Samples are spaced, or transfers would outvote calls.
func (r *Router) weighDoor(relay *peer) {
	const memory = 16 // samples
	if h := &r.holes; !relay.likeHatch() && r.now-h.doorLoadAt >= tickInterval {
		h.doorLoad += (r.statedLoad(relay) - h.doorLoad) / memory
		h.doorLoadAt = r.now
	}
}

// carried notes bulk data to or from p through a relay, and looks for a better way at each holeWorth of it.
func (r *Router) carried(p *peer, size int) {
	if r.now-p.bulkAt > holeIdle {
		p.relayed = 0
	}
	before, h := p.relayed, &r.holes
	p.bulkAt, p.relayed = r.now, p.relayed+int64(size)
	if before/holeWorth == p.relayed/holeWorth || h.spraying > 0 || len(h.kept) >= maxHoles && p.relayed < holeOusts ||
		r.nat.Kind() != nat.Symmetric || !r.mayOpen() {
		return
	}
	if p.relayed < holeWorthAlways && h.doorLoad < quietDoors {
		return
	}
	target := p
	if !r.wantsHole(p) {
		target = r.hatchToShare(p)
	}
	if target != nil {
		p.relayed = 0
		r.lead(target)
	}
}

func (r *Router) wantsHole(p *peer) bool {
	return r.now >= p.sprayAfter && !p.hole.IsValid() && r.sprayable(p)
}

// hatchToShare picks one of a peer's hatches to make a hole to, unless there is a hole to one already.
func (r *Router) hatchToShare(p *peer) (hatch *peer) {
	for _, id := range p.hatches {
		switch h := r.byID[id]; {
		case h == nil:
		case h.hole.IsValid():
			return nil
		case hatch == nil && r.wantsHole(h):
			hatch = h
		}
	}
	return hatch
}

func (r *Router) lead(p *peer) {
	h := &r.holes
	r.beginSpray(p, true)
	h.leading, p.spray.next = p, r.now
	r.wake(p, r.now) // the caller is using the buffers
}

// holeMade ends an attempt, now that the peer has been heard directly.
func (r *Router) holeMade(p *peer, at netip.AddrPort) {
	s, h := p.spray, &r.holes
	switch {
	case s.opened && at == s.target:
		if len(h.kept) >= maxHoles {
			r.closeHole(slices.MinFunc(h.kept, func(a, b *peer) int { return cmp.Compare(a.sentAt, b.sentAt) }))
		}
		p.hole, p.sentAt = at, r.now
		h.kept, h.version = append(h.kept, p), h.version+1
		r.counters.Holes++
	case s.hard || s.sent == 0 || at.Addr() != s.target.Addr():
		return
	}
	s.sent, p.sprayFailures = 0, 0
	p.trustDirect()
	r.endSpray(p)
}

func (r *Router) closeHole(p *peer) {
	h := &r.holes
	r.cfg.Sockets.Release(p.hole)
	if p.addr == p.hole {
		p.holeUntil = 0
	}
	p.hole = netip.AddrPort{}
	h.kept, h.version = slices.DeleteFunc(h.kept, func(q *peer) bool { return q == p }), h.version+1
}

func (r *Router) tendHoles() {
	for _, p := range slices.Backward(r.holes.kept) {
		switch quiet := r.now - p.heardDirect; {
		case quiet > holeDead || r.now-p.sentAt > holeIdle || p.addr != p.hole || r.nat.Kind() != nat.Symmetric || !p.standing.Admitted ||
			p.locator.Public.Addr() != p.hole.Addr():
			r.closeHole(p)
		case quiet > holeQuiet && r.now-p.probedAt > doubtTime:
			r.probe(p, p.hole)
		}
	}
}

// warmHatch punches to one of a peer's hatches, if the best relay so far is a busy door.
func (r *Router) warmHatch(p, relay *peer) {
	if len(p.hatches) == 0 || r.now < p.warmAfter || relay.likeHatch() || r.statedLoad(relay) < busyDoor {
		return
	}
	p.warmAfter = r.now + hatchesGap
	if h := r.byID[p.hatches[r.random.IntN(len(p.hatches))]]; h != nil && h.standing.Admitted && r.punchable(h) {
		h.used = r.now
		r.wantBulk(h)
		r.connect(h)
	}
}

// appendHatches tells a peer that is not reached directly which relays it might use.
func (r *Router) appendHatches(b []byte, p *peer) []byte {
	since := r.now - p.hatchesAt
	known := p.toldHatches == r.holes.version && (since < hatchesRepeat || len(r.holes.kept) == 0)
	if known || since < hatchesGap || !p.standing.Admitted {
		return b
	}
	p.toldHatches, p.hatchesAt = r.holes.version, r.now
	hatches := make(wire.Hatches, 0, len(r.holes.kept))
	for _, q := range r.holes.kept {
		hatches = append(hatches, q.id)
	}
	return wire.AppendFrame(b, wire.FrameHatches, &hatches)
}
