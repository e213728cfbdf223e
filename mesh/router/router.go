// Package router is a mesh node as a state machine without I/O: packets, calls and ticks go in, and
// packets, datagrams and events come out. Time is a duration since any fixed moment. A Router is not
// safe for concurrent use, and given the same seed and inputs it gives the same outputs.
package router

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/locate"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/tree"
	"keyroute.example/keyroute/mesh/trust"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// DefaultDegree is how many standing links a host keeps to other homes.
	DefaultDegree = 16
	// tickInterval paces housekeeping. Whatever cannot wait that long has a timer of its own.
	tickInterval = 250 * time.Millisecond
	// Nothing at all for sleepGap means that the node was frozen or suspended.
	sleepGap = 3 * time.Second
	// A node whose ticks come starvedLag late is short of CPU. Its neighbours' answers are then waiting
	// unread, so it gives up no link, and starts no work that can wait.
	starvedLag    = 150 * time.Millisecond
	sweepInterval = 5 * time.Second
)

// Config describes a router.
type Config struct {
	Secret identity.Secret
	Trust  trust.Source
	Degree int  // zero means DefaultDegree
	Trees  int  // zero means wire.MaxTrees; every node of a mesh must agree
	Punch  bool // open direct and relayed paths
	// Metered spares the line: the node relays nothing, and keeps no hole open.
	Metered bool
	// Protocol numbers the format of the datagrams, and is stated to every peer. Zero means wire.FirstProtocol.
	Protocol wire.Protocol
	// Sockets, if not nil, lets the node spray holes, at either end.
	Sockets  Sockets
	Seed     [32]byte      // secret, and never used twice: session keys come from it
	Sequence uint64        // of the first locator; best above any of an earlier run
	NAT      nat.Verdict   // of an earlier run, if any
	Verify   tree.Verifier // nil means identity.Key.Verify
}

// Environment is what a router acts on. Its methods must not call the router.
type Environment interface {
	// Transmit sends a packet, which is valid until it returns.
	Transmit(to netip.AddrPort, class pace.Class, packet []byte)
	// Deliver passes on a datagram. The payload stays valid as long as the packet given to Receive.
	Deliver(Datagram)
	// Notify reports an event.
	Notify(Event)
	// Uplink gives the line's rate in bytes a second, and the share of it in use.
	Uplink() (rate, load float64)
}

// Datagram is a payload from a peer that has proved its key.
type Datagram struct {
	From    identity.Key
	Payload []byte
	Early   bool // it came inside an Init, so it may be a replay
	Opened  bool // of an Early one: the session is in use all the same, so an answer of any size may follow
	Via     link.Kind
	Hops    int
}

// EventKind is a kind of event.
type EventKind uint8

// The kinds of event.
const (
	LinkLost EventKind = iota // Key has gone silent
	Located                   // Key has been found
	Ponged                    // Key has answered the ping Nonce, by way of Via and Hops
	Traced                    // the trace Nonce has come back with Steps
)

// Event is something that has happened.
type Event struct {
	Kind  EventKind
	Key   identity.Key
	Nonce uint32
	Via   link.Kind
	Hops  int
	Steps []wire.TraceStep
}

// Router is one node.
type Router struct {
	cfg      Config
	env      Environment
	key      identity.Key
	id       wire.ID
	random   *rand.Rand
	view     *trust.View
	standing trust.Standing
	away     bool // about to sleep
	now      time.Duration

	local     *session.Local
	forest    *tree.Forest
	directory *locate.Directory
	waiting   locate.Waiting
	nat       nat.Detector
	life      nat.Life

	peers    map[identity.Key]*peer
	byID     map[wire.ID]*peer
	byIndex  map[uint32]*peer // by the index on packets to this node
	byRemote map[uint32]*peer // by the index on packets from it
	byInit   map[session.InitID]*peer
	guests   []*peer // unadmitted peers, oldest first
	links    []*peer // standing links, and attempts at them
	queued   []*peer // peers with frames to flush
	passedTo *peer   // the next hop of the last routed packet
	timers   timers

	self     selfLocator
	warming  warming
	contacts contacts
	limits   limits
	line     line
	holes    holes
	moving   moving
	knock    uint64 // nonce of the NAT test
	counters Counters

	nextTick, nextSweep time.Duration
	lag                 time.Duration // how late ticks and packets have lately been
	wokeAt, heardAt     time.Duration

	// A packet is sealed in inner, and sealed again in outer if it goes by way of another node.
	inner, outer [wire.MaxPacket]byte
}

// New makes a router that knows nobody.
func New(now time.Duration, cfg Config, env Environment) (*Router, error) {
	cfg.Degree = cmp.Or(max(cfg.Degree, 0), DefaultDegree)
	cfg.Trees = min(cmp.Or(max(cfg.Trees, 0), wire.MaxTrees), wire.MaxTrees)
	cfg.Protocol = cmp.Or(cfg.Protocol, wire.FirstProtocol)
	if cfg.Verify == nil {
		cfg.Verify = identity.Key.Verify
	}
	source := rand.NewChaCha8(cfg.Seed)
	local, err := session.NewLocal(cfg.Secret, source)
	if err != nil {
		return nil, err
	}
	r := &Router{
		cfg: cfg, env: env, key: cfg.Secret.Key(), id: wire.IDOf(cfg.Secret.Key()), local: local,
		random: rand.New(source), view: trust.NewView(cfg.Trust, cfg.Trees),
		peers: map[identity.Key]*peer{}, byID: map[wire.ID]*peer{},
		byIndex: map[uint32]*peer{}, byRemote: map[uint32]*peer{},
		byInit: map[session.InitID]*peer{},
		now:    now, nextTick: now, wokeAt: now,
	}
	r.standing = r.view.Standing(r.key)
	r.forest = tree.New(tree.Config{Secret: cfg.Secret, Trees: cfg.Trees, View: r.view, Verify: cfg.Verify, Random: source})
	r.directory = locate.NewDirectory(r.random)
	r.knock = r.random.Uint64()
	r.nat.Recall(cfg.NAT)
	r.self.floor = cfg.Sequence
	r.initLimits()
	r.refreshSelf()
	return r, nil
}

// Deadline is when Tick must next be called. Any other call may bring it forward.
func (r *Router) Deadline() time.Duration {
	if len(r.timers) > 0 {
		return min(r.timers[0].at, r.nextTick)
	}
	return r.nextTick
}

// Tick does whatever is due.
func (r *Router) Tick(now time.Duration) {
	r.begin(now)
	r.runTimers()
	if now >= r.nextTick {
		r.lag, r.nextTick = max(now-r.nextTick, r.lag-r.lag/8), now+tickInterval
		if r.view.Stale() {
			r.applyRoster()
		}
		r.endRollCall()
		r.fitLeeway()
		r.fitUsualTrip()
		r.tendLinks()
		r.tendTrees()
		r.tendNAT()
		r.tendHoles()
		r.tendLine()
		r.tendShedding()
		r.tendContacts()
		r.seekLinks()
		r.tendSelf()
		r.tellMoved()
		r.warm()
	}
	if now >= r.nextSweep {
		r.nextSweep = now + sweepInterval
		r.sweep()
	}
	r.flush()
}

// begin starts every call from outside.
func (r *Router) begin(now time.Duration) {
	last := r.now
	if r.now = max(r.now, now); r.now <= max(last, r.nextTick)+sleepGap {
		return
	}
	// Neighbours have given this node up, mappings have lapsed, and it may be on another network.
	r.forest.Woke(r.now)
	r.unsettle()
}

// Unsettle has the router test its links and greet its contacts at once, as after a change of network.
func (r *Router) Unsettle(now time.Duration) {
	r.begin(now)
	r.unsettle()
}

func (r *Router) unsettle() {
	r.wokeAt, r.nextTick = r.now, r.now
	r.contacts.hurry()
	for _, p := range r.links {
		p.link.Stall()
	}
}

// clock is the present, for the budgets.
func (r *Router) clock() time.Time { return time.Time{}.Add(r.now) }

func (r *Router) starved() bool { return r.lag > starvedLag }

func (r *Router) applyRoster() {
	r.view = trust.NewView(r.cfg.Trust, r.cfg.Trees)
	r.standing = r.view.Standing(r.key)
	for _, p := range r.peers {
		was := p.standing
		if p.standing = r.view.Standing(p.key); was.Admitted && !p.standing.Admitted {
			r.guests = append(r.guests, p)
		}
		if p.link != nil && p.link.Up() {
			r.classify(p)
		}
	}
	r.forest.SetView(r.view)
	r.countSiblings()
	r.warming.restart(r.now)
}

// classify decides whether a neighbour carries transit. Both the roster and the neighbour must say
// so; without a roster, its word is all there is.
func (r *Router) classify(p *peer) {
	says := p.link.theirs&wire.LinkTransit != 0
	if r.view.Flat() {
		p.standing.Host = says
	}
	p.link.neighbour.Transit = says && p.standing.Host
}

func (r *Router) tendTrees() {
	if r.view.Flat() {
		// A node without a roster that has joined a mesh with one is a leaf there.
		t := r.tally()
		r.standing.Host = t.unknown == 0 || 2*t.unknown < t.hosts
	}
	changed := r.forest.Tick(r.now, r.carries())
	for t := range r.cfg.Trees {
		if changed.Has(t) {
			r.counters.CoordinateChanges++
			r.self.moved |= 1 << t
		}
	}
	// A new root changes the path that every neighbour holds. Telling them a few at a time keeps a
	// home with many laptops from bursting.
	perTick := min(r.lineShare()*announceShare*tickInterval.Seconds(), maxAnnounceRoom)
	if r.now-r.wokeAt < formingTime {
		perTick = formingRoom
	}
	r.limits.announce = min(r.limits.announce+perTick, perTick)
	first := r.random.IntN(len(r.links) + 1)
	for i := range r.links {
		p := r.links[(first+i)%len(r.links)]
		if p.link.unsent |= changed; r.limits.announce > 0 {
			r.limits.announce -= float64(r.announce(p, p.link.unsent))
		}
	}
}

// Changed paths take at most announceShare of a home's uplink, and maxAnnounceRoom bytes in a tick.
const (
	announceShare   = 0.015
	maxAnnounceRoom = 3000
	// A node that has just started or woken may be forming the mesh with all the others, and hurries.
	formingTime = 15 * time.Second
	formingRoom = 12000
)

// onWant answers a neighbour that is in no tree at once, since it cannot route until then. Others wait their turn.
func (r *Router) onWant(p *peer, trees wire.Trees) {
	if p.link.unsent |= trees; p.link.theirs&wire.LinkRootless != 0 && r.now >= p.link.hurriedUntil {
		p.link.hurriedUntil = r.now + tree.BeatInterval
		r.announce(p, trees)
	}
}

func (r *Router) carries() bool { return r.standing.Host && !r.away }

// SetAway stops or resumes offering transit and standing as a root.
func (r *Router) SetAway(now time.Duration, away bool) {
	r.begin(now)
	if r.away = away; away {
		r.forest.Resign()
	}
	for _, p := range r.links {
		if p.link.Up() {
			r.keepalive(p, 0)
		}
	}
	r.flush()
}

// AwaitsSuccessor reports whether a root that SetAway gave up has yet to be taken over.
func (r *Router) AwaitsSuccessor() bool { return r.forest.AwaitsSuccessor() }

// announce sends a neighbour this node's paths in some trees, and returns their size.
func (r *Router) announce(p *peer, trees wire.Trees) (size int) {
	p.link.unsent &^= trees
	if !p.link.Up() || p.link.theirs&wire.LinkFollow == 0 || !r.announces(p) {
		return 0
	}
	for t := range r.cfg.Trees {
		if !trees.Has(t) {
			continue
		}
		if a := r.forest.Announcement(t, &p.link.neighbour); a != nil && len(a.Hops) < wire.MaxDepth {
			size += r.queue(p, wire.FrameAnnounce, a)
		}
	}
	return size
}

// announces reports whether this node offers its paths to a neighbour. Only hosts carry transit.
func (r *Router) announces(p *peer) bool {
	return r.carries() && p.link.theirs&wire.LinkFollow != 0
}
