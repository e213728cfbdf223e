package read_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/read"
	"keyroute.example/keyroute/internal/block/read/plan"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/simnet"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

const ms = time.Millisecond

// content is what every block is cut from, each at its own offset.
var content = fixture.RandomBytes(1, 2*block.MaxSize)

// town is hosts and gateways on shaped lines, with real calls, on a virtual clock. Only the disks are made up.
type town struct {
	*testing.T
	*simnet.Network
	random   *rand.Rand // for the test's own goroutine
	tuning   plan.Tuning
	metered  bool
	roster   *rostertest.Source
	devices  []roster.Device
	nodes    []*node
	hosts    []*host
	gateways []*gateway
	homes    int
	uploads  int

	mu     sync.Mutex
	events map[string]int
}

type node struct {
	*simnet.Device
	*rpc.Node
}

type host struct {
	*node
	blocks sync.Map // of block.Ref to its bytes
	stuck  atomic.Bool
}

type gateway struct {
	*node
	*read.Reader
}

// stored is one block.
type stored struct {
	block.Ref
	data []byte
}

func withTown(t *testing.T, seed uint64, test func(*town)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := &town{T: t, Network: simnet.New(seed), random: rand.New(rand.NewPCG(seed, 1)), tuning: plan.Default, roster: rostertest.New(), events: map[string]int{}}
		c.FirstContact = 50 * ms
		for i := range 4 { // standing neighbours, against which pacers measure their lines
			n := c.node(fixture.SecretOf("neighbour", i).Key(), simnet.NewHome(func(h *simnet.Home) { h.Up.Mbit, h.Down.Mbit = 1e4, 1e4 }))
			c.Locked(func() { c.Neighbours = append(c.Neighbours, n.Device) })
		}
		defer func() {
			for _, h := range c.hosts {
				h.stuck.Store(false)
			}
			for _, n := range c.nodes {
				_ = n.Close()
			}
			time.Sleep(time.Minute)
			c.Close()
		}()
		test(c)
	})
}

func (c *town) node(key identity.Key, home *simnet.Home) *node {
	n := &node{Device: c.Add(key, home)}
	n.Node = rpc.New(rpc.Config{Network: n.Boot()})
	c.nodes = append(c.nodes, n)
	return n
}

// addHomes adds homes of so many laptops each.
func (c *town) addHomes(homes, laptops int, changes ...func(*simnet.Home)) {
	for range homes {
		home := simnet.NewHome(changes...)
		for range laptops {
			h := &host{node: c.node(fixture.SecretOf("host", len(c.hosts)).Key(), home)}
			serve.New(h.Node, h)
			c.hosts = append(c.hosts, h)
			c.devices = append(c.devices, roster.Device{Key: h.Key, Member: h.Key, Home: rostertest.Home(c.homes), Capacity: 1 << 30, Weight: 1 << 30})
		}
		c.homes++
	}
	c.roster.Set(c.devices...)
}

func (c *town) gatewayIn(home *simnet.Home, cacheBytes int64) *gateway {
	g := &gateway{node: c.node(fixture.SecretOf("gateway", len(c.gateways)).Key(), home)}
	g.Reader = read.New(read.Config{Endpoint: g.Node, Roster: c.roster, CacheBytes: cacheBytes, Metered: c.metered, Tuning: &c.tuning, Log: testLog, Events: func(event string) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.events[event]++
	}})
	c.gateways, c.devices = append(c.gateways, g), append(c.devices, roster.Device{Key: g.Key, Member: g.Key})
	c.roster.Set(c.devices...)
	return g
}

func (c *town) gateway(cacheBytes int64, changes ...func(*simnet.Home)) *gateway {
	return c.gatewayIn(simnet.NewHome(changes...), cacheBytes)
}

func (c *town) count(event string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.events[event]
}

func (h *host) bytes(ref block.Ref) []byte {
	for h.stuck.Load() {
		time.Sleep(100 * ms)
	}
	held, _ := h.blocks.Load(ref)
	data, _ := held.([]byte)
	return data
}

func (h *host) Has(ref block.Ref, end int) bool { return len(h.bytes(ref)) >= end }
func (h *host) Delay() time.Duration            { return 0 }

func (h *host) ReadAt(ref block.Ref, p []byte, offset int) error {
	copy(p, h.bytes(ref)[offset:])
	return nil
}

// ranking is the first n hosts of a volume's plan.
func (c *town) ranking(v block.Volume, n int) (hosts []*host) {
	for _, d := range placement.Ranking(c.roster.Current(), uint16(v), nil, n) {
		hosts = append(hosts, c.hosts[slices.IndexFunc(c.hosts, func(h *host) bool { return h.Key == d.Key })])
	}
	return hosts
}

// store puts an object on the first hosts of a random volume.
func (c *town) store(size, copies int) (object []stored) {
	c.uploads++
	ref := block.Ref{Volume: block.Volume(c.random.IntN(layout.Volumes))}
	binary.BigEndian.PutUint32(ref.ID.Upload[:], uint32(c.uploads))
	hosts := c.ranking(ref.Volume, copies)
	for ; size > 0; size -= block.MaxSize {
		b := stored{ref, content[c.random.IntN(block.MaxSize):][:min(size, block.MaxSize)]}
		for _, h := range hosts {
			h.blocks.Store(ref, b.data)
		}
		object = append(object, b)
		ref.ID.Seq++
	}
	return object
}

// block stores an object of one block, and returns it with its holders.
func (c *town) block(size int) (stored, []*host) {
	b := c.store(size, placement.Copies)[0]
	return b, c.ranking(b.Volume, placement.Copies)
}

// sleep closes a lid. Presence knows after the delay, or never if that is negative.
func (c *town) sleep(n *node, knownAfter time.Duration) {
	c.Locked(func() { n.Asleep = true })
	if knownAfter == 0 {
		c.hint(n, true)
	} else if knownAfter > 0 {
		time.AfterFunc(knownAfter, func() { c.hint(n, true) })
	}
}

func (c *town) wake(n *node) {
	c.Locked(func() { n.Asleep = false })
	c.hint(n, false)
}

func (c *town) hint(n *node, asleep bool) {
	for _, g := range c.gateways {
		g.Health().Hint(n.Key, asleep)
	}
}

func (c *town) relay(a, b *node, via *simnet.Home) { c.Route(a.Device, b.Device, mesh.Relayed, via) }

// sent is the bytes that hosts have put on their lines.
func (c *town) sent(hosts ...*host) (n int) {
	c.Locked(func() {
		for _, h := range hosts {
			n += h.Bytes
		}
	})
	return n
}

// part reads the chunks that a run of bytes touches.
func (b stored) part(offset, length int) block.Read {
	offset, length = serve.ChunksOf(offset, length, block.ChunkSize).Span(len(b.data), block.ChunkSize)
	return block.Read{Block: b.ID, Volume: b.Volume, BlockSize: len(b.data), Offset: offset, Length: length, Verify: func(offset int, got []byte) error {
		if offset%block.ChunkSize != 0 || !bytes.Equal(got, b.data[offset:offset+len(got)]) {
			return errors.New("wrong bytes")
		}
		return nil
	}}
}

func (b stored) whole() block.Read { return b.part(0, len(b.data)) }

// span is the reads of a range of an object.
func span(object []stored, offset, length int) (reads []block.Read) {
	for end := offset + length; offset < end && offset/block.MaxSize < len(object); offset += block.MaxSize - offset%block.MaxSize {
		b, from := object[offset/block.MaxSize], offset%block.MaxSize
		reads = append(reads, b.part(from, min(end-offset, len(b.data)-from)))
	}
	return reads
}

func all(object []stored) []block.Read { return span(object, 0, len(object)*block.MaxSize) }

// try makes the reads of one request, ten at a time as a GET does, and says how long they took.
func (c *town) try(g *gateway, reads ...block.Read) (took time.Duration, err error) {
	start := time.Now()
	var pending []chan error
	for i, r := range reads {
		if len(pending) == 10 {
			if err, pending = <-pending[0], pending[1:]; err != nil {
				break
			}
		}
		done := make(chan error, 1)
		r.Patient, pending = r.Patient || i > 0, append(pending, done)
		go func() {
			got, err := g.Read(c.Context(), r)
			if err == nil && (len(got) != r.Length || r.Verify(r.Offset, got) != nil) {
				c.Errorf("a read of %d bytes gave %d that are wrong", r.Length, len(got))
			}
			done <- err
		}()
		time.Sleep(time.Microsecond)
	}
	for ; err == nil && len(pending) > 0; pending = pending[1:] {
		err = <-pending[0]
	}
	return time.Since(start), err
}

func (c *town) get(g *gateway, reads ...block.Read) time.Duration {
	c.Helper()
	took, err := c.try(g, reads...)
	if err != nil {
		c.Errorf("after %v: %v", took, err)
	}
	return took
}

func (c *town) expect(ok bool, format string, args ...any) {
	c.Helper()
	if ok {
		c.Logf(format, args...)
	} else {
		c.Errorf("MISSED "+format, args...)
	}
}
