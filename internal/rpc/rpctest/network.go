// Package rpctest connects rpc.Endpoints in memory, with faults that a test switches on and off.
// It uses only channels and timers, so it runs on the virtual clock of testing/synctest.
package rpctest

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// Silence is how long a call waits on a peer that it cannot hear before it ends with rpc.ErrUnreachable.
	Silence = 4 * time.Second
	// Retransmit is what each lost packet of a call costs.
	Retransmit = 300 * time.Millisecond
)

// Network is a set of endpoints. All its methods are safe for concurrent use.
type Network struct {
	mu       sync.Mutex
	nodes    map[identity.Key]*Endpoint
	paused   map[identity.Key]bool
	isolated map[identity.Key]bool
	cut      map[[2]identity.Key]bool
	delay    func(from, to identity.Key) time.Duration
	loss     float64
	random   *rand.Rand
	changed  map[identity.Key]chan struct{} // closed at the next change that may affect the node
}

// New makes a network with no delay and no faults.
func New() *Network {
	return &Network{
		nodes:    map[identity.Key]*Endpoint{},
		paused:   map[identity.Key]bool{},
		isolated: map[identity.Key]bool{},
		cut:      map[[2]identity.Key]bool{},
		delay:    func(_, _ identity.Key) time.Duration { return 0 },
		changed:  map[identity.Key]chan struct{}{},
	}
}

// Add starts an endpoint. A nil gate admits everyone. If the key has an endpoint already, this is a
// restart: the old one is closed and its replies are never delivered.
func (n *Network) Add(key identity.Key, gate rpc.Gate) *Endpoint {
	e := &Endpoint{net: n, key: key, gate: gate, handlers: map[uint8]registration{}}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	n.changeOne(key, func() {
		if old := n.nodes[key]; old != nil {
			old.cancel()
		}
		n.nodes[key] = e
		delete(n.paused, key)
	})
	return e
}

// Remove kills the key's endpoint.
func (n *Network) Remove(key identity.Key) {
	n.changeOne(key, func() {
		if old := n.nodes[key]; old != nil {
			old.cancel()
		}
		delete(n.nodes, key)
	})
}

// Close kills every endpoint, which ends all calls and the contexts of all handlers.
func (n *Network) Close() {
	n.change(func() {
		for _, e := range n.nodes {
			e.cancel()
		}
		clear(n.nodes)
	})
}

// Pause closes a lid. Nothing reaches or leaves the node, and its own calls hang, without timing out,
// until Resume or the end of their context. Its goroutines and timers are not stopped.
func (n *Network) Pause(key identity.Key) { n.changeOne(key, func() { n.paused[key] = true }) }

// Resume undoes Pause.
func (n *Network) Resume(key identity.Key) { n.changeOne(key, func() { delete(n.paused, key) }) }

// Isolate drops everything to and from the node, which keeps running and sees its calls fail.
func (n *Network) Isolate(key identity.Key) { n.change(func() { n.isolated[key] = true }) }

// Rejoin undoes Isolate.
func (n *Network) Rejoin(key identity.Key) { n.change(func() { delete(n.isolated, key) }) }

// Cut drops what from sends to to: its requests and its replies. The other direction still works.
func (n *Network) Cut(from, to identity.Key) {
	n.change(func() { n.cut[[2]identity.Key{from, to}] = true })
}

// Partition cuts both directions between every node of a and every node of b.
func (n *Network) Partition(a, b []identity.Key) {
	for _, x := range a {
		for _, y := range b {
			n.Cut(x, y)
			n.Cut(y, x)
		}
	}
}

// Heal undoes every Cut, Partition and Isolate. Paused nodes stay paused.
func (n *Network) Heal() { n.change(func() { clear(n.cut); clear(n.isolated) }) }

// SetDelay sets the one-way delay of every message.
func (n *Network) SetDelay(d time.Duration) {
	n.SetDelayFunc(func(_, _ identity.Key) time.Duration { return d })
}

// SetDelayFunc has f choose the delay of each message. Calls of f never overlap, and f must not use
// the Network.
func (n *Network) SetDelayFunc(f func(from, to identity.Key) time.Duration) {
	n.change(func() { n.delay = f })
}

// SetLoss loses a share of packets, below 1. A notification is gone; a call pays Retransmit.
func (n *Network) SetLoss(share float64, seed uint64) {
	n.change(func() { n.loss, n.random = share, rand.New(rand.NewPCG(seed, 0)) }) // seeded on purpose
}

func (n *Network) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
	for _, changed := range n.changed {
		close(changed)
	}
	clear(n.changed)
}

// changeOne wakes only the calls to and from one node. A town has thousands waiting at each lid.
func (n *Network) changeOne(key identity.Key, f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
	close(n.next(key))
	delete(n.changed, key)
}

// next needs n.mu.
func (n *Network) next(key identity.Key) chan struct{} {
	if n.changed[key] == nil {
		n.changed[key] = make(chan struct{})
	}
	return n.changed[key]
}

// link is the state of one direction between two nodes.
type link struct {
	peer    *Endpoint          // nil if nothing gets through
	frozen  bool               // the sender is paused
	changed [2]<-chan struct{} // at either end
}

func (n *Network) link(from, to identity.Key) link {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := link{frozen: n.paused[from], changed: [2]<-chan struct{}{n.next(from), n.next(to)}}
	blocked := n.isolated[from] || n.isolated[to] || n.cut[[2]identity.Key{from, to}]
	if from == to || !l.frozen && !n.paused[to] && !blocked {
		l.peer = n.nodes[to]
	}
	return l
}

// draw returns the delay of one message and whether its first packet was lost.
func (n *Network) draw(from, to identity.Key) (delay time.Duration, lost bool) {
	if from == to {
		return 0, false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	delay = n.delay(from, to)
	for n.loss > 0 && delay < Silence && n.random.Float64() < n.loss {
		delay, lost = delay+Retransmit, true
	}
	return delay, lost
}

func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		t := time.NewTimer(d)
		defer t.Stop()
		select {
		case <-t.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
