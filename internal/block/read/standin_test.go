package read_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/placement"
)

// A backup written at night may be only on the last places that a writer uses, until they have handed it off.
func TestBlocksOnStandInsAloneAreFound(t *testing.T) {
	for _, sleepers := range []int{0, placement.Copies} {
		withTown(t, 1, func(c *town) {
			c.addHomes(30, 1)
			g, object := c.gateway(0), c.store(3_000_000, 0)
			hosts := c.ranking(object[0].Volume, placement.Copies+placement.Spares)
			for _, b := range object {
				hosts[len(hosts)-1].blocks.Store(b.Ref, b.data)
			}
			for _, h := range hosts[:sleepers] {
				c.sleep(h.node, 0)
			}
			took := c.get(g, all(object)...)
			c.expect(took < 3*time.Second, "with %d holders asleep it took %v", sleepers, took)
		})
	}
}
