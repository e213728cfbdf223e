package block

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

func (c *cooperative) setQueues(queue time.Duration) {
	for _, h := range c.hosts {
		h.endpoint.SetBacklog(queue)
	}
}

// swamp has many gateways find a queue at every host, and then leaves a queue of another length.
func (c *cooperative) swamp(b stored, left time.Duration) {
	c.setQueues(3 * time.Second)
	var wg sync.WaitGroup
	for range allowanceBurst / mostCharge * 2 {
		other := c.cold()
		wg.Go(func() { _, _ = other.Read(c.Context(), b.whole()) })
	}
	wg.Wait()
	c.setQueues(left)
}

func (c *cooperative) wantRefusal(g *gateway, b stored) {
	c.Helper()
	start, before := time.Now(), c.hostBytes()
	if _, err := g.Read(c.Context(), b.whole()); !errors.Is(err, ErrBusy) || time.Since(start) > 5*oneWay || c.hostBytes()-before > 1000 {
		c.Fatalf("after %v and %d bytes: %v", time.Since(start), c.hostBytes()-before, err)
	}
}

func TestOverloadShedsOnlyNewAnswers(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		pressed, b := c.put(c.gateway(0), 100_000), c.put(c.gateway(0), 100_000)
		c.setQueues(3 * time.Second)
		for _, g := range []*gateway{c.cold(), c.gateway(0)} {
			c.get(g, b) // a long queue alone is no reason to refuse
			var wg sync.WaitGroup
			for range 2 * allowanceBurst {
				wg.Go(func() { c.get(g, b) }) // nor is one gateway's own eagerness
			}
			wg.Wait()
			c.swamp(pressed, 3*time.Second)
			c.wantRefusal(g, b)
			read := b.whole()
			read.Patient = true
			_, err := g.Read(c.Context(), read)
			must(c, err)
			time.Sleep(allowanceBurst / allowanceRate * time.Second)
		}
	})
}

func TestOverloadKeepsQueuesShortAndEnds(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		writer := c.gateway(0)
		pressed, small, large := c.put(writer, 100_000), c.put(writer, 100_000), c.put(writer, MaxSize)
		c.swamp(pressed, shortQueue*3/2)
		c.wantRefusal(c.cold(), small)
		c.setQueues(shortQueue * 2 / 3)
		c.get(c.cold(), small)
		c.wantRefusal(c.cold(), large)
		time.Sleep(overloadHold)
		c.setQueues(shortQueue * 3 / 2)
		c.get(c.cold(), small)
		c.get(c.cold(), large)
	})
}

func TestASmallReadInACrowdWaitsForHelp(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		b := c.put(c.gateway(0), 100_000)
		c.setQueues(3 * time.Second)
		var crowd []*gateway
		for range allowanceBurst {
			crowd = append(crowd, c.gateway(1e6))
		}
		before := c.hostBytes()
		var wg sync.WaitGroup
		for _, g := range crowd {
			wg.Go(func() { c.get(g, b) })
		}
		if wg.Wait(); c.hostBytes()-before > len(crowd)*len(b.data)/2 {
			c.Fatalf("hosts sent %d bytes", c.hostBytes()-before)
		}
	})
}

func TestARetryIsNotShedAgain(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		g := c.gateway(0)
		pressed, b := c.put(g, 100_000), c.put(g, 100_000)
		c.swamp(pressed, 3*time.Second)
		c.wantRefusal(g, b)
		c.get(g, b)
		time.Sleep(retryWithin)
		c.swamp(pressed, 3*time.Second)
		c.wantRefusal(g, b)
	})
}

func TestLateRelaysShedOnlyAmidOverload(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		g := c.gateway(0)
		pressed, b := c.put(g, 100_000), c.put(g, 100_000)
		for key := range c.hosts {
			g.endpoint.SetPath(key, mesh.Path{Kind: mesh.Relayed, Best: mesh.Relayed, RTT: 2 * oneWay})
		}
		delay := func(d time.Duration) {
			c.net.SetDelayFunc(func(_, to identity.Key) time.Duration {
				if to == g.key {
					return d
				}
				return oneWay
			})
		}
		delay(600 * time.Millisecond)
		for range 2 * lateMemory {
			c.get(g, b) // it may only be this gateway's own line
		}
		delay(oneWay)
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
		d.end(d.begin(mesh.Path{Kind: mesh.Direct}, time.Now()), int(time.Second/usualByteTime))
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
	withCooperative(t, 3, func(c *cooperative) {
		pressed := c.put(c.gateway(0), 100_000)
		admit := func(g *gateway, name string, size int64) error {
			id := NewUploadID(g.key)
			return g.NewUpload(c.Context(), 0, id, id, size).Admit(c.Context(), name)
		}
		alone := c.gateway(0)
		must(c, admit(alone, "idle", 4*MaxSize))
		if calls(loadMethod.Method, alone) != 0 {
			c.Fatal("a write to idle holders paid a round trip")
		}
		c.setQueues(3 * time.Second)
		for range 2 * allowanceBurst {
			must(c, admit(alone, "alone", 1000))
		}
		for _, test := range []struct {
			queue time.Duration
			size  int64
			want  error
		}{{3 * time.Second, 1000, ErrBusy}, {2 * shortQueue, 1000, nil}, {2 * shortQueue, 4 * MaxSize, ErrBusy}, {0, 4 * MaxSize, nil}} {
			c.swamp(pressed, test.queue)
			g := c.gateway(0)
			if err := admit(g, "new", test.size); !errors.Is(err, test.want) {
				c.Fatalf("%+v: %v", test, err)
			}
			must(c, admit(g, "new", test.size))
		}
	})
}
