package rpc

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyroute.example/keyroute/internal/health"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/stack"
)

// Config is what a Node needs. Only Network is required; a nil Gate admits everyone.
type Config struct {
	Network   mesh.Network
	Gate      Gate
	Delegates Delegates
	Log       *slog.Logger
	Metrics   prometheus.Registerer
}

// Node is the Endpoint on a mesh. Close ends its goroutines.
type Node struct {
	network   mesh.Network
	self      identity.Key
	pacer     *pace.Pacer
	gate      Gate
	delegates Delegates
	log       *slog.Logger
	health    health.Table
	level     atomic.Uint32
	stated    uint8 // see levelFlags
	started   time.Time
	ctx       context.Context // ends at Close
	stop      context.CancelFunc

	callsByPath [mesh.LAN + 1]prometheus.Counter
	timeouts    prometheus.Counter
	refusals    *prometheus.CounterVec
	answered    *prometheus.SummaryVec
	handled     *prometheus.SummaryVec

	mu        sync.Mutex
	closed    bool
	handlers  [256]*registration
	routes    map[route]*registration // the handlers of this node's delegates
	peers     map[identity.Key]*peer
	swept     time.Time
	nextID    uint64
	calls     map[uint64]*call
	jobs      map[jobKey]*job
	finished  finished
	admission admission
	downlink  downlink
	sounder   sounder
	siblings  siblings
	retries   *retries
	queue     []*exchange // those with a message leaving
	turns     int
	silent    bool
	pumpTimer *time.Timer
	alarms    alarms

	packet  packet // the one being handled
	scratch []byte
	batch   [][]byte
}

var _ Endpoint = (*Node)(nil)

type registration struct {
	method Method
	handle Handler
}

// urgent is how acknowledgements and the like are sent.
var urgent = mesh.SendOptions{Class: pace.Control}

// New makes a Node and sets it as the network's receiver.
func New(c Config) *Node {
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	n := &Node{
		network: c.Network, self: c.Network.Self(), pacer: c.Network.Pacer(), gate: c.Gate, log: c.Log,
		started: time.Now(), peers: map[identity.Key]*peer{}, calls: map[uint64]*call{}, jobs: map[jobKey]*job{},
		delegates: c.Delegates, routes: map[route]*registration{},
		admission: newAdmission(), retries: newRetries(), stated: levelFlags(level.Supported),
		nextID: rand.Uint64(), // it only has to differ from the last life's
	}
	n.SetLevel(level.Supported)
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.pumpTimer, n.alarms.timer = n.newTimer(n.pump), n.newTimer(n.alarms.ring)
	n.sounder.timer = n.newTimer(n.soundIdle)
	n.sounder.timer.Reset(firstIdlePing)
	n.register(promauto.With(c.Metrics))
	n.pacer.OnPassed(n.passed)
	n.serveEnvelopes()
	c.Network.Handle(n.receive)
	return n
}

func (n *Node) register(metrics promauto.Factory) {
	calls := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "keyroute_rpc_calls_total",
		Help: "Calls to other nodes, by the path of the reply; none if there was no reply.",
	}, []string{"path"})
	for kind := range mesh.LAN + 1 {
		n.callsByPath[kind] = calls.WithLabelValues(kind.String())
	}
	n.timeouts = metrics.NewCounter(prometheus.CounterOpts{
		Name: "keyroute_rpc_timeouts_total", Help: "Requests and trains that were repeated for lack of an answer.",
	})
	n.refusals = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "keyroute_rpc_refused_total", Help: "Requests that this node refused without running them.",
	}, []string{"reason"})
	n.answered = metrics.NewSummaryVec(prometheus.SummaryOpts{
		Name: "keyroute_rpc_answered_seconds", Help: "Time from the start of a call to the end of its reply.",
	}, []string{"method"})
	n.handled = metrics.NewSummaryVec(prometheus.SummaryOpts{
		Name: "keyroute_rpc_handled_seconds", Help: "Time that this node's handlers took over other nodes' calls.",
	}, []string{"method"})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keyroute_uplink_rate_bytes", Help: "The estimated rate of the uplink, in bytes a second.",
	}, n.pacer.Rate)
}

// newTimer makes a stopped timer that runs f under the node's lock.
func (n *Node) newTimer(f func(now time.Time)) *time.Timer {
	t := time.AfterFunc(time.Hour, func() {
		stack.Grow()
		n.mu.Lock()
		defer n.mu.Unlock()
		if !n.closed {
			f(time.Now())
		}
	})
	t.Stop()
	return t
}

// Close ends every call with ErrClosed, and the context of every handler. It leaves the network open.
func (n *Node) Close() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closed = true
	n.stop()
	n.pumpTimer.Stop()
	n.alarms.timer.Stop()
	n.sounder.timer.Stop()
	for _, c := range n.calls {
		n.finishCall(c, mesh.NoPath, nil, ErrClosed)
	}
	for _, j := range n.jobs {
		n.endJob(j)
	}
	return nil
}

// Self implements Endpoint.
func (n *Node) Self() identity.Key { return n.self }

// Path implements Endpoint.
func (n *Node) Path(to identity.Key) mesh.Path {
	if to = n.nodeOf(to); to == n.self {
		return mesh.Path{Kind: mesh.LAN, Best: mesh.LAN, Delay: time.Microsecond}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	now := time.Now()
	p := n.peer(now, to)
	if now.Sub(p.located) >= pathLife {
		n.locate(p)
		p.located = now
	}
	return p.path
}

// Handle implements Endpoint.
func (n *Node) Handle(m Method, h Handler) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.handlers[m.ID] = &registration{m, h}
}

// Notify implements Endpoint.
func (n *Node) Notify(to identity.Key, m Method, body []byte) {
	if n.nodeOf(to) != to {
		n.notifyEnclosed(n.self, to, m, body)
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	p := packet{kind: kindNotify, flags: n.stated, method: m.ID, data: body}
	switch {
	case n.closed, !n.mayUse(m):
	case len(body) > MaxNotify:
		n.log.Error("dropped a notification that is too large", "method", m.Name, "bytes", len(body))
	case to == n.self:
		n.onNotify(time.Now(), mesh.Datagram{From: to}, &p)
	default:
		n.send(to, mesh.SendOptions{Class: pace.Control, Early: m.ReadOnly}, &p)
	}
}

func (n *Node) callSelf(ctx context.Context, c Call) ([]byte, error) {
	n.mu.Lock()
	reg, refusal := n.lookUp(n.self, c.Method.ID, c.Size())
	n.mu.Unlock()
	if refusal != statusOK {
		return nil, refusal.err(nil)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	var (
		code  status
		reply []byte
	)
	body, done := slices.Concat(c.Body, c.Tail), make(chan struct{})
	go func() {
		defer close(done)
		code, reply = outcome(reg.handle(ctx, n.self, body))
	}()
	select {
	case <-done:
	case <-c.Expiry(ctx):
		return nil, ErrStalled
	case <-ctx.Done():
	}
	switch {
	case n.ctx.Err() != nil:
		return nil, ErrClosed
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case code != statusOK:
		return nil, code.err(reply)
	case c.Progress != nil:
		c.Progress(len(body), len(reply))
	}
	return bytes.Clone(reply), nil // the handler may have answered from a cache
}

// clock is a time as this node tells it to others. Only differences mean anything.
func (n *Node) clock(t time.Time) uint32 {
	return uint32(t.Sub(n.started).Microseconds()) // it wraps
}

// send sends one packet. A failure is a loss like any other.
func (n *Node) send(to identity.Key, opts mesh.SendOptions, p *packet) {
	n.sendPadded(to, opts, p, 0)
}

func (n *Node) sendPadded(to identity.Key, opts mesh.SendOptions, p *packet, size int) {
	n.scratch = p.append(n.scratch[:0])
	n.scratch = append(n.scratch, make([]byte, max(0, size-len(n.scratch)))...)
	n.batch = append(n.batch[:0], n.scratch)
	n.transmit(to, p.id, opts, n.batch)
}

// transmit is the only way out for a packet. A failure is a loss.
func (n *Node) transmit(to identity.Key, id uint64, opts mesh.SendOptions, packets [][]byte) {
	if !n.silent || n.isLifeline(to, id) {
		_ = n.network.Send(to, opts, packets...)
	}
}

func (n *Node) receive(d mesh.Datagram) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		return
	}
	p := &n.packet
	if !p.parse(d.Payload) || d.Early && p.kind != kindRequest && p.kind != kindNotify {
		return
	}
	if n.silent && !n.answersLifeline(d.From, p) {
		return
	}
	now := time.Now()
	n.downlink.received(now, len(d.Payload))
	switch p.kind {
	case kindRequest:
		n.onRequest(now, d, p)
	case kindNotify:
		n.onNotify(now, d, p)
	case kindPing:
		n.onPing(d, p)
	case kindSending:
		n.onSending(now, d, p)
	case kindPong:
		n.onPong(now, d, p)
	case kindReplyAck, kindPoll, kindCancel:
		n.onCallerPacket(now, d, p)
	default:
		n.onServerPacket(now, d, p)
	}
}
