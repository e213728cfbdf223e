package block

import (
	"bytes"
	"testing"
	"time"
)

func TestPrefetchedBlocksAreFetchedOnceAndHeldBriefly(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		object, g := c.putLarge(maxAhead+1), c.gateway(32e6)
		before := c.hostBytes()
		g.Prefetch(object[0].whole())
		g.Prefetch(object[0].whole())
		part := object[0].whole() // while it is on its way
		part.Offset, part.Length = ChunkSize, ChunkSize
		if got, err := g.Read(c.Context(), part); err != nil || !bytes.Equal(got, object[0].data[ChunkSize:2*ChunkSize]) {
			c.Fatalf("a part of it: %v", err)
		}
		c.get(g, object[0])
		if sent := c.hostBytes() - before; sent > MaxSize+1000 {
			c.Fatalf("hosts sent %d bytes", sent)
		}
		for _, b := range object {
			g.Prefetch(b.whole())
		}
		time.Sleep(2 * time.Second)
		if oldest, newest := c.get(g, object[0]), c.get(g, object[maxAhead]); oldest == 0 || newest > 0 {
			c.Fatalf("the oldest took %v and the newest %v", oldest, newest)
		}
		if time.Sleep(aheadLife); c.get(g, object[maxAhead-1]) == 0 {
			c.Fatal("a block was held for too long")
		}

		// A prefetch gives up sooner than an answer that has begun, which must then try for itself.
		for _, h := range c.hosts {
			c.sleep(h, true)
			time.AfterFunc(2*giveUpAfter, func() { c.net.Resume(h.key) })
		}
		g.Prefetch(object[1].whole())
		c.getLarge(g, object[1:2])
	})
}

func TestPrefetchedBlocksCountAgainstTheCache(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		const limit = 4e6
		object, g := c.putLarge(maxAhead), c.gateway(limit)
		g.cache.add(Ref{}, make([]byte, 3e6), 0)
		for range 2 { // blocks that have been read make room for the next
			for _, b := range object {
				g.Prefetch(b.whole())
			}
			time.Sleep(5 * time.Second)
			if size := g.cache.size(); size > limit || size < 3*MaxSize || g.cache.add(Ref{}, make([]byte, MaxSize), 0) {
				c.Fatalf("the cache counts %d bytes", size)
			}
			for i, b := range object {
				if held := c.get(g, b) == 0; held != (i < 3) {
					c.Fatalf("block %d was held: %v", i, held)
				}
			}
		}
		g.Prefetch(object[0].whole())
		if time.Sleep(aheadLife + time.Second); g.cache.size() != 0 {
			c.Fatalf("%d bytes were not given back", g.cache.size())
		}
	})
}

func TestAPlayerThatSkipsAndRepeatsIsStillFetchedAheadOf(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		object, g := c.putLarge(12), c.gateway(4e6)
		for i, seq := range []int{0, 2, 2, 4, 6, 7, 7, 9} {
			if took := c.get(g, object[seq]); i > 0 && took > 0 {
				c.Fatalf("block %d took %v", seq, took)
			}
			g.Prefetch(object[seq+1].whole())
			g.Prefetch(object[seq+2].whole())
			if time.Sleep(time.Second); g.cache.size() > 4e6 {
				c.Fatalf("the cache counts %d bytes", g.cache.size())
			}
		}
	})
}
