package mesh

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/portmap"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/stack"
	"keyroute.example/keyroute/mesh/tcp"
	"keyroute.example/keyroute/mesh/udp"
	"keyroute.example/keyroute/mesh/wire"
)

// Errors of Send.
var (
	ErrTooLarge = router.ErrTooLarge
	ErrClosed   = net.ErrClosed
)

// Node is a running member of the mesh: a router with a socket and a clock.
type Node struct {
	cfg     Config
	key     identity.Key
	conn    *udp.Port
	pacer   *pace.Pacer
	handler atomic.Pointer[func(Datagram)]
	stop    context.CancelFunc
	running sync.WaitGroup // the goroutines that run no callback
	moved   chan struct{}  // the surroundings have changed
	// receiving lets one socket at a time deliver, so that the handler is never run twice at once.
	receiving sync.Mutex

	mu       sync.Mutex
	router   *router.Router
	out      outbox
	sockets  sockets
	clock    clock
	timer    *time.Timer
	armed    time.Duration // when the timer fires
	closed   bool
	mapping  *portmap.Mapping // nil until the home's router has been asked
	linkLost []func(identity.Key)
	watchers map[*watcher]struct{}

	lasting        map[identity.Key]string // see LastingAddresses
	lastingStates  map[WayBack]LastingState
	unresolved     rate.Sometimes   // warns of a name that cannot be looked up
	lastingLeadsTo []netip.AddrPort // what cfg.Lasting last resolved to
}

var _ Network = (*Node)(nil)

// Listen opens the node's socket and starts joining the mesh.
func Listen(cfg Config) (*Node, error) {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	if err := cfg.check(); err != nil {
		return nil, err
	}
	conn, err := udp.OpenPort(cmp.Or(cfg.Listen, ":0"))
	if err != nil {
		return nil, err
	}
	n := &Node{
		cfg: cfg, key: cfg.Secret.Key(), conn: conn, pacer: pace.New(cfg.UplinkLimit), clock: newClock(),
		moved: make(chan struct{}, 1), watchers: map[*watcher]struct{}{},
	}
	n.out = outbox{conn: conn, holes: map[netip.AddrPort]*udp.Conn{}, pacer: n.pacer}
	n.sockets = sockets{node: n, waiting: map[netip.AddrPort][]*udp.Conn{}}
	cache := n.loadCache()
	n.pacer.Recall(float64(cache.Uplink) / 8e-6)
	settings := router.Config{
		NAT: cache.NAT, Secret: cfg.Secret, Trust: cfg.Trust, Degree: cfg.Degree, Punch: cfg.Punch,
		Metered: cfg.Metered, Protocol: wire.Protocol(cfg.Protocol), Sequence: uint64(max(cfg.Now().UnixMilli(), 0)),
	}
	settings.Lasting = cfg.Lasting
	n.lasting = map[identity.Key]string{}
	maps.Copy(n.lasting, cache.Lasting)
	n.lastingStates, n.linkLost = map[WayBack]LastingState{}, []func(identity.Key){n.doubtWayBack}
	n.unresolved.Interval = lastingGap
	if !cfg.NoSpray {
		settings.Sockets = &n.sockets
	}
	rand.Read(settings.Seed[:])
	if n.router, err = router.New(n.now(), settings, &n.out); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	n.router.SetLocal(localEndpoints(conn.LocalAddr()))
	n.router.AddOpenContacts(cache.Open...)
	n.router.AddContacts(false, cache.Endpoints...)
	n.router.SetSpares(cache.Spares)

	ctx, stop := context.WithCancel(context.Background())
	n.stop = stop
	n.out.streams = tcp.New(ctx, n.receiveByTCP)
	n.mu.Lock()
	n.timer = time.AfterFunc(0, n.tick)
	n.out.transit = transit{waiting: map[netip.AddrPort]int{}, timer: time.AfterFunc(time.Hour, n.passTrain)}
	n.out.limiter = limiter{bits: cfg.UplinkLimit, timer: time.AfterFunc(time.Hour, n.passCalls)}
	n.mu.Unlock()
	go conn.Read(n.receiveByUDP, n.reopened)
	n.running.Go(func() { n.keepInTouch(ctx) })
	n.running.Go(func() { n.followLasting(ctx) })
	if cfg.DialTCP {
		n.running.Go(func() { n.watchBlockage(ctx) })
	}
	if n.servesTCP() {
		n.running.Go(func() { n.serveTCP(ctx) })
	}
	if cfg.PortMapping {
		n.running.Go(func() { n.mapPort(ctx, cache.Mapped) })
	}
	if cfg.LANDiscovery {
		n.running.Go(func() { n.discover(ctx) })
	}
	return n, nil
}

// reopened follows an attempt to replace a socket that has failed.
func (n *Node) reopened(cause, failure error) {
	if failure != nil {
		n.cfg.Log.Error("the mesh socket has failed, and cannot be opened again yet", "cause", cause, "error", failure)
		return
	}
	n.cfg.Log.Warn("the mesh socket failed, and has been opened again", "cause", cause)
	n.do(n.router.Unsettle)
}

// Ready waits until the node has a neighbour and a place in a tree, so that it can find others and be found.
// Datagrams sent before that are held for a few seconds only.
func (n *Node) Ready(ctx context.Context) error {
	return n.until(ctx, "the node has not found the mesh", func() bool { return n.router.Status().Routed })
}

// until waits for a condition, which is tested under the lock.
func (n *Node) until(ctx context.Context, otherwise string, holds func() bool) error {
	const poll = 50 * time.Millisecond
	for done := false; ; {
		switch open := n.do(func(time.Duration) { done = holds() }); {
		case !open:
			return ErrClosed
		case done:
			return nil
		case !pause(ctx, poll):
			return fmt.Errorf("%s: %w", otherwise, ctx.Err())
		}
	}
}

// Leave has others take over this node's roots and transit, as before a lid closes. The node can
// still send and be reached. Return undoes it.
func (n *Node) Leave() { n.do(func(now time.Duration) { n.router.SetAway(now, true) }) }

// AwaitSuccessor waits, after Leave, until another node is the root of this one's tree. It returns at once
// if this one was no root, or nobody else may be.
func (n *Node) AwaitSuccessor(ctx context.Context) error {
	return n.until(ctx, "no other node has taken over this one's tree", func() bool {
		return !n.router.AwaitsSuccessor()
	})
}

// Return offers transit again.
func (n *Node) Return() { n.do(func(now time.Duration) { n.router.SetAway(now, false) }) }

// Close saves the peer cache and stops the node. A handler may call it, so it does not wait for one that is running.
func (n *Node) Close() error {
	n.mu.Lock()
	was := n.closed
	n.closed = true
	n.timer.Stop()
	n.out.transit.timer.Stop()
	n.out.limiter.timer.Stop()
	n.sockets.close()
	n.mu.Unlock()
	if was {
		return nil
	}
	n.stop()
	err := n.conn.Close()
	n.running.Wait()
	return errors.Join(err, n.saveCache(n.cache()))
}

// now reads the clock. The lock must be held.
func (n *Node) now() time.Duration {
	n.out.now = time.Now()
	return n.clock.read(n.out.now)
}

// enter takes the lock for a call into the router, unless the node is closed.
func (n *Node) enter() (now time.Duration, ok bool) {
	n.mu.Lock()
	if n.closed {
		n.mu.Unlock()
		return 0, false
	}
	return n.now(), true
}

// leave ends a call into the router. Callbacks run after the lock is released, so they may call back.
func (n *Node) leave(now time.Duration) {
	n.out.flush()
	if at := n.router.Deadline(); at != n.armed || at <= now {
		n.armed = at
		n.timer.Reset(at - now)
	}
	events, linkLost := n.out.events, n.linkLost
	var room [1]Datagram // a packet seldom brings more
	datagrams := append(room[:0], n.out.datagrams...)
	n.out.datagrams, n.out.events = n.out.datagrams[:0], nil
	for _, e := range events {
		for w := range n.watchers {
			w.offer(e)
		}
	}
	passed := n.out.passed
	if passed >= reportPassed {
		n.out.passed = 0
	}
	n.mu.Unlock()
	if passed >= reportPassed {
		n.pacer.Passed(passed)
	}
	for _, d := range datagrams {
		n.deliver(d)
	}
	for _, e := range events {
		for _, f := range linkLost {
			if e.Kind == router.LinkLost {
				f(e.Key)
			}
		}
	}
}

func (n *Node) deliver(d Datagram) {
	if handle := n.handler.Load(); handle != nil {
		(*handle)(d)
	}
}

// do runs one call into the router, and reports whether the node is still open.
func (n *Node) do(call func(now time.Duration)) bool {
	now, ok := n.enter()
	if ok {
		call(now)
		n.leave(now)
	}
	return ok
}

func (n *Node) tick() {
	stack.Grow()
	n.do(n.router.Tick)
}

func (n *Node) passTrain() { n.do(func(time.Duration) { n.out.passTrain() }) }

func (n *Node) passCalls() { n.do(func(time.Duration) { n.out.passCalls() }) }

func (n *Node) receive(from netip.AddrPort, packet []byte, arrived time.Time) {
	n.receiving.Lock()
	defer n.receiving.Unlock()
	n.do(func(now time.Duration) {
		n.router.Waited(n.out.now.Sub(arrived))
		n.out.arrived, n.out.receiving = arrived, true
		n.router.Receive(now, from, packet)
		n.out.receiving = false
	})
}

// Self is this node's key.
func (n *Node) Self() identity.Key { return n.key }

// Handle implements Network.
func (n *Node) Handle(handle func(Datagram)) { n.handler.Store(&handle) }

// Send implements Network.
func (n *Node) Send(to identity.Key, opts SendOptions, payloads ...[]byte) error {
	if to == n.key {
		return errors.New("a node cannot send to itself")
	}
	err := ErrClosed
	n.do(func(now time.Duration) { err = n.router.Send(now, to, router.SendOptions(opts), payloads...) })
	return err
}

// Connect implements Network.
func (n *Node) Connect(to identity.Key) {
	n.do(func(now time.Duration) { n.router.Connect(now, to) })
}

// Path implements Network.
func (n *Node) Path(to identity.Key) (p Path) {
	n.do(func(now time.Duration) {
		p.Kind, p.Best, p.RTT = n.router.Path(now, to)
		p.Way, p.Load = n.router.Way(to, p.Kind)
		p.Protocol, p.Delay = uint8(n.router.Protocol(to)), n.router.Delay(to)
	})
	return p
}

// Suspect implements Network.
func (n *Node) Suspect(to identity.Key) {
	n.do(func(now time.Duration) { n.router.Suspect(now, to) })
}

// Refer implements Network.
func (n *Node) Refer(to, third identity.Key) {
	n.do(func(now time.Duration) { n.router.Refer(now, to, third) })
}

// Hint says that a host has fallen asleep, or woken. The node then seeks no link to it, or soon finds out where it is.
func (n *Node) Hint(host identity.Key, asleep bool) {
	n.do(func(now time.Duration) { n.router.Hint(now, host, asleep) })
}

// Links implements Network.
func (n *Node) Links() (links []Link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, neighbour := range n.router.Neighbours() {
		links = append(links, Link(neighbour))
	}
	return links
}

// OnLinkLost implements Network.
func (n *Node) OnLinkLost(f func(identity.Key)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.linkLost = append(n.linkLost, f)
}

// Pacer implements Network.
func (n *Node) Pacer() *pace.Pacer { return n.pacer }

// clock counts time since the node started, suspends included: mappings and neighbours' patience run
// out while a lid is closed, but on most systems the monotonic clock stands still.
type clock struct {
	start, last time.Time
	suspended   time.Duration
}

// A wall clock that gains suspendGap on the monotonic one is taken for a suspend. If it was only set
// forward, the node checks its links for nothing.
const suspendGap = 2 * time.Second

// newClock starts at an hour, so that zero is long ago.
func newClock() clock {
	now := time.Now()
	return clock{start: now.Add(-time.Hour), last: now}
}

func (c *clock) read(now time.Time) time.Duration {
	if gained := time.Duration(now.UnixNano()-c.last.UnixNano()) - now.Sub(c.last); gained > suspendGap {
		c.suspended += gained
	}
	c.last = now
	return now.Sub(c.start) + c.suspended
}
