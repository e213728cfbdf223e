package router

import (
	"bytes"
	"cmp"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// shunTime is how long a direct path that failed a probe is left alone, unless a probe succeeds.
	shunTime = 15 * time.Second
	// A direct path is given up after doubtTime without an answer to its probes, which outlasts full
	// buffers at both ends, or after slowDoubtTime if the peer is still heard on it.
	doubtTime     = 900 * time.Millisecond
	slowDoubtTime = 3 * time.Second
	probeGap      = 300 * time.Millisecond
	// suspectGap merges the suspicions that one loss raises in several calls.
	suspectGap = 150 * time.Millisecond
	// A peer that has been silent through silentLookups is asleep, most likely. Packets for it wander
	// before they die, so only one in each sleeperGap goes over the trees.
	silentLookups = 5
	sleeperGap    = 900 * time.Millisecond
	// maxBackoff is how often the gaps between efforts to reach a silent peer double.
	maxBackoff = 4
	// silence is how long a suspected peer has said nothing before its locator is doubted as well.
	silence = 700 * time.Millisecond
	// Routed traffic asks for an end-to-end answer every checkGap, which may wait lazyDelay for a ride.
	checkGap   = 900 * time.Millisecond
	lazyDelay  = 100 * time.Millisecond
	staleAfter = 2 * time.Minute
	minWait    = 400 * time.Millisecond
	// A path that works is seldom measured, so one slow moment would make everyone wait longer for good.
	// After rttLife, a round trip counts as usualRTT at most.
	rttLife, usualRTT = 10 * time.Second, 200 * time.Millisecond
)

// path is the state of the ways to a peer.
type path struct {
	addr        netip.AddrPort // where its direct packets come from
	heardDirect time.Duration
	holeUntil   time.Duration // addr is usable until then
	presumedAt  time.Duration // when addr was taken on the peer's word; zero once heard from
	shunUntil   time.Duration
	doubtUntil  time.Duration // when to probe again; zero unless the direct path is in doubt
	probedAt    time.Duration
	doubtedAt   time.Duration

	relay       *peer
	relayUntil  time.Duration
	failedRelay *peer // passed over until failedUntil
	failedUntil time.Duration
	bulkAt      time.Duration // when bulk data last went either way through the relay
	load        uint8         // of its uplink, if it is a relay
	loadAt      time.Duration
	doorAfter   time.Duration // as a door, it is not tried again before this

	punch punching
	sprayed
	carrying

	routedAt time.Duration
	bypass
	variant    uint64 // if not zero, steers routed packets away from the shortest route
	check      check
	unanswered time.Duration // when data was first sent since the peer was last heard
	owed       wire.Ping     // a lazy ping to answer
	owedAt     time.Duration

	suspectedAt time.Duration
	suspicions  int
	spreadUntil time.Duration // the next small packet before then also goes a second way
	rtt, rttAt  time.Duration
	least       time.Duration // round trip, by any way
}

// check is an end-to-end acknowledgement that is awaited.
type check struct {
	nonce     uint32
	sent      time.Duration
	deadline  time.Duration // zero if none is out
	packet    []byte        // the one that carried the question, to send again by another route
	class     pace.Class
	misses    int  // in a row
	bypassing bool // it kept off some hubs from the first
}

func (c *check) keep(now time.Duration, class pace.Class, packet []byte) {
	if c.deadline != 0 && c.sent == now && c.packet == nil && class < pace.Live && len(packet) <= maxRoutedPacket {
		c.packet, c.class = bytes.Clone(packet), class
	}
}

func (p *path) sampleRTT(now, sample time.Duration) {
	was := cmp.Or(p.roundTrip(now), sample)
	p.rtt, p.rttAt = was+(sample-was)/4, now
	p.least = min(cmp.Or(p.least+p.least/16, sample), sample) // it creeps up, in case the route has changed
}

func (p *path) roundTrip(now time.Duration) time.Duration {
	if now-p.rttAt > rttLife {
		return min(p.rtt, usualRTT)
	}
	return p.rtt
}

func (p *path) patience() time.Duration { return min(max(minWait, 3*p.rtt), 2*time.Second) }

func (p *peer) holeLife() time.Duration {
	if p.locator != nil && p.locator.Traits&wire.TraitBrief != 0 {
		return nat.BriefLife
	}
	return nat.HoleLife
}

func (p *path) trustDirect() { p.shunUntil, p.doubtUntil = 0, 0 }

func directKind(addr netip.AddrPort) link.Kind {
	if nat.Private(addr) {
		return link.LAN
	}
	return link.Direct
}

// heardFrom learns from an authentic, fresh packet.
func (r *Router) heardFrom(p *peer, a *arrival) {
	if p.heard == p.heardDirect && !nat.Private(p.addr) && r.nat.Kind() != nat.Open {
		r.life.Arrived(r.now, r.now-p.heard, a.kind >= link.Direct)
	}
	p.unanswered = 0
	p.heard, p.used, p.suspicions, r.heardAt = r.now, r.now, 0, r.now
	r.found(p)
	if a.kind >= link.Direct {
		if p.link != nil {
			p.link.Traffic(r.now)
		}
		if r.now-p.heardDirect > nat.HoleLife && r.now-p.punch.openedAt > nat.HoleLife && a.kind == link.Direct {
			r.nat.Reached()
		}
		if a.kind == link.Direct && nat.Private(p.addr) && r.now-p.heardDirect < nat.HoleLife && r.now >= p.shunUntil {
			return // the LAN works, and is better than a router's hairpin
		}
		if p.standing.Admitted && (elsewhere(p.addr, a.addr) || p.remapped(a.addr)) {
			r.queue(p, wire.FrameMoved, &wire.Moved{Seen: a.addr})
		}
		p.addr, p.heardDirect, p.holeUntil, p.presumedAt = a.addr, r.now, r.now+p.holeLife(), 0
		p.punch.until, p.punch.failedUntil, p.punch.openerAt = 0, 0, 0
		if p.spray != nil {
			r.holeMade(p, a.addr)
		}
		if r.now < p.shunUntil {
			r.probe(p, p.addr)
		}
		return
	}
	if a.kind == link.Relayed {
		r.followRelay(p, a.via)
	}
	// The peer is not using the direct path, so it may know better.
	if p.presumedAt != 0 && r.now-p.presumedAt > max(presumeWait, 3*r.limits.usualTrip)+r.limits.leeway {
		r.disappoint(p)
	} else if _, sure := r.directEndpoint(p); sure && p.presumedAt == 0 && r.now-p.heardDirect > time.Second {
		r.doubt(p)
	}
}

// directEndpoint says where p might be reached directly, and whether that can be relied on.
func (r *Router) directEndpoint(p *peer) (addr netip.AddrPort, sure bool) {
	trusted := r.now >= p.shunUntil
	if p.link != nil && p.link.Up() {
		return p.addr, trusted && p.link.Usable()
	}
	if !r.cfg.Punch && p.link == nil {
		return netip.AddrPort{}, false
	}
	if r.now < p.holeUntil {
		return p.addr, trusted
	}
	l := p.locator
	switch {
	case l == nil:
		return netip.AddrPort{}, false
	case r.sameLine(l):
		addr = r.localEndpoint(l, nat.Private)
		return addr, trusted && addr.IsValid() && addr == p.addr
	case l.NAT == nat.Open && r.dialable(l.Public):
		return l.Public, trusted
	}
	return r.localEndpoint(l, func(e netip.AddrPort) bool { return e.Addr().Is6() && !nat.Private(e) }), false
}

// sameLine reports whether a node seems to be behind this node's NAT, or on its private network.
func (r *Router) sameLine(l *wire.Locator) bool {
	return l.Public.Addr() == r.nat.Public().Addr() && !l.Public.Addr().IsLoopback()
}

// localEndpoint finds one of a node's own endpoints, of a sort that this node has too.
func (r *Router) localEndpoint(l *wire.Locator, sort func(netip.AddrPort) bool) netip.AddrPort {
	for _, theirs := range l.Local {
		for _, mine := range r.self.local {
			if sort(theirs) && sort(mine) && theirs.Addr().Is4() == mine.Addr().Is4() && r.dialable(theirs) {
				return theirs
			}
		}
	}
	return netip.AddrPort{}
}

// dialable reports whether to send to a public or LAN endpoint that another node has named. A node
// out on the internet cannot aim this one at its own loopback.
func (r *Router) dialable(e netip.AddrPort) bool {
	public := r.nat.Public().Addr()
	return nat.Dialable(e) && (!e.Addr().IsLoopback() || !public.IsValid() || public.IsLoopback())
}

// choose picks the way for the next packet, and works on a better one.
func (r *Router) choose(p *peer) way {
	addr, sure := r.directEndpoint(p)
	if sure {
		return way{kind: directKind(addr), addr: addr}
	}
	if addr.IsValid() && r.now-p.probedAt > time.Second {
		r.probe(p, addr)
	}
	return r.indirect(p)
}

func (r *Router) indirect(p *peer) way {
	relay, cold := r.relayFor(p)
	if cold != nil && relay == nil {
		if w, ok := r.rideTo(p, cold); ok {
			return w
		}
	}
	if cold != nil {
		r.openDoor(cold)
	}
	if relay != nil {
		r.warmHatch(p, relay)
		return way{kind: link.Relayed, relay: relay}
	}
	return r.routed(p)
}

func (r *Router) routed(p *peer) way {
	if p.locator == nil {
		r.lookup(p)
		return way{kind: link.Routed}
	}
	if r.now >= p.lookupAfter && !r.forest.SharesRoot(p.id, p.locator.Label) {
		r.lookup(p)
	}
	return way{kind: link.Routed, label: p.locator.Label}
}

// wayBack is the reverse of an arrival.
func (r *Router) wayBack(p *peer, a *arrival) way {
	if a.kind == link.Routed {
		return r.routed(p)
	}
	return way{kind: a.kind, addr: a.addr, relay: a.via}
}

// spread sends a copy of a small packet by the next best way. The replay window drops the later one.
func (r *Router) spread(p *peer, used way, class pace.Class, packet []byte) {
	switch {
	case r.now >= p.spreadUntil || used.kind == link.Routed || len(packet) > maxRoutedPacket || !r.mayRetry():
		return
	case used.kind >= link.Direct && p.suspicions < 2:
		packet = bytes.Clone(packet) // opening a door uses the buffer that it is in
		r.emit(p, r.indirect(p), class, packet)
	default:
		r.emit(p, r.routed(p), class, packet)
	}
	p.spreadUntil = 0
}

// Path says how a datagram would travel now, what Connect should reach, and the round trip if known.
func (r *Router) Path(now time.Duration, to identity.Key) (kind, best link.Kind, rtt time.Duration) {
	r.begin(now)
	p := r.peers[to]
	if p == nil {
		l, _ := r.directory.Get(wire.IDOf(to))
		return link.None, r.bestFor(l), 0
	}
	best, rtt = r.bestFor(p.locator), p.roundTrip(r.now)
	if p.link != nil && p.link.Up() {
		rtt = p.link.RTT()
	}
	if best >= link.Direct && (r.now < p.punch.failedUntil || r.now < p.shunUntil) {
		best = link.Relayed
	}
	if !p.ready() {
		return link.None, best, rtt
	}
	kind = link.Routed
	if addr, sure := r.directEndpoint(p); sure {
		kind = directKind(addr)
	} else if relay, _ := r.relayFor(p); relay != nil && (best < link.Direct || p.punch.overdue(r.now)) {
		// Bulk data waits a moment for a hole rather than spend a relay's uplink.
		kind = link.Relayed
	}
	return kind, max(kind, best), rtt
}

// Way tells apart the paths of one kind to a peer, and gives the share of the relay's uplink that is in use.
func (r *Router) Way(to identity.Key, kind link.Kind) (way uint64, load float64) {
	if kind != link.Routed && kind != link.Relayed {
		return 0, 0
	}
	p := r.peers[to]
	if relay, _ := r.relayFor(p); relay != nil {
		return uint64(relay.id), r.statedLoad(relay)
	}
	return p.variant, 0
}

func (r *Router) bestFor(l *wire.Locator) link.Kind {
	switch {
	case !r.cfg.Punch:
		return link.Routed
	case l == nil:
		return link.None
	case r.sameLine(l):
		return link.LAN
	case nat.Punchable(r.nat.Kind(), l.NAT):
		return link.Direct
	}
	return link.Relayed
}

// Suspect reports that a peer's answers have stopped.
func (r *Router) Suspect(now time.Duration, to identity.Key) {
	r.begin(now)
	if p := r.peers[to]; p != nil && p.ready() && r.now-p.unanswered >= r.limits.leeway &&
		r.now-p.suspectedAt >= suspectGap<<min(max(p.suspicions-2, 0), maxBackoff) {
		r.suspect(p)
		r.flush()
	}
}

// suspect tests the way in use, and meanwhile doubles small packets. One lost packet must not cost a
// transfer its direct path, so that is given up only if the test fails.
func (r *Router) suspect(p *peer) {
	p.suspectedAt = r.now
	p.suspicions++
	if r.now-p.heard > suspectGap { // otherwise it is slow, not gone
		p.spreadUntil = r.now + suspectGap
	}
	if p.presumedAt != 0 {
		r.disappoint(p)
	}
	if _, sure := r.directEndpoint(p); sure {
		r.doubt(p)
	} else if relay, _ := r.relayFor(p); relay != nil {
		if quiet := r.now - relay.heardDirect; quiet > suspectGap && quiet >= min(r.now-p.heard, silence) {
			r.doubt(relay)
		}
		p.punch.waryUntil = r.now + shunTime
		if p.suspicions > 1 {
			r.rotateRelay(p)
		}
	} else {
		p.punch.waryUntil = r.now + shunTime
		r.steer(p)
	}
	if r.now-p.heard > silence {
		p.told = 0
		r.lookup(p)
		if p.suspicions%4 == 0 && p.opening == nil && r.maySeek(p) {
			r.open(p, netip.AddrPort{}) // it may have restarted, with no way to say so
		}
	}
}

// doubt probes a direct path, which is shunned unless an answer comes in time.
func (r *Router) doubt(p *peer) {
	if p.doubtUntil == 0 && r.mayDoubt(p) {
		p.doubtedAt = r.now
		r.probeDoubted(p)
	}
}

func (r *Router) probeDoubted(p *peer) {
	if waited := r.now - p.doubtedAt - max(4*r.lag, r.limits.leeway); waited >= slowDoubtTime || waited >= doubtTime && p.heardDirect <= p.doubtedAt {
		p.doubtUntil, p.shunUntil = 0, r.now+shunTime
		if p.link != nil && p.link.Up() {
			p.link.Stall()
		}
		return
	}
	addr, _ := r.directEndpoint(p)
	r.probe(p, addr)
	p.doubtUntil = r.now + probeGap + r.limits.leeway/2
	r.wake(p, p.doubtUntil)
}

// probe asks for an answer on a direct path.
func (r *Router) probe(p *peer, addr netip.AddrPort) {
	if p.current != nil && addr.IsValid() && r.now-p.probedAt >= suspectGap {
		p.probedAt = r.now
		ping := wire.Ping{Nonce: uint32(r.now.Microseconds()), Mode: wire.PingDirect}
		r.sendFrames(p, way{kind: link.Direct, addr: addr}, wire.AppendFrame(nil, wire.FramePing, &ping))
	}
}

// appendCheck asks for an end-to-end answer now and then: always over the trees, where any hop may
// fail one way only, and on other paths once data has gone unanswered or the next hop has long been quiet.
func (r *Router) appendCheck(b []byte, p *peer, w way) []byte {
	if p.unanswered == 0 {
		p.unanswered = r.now
	}
	next := cmp.Or(w.relay, p)
	proved := w.kind != link.Routed && r.now-p.unanswered < checkGap/2+r.limits.leeway && r.now-next.heardDirect < staleAfter
	if proved || p.check.deadline != 0 || r.now-p.check.sent < checkGap {
		return b
	}
	wait := lazyDelay + r.limits.leeway + p.patience()<<min(p.check.misses/2, maxBackoff/2)
	p.check = check{nonce: r.random.Uint32(), sent: r.now, deadline: r.now + wait, misses: p.check.misses, bypassing: len(p.avoid) > 0}
	p.firstHop = nil
	r.wake(p, p.check.deadline)
	ping := wire.Ping{Nonce: p.check.nonce, Mode: wire.PingLazy}
	if p.check.misses > 0 {
		ping.Mode = wire.PingAgain
	}
	return wire.AppendFrame(b, wire.FramePing, &ping)
}

// resend sends an unanswered check's packet over the trees: when it is overdue, and again when the
// peer's new locator comes.
func (r *Router) resend(p *peer) {
	if c := &p.check; c.packet != nil && c.misses <= 1 && r.now-c.sent < heldLife && r.mayRetry() {
		r.emit(p, r.routed(p), c.class, c.packet)
	}
}

func (r *Router) tendPath(p *peer) {
	if r.due(p, p.doubtUntil) {
		r.probeDoubted(p)
	}
	if r.due(p, p.check.deadline) {
		p.check.deadline = 0
		p.check.misses++
		if p.ready() {
			p.told = 0
			r.lookup(p)
			r.suspect(p)
			r.resend(p)
			r.resendUnchecked(p)
		}
	}
	if r.due(p, p.owedAt) {
		r.sendFrames(p, r.choose(p), nil)
		p.owedAt = 0
	}
	r.retryPunch(p)
	r.keepHole(p)
	r.tendSpray(p)
}

// Ping asks a node for a Ponged event. Without a session it only starts one, so call it again.
func (r *Router) Ping(now time.Duration, to identity.Key, nonce uint32) error {
	r.begin(now)
	p := r.peerFor(to)
	if p == nil {
		return ErrNoRoom
	}
	if p.used = r.now; p.ready() {
		r.sendFrames(p, r.choose(p), wire.AppendFrame(nil, wire.FramePing, &wire.Ping{Nonce: nonce}))
	} else {
		r.open(p, netip.AddrPort{})
	}
	r.flush()
	return nil
}

func (r *Router) onPing(p *peer, a *arrival, ping *wire.Ping) {
	ping.Hops = uint8(a.hops)
	switch {
	case ping.Mode == wire.PingLazy || ping.Mode == wire.PingAgain:
		p.owed, p.owedAt = wire.Ping{Nonce: ping.Nonce, Mode: wire.PingLazy}, r.now+lazyDelay
		if a.bypassed {
			p.owed.Mode = wire.PingAgain
		}
		// It may be the answers that are lost.
		if ping.Mode == wire.PingAgain && a.kind == link.Routed && r.now-p.avoidedAt > 2*checkGap {
			r.steer(p)
		}
		r.wake(p, p.owedAt)
	case ping.Mode == wire.PingNow:
		r.sendFrames(p, r.choose(p), wire.AppendFrame(nil, wire.FramePong, ping))
	case a.kind >= link.Direct:
		r.sendFrames(p, r.wayBack(p, a), wire.AppendFrame(nil, wire.FramePong, ping))
	}
}

func (r *Router) onPong(p *peer, a *arrival, pong *wire.Ping) {
	switch {
	case pong.Mode == wire.PingNow:
		r.env.Notify(Event{Kind: Ponged, Key: p.key, Nonce: pong.Nonce, Via: a.kind, Hops: int(pong.Hops)})
	case pong.Mode == wire.PingDirect && a.kind >= link.Direct:
		p.trustDirect()
		if took := time.Duration(uint32(r.now.Microseconds())-pong.Nonce) * time.Microsecond; took < shunTime {
			p.sampleRTT(r.now, took)
		}
	case pong.Mode >= wire.PingLazy && pong.Nonce == p.check.nonce:
		r.checked(p, pong.Mode == wire.PingAgain)
		p.sampleRTT(r.now, max(r.now-p.check.sent-lazyDelay/2, time.Millisecond))
		p.check = check{sent: p.check.sent}
	}
}
