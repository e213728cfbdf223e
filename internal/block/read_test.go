package block

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// cold makes a gateway that has no path to any host yet.
func (c *cooperative) cold() *gateway {
	g := c.gateway(0)
	for key := range c.hosts {
		g.endpoint.SetPath(key, mesh.Path{RTT: 2 * oneWay})
	}
	return g
}

func TestRanges(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		g := c.gateway(0)
		b := c.put(g, MaxSize-100)
		for _, r := range [][2]int{{0, 1}, {0, 64}, {63, 64}, {5, 29}, {5, 30}, {7, 64}, {3, 3}} {
			read := b.whole()
			read.Offset, read.Length = r[0]*ChunkSize, min(r[1]*ChunkSize, len(b.data))-r[0]*ChunkSize
			if got, err := g.Read(c.Context(), read); err != nil || !bytes.Equal(got, b.data[read.Offset:][:read.Length]) {
				c.Errorf("chunks %v: %v", r, err)
			}
		}
		for _, r := range [][2]int{{1, ChunkSize - 1}, {0, 5}, {0, MaxSize}, {-ChunkSize, ChunkSize}} {
			read := b.whole()
			read.Offset, read.Length = r[0], r[1]
			if _, err := g.Read(c.Context(), read); err == nil {
				c.Errorf("range %v was accepted", r)
			}
		}
	})
}

func TestReadTakesTheShortestDirectQueue(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		b := c.put(c.gateway(0), 150_000)
		g, hosts := c.cold(), c.holders(b.Volume)
		hosts[0].endpoint.SetBacklog(300 * time.Millisecond)
		g.endpoint.SetPath(hosts[1].key, mesh.Path{Kind: mesh.Routed, Best: mesh.Relayed})
		all, best := c.hostBytes(), hosts[2].endpoint.Sent(pace.Live)
		for range 10 {
			c.get(g, b)
		}
		if all, best = c.hostBytes()-all, hosts[2].endpoint.Sent(pace.Live)-best; best != all || all > 1_510_000 {
			c.Fatalf("the best holder sent %d of %d bytes", best, all)
		}
	})
}

func TestLargeReadsAreStriped(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		b := c.put(c.gateway(0), MaxSize)
		g, before := c.cold(), map[*host]int{}
		for _, h := range c.holders(b.Volume) {
			before[h] = h.endpoint.Sent(pace.Live)
		}
		var wg sync.WaitGroup
		for range 6 {
			wg.Go(func() { c.get(g, b) })
		}
		wg.Wait()
		for h, sent := range before {
			if sent = h.endpoint.Sent(pace.Live) - sent; sent < MaxSize || sent > 3*MaxSize {
				c.Errorf("a holder sent %d bytes of %d", sent, 6*MaxSize)
			}
		}
		if len(g.lanes.open) != 0 {
			c.Error("a lane was left open")
		}
	})
}

func TestSleepersCostLittle(t *testing.T) {
	for _, size := range []int{100_000, MaxSize} {
		for _, after := range []time.Duration{0, 5 * oneWay / 2} { // before being asked, and after offering
			for awake := range 3 {
				withCooperative(t, 5, func(c *cooperative) {
					b := c.put(c.gateway(0), size)
					g, hosts := c.cold(), c.holders(b.Volume)
					hosts[awake].endpoint.SetBacklog(100 * time.Millisecond)
					time.AfterFunc(after, func() { c.sleep(hosts[(awake+1)%3], false); c.sleep(hosts[(awake+2)%3], false) })
					if took := c.get(g, b); took > 4*oneWay+2*300*time.Millisecond {
						c.Errorf("%d bytes took %v with two sleepers", size, took)
					}
				})
			}
		}
	}
}

func TestWrongHintsCostOnlyTime(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		b := c.put(c.gateway(0), 1000)
		for i, h := range c.holders(b.Volume) {
			if c.sleep(h, i == 0); i == 0 {
				c.net.Resume(h.key)
			}
		}
		c.get(c.cold(), b)
		c.get(c.gateway(0), b)
	})
}

func TestAllAsleepIsPromptAndAsksFew(t *testing.T) {
	withCooperative(t, 30, func(c *cooperative) {
		b := c.put(c.gateway(0), 1000)
		// Holders that presence calls awake are given longer.
		for _, h := range c.holders(b.Volume) {
			c.sleep(h, false)
			time.AfterFunc(8*time.Second, func() { c.net.Resume(h.key) })
		}
		c.get(c.cold(), b)
		time.Sleep(time.Second)
		for _, h := range c.holders(b.Volume) {
			c.sleep(h, true)
		}
		g, start := c.cold(), time.Now()
		if _, err := g.Read(c.Context(), b.whole()); !errors.Is(err, ErrAsleep) || time.Since(start) > 4*time.Second {
			c.Fatalf("after %v: %v", time.Since(start), err)
		}
		if n := calls(hostSource.ask, g); n > 9 {
			c.Fatalf("asked %d times", n)
		}
		// An answer that has begun waits for a holder to come back.
		time.AfterFunc(12*time.Second, func() { c.net.Resume(c.holders(b.Volume)[1].key) })
		read := b.whole()
		read.Patient = true
		_, err := g.Read(c.Context(), read)
		must(c, err)
	})
}

func TestBadBytesAreFetchedElsewhere(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		b := c.put(c.gateway(0), 100_000)
		hosts, doubts := c.holders(b.Volume), make(chan Ref, 10)
		hosts[0].OnDoubt(func(ref Ref) { doubts <- ref })
		flipLastByte(c, hosts[0].store.Path(b.Ref))
		must(c, os.Truncate(hosts[1].store.Path(b.Ref), 5000))
		hosts[2].endpoint.SetBacklog(200 * time.Millisecond)
		c.get(c.cold(), b)
		if <-doubts != b.Ref {
			c.Fatal("the holder was told of another block")
		}
		flipLastByte(c, hosts[2].store.Path(b.Ref))
		if _, err := c.cold().Read(c.Context(), b.whole()); !errors.Is(err, ErrMissing) {
			c.Fatalf("with no good copy: %v", err)
		}
	})
}

func TestBlocksAreFoundAfterGrowthAndOnRetiringHosts(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		var blocks []stored
		for range 10 {
			blocks = append(blocks, c.put(c.gateway(0), 1000))
		}
		for i := range 3 {
			c.devices[i].Weight, c.devices[i].Retiring = 0, true
		}
		c.addHomes(60, testCapacity)
		g := c.cold()
		for _, b := range blocks {
			c.get(g, b)
		}
		before := calls(hostSource.ask, g)
		for _, b := range blocks {
			c.get(g, b)
		}
		if n := calls(hostSource.ask, g) - before; n > 4*len(blocks) {
			c.Fatalf("%d asks for blocks that had been found before", n)
		}
	})
}

func TestCopiesAreFoundBelowManyDeadHosts(t *testing.T) {
	for _, hinted := range []bool{false, true} {
		withCooperative(t, 30, func(c *cooperative) {
			b := c.put(c.gateway(0), 1000)
			ranking := c.ranking(b.Volume, 15)
			block, err := ranking[0].store.Get(b.Ref)
			must(c, err)
			must(c, ranking[14].store.Put(block, alice.Key()))
			for _, h := range ranking[:12] {
				c.sleep(h, hinted)
			}
			c.get(c.cold(), b)
		})
	}
}

func TestCacheServesASharedBlockWhileItsHoldersSleep(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		const limit = 250_000
		var gateways []*gateway
		for range 8 {
			gateways = append(gateways, c.gateway(limit))
		}
		b := c.put(gateways[0], 100_000)
		c.get(gateways[0], b)
		if calls(fillMethod, gateways...) != 0 {
			c.Fatal("a block with one reader was uploaded to a cache")
		}
		for _, g := range gateways[1:4] {
			c.get(g, b)
			time.Sleep(time.Second)
		}
		for _, h := range c.holders(b.Volume) {
			c.sleep(h, true)
		}
		c.get(gateways[7], b)

		// A cache that holds wrong bytes is passed over, and set right.
		c.net.Resume(c.holders(b.Volume)[0].key)
		for _, g := range gateways {
			g.DropCache()
			g.cache.add(b.Ref, make([]byte, len(b.data)), 0)
		}
		for _, g := range gateways {
			c.get(g, b)
			if g.cache.size() > limit {
				c.Fatal("a cache is over its limit")
			}
		}
	})
}

func TestCacheKeepsWhatCannotBeFetchedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1000
		sleepers := map[Volume]int{}
		c := newCache(3*cacheCost(size), func(v Volume) int { return sleepers[v] })
		offer := func(n, readers int) Ref {
			ref := Ref{ID: ID{Seq: uint32(n)}, Volume: Volume(n)}
			for r := range readers {
				c.demand.asked(ref.ID, identity.Key{byte(r + 1)})
			}
			if time.Sleep(time.Millisecond); c.wants(ref, size) {
				c.add(ref, make([]byte, size), 0)
			}
			return ref
		}
		sleepers[1] = 2
		private, endangered := offer(0, 1), offer(1, 1)
		if c.has(private, size) || !c.has(endangered, size) {
			t.Fatal("a block with one reader should be cached only when it is down to one holder")
		}
		sleepers[1] = 3
		var last Ref
		for n := 2; n < 20; n++ {
			last = offer(n, n)
		}
		if !c.has(endangered, size) || !c.has(last, size) || c.has(offer(20, 2), size) || c.size() > c.limit {
			t.Fatal("the cache should hold the block whose holders sleep, and the most read of the others")
		}
	})
}

func TestHotBlockSpreadsBetweenGateways(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		b := c.put(c.gateway(0), MaxSize)
		for _, h := range c.hosts {
			h.endpoint.SetBacklog(500 * time.Millisecond)
		}
		before := c.hostBytes()
		var gateways []*gateway
		for range 40 {
			gateways = append(gateways, c.gateway(4e6))
		}
		var wg sync.WaitGroup
		for _, g := range gateways {
			wg.Go(func() { c.get(g, b) })
			time.Sleep(50 * time.Millisecond)
		}
		wg.Wait()
		if sent := c.hostBytes() - before; sent > 15*MaxSize {
			c.Fatalf("hosts sent %d copies to 40 readers", sent/MaxSize)
		}
	})
}
