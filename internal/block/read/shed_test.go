package read

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/refusal"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

func (c *readers) setQueues(queue time.Duration) {
	for _, h := range c.Hosts {
		h.Endpoint.SetBacklog(queue)
	}
}

// swamp has many gateways find a queue at every host, and then leaves a queue of another length.
func (c *readers) swamp(b blocktest.Stored, left time.Duration) {
	c.setQueues(3 * time.Second)
	var wg sync.WaitGroup
	for range serve.AllowanceBurst / serve.MostCharge * 2 {
		other := c.cold()
		wg.Go(func() { _, _ = other.Read(c.Context(), b.Whole()) })
	}
	wg.Wait()
	c.setQueues(left)
}

func (c *readers) wantRefusal(g *reading, b blocktest.Stored) {
	c.Helper()
	start, before := time.Now(), c.HostBytes()
	if _, err := g.Read(c.Context(), b.Whole()); !errors.Is(err, block.ErrBusy) || time.Since(start) > 5*blocktest.OneWay || c.HostBytes()-before > 1000 {
		c.Fatalf("after %v and %d bytes: %v", time.Since(start), c.HostBytes()-before, err)
	}
}

func TestOverloadShedsOnlyNewAnswers(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		pressed, b := c.write(c.reader(0), 100_000), c.write(c.reader(0), 100_000)
		c.setQueues(3 * time.Second)
		for _, g := range []*reading{c.cold(), c.reader(0)} {
			c.get(g, b) // a long queue alone is no reason to refuse
			var wg sync.WaitGroup
			for range 2 * serve.AllowanceBurst {
				wg.Go(func() { c.get(g, b) }) // nor is one gateway's own eagerness
			}
			wg.Wait()
			c.swamp(pressed, 3*time.Second)
			c.wantRefusal(g, b)
			read := b.Whole()
			read.Patient = true
			_, err := g.Read(c.Context(), read)
			fixture.Must(c, err)
			time.Sleep(serve.AllowanceBurst / serve.AllowanceRate * time.Second)
		}
	})
}

func TestOverloadKeepsQueuesShortAndEnds(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		writer := c.reader(0)
		pressed, small, large := c.write(writer, 100_000), c.write(writer, 100_000), c.write(writer, block.MaxSize)
		c.swamp(pressed, serve.ShortQueue*3/2)
		c.wantRefusal(c.cold(), small)
		c.setQueues(serve.ShortQueue * 2 / 3)
		c.get(c.cold(), small)
		c.wantRefusal(c.cold(), large)
		time.Sleep(serve.OverloadHold)
		c.setQueues(serve.ShortQueue * 3 / 2)
		c.get(c.cold(), small)
		c.get(c.cold(), large)
	})
}

func TestASmallReadInACrowdWaitsForHelp(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		b := c.write(c.reader(0), 100_000)
		c.setQueues(3 * time.Second)
		var crowd []*reading
		for range serve.AllowanceBurst {
			crowd = append(crowd, c.reader(1e6))
		}
		before := c.HostBytes()
		var wg sync.WaitGroup
		for _, g := range crowd {
			wg.Go(func() { c.get(g, b) })
		}
		if wg.Wait(); c.HostBytes()-before > len(crowd)*len(b.Data)/2 {
			c.Fatalf("hosts sent %d bytes", c.HostBytes()-before)
		}
	})
}

func TestARetryIsNotShedAgain(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		g := c.reader(0)
		pressed, b := c.write(g, 100_000), c.write(g, 100_000)
		c.swamp(pressed, 3*time.Second)
		c.wantRefusal(g, b)
		c.get(g, b)
		time.Sleep(refusal.RetryWithin)
		c.swamp(pressed, 3*time.Second)
		c.wantRefusal(g, b)
	})
}

func TestLateRelaysShedOnlyAmidOverload(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		g := c.reader(0)
		pressed, b := c.write(g, 100_000), c.write(g, 100_000)
		for key := range c.Hosts {
			g.Endpoint.SetPath(key, mesh.Path{Kind: mesh.Relayed, Best: mesh.Relayed, RTT: 2 * blocktest.OneWay})
		}
		delay := func(d time.Duration) {
			c.Net.SetDelayFunc(func(_, to identity.Key) time.Duration {
				if to == g.Key {
					return d
				}
				return blocktest.OneWay
			})
		}
		delay(600 * time.Millisecond)
		for range 2 * lateMemory {
			c.get(g, b) // it may only be this gateway's own line
		}
		delay(blocktest.OneWay)
		c.swamp(pressed, 0)
		c.wantRefusal(g, b)
		time.Sleep(overloadMemory)
		c.get(g, b)
	})
}

func TestDetoursAreLimitedBeforeAnyEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d detours
		relayed := mesh.Path{Kind: mesh.Relayed}
		var running []*detour
		for range lateMemory {
			running = append(running, d.begin(relayed, time.Now()))
		}
		d.end(d.begin(mesh.Path{Kind: mesh.Direct}, time.Now()), int(time.Second/block.UsualByteTime))
		if time.Sleep(time.Second); d.full(time.Now()) {
			t.Fatal("the gateway's own second of bytes made its detours late")
		}
		if time.Sleep(time.Second); !d.full(time.Now()) {
			t.Fatal("overdue detours did not count")
		}
		for _, u := range running {
			d.end(u, 1)
		}
		if !d.full(time.Now()) {
			t.Fatal("no rest after late detours")
		}
		time.Sleep(longestRest)
		for range lateMemory {
			if d.full(time.Now()) {
				t.Fatal("one detour is always allowed after the rest")
			}
			d.end(d.begin(relayed, time.Now()), 1)
		}
		for range 2 * detourSlots {
			d.begin(relayed, time.Now())
		}
		if d.full(time.Now()) {
			t.Fatal("the limit outlasted the lateness")
		}
	})
}

func TestOverloadShedsANewWriteOnce(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		pressed := c.write(c.reader(0), 100_000)
		admit := func(g *reading, name string, size int64) error {
			id := block.NewUploadID(g.Key)
			return g.NewUpload(c.Context(), 0, id, id, size).Admit(c.Context(), name)
		}
		c.Lines = 100 * time.Millisecond // an idle line sends both copies itself, and is not shed
		alone := c.reader(0)
		fixture.Must(c, admit(alone, "idle", 4*block.MaxSize))
		if calls(block.AdmitMethod.Method, alone) != 3 {
			c.Fatal("a write to idle holders paid a round trip")
		}
		c.setQueues(3 * time.Second)
		for range 2 * serve.AllowanceBurst {
			fixture.Must(c, admit(alone, "alone", 1000))
		}
		for _, test := range []struct {
			queue time.Duration
			size  int64
			want  error
		}{{3 * time.Second, 1000, block.ErrBusy}, {2 * serve.ShortQueue, 1000, nil}, {2 * serve.ShortQueue, 4 * block.MaxSize, block.ErrBusy}, {0, 4 * block.MaxSize, nil}} {
			c.swamp(pressed, test.queue)
			g := c.reader(0)
			if err := admit(g, "new", test.size); !errors.Is(err, test.want) {
				c.Fatalf("%+v: %v", test, err)
			}
			fixture.Must(c, admit(g, "new", test.size))
		}
	})
}
