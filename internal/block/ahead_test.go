package block

import (
	"bytes"
	"testing"
	"time"
)

func TestPrefetchedBlocksAreFetchedOnceAndHeldBriefly(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		object, g := c.putLarge(maxAhead+1), c.gateway(0)
		before := c.hostBytes()
		g.Prefetch(object[0].whole())
		g.Prefetch(object[0].whole())
		c.get(g, object[0]) // while it is on its way
		part := object[0].whole()
		part.Offset, part.Length = ChunkSize, ChunkSize
		if got, err := g.Read(c.Context(), part); err != nil || !bytes.Equal(got, object[0].data[ChunkSize:2*ChunkSize]) {
			c.Fatalf("a part of it: %v", err)
		}
		if sent := c.hostBytes() - before; sent > MaxSize+1000 {
			c.Fatalf("hosts sent %d bytes", sent)
		}
		for _, b := range object[1:] {
			g.Prefetch(b.whole())
		}
		time.Sleep(2 * time.Second)
		if oldest, newest := c.get(g, object[0]), c.get(g, object[maxAhead]); oldest == 0 || newest > 0 {
			c.Fatalf("the oldest took %v and the newest %v", oldest, newest)
		}
		if time.Sleep(aheadLife); c.get(g, object[maxAhead]) == 0 {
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
