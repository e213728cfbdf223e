package rpc

import (
	"bytes"
	"container/heap"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// simnet is a mesh of homes with shaped lines, on the virtual clock of synctest.
type simnet struct {
	t          *testing.T
	mu         sync.Mutex
	random     *rand.Rand
	events     events
	serial     int
	wake       chan struct{}
	done       chan struct{}
	nodes      map[identity.Key]*simnode
	paths      map[[2]identity.Key]route
	neighbours []*simnode // everyone's standing links
	noLAN      bool       // the devices of a home have no links to each other
	// tamper, if set, sees each datagram as it leaves and returns the extra delay of each copy to deliver.
	tamper func(from, to *simnode, payload []byte) []time.Duration
}

// apart separates things that would happen at one instant, whose order the scheduler would choose.
// That makes a run repeatable.
const apart = 1009 * time.Nanosecond

// overhead is IP, UDP and the mesh's header and tag.
const overhead = 64

type route struct {
	kind mesh.PathKind
	via  []*home
}

// line is one direction of a home's connection: a first-in first-out queue with tail drop.
type line struct {
	mbit           float64
	buffer, delay  time.Duration
	jitter         time.Duration // beyond a seventh of the delay
	loss           float64
	free, last     time.Time
	bytes, dropped int
	waits          []time.Duration
}

type home struct {
	up, down, lan line
	devices       []*simnode
}

func simulate(t *testing.T, run func(*simnet)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		s := &simnet{
			t: t, random: rand.New(rand.NewPCG(1, 2)), wake: make(chan struct{}, 1), done: make(chan struct{}),
			nodes: map[identity.Key]*simnode{}, paths: map[[2]identity.Key]route{},
		}
		go s.run()
		defer close(s.done)
		run(s)
	})
}

// home makes a typical home: 20/100 Mbit/s, 45 ms to another like it.
func (s *simnet) home(change ...func(*home)) *home {
	l := line{mbit: 20, buffer: 150 * time.Millisecond, delay: 11 * time.Millisecond}
	h := &home{up: l, down: l, lan: line{mbit: 300, buffer: l.buffer, delay: time.Millisecond}}
	h.down.mbit = 100
	for _, f := range change {
		f(h)
	}
	return h
}

// cross takes a packet through lines, and runs arrive at the end unless it is dropped. The lock is held.
func (s *simnet) cross(size int, lines []*line, arrive func()) {
	l, now := lines[0], time.Now()
	wait := max(0, l.free.Sub(now))
	if wait > l.buffer {
		l.dropped++
		return
	}
	l.free = now.Add(wait + time.Duration(float64(size)*8e3/l.mbit))
	l.bytes, l.waits = l.bytes+size, append(l.waits, wait)
	if s.random.Float64() < l.loss {
		return
	}
	l.last = l.last.Add(1)
	if at := l.free.Add(l.delay + time.Duration(s.random.Int64N(int64(l.delay/7+l.jitter)+1))); at.After(l.last) {
		l.last = at
	}
	s.at(l.last, func() {
		if len(lines) == 1 {
			arrive()
			return
		}
		s.locked(func() { s.cross(size, lines[1:], arrive) })
	})
}

func (s *simnet) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *simnet) at(when time.Time, f func()) {
	s.serial++
	heap.Push(&s.events, event{when, s.serial, f})
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *simnet) run() {
	timer := time.NewTimer(time.Hour)
	for {
		s.mu.Lock()
		wait := 24 * time.Hour
		if len(s.events) > 0 {
			wait = time.Until(s.events[0].at)
		}
		if wait <= 0 {
			e := heap.Pop(&s.events).(event)
			s.mu.Unlock()
			e.run()
			continue
		}
		s.mu.Unlock()
		timer.Reset(wait)
		select {
		case <-timer.C:
		case <-s.wake:
		case <-s.done:
			return
		}
	}
}

type event struct {
	at     time.Time
	serial int
	run    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e events) Less(i, j int) bool {
	return e[i].at.Before(e[j].at) || e[i].at.Equal(e[j].at) && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// simnode is a device: a mesh.Network with a Node on it.
type simnode struct {
	*Node
	net      *simnet
	key      identity.Key
	home     *home
	uplink   *pace.Pacer
	handler  func(mesh.Datagram)
	deaf     bool
	waitsTo  time.Time // until when datagrams wait in its socket
	packets  int
	sends    int
	bytes    int
	suspects int
}

// settle gives every device standing neighbours.
func (s *simnet) settle() {
	neighbours := []*simnode{s.fresh(), s.fresh(), s.fresh(), s.fresh()}
	s.locked(func() { s.neighbours = neighbours })
}

func (s *simnet) node(h *home, gate Gate) *simnode {
	time.Sleep(apart)
	d := &simnode{net: s, home: h}
	s.locked(func() {
		d.key = identity.Key{byte(len(s.nodes)), byte(len(s.nodes) >> 8), 1}
		s.nodes[d.key], h.devices = d, append(h.devices, d)
	})
	d.boot(gate)
	return d
}

// boot starts a new life of the device.
func (d *simnode) boot(gate Gate) {
	if d.Node != nil {
		_ = d.Close()
	}
	d.net.locked(func() { d.uplink = pace.New(0) })
	d.Node = New(Config{Network: simport{d}, Gate: gate})
	node := d.Node
	d.net.t.Cleanup(func() { _ = node.Close() })
	serveTestMethods(node)
}

// route sets the path between two devices. It is direct unless set.
func (s *simnet) route(a, b *simnode, kind mesh.PathKind, via ...*home) {
	s.locked(func() {
		s.paths[[2]identity.Key{a.key, b.key}] = route{kind, via}
		s.paths[[2]identity.Key{b.key, a.key}] = route{kind, via}
	})
}

func (s *simnet) path(from, to identity.Key) route {
	if r, ok := s.paths[[2]identity.Key{from, to}]; ok {
		return r
	}
	if s.nodes[from].home == s.nodes[to].home {
		return route{kind: mesh.LAN}
	}
	return route{kind: mesh.Direct}
}

type simport struct{ *simnode }

func (p simport) Self() identity.Key            { return p.key }
func (p simport) Handle(h func(mesh.Datagram))  { p.net.locked(func() { p.handler = h }) }
func (p simport) Connect(identity.Key)          {}
func (p simport) Suspect(identity.Key)          { p.net.locked(func() { p.suspects++ }) }
func (p simport) OnLinkLost(func(identity.Key)) {}
func (p simport) Pacer() *pace.Pacer            { return p.uplink }

func (p simport) Links() (links []mesh.Link) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	for _, d := range p.net.neighbours {
		if d != p.simnode {
			links = append(links, mesh.Link{Key: d.key, Kind: mesh.Direct})
		}
	}
	for _, d := range p.home.devices {
		if d != p.simnode && !p.net.noLAN {
			links = append(links, mesh.Link{Key: d.key, Kind: mesh.LAN})
		}
	}
	return links
}

func (p simport) Path(to identity.Key) (path mesh.Path) {
	p.net.locked(func() {
		r := p.net.path(p.key, to)
		path.Kind, path.Way = r.kind, uint64(len(r.via))
	})
	path.Best = path.Kind
	return path
}

func (p simport) Send(to identity.Key, opts mesh.SendOptions, payloads ...[]byte) error {
	s := p.net
	s.mu.Lock()
	defer s.mu.Unlock()
	peer, r := s.nodes[to], s.path(p.key, to)
	lines := []*line{&p.home.up}
	for _, h := range r.via {
		lines = append(lines, &h.down, &h.up)
	}
	lines = append(lines, &peer.home.down)
	if peer.home == p.home {
		lines = []*line{&p.home.lan}
	}
	p.sends++
	for _, payload := range payloads {
		if len(payload) > mesh.MaxBulkPayload || r.kind <= mesh.Routed && len(payload) > mesh.MaxPayload {
			return errors.New("payload too large")
		}
		p.packets, p.bytes = p.packets+1, p.bytes+len(payload)+overhead
		if r.kind != mesh.LAN {
			p.uplink.Charge(time.Now(), opts.Class, len(payload)+overhead)
		}
		d := mesh.Datagram{From: p.key, Payload: bytes.Clone(payload), Via: r.kind, Early: opts.Early && r.kind == mesh.NoPath}
		copies := []time.Duration{0}
		if s.tamper != nil {
			copies = s.tamper(p.simnode, peer, payload)
		}
		s.cross(len(payload)+overhead, lines, func() {
			for _, late := range copies {
				s.locked(func() { s.at(time.Now().Add(late), func() { peer.deliver(d) }) })
			}
		})
	}
	return nil
}

func (d *simnode) deliver(datagram mesh.Datagram) {
	var handler func(mesh.Datagram)
	if datagram.Arrived.IsZero() {
		datagram.Arrived = time.Now()
	}
	d.net.locked(func() {
		if time.Now().Before(d.waitsTo) {
			d.net.at(d.waitsTo, func() { d.deliver(datagram) })
		} else if !d.deaf {
			handler = d.handler
		}
	})
	if handler != nil {
		handler(datagram)
	}
}
