// Package tcp carries the mesh's packets over TCP, for a node whose network blocks UDP. The packets are the same, so a
// stream adds no trust: it stands for one endpoint, and may lose packets as UDP may.
package tcp

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/udp"
)

const (
	// WebPort is tried after an endpoint's own port, as the strictest networks let out no other.
	WebPort  = 443
	dialWait = 4 * time.Second
	// An endpoint that has taken no stream counts as out of reach for refusalLife.
	refusalLife = 10 * time.Minute
	maxRefusals = 1024
	// A stream costs up to a megabyte.
	maxDialled, maxAccepted = 128, 128
	acceptPause             = 100 * time.Millisecond
)

var redialling = budget.Backoff{First: 10 * time.Second, Max: time.Minute}

type refusal struct {
	at   time.Time
	wait time.Duration
}

// Streams is a node's connections, by the endpoint that each stands for. Any goroutine may call its methods, and none
// but Serve blocks.
type Streams struct {
	ctx    context.Context
	handle udp.Handler
	count  atomic.Int32 // of streams, so that a node with none takes no lock for each packet

	mu       sync.Mutex
	streams  map[netip.AddrPort]*stream
	open     map[*stream]bool // those that have been greeted
	accepted []netip.AddrPort // oldest first
	refusals map[netip.AddrPort]refusal
}

// New passes each packet that arrives to handle, from several goroutines. All streams end with ctx.
func New(ctx context.Context, handle udp.Handler) *Streams {
	return &Streams{
		ctx: ctx, handle: handle,
		streams: map[netip.AddrPort]*stream{}, open: map[*stream]bool{}, refusals: map[netip.AddrPort]refusal{},
	}
}

// Write queues packets for an endpoint's stream, and reports whether that is open. If not, UDP should be tried too.
func (ss *Streams) Write(to netip.AddrPort, packets ...[]byte) bool {
	if ss.count.Load() == 0 {
		return false
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.streams[to]
	if s != nil {
		s.queue(packets)
	}
	return ss.open[s]
}

// Dial begins to open a stream to an endpoint, unless it has one or has just refused one.
func (ss *Streams) Dial(to netip.AddrPort) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	last := ss.refusals[to]
	if ss.streams[to] != nil || time.Since(last.at) < last.wait || len(ss.streams)-len(ss.accepted) >= maxDialled {
		return
	}
	ctx, s := ss.add(to, true)
	go func() {
		defer ss.remove(to, s)
		conn, err := dial(ctx, to)
		if err != nil {
			conn, err = dial(ctx, netip.AddrPortFrom(to.Addr(), WebPort))
		}
		if ctx.Err() == nil {
			ss.noteRefusal(to, err != nil)
		}
		if err == nil {
			ss.carry(ctx, to, s, conn)
		}
	}()
}

func dial(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: dialWait}).DialContext(ctx, "tcp", to.String())
	if err != nil {
		return nil, err
	}
	return conn, greet(ctx, conn)
}

func (ss *Streams) noteRefusal(to netip.AddrPort, refused bool) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if !refused {
		delete(ss.refusals, to)
		return
	}
	if len(ss.refusals) >= maxRefusals {
		clear(ss.refusals)
	}
	ss.refusals[to] = refusal{time.Now(), redialling.Next(ss.refusals[to].wait)}
}

// MayReach reports an endpoint that has not lately refused a stream.
func (ss *Streams) MayReach(to netip.AddrPort) bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return time.Since(ss.refusals[to].at) > refusalLife
}

// Dialled lists the endpoints to which this node has opened streams.
func (ss *Streams) Dialled() (endpoints []netip.AddrPort) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for to, s := range ss.streams {
		if s.dialled && ss.open[s] {
			endpoints = append(endpoints, to)
		}
	}
	return endpoints
}

// HangUp ends all the streams that this node has dialled.
func (ss *Streams) HangUp() {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for to, s := range ss.streams {
		if s.dialled {
			ss.drop(to)
		}
	}
}

// Yield ends an accepted stream from an endpoint at which UDP has just been heard. A router may give the same port to one
// device for TCP and another for UDP, and the stream would take the second one's packets. The first dials again.
func (ss *Streams) Yield(from netip.AddrPort) {
	if ss.count.Load() == 0 {
		return
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s := ss.streams[from]; s != nil && !s.dialled {
		ss.drop(from)
	}
}

// Serve takes streams until the context of New ends, and then closes the listener.
func (ss *Streams) Serve(listener net.Listener) {
	context.AfterFunc(ss.ctx, func() { _ = listener.Close() })
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // as when the process has too many files open
			time.Sleep(acceptPause)
			continue
		}
		ss.accept(conn)
	}
}

func (ss *Streams) accept(conn net.Conn) {
	from := conn.RemoteAddr().(*net.TCPAddr).AddrPort()
	from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port())
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.drop(from)
	if len(ss.accepted) >= maxAccepted {
		ss.drop(ss.oldestOfTheGreediest())
	}
	ctx, s := ss.add(from, false)
	ss.accepted = append(ss.accepted, from)
	go func() {
		defer ss.remove(from, s)
		if greet(ctx, conn) == nil {
			ss.carry(ctx, from, s, conn)
		}
	}()
}

// oldestOfTheGreediest picks the stream to end for a new one. So a flood from one line pushes out only its own.
func (ss *Streams) oldestOfTheGreediest() netip.AddrPort {
	held := map[netip.Prefix]int{}
	for _, from := range ss.accepted {
		held[lineOf(from)]++
	}
	return slices.MaxFunc(ss.accepted, func(a, b netip.AddrPort) int { return held[lineOf(a)] - held[lineOf(b)] })
}

// lineOf is an IPv4 address, or as much of an IPv6 one as a provider gives a home.
func lineOf(e netip.AddrPort) netip.Prefix {
	return netip.PrefixFrom(e.Addr(), min(e.Addr().BitLen(), 56)).Masked()
}

func (ss *Streams) carry(ctx context.Context, peer netip.AddrPort, s *stream, conn net.Conn) {
	ss.mu.Lock()
	ss.open[s] = true
	ss.mu.Unlock()
	s.carry(ctx, conn, func(packet []byte) { ss.handle(peer, packet, time.Now()) })
}

// add and drop need the lock.
func (ss *Streams) add(peer netip.AddrPort, dialled bool) (context.Context, *stream) {
	ctx, end := context.WithCancel(ss.ctx)
	s := &stream{dialled: dialled, end: end, wake: make(chan struct{}, 1)}
	ss.streams[peer] = s
	ss.count.Add(1)
	return ctx, s
}

func (ss *Streams) drop(peer netip.AddrPort) {
	if s := ss.streams[peer]; s != nil {
		s.end()
		delete(ss.streams, peer)
		ss.accepted = slices.DeleteFunc(ss.accepted, func(e netip.AddrPort) bool { return e == peer })
		ss.count.Add(-1)
	}
}

// remove follows the end of a stream, whose endpoint may have another by now.
func (ss *Streams) remove(peer netip.AddrPort, s *stream) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	delete(ss.open, s)
	if ss.streams[peer] == s {
		ss.drop(peer)
	}
}
