package repair

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

func TestAHostThatNeverStoresItsBlocksStopsCounting(t *testing.T) {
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
		if len(r[0].Gone()) > 0 {
			c.Error("the host was judged gone")
		}
	})
}

func TestARepairDoesNotWaitForItsNewHolderToWake(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		r := c.ranking(0, 4)
		blocks := c.store(0, 3, r[:3]...)
		r[3].sleep()
		r[0].kill()
		c.roster.Remove(r[0].Key)
		c.await(testWait/2, "three homes", func() bool { return c.heldWithout(r[:1], blocks) })
		r[3].wake()
		c.await(testWait/2, "the stand-in hands its copies on", func() bool { return c.placed(blocks) })
	})
}

func TestHoldersThatWereOffDuringALossPassOverEverySleepingHeir(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		r := c.ranking(0, 6)
		blocks := c.store(0, 3, r[:3]...)
		time.Sleep(2 * time.Hour) // for a census
		for _, h := range r[:5] {
			h.kill()
		}
		c.roster.Remove(r[0].Key)
		r[1].start()
		r[2].start()
		c.await(testWait/2, "a stand-in", func() bool { return count(blocks, r[5].has) == len(blocks) })
	})
}

func TestAnHeirThatHasItsBlocksMaySleepThroughAnotherLoss(t *testing.T) {
	withCooperative(t, 7, func(c *cooperative) {
		r := c.ranking(0, 7)
		blocks := c.store(0, 3, r[:3]...)
		time.Sleep(2 * time.Hour)
		r[0].kill()
		c.roster.Remove(r[0].Key)
		time.Sleep(5 * time.Minute)
		r[3].sleep()
		r[6].kill()
		c.roster.Remove(r[6].Key)
		time.Sleep(testWait / 2)
		c.wantSent(len(blocks))
	})
}
