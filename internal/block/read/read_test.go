package read

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/cache"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// cold makes a gateway that has no path to any host yet.
func (c *readers) cold() *reading {
	g := c.reader(0)
	for key := range c.Hosts {
		g.Endpoint.SetPath(key, mesh.Path{RTT: 2 * blocktest.OneWay})
	}
	return g
}

func TestRanges(t *testing.T) {
	withReaders(t, 4, func(c *readers) {
		g := c.reader(0)
		b := c.write(g, block.MaxSize-100)
		for _, r := range [][2]int{{0, 1}, {0, 64}, {63, 64}, {5, 29}, {5, 30}, {7, 64}, {3, 3}} {
			read := b.Whole()
			read.Offset, read.Length = r[0]*block.ChunkSize, min(r[1]*block.ChunkSize, len(b.Data))-r[0]*block.ChunkSize
			if got, err := g.Read(c.Context(), read); err != nil || !bytes.Equal(got, b.Data[read.Offset:][:read.Length]) {
				c.Errorf("chunks %v: %v", r, err)
			}
		}
		for _, r := range [][2]int{{1, block.ChunkSize - 1}, {0, 5}, {0, block.MaxSize}, {-block.ChunkSize, block.ChunkSize}} {
			read := b.Whole()
			read.Offset, read.Length = r[0], r[1]
			if _, err := g.Read(c.Context(), read); err == nil {
				c.Errorf("range %v was accepted", r)
			}
		}
	})
}

func TestReadTakesTheShortestDirectQueue(t *testing.T) {
	withReaders(t, 5, func(c *readers) {
		b := c.write(c.reader(0), 150_000)
		g, hosts := c.cold(), c.Holders(b.Volume)
		hosts[0].Endpoint.SetBacklog(300 * time.Millisecond)
		g.Endpoint.SetPath(hosts[1].Key, mesh.Path{Kind: mesh.Routed, Best: mesh.Relayed})
		all, best := c.HostBytes(), hosts[2].Endpoint.Sent(pace.Live)
		for range 10 {
			c.get(g, b)
		}
		if all, best = c.HostBytes()-all, hosts[2].Endpoint.Sent(pace.Live)-best; best != all || all > 1_510_000 {
			c.Fatalf("the best holder sent %d of %d bytes", best, all)
		}
	})
}

func TestLargeReadsAreStriped(t *testing.T) {
	withReaders(t, 5, func(c *readers) {
		b := c.write(c.reader(0), block.MaxSize)
		g, before := c.cold(), map[*blocktest.Host]int{}
		for _, h := range c.Holders(b.Volume) {
			before[h] = h.Endpoint.Sent(pace.Live)
		}
		var wg sync.WaitGroup
		for range 6 {
			wg.Go(func() { c.get(g, b) })
		}
		wg.Wait()
		for h, sent := range before {
			if sent = h.Endpoint.Sent(pace.Live) - sent; sent < block.MaxSize || sent > 3*block.MaxSize {
				c.Errorf("a holder sent %d bytes of %d", sent, 6*block.MaxSize)
			}
		}
		if len(g.lanes.open) != 0 {
			c.Error("a lane was left open")
		}
	})
}

func TestSleepersCostLittle(t *testing.T) {
	for _, size := range []int{100_000, block.MaxSize} {
		for _, after := range []time.Duration{0, 5 * blocktest.OneWay / 2} { // before being asked, and after offering
			for awake := range 3 {
				withReaders(t, 5, func(c *readers) {
					b := c.write(c.reader(0), size)
					g, hosts := c.cold(), c.Holders(b.Volume)
					hosts[awake].Endpoint.SetBacklog(100 * time.Millisecond)
					time.AfterFunc(after, func() { c.Sleep(hosts[(awake+1)%3], false); c.Sleep(hosts[(awake+2)%3], false) })
					if took := c.get(g, b); took > 4*blocktest.OneWay+2*300*time.Millisecond {
						c.Errorf("%d bytes took %v with two sleepers", size, took)
					}
				})
			}
		}
	}
}

func TestWrongHintsCostOnlyTime(t *testing.T) {
	withReaders(t, 5, func(c *readers) {
		b := c.write(c.reader(0), 1000)
		for i, h := range c.Holders(b.Volume) {
			if c.Sleep(h, i == 0); i == 0 {
				c.Net.Resume(h.Key)
			}
		}
		c.get(c.cold(), b)
		c.get(c.reader(0), b)
	})
}

func TestAllAsleepIsPromptAndAsksFew(t *testing.T) {
	withReaders(t, 30, func(c *readers) {
		b := c.write(c.reader(0), 1000)
		// Holders that presence calls awake are given longer.
		for _, h := range c.Holders(b.Volume) {
			c.Sleep(h, false)
			time.AfterFunc(8*time.Second, func() { c.Net.Resume(h.Key) })
		}
		c.get(c.cold(), b)
		time.Sleep(time.Second)
		for _, h := range c.Holders(b.Volume) {
			c.Sleep(h, true)
		}
		g, start := c.cold(), time.Now()
		if _, err := g.Read(c.Context(), b.Whole()); !errors.Is(err, block.ErrAsleep) || time.Since(start) > 4*time.Second {
			c.Fatalf("after %v: %v", time.Since(start), err)
		}
		if n := calls(serve.HostSource.Ask, g); n > 9 {
			c.Fatalf("asked %d times", n)
		}
		// An answer that has begun waits for a holder to come back.
		time.AfterFunc(12*time.Second, func() { c.Net.Resume(c.Holders(b.Volume)[1].Key) })
		read := b.Whole()
		read.Patient = true
		_, err := g.Read(c.Context(), read)
		fixture.Must(c, err)
	})
}

func TestBadBytesAreFetchedElsewhere(t *testing.T) {
	withReaders(t, 5, func(c *readers) {
		b := c.write(c.reader(0), 100_000)
		hosts, doubts := c.Holders(b.Volume), make(chan block.Ref, 10)
		hosts[0].OnDoubt(func(ref block.Ref) { doubts <- ref })
		fixture.FlipLastByte(c, hosts[0].Store.Path(b.Ref))
		fixture.Must(c, os.Truncate(hosts[1].Store.Path(b.Ref), 5000))
		hosts[2].Endpoint.SetBacklog(200 * time.Millisecond)
		c.get(c.cold(), b)
		if <-doubts != b.Ref {
			c.Fatal("the holder was told of another block")
		}
		fixture.FlipLastByte(c, hosts[2].Store.Path(b.Ref))
		if _, err := c.cold().Read(c.Context(), b.Whole()); !errors.Is(err, block.ErrMissing) {
			c.Fatalf("with no good copy: %v", err)
		}
	})
}

func TestBlocksAreFoundAfterGrowthAndOnRetiringHosts(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		var blocks []blocktest.Stored
		for range 10 {
			blocks = append(blocks, c.write(c.reader(0), 1000))
		}
		for i := range 3 {
			c.Devices[i].Weight, c.Devices[i].Retiring = 0, true
		}
		c.AddHomes(60, blocktest.TestCapacity)
		g := c.cold()
		for _, b := range blocks {
			c.get(g, b)
		}
		before := calls(serve.HostSource.Ask, g)
		for _, b := range blocks {
			c.get(g, b)
		}
		if n := calls(serve.HostSource.Ask, g) - before; n > 4*len(blocks) {
			c.Fatalf("%d asks for blocks that had been found before", n)
		}
	})
}

func TestCopiesAreFoundBelowManyDeadHosts(t *testing.T) {
	for _, hinted := range []bool{false, true} {
		withReaders(t, 30, func(c *readers) {
			b := c.write(c.reader(0), 1000)
			ranking := c.Ranking(b.Volume, 15)
			block, err := ranking[0].Store.Get(b.Ref)
			fixture.Must(c, err)
			fixture.Must(c, ranking[14].Store.Put(block, fixture.Alice.Key()))
			for _, h := range ranking[:12] {
				c.Sleep(h, hinted)
			}
			c.get(c.cold(), b)
		})
	}
}

func TestCacheServesASharedBlockWhileItsHoldersSleep(t *testing.T) {
	withReaders(t, 5, func(c *readers) {
		const limit = 250_000
		var gateways []*reading
		for range 8 {
			gateways = append(gateways, c.reader(limit))
		}
		b := c.write(gateways[0], 100_000)
		c.get(gateways[0], b)
		if calls(serve.FillMethod, gateways...) != 0 {
			c.Fatal("a block with one reader was uploaded to a cache")
		}
		for _, g := range gateways[1:4] {
			c.get(g, b)
			time.Sleep(time.Second)
		}
		for _, h := range c.Holders(b.Volume) {
			c.Sleep(h, true)
		}
		c.get(gateways[7], b)

		// A cache that holds wrong bytes is passed over, and set right.
		c.Net.Resume(c.Holders(b.Volume)[0].Key)
		for _, g := range gateways {
			g.DropCache()
			g.cache.Add(b.Ref, make([]byte, len(b.Data)), 0)
		}
		for _, g := range gateways {
			c.get(g, b)
			if g.cache.Size() > limit {
				c.Fatal("a cache is over its limit")
			}
		}
	})
}

func TestCacheKeepsWhatCannotBeFetchedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1000
		sleepers := map[block.Volume]int{}
		c := cache.New(3*cache.Cost(size), func(v block.Volume) int { return sleepers[v] })
		offer := func(n, readers int) block.Ref {
			ref := block.Ref{ID: block.ID{Seq: uint32(n)}, Volume: block.Volume(n)}
			for r := range readers {
				c.Demand.Asked(ref.ID, identity.Key{byte(r + 1)})
			}
			if time.Sleep(time.Millisecond); c.Wants(ref, size) {
				c.Add(ref, make([]byte, size), 0)
			}
			return ref
		}
		sleepers[1] = 2
		private, endangered := offer(0, 1), offer(1, 1)
		if c.Has(private, size) || !c.Has(endangered, size) {
			t.Fatal("a block with one reader should be cached only when it is down to one holder")
		}
		sleepers[1] = 3
		var last block.Ref
		for n := 2; n < 20; n++ {
			last = offer(n, n)
		}
		if !c.Has(endangered, size) || !c.Has(last, size) || c.Has(offer(20, 2), size) || c.Size() > c.Limit {
			t.Fatal("the cache should hold the block whose holders sleep, and the most read of the others")
		}
	})
}

func TestHotBlockSpreadsBetweenGateways(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		b := c.write(c.reader(0), block.MaxSize)
		for _, h := range c.Hosts {
			h.Endpoint.SetBacklog(500 * time.Millisecond)
		}
		before := c.HostBytes()
		var gateways []*reading
		for range 40 {
			gateways = append(gateways, c.reader(4e6))
		}
		var wg sync.WaitGroup
		for _, g := range gateways {
			wg.Go(func() { c.get(g, b) })
			time.Sleep(50 * time.Millisecond)
		}
		wg.Wait()
		if sent := c.HostBytes() - before; sent > 15*block.MaxSize {
			c.Fatalf("hosts sent %d copies to 40 readers", sent/block.MaxSize)
		}
	})
}

func FuzzHandlers(f *testing.F) {
	b := fixture.TestBlock(1, 10)
	f.Add(block.WithData(block.StoreRequest{Header: b.Header}, b.Data))
	f.Add(codec.Marshal(serve.Query{Ref: b.Ref, Offset: 1 << 31, Length: 1 << 31}))
	f.Add(codec.Marshal(serve.Query{Ref: block.Ref{Volume: 65535}, Length: 10}))
	f.Add(block.WithData(b.Ref, b.Data))
	f.Fuzz(func(t *testing.T, body []byte) {
		withReaders(t, 2, func(c *readers) {
			g, hosts := c.reader(1000), c.Holders(0)
			for id := serve.HostSource.Ask.ID; id <= block.PingMethod.ID; id++ {
				for _, to := range []identity.Key{g.Key, hosts[0].Key} {
					_, _ = hosts[1].Endpoint.Call(c.Context(), rpc.Call{To: to, Method: rpc.Method{ID: id}, Body: body})
				}
			}
			if hosts[0].Store.Usage().Blocks != 0 {
				t.Fatal("stored a block that no admitted writer signed")
			}
		})
	})
}
