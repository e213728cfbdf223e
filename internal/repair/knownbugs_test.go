package repair

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/knownbug"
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
