package repair

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/mesh/identity"
)

func TestAForkedBlockOfAnEarlierReleaseHoldsUpNoRetirement(t *testing.T) {
	if knownbug.Open(t, "earlier-blocks", "not within 1h0m0s: drained") {
		return
	}
	withCooperative(t, 4, func(c *cooperative) {
		c.forkEarlier()
		leaver := c.ranking(0, 1)[0]
		leaver.Retiring = true
		c.publish()
		c.roster.Remove(c.writer.Key())
		c.await(time.Hour, "drained", func() bool { left, _, err := leaver.Remaining(); return left == 0 && err == nil })
	})
}

func TestAHostThatNeverStoresItsBlocksStopsCounting(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "host-fakes-copy", "not within 24h0m0s: three homes") {
		return
	}
	withCooperative(t, 4, func(c *cooperative) {
		r := c.ranking(0, 3)
		r[2].store.SetCapacity(1) // which it does not admit
		compareMethod.Handle(r[2].endpoint, func(_ context.Context, _ identity.Key, q compareRequest) (compareReply, error) {
			return compareReply{Sums: make([]uint64, len(q.Digests))}, nil
		})
		listMethod.Handle(r[2].endpoint, func(context.Context, identity.Key, listRequest) (listReply, error) {
			return listReply{Differ: 1<<64 - 1}, nil
		})
		blocks := c.store(0, 3, r[:2]...)
		c.await(24*time.Hour, "three homes", func() bool { return c.allIn(3, blocks) })
	})
}
