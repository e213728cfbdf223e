package read_test

import (
	"testing"
	"time"
)

func TestAMeteredGatewayKeepsNothingForOthers(t *testing.T) {
	t.Parallel()
	village(t, 12, func(c *town) {
		c.metered = true
		b, hosts := c.block(preview)
		gateways := c.crowdOf(4, 4e6)
		for _, g := range gateways[:3] {
			c.get(g, b.whole())
		}
		for _, h := range hosts {
			c.sleep(h.node, 0)
		}
		time.Sleep(time.Minute)
		c.get(gateways[1], b.whole()) // from its own cache
		if _, err := c.try(gateways[3], b.whole()); err == nil {
			c.Error("a metered gateway served another")
		}
	})
}
