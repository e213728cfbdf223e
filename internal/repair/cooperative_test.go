package repair

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/holder"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/repair/spare"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	testCapacity = 1 << 30
	blockSize    = 2000
	// testWait stands for the 48 hours, and verdictTime is when a verdict is certain to have come.
	testWait    = 48 * time.Minute
	verdictTime = testWait + testWait/6
)

var testTimers = config.Timers{
	RepairWait: config.Duration(testWait), Reconcile: config.Duration(12 * time.Hour), Scrub: config.Duration(30 * 24 * time.Hour),
	Generation: config.Duration(24 * time.Hour), CollectGrace: config.Duration(24 * time.Hour),
}

func secretOf(name ...any) identity.Secret {
	return identity.FromSeed(sha256.Sum256(fmt.Append(nil, name...)))
}

// cooperative is hosts with real stores on an in-memory network, under a virtual clock.
type cooperative struct {
	*testing.T
	timers    config.Timers
	net       *rpctest.Network
	roster    *rostertest.Source
	collector index.Collector
	hosts     []*host
	writer    identity.Secret
	random    *rand.Rand
	spare     float64
	lavish    bool
	unnamed   unnamed
	cover     Rows
	stranded  atomic.Bool   // the index rests on a removed laptop
	pushTime  time.Duration // that each repaired block takes of its sender's uplink

	mu       sync.Mutex
	asleep   map[identity.Key]bool
	watchers []func(identity.Key, bool)
	pushes   []push

	unasked atomic.Bool          // no index can ask a removed laptop
	witness atomic.Pointer[host] // the only one that knows of a partition
}

type push struct {
	from, to identity.Key
	ref      block.Ref
}

type host struct {
	*Service
	roster.Device
	c        *cooperative
	secret   identity.Secret
	dir      string
	roster   roster.Source
	store    *store.Store
	shelf    *spare.Shelf
	endpoint *rpctest.Endpoint
	stop     func()
	calls    atomic.Int64
	capped   atomic.Bool
	stranded atomic.Bool                    // it alone knows that the index rests on a removed laptop
	before   atomic.Pointer[func(rpc.Call)] // runs before each call that the host makes
}

// noGarbage is an index that names everything.
type noGarbage struct{}

func (noGarbage) Poll(context.Context, uint16, []index.Upload) (index.Poll, error) {
	return index.Poll{}, nil
}

func newCooperative(t *testing.T) *cooperative {
	c := &cooperative{
		T: t, timers: testTimers, net: rpctest.New(), roster: rostertest.New(), collector: noGarbage{}, writer: secretOf("writer"),
		random: rand.New(rand.NewPCG(1, 2)), asleep: map[identity.Key]bool{},
	}
	c.net.SetDelay(20 * time.Millisecond)
	return c
}

// withCooperative runs a test on homes of one laptop each, after any changes to the settings.
func withCooperative(t *testing.T, homes int, test func(*cooperative), settings ...func(*cooperative)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCooperative(t)
		for _, set := range settings {
			set(c)
		}
		defer c.close()
		for home := range homes {
			c.enrol(home, testCapacity)
		}
		c.publish()
		for _, h := range c.hosts {
			h.start()
		}
		time.Sleep(time.Minute)
		test(c)
	})
}

func (c *cooperative) close() {
	for _, h := range c.hosts {
		h.kill()
	}
	c.net.Close()
	time.Sleep(time.Minute) // for calls that outlive their callers
}

func (c *cooperative) enrol(home int, capacity int64) *host {
	h := &host{c: c, secret: secretOf("host", len(c.hosts)), dir: c.TempDir(), roster: c.roster}
	h.Device = roster.Device{Key: h.secret.Key(), Member: h.secret.Key(), Home: rostertest.Home(home), Capacity: capacity}
	c.hosts = append(c.hosts, h)
	return h
}

func (c *cooperative) devices(except ...*host) []roster.Device {
	devices := []roster.Device{{Key: c.writer.Key(), Member: c.writer.Key()}}
	for _, h := range c.hosts {
		if !slices.Contains(except, h) {
			devices = append(devices, h.Device)
		}
	}
	return devices
}

func (c *cooperative) publish() { c.roster.Set(c.devices()...) }

func (c *cooperative) Asleep(key identity.Key) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.asleep[key]
}

func (c *cooperative) Watch(f func(identity.Key, bool)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watchers = append(c.watchers, f)
}

func (c *cooperative) hint(key identity.Key, asleep bool) {
	c.mu.Lock()
	was, watchers := c.asleep[key], c.watchers
	c.asleep[key] = asleep
	c.mu.Unlock()
	for _, f := range watchers {
		if was != asleep {
			f(key, asleep)
		}
	}
}

// line is a host's endpoint with an uplink that repair takes time on.
type line struct {
	rpc.Endpoint
	host   *host
	busy   chan struct{}
	queued *atomic.Int64 // blocks
}

func (l line) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	l.host.calls.Add(1)
	if before := l.host.before.Load(); before != nil {
		(*before)(call)
	}
	return l.Endpoint.Call(ctx, call)
}

func (l line) Backlog(class pace.Class, size int) time.Duration {
	backlog := l.Endpoint.Backlog(class, size)
	if class == pace.Repair {
		backlog += time.Duration(l.queued.Load()) * l.host.c.pushTime
	}
	return backlog
}

func (l line) Handle(method rpc.Method, handler rpc.Handler) {
	if method.ID != transfer.PullMethod.ID {
		l.Endpoint.Handle(method, handler)
		return
	}
	l.Endpoint.Handle(method, func(ctx context.Context, from identity.Key, body []byte) ([]byte, error) {
		answer, err := handler(ctx, from, body)
		if err != nil {
			return nil, err
		}
		var request transfer.Request
		var reply transfer.Reply
		if err := errors.Join(codec.Unmarshal(body, &request), codec.Unmarshal(answer, &reply)); err != nil {
			l.host.c.Error(err)
		}
		if request.Rank.Repairs() {
			err = l.send(ctx, from, reply.Blocks)
		}
		return answer, err
	})
}

func (l line) send(ctx context.Context, to identity.Key, blocks []transfer.Parcel) error {
	if len(blocks) == 0 {
		return nil
	}
	c := l.host.c
	l.queued.Add(int64(len(blocks)))
	l.busy <- struct{}{}
	defer func() { <-l.busy }()
	for _, b := range blocks {
		if wake.After(ctx, c.pushTime+time.Millisecond) {
			c.mu.Lock()
			c.pushes = append(c.pushes, push{from: l.Self(), to: to, ref: b.Header.Ref})
			c.mu.Unlock()
		}
		l.queued.Add(-1)
	}
	return ctx.Err()
}

func (h *host) start() {
	h.kill()
	h.endpoint = h.c.net.Add(h.Key, roster.Gate(h.roster))
	h.startOn(h.endpoint, h.c.collector)
}

func (h *host) startOn(endpoint rpc.Endpoint, collector index.Collector) {
	c := h.c
	spares, err := store.Open(store.Config{Dir: filepath.Join(h.dir, "spares"), Capacity: h.Capacity})
	if err != nil {
		c.Fatal(err)
	}
	store, err := store.Open(store.Config{Dir: filepath.Join(h.dir, "blocks"), Disks: filepath.Join(h.dir, "disks"), Capacity: h.Capacity})
	if err != nil {
		c.Fatal(err)
	}
	h.shelf = &spare.Shelf{Required: store, Spares: spares}
	e := line{Endpoint: endpoint, host: h, busy: make(chan struct{}, 1), queued: new(atomic.Int64)}
	blocks := holder.New(holder.Config{Store: store, Shelf: h.shelf, Index: &c.unnamed, Endpoint: e, Roster: h.roster, Secret: h.secret})
	service := Open(Config{
		Dir: filepath.Join(h.dir, "repair"), Timers: c.timers, Store: store, Shelf: h.shelf, Spare: c.spare, Lavish: c.lavish, Namer: &c.unnamed, Blocks: blocks, Collector: collector,
		Endpoint: e, Roster: h.roster, Presence: c, Secret: h.secret, Rows: c.cover, Capped: h.capped.Load,
		Index: hostIndex{h},
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { service.Run(ctx) })
	h.Service, h.store, h.stop = service, store, func() {
		cancel()
		running.Wait()
		service.Close()
		spares.Close()
		store.Close()
	}
	c.hint(h.Key, false)
}

// kill ends the host's process. Its disk stays, but no longer counts as a copy.
func (h *host) kill() {
	if h.stop != nil {
		h.c.net.Remove(h.Key)
		h.stop()
		h.stop = nil
		h.c.hint(h.Key, true)
	}
}

func (h *host) wipe() {
	h.kill()
	if err := os.RemoveAll(h.dir); err != nil {
		h.c.Fatal(err)
	}
}

func (h *host) sleep() { h.c.net.Pause(h.Key); h.c.hint(h.Key, true) }
func (h *host) wake()  { h.c.net.Resume(h.Key); h.c.hint(h.Key, false) }

func (h *host) has(b block.Block) bool {
	got, err := h.store.Get(b.Ref)
	return err == nil && got.Header == b.Header
}

func (h *host) put(b block.Block) {
	if err := h.store.Put(b, h.c.writer.Key()); err != nil {
		h.c.Fatal(err)
	}
}

func (c *cooperative) hostOf(key identity.Key) *host {
	return c.hosts[slices.IndexFunc(c.hosts, func(h *host) bool { return h.Key == key })]
}

func (c *cooperative) ranking(v block.Volume, n int) (hosts []*host) {
	for _, d := range layout.Of(c.roster.Current()).Volume(uint16(v), n) {
		hosts = append(hosts, c.hostOf(d.Key))
	}
	return hosts
}

func (c *cooperative) newBlock(v block.Volume) block.Block {
	data := make([]byte, blockSize)
	for i := range data {
		data[i] = byte(c.random.Uint32())
	}
	return c.sign(block.Ref{Volume: v, ID: block.ID{Partition: uint16(data[0] % 4)}}, 1, data)
}

// sign makes a block, whose upload's key follows from its data.
func (c *cooperative) sign(ref block.Ref, generation uint64, data []byte) block.Block {
	key := block.UploadKeyOf(c.writer.Key(), identity.FromSeed(sha256.Sum256(data)))
	ref.ID.Upload = key.ID
	return key.Sign(c.writer, ref, generation, data)
}

// store puts n new blocks of a volume on some hosts, by default its holders.
func (c *cooperative) store(v block.Volume, n int, hosts ...*host) (blocks []block.Block) {
	if hosts == nil {
		hosts = c.ranking(v, layout.Copies)
	}
	for range n {
		b := c.newBlock(v)
		for _, h := range hosts {
			h.put(b)
		}
		blocks = append(blocks, b)
	}
	return blocks
}

// fill stores n blocks in each of the first volumes.
func (c *cooperative) fill(volumes, n int) (blocks []block.Block) {
	for v := range block.Volume(volumes) {
		blocks = append(blocks, c.store(v, n)...)
	}
	return blocks
}

// homes counts those with a running host that has a good copy.
func (c *cooperative) homes(b block.Block) int {
	homes := map[roster.HomeID]bool{}
	for _, h := range c.hosts {
		if h.stop != nil && h.has(b) {
			homes[h.Home] = true
		}
	}
	return len(homes)
}

func (c *cooperative) allIn(homes int, blocks []block.Block) bool {
	return !slices.ContainsFunc(blocks, func(b block.Block) bool { return c.homes(b) != homes })
}

// placed reports whether every block is on its volume's holders and nowhere else.
func (c *cooperative) placed(blocks []block.Block) bool {
	for _, b := range blocks {
		holders := c.ranking(b.Volume, layout.Copies)
		if slices.ContainsFunc(c.hosts, func(h *host) bool { return h.stop != nil && h.has(b) != slices.Contains(holders, h) }) {
			return false
		}
	}
	return true
}

func (c *cooperative) sent() []push {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.pushes)
}

func (c *cooperative) await(limit time.Duration, what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(limit); !done(); time.Sleep(limit / 40) {
		if time.Now().After(deadline) {
			c.Fatalf("not within %v: %s", limit, what)
		}
	}
}

func (c *cooperative) wantSent(n int) {
	c.Helper()
	if got := len(c.sent()); got != n {
		c.Errorf("%d blocks were sent, want %d", got, n)
	}
}

func count[T any](items []T, f func(T) bool) (n int) {
	for _, item := range items {
		if f(item) {
			n++
		}
	}
	return n
}
