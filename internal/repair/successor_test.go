package repair

import (
	"context"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
)

func TestTheBlocksOfAStuckPartitionGoOnlyOnceTheirMemberLetsGo(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes many generations")
	}
	withIndex(t, func(c indexed) {
		ctx, ix := context.Background(), c.index
		restored, left, failed := c.write(1), c.write(2), c.upload(c.lookup(3))
		holders := c.ranking(0, 3)
		var lost, founders []*indextest.Host
		for i, h := range ix.Hosts {
			if slices.Contains(holders, c.hosts[i]) {
				founders = append(founders, h)
			} else {
				lost = append(lost, h)
				c.net.Remove(h.Key)
			}
		}
		ix.Dismiss(lost...)
		for _, h := range lost {
			h.Kill()
		}
		next := ix.Succeed(founders...)
		if _, err := c.gateway.Get(ctx, ix.Bucket, index.Name{1}); err == nil {
			c.Fatal("the original is not stuck")
		}

		ix.Roster.Leave(c.gateway.Key, next.ID)
		ix.Bucket, c.gateway.Client = indextest.Beside(ix.Bucket, 1), c.gateway.For(next.ID)
		c.must(c.commit(1, c.lookup(1), restored))
		ix.Roster.Restored(c.gateway.Key, next.ID)
		fresh, abandoned := c.write(4), c.upload(c.lookup(5))
		time.Sleep(2 * collectTime)
		c.want(3, "the old blocks", restored, left, failed)
		c.want(0, "a new block that no record names", abandoned)

		ix.Roster.LetGo(c.gateway.Member.Key(), next.ID)
		time.Sleep(collectTime + generation)
		c.want(0, "an old block that was not restored", left)
		c.want(3, "an old block that only a lost laptop may name", failed)
		c.want(3, "the blocks that the successor names", restored, fresh)

		// The others must learn who wrote a block that they no longer have, or they would fetch it again.
		holders[0].put(left)
		time.Sleep(collectTime)
		c.want(0, "a block that one holder collects late", left)
		c.wantSent(0)
	})
}
