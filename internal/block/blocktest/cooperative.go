// Package blocktest runs hosts and writers on an in-memory network, for tests.
package blocktest

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/holder"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/block/write"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/repair"
	"keyroute.example/keyroute/internal/repair/spare"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	OneWay       = 20 * time.Millisecond
	TestCapacity = 1 << 30
)

// Cooperative is hosts and gateways on an in-memory network, under a virtual clock.
type Cooperative struct {
	*testing.T
	Net       *rpctest.Network
	Roster    *rostertest.Source
	Devices   []roster.Device
	Hosts     map[identity.Key]*Host
	Uploads   int
	Lines     time.Duration // the queue on each new gateway's line. Small blocks go to two holders only while it is short.
	Index     holder.Namer
	endpoints []*rpctest.Endpoint

	mu     sync.Mutex
	asleep map[identity.Key]bool
}

// Host is a holder with its store and its repair.
type Host struct {
	*holder.Server
	Config   holder.Config
	Repair   *repair.Service // it makes third copies, but is not run
	Key      identity.Key
	Secret   identity.Secret
	Store    *store.Store
	Dir      string
	Stalled  atomic.Bool // its disk finishes no write from now on
	Endpoint *rpctest.Endpoint
}

// Gateway is a writer.
type Gateway struct {
	*write.Writer
	Key      identity.Key
	Endpoint *rpctest.Endpoint
}

// Stored is a block that a test has written.
type Stored struct {
	block.Ref
	Data []byte
}

func WithCooperative(t *testing.T, homes int, test func(*Cooperative)) {
	synctest.Test(t, func(t *testing.T) {
		c := &Cooperative{
			T: t, Net: rpctest.New(), Roster: rostertest.New(), Hosts: map[identity.Key]*Host{},
			asleep: map[identity.Key]bool{},
		}
		c.Net.SetDelay(OneWay)
		defer c.Net.Close()
		c.AddHomes(homes, TestCapacity)
		test(c)
	})
}

func (c *Cooperative) Asleep(key identity.Key) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.asleep[key]
}

func (c *Cooperative) Watch(func(identity.Key, bool)) {}

// Sleep closes a lid, and with hinted lets presence know.
func (c *Cooperative) Sleep(h *Host, hinted bool) {
	c.Net.Pause(h.Key)
	c.hint(h, hinted)
}

// Wake opens a lid.
func (c *Cooperative) Wake(h *Host) {
	c.Net.Resume(h.Key)
	c.hint(h, false)
}

// Report has the hosts tell each other what they hold, until the function that it returns is called.
func (c *Cooperative) Report() (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var reporting sync.WaitGroup
	for _, h := range c.Hosts {
		server := h.Server
		reporting.Go(func() { server.Report(ctx) })
	}
	return func() { cancel(); reporting.Wait() }
}

func (c *Cooperative) hint(h *Host, hinted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.asleep[h.Key] = hinted
	for _, e := range c.endpoints {
		e.Health().Hint(h.Key, hinted)
	}
}

func (c *Cooperative) admit(d roster.Device) *rpctest.Endpoint {
	c.Devices = append(c.Devices, d)
	c.Roster.Set(c.Devices...)
	e := c.Net.Add(d.Key, roster.Gate(c.Roster))
	path := mesh.Path{Kind: mesh.Direct, Best: mesh.Direct, RTT: 2 * OneWay}
	for _, other := range c.endpoints {
		other.SetPath(d.Key, path)
		e.SetPath(other.Self(), path)
		e.Health().Hint(other.Self(), c.Asleep(other.Self()))
	}
	c.endpoints = append(c.endpoints, e)
	return e
}

func (c *Cooperative) AddHomes(n int, capacity int64) {
	for range n {
		secret := fixture.SecretOf("host", len(c.Hosts))
		h := &Host{Key: secret.Key(), Secret: secret, Dir: c.TempDir()}
		flush := func(*os.File) error {
			if h.Stalled.Load() {
				<-c.Context().Done()
			}
			return nil
		}
		var err error
		h.Store, err = store.Open(store.Config{Dir: h.Dir, Capacity: capacity, Sync: flush})
		fixture.Must(c, err)
		c.Cleanup(func() { _ = h.Store.Close(); synctest.Wait() }) // stalled writes end now, before the directory goes
		h.Endpoint = c.admit(roster.Device{
			Key: h.Key, Member: h.Key, Home: rostertest.Home(len(c.Hosts)), Capacity: capacity, Weight: capacity,
		})
		h.Config = holder.Config{
			Store: h.Store, Index: c.Index, Holdings: filepath.Join(c.TempDir(), "holdings"), Endpoint: h.Endpoint,
			PeakQuota: filepath.Join(c.TempDir(), "peak"), Roster: c.Roster, Secret: secret,
		}
		h.Server = holder.New(h.Config)
		spares, err := store.Open(store.Config{Dir: c.TempDir()})
		fixture.Must(c, err)
		c.Cleanup(func() { _ = spares.Close() })
		h.Repair = repair.Open(repair.Config{
			Dir: c.TempDir(), Timers: config.Default().Timers, Store: h.Store,
			Shelf: &spare.Shelf{Required: h.Store, Spares: spares}, Blocks: h.Server, Endpoint: h.Endpoint,
			Roster: c.Roster, Presence: c, Secret: secret,
		})
		c.Cleanup(h.Repair.Close)
		c.Hosts[h.Key] = h
	}
}

func (c *Cooperative) Gateway() *Gateway {
	secret := fixture.SecretOf("gateway", len(c.Devices))
	g := &Gateway{Key: secret.Key()}
	g.Endpoint = c.admit(roster.Device{Key: g.Key, Member: fixture.SecretOf("member", len(c.Devices)).Key()})
	g.Endpoint.SetBacklog(c.Lines)
	g.Writer = write.New(write.Config{Endpoint: g.Endpoint, Roster: c.Roster, Secret: secret})
	return g
}

func (c *Cooperative) Ranking(v block.Volume, n int) (hosts []*Host) {
	for _, d := range layout.Of(c.Roster.Current()).Volume(uint16(v), n) {
		hosts = append(hosts, c.Hosts[d.Key])
	}
	return hosts
}

func (c *Cooperative) Holders(v block.Volume) []*Host { return c.Ranking(v, layout.Copies) }

func (c *Cooperative) NewID() block.UploadID {
	c.Uploads++
	return block.UploadID(fixture.RandomBytes(-c.Uploads, len(block.UploadID{})))
}

// NewKey begins an upload, with the same ID in every run.
func (c *Cooperative) NewKey(g *Gateway) block.UploadKey {
	return block.UploadKeyOf(g.Key, fixture.SecretOf("upload", c.NewID()))
}

// TryPut writes an object of one block.
func (c *Cooperative) TryPut(g *Gateway, size int) (Stored, error) {
	key, data := c.NewKey(g), fixture.RandomBytes(c.Uploads, size)
	v, err := g.NewUpload(c.Context(), 7, key, key.ID, int64(size)).Put(c.Context(), 0, 1, data)
	return Stored{block.Ref{ID: block.ID{Partition: 7, Upload: key.ID}, Volume: v}, data}, err
}

// Put is tryPut, and waits for the third copy.
func (c *Cooperative) Put(g *Gateway, size int) Stored {
	c.Helper()
	b, err := c.TryPut(g, size)
	if err != nil {
		c.Fatal(err)
	}
	time.Sleep(time.Second)
	return b
}

func (c *Cooperative) Copies(ref block.Ref) (n int) {
	for _, h := range c.Hosts {
		_, err := h.Store.Get(ref)
		n += boolInt(err == nil && !h.Stalled.Load())
	}
	return n
}

// HostBytes is the live bytes that all hosts have sent.
func (c *Cooperative) HostBytes() (n int) {
	for _, h := range c.Hosts {
		n += h.Endpoint.Sent(pace.Live)
	}
	return n
}
