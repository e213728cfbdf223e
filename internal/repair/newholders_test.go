package repair

import (
	"testing"
	"time"
)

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
