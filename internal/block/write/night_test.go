package write_test

import (
	"fmt"
	"testing"

	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
)

// At a third of the others' size the two share a few volumes, and at a thousandth none.
func TestTwoSmallLaptopsThatStayAwakeTakeEveryWrite(t *testing.T) {
	for _, smaller := range []int64{3, 1000} {
		t.Run(fmt.Sprint(smaller), func(t *testing.T) {
			blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
				c.AddHomes(2, blocktest.TestCapacity)
				c.AddHomes(13, smaller*blocktest.TestCapacity)
				g := c.Gateway()
				for i := 2; i < 15; i++ {
					c.Sleep(c.Hosts[fixture.SecretOf("host", i).Key()], true)
				}
				for range 15 {
					b := c.Put(g, 1000)
					for i := range 2 {
						if !c.Hosts[fixture.SecretOf("host", i).Key()].Store.Has(b.Ref, 0) {
							c.Fatalf("host %d lacks the block", i)
						}
					}
				}
			})
		})
	}
}
