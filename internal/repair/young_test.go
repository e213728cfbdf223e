package repair

import (
	"testing"
	"time"
)

// Each offer of a young block makes a plan that must wait. Those are no failures, so the waits must not grow.
func TestAYoungBlockThatIsOfferedOftenIsFetchedOnceItHasSettled(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		time.Sleep(time.Hour) // past the comparisons of a start
		hosts, b := c.ranking(0, 3), c.newBlock(0)
		hosts[0].put(b)
		hosts[1].put(b)
		for range 10 {
			hosts[2].fetcher.add(0, hosts[0].Key, nil, false)
			time.Sleep(time.Second)
		}
		c.await(settleTime+10*time.Second, "a third copy", func() bool { return hosts[2].has(b) })
	})
}
