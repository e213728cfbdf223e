package read

import (
	"bytes"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
)

func TestPrefetchedBlocksAreFetchedOnceAndHeldBriefly(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		object, g := c.putLarge(maxAhead+1), c.reader(32e6)
		before := c.HostBytes()
		g.Prefetch(object[0].Whole())
		g.Prefetch(object[0].Whole())
		part := object[0].Whole() // while it is on its way
		part.Offset, part.Length = block.ChunkSize, block.ChunkSize
		if got, err := g.Read(c.Context(), part); err != nil || !bytes.Equal(got, object[0].Data[block.ChunkSize:2*block.ChunkSize]) {
			c.Fatalf("a part of it: %v", err)
		}
		c.get(g, object[0])
		if sent := c.HostBytes() - before; sent > block.MaxSize+1000 {
			c.Fatalf("hosts sent %d bytes", sent)
		}
		for _, b := range object {
			g.Prefetch(b.Whole())
		}
		time.Sleep(2 * time.Second)
		if oldest, newest := c.get(g, object[0]), c.get(g, object[maxAhead]); oldest == 0 || newest > 0 {
			c.Fatalf("the oldest took %v and the newest %v", oldest, newest)
		}
		if time.Sleep(aheadLife); c.get(g, object[maxAhead-1]) == 0 {
			c.Fatal("a block was held for too long")
		}

		// A prefetch gives up sooner than an answer that has begun, which must then try for itself.
		for _, h := range c.Hosts {
			c.Sleep(h, true)
			time.AfterFunc(2*giveUpAfter, func() { c.Net.Resume(h.Key) })
		}
		g.Prefetch(object[1].Whole())
		c.getLarge(g, object[1:2])
	})
}

func TestPrefetchedBlocksCountAgainstTheCache(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		const limit = 4e6
		object, g := c.putLarge(maxAhead), c.reader(limit)
		g.cache.Add(block.Ref{}, make([]byte, 3e6), 0)
		for range 2 { // blocks that have been read make room for the next
			for _, b := range object {
				g.Prefetch(b.Whole())
			}
			time.Sleep(5 * time.Second)
			if size := g.cache.Size(); size > limit || size < 3*block.MaxSize || g.cache.Add(block.Ref{}, make([]byte, block.MaxSize), 0) {
				c.Fatalf("the cache counts %d bytes", size)
			}
			for i, b := range object {
				if held := c.get(g, b) == 0; held != (i < 3) {
					c.Fatalf("block %d was held: %v", i, held)
				}
			}
		}
		g.Prefetch(object[0].Whole())
		if time.Sleep(aheadLife + time.Second); g.cache.Size() != 0 {
			c.Fatalf("%d bytes were not given back", g.cache.Size())
		}
	})
}

func TestAPlayerThatSkipsAndRepeatsIsStillFetchedAheadOf(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		object, g := c.putLarge(12), c.reader(4e6)
		for i, seq := range []int{0, 2, 2, 4, 6, 7, 7, 9} {
			if took := c.get(g, object[seq]); i > 0 && took > 0 {
				c.Fatalf("block %d took %v", seq, took)
			}
			g.Prefetch(object[seq+1].Whole())
			g.Prefetch(object[seq+2].Whole())
			if time.Sleep(time.Second); g.cache.Size() > 4e6 {
				c.Fatalf("the cache counts %d bytes", g.cache.Size())
			}
		}
	})
}
