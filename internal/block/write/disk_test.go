package write_test

import (
	"errors"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
)

func TestWritesLeaveRoomForRepairOnDisksSmallerThanTheirOffers(t *testing.T) {
	const free = 30_000_000
	blocktest.WithCooperative(t, 3, func(c *blocktest.Cooperative) {
		for _, h := range c.Hosts {
			h.Store.SetFree(free)
		}
		g := c.Gateway()
		var err error
		for ; err == nil; time.Sleep(time.Second) {
			_, err = c.TryPut(g, 300_000)
		}
		if !errors.Is(err, block.ErrFull) {
			c.Fatal(err)
		}
		c.Put(g, 200) // a lock
		for _, h := range c.Hosts {
			if used := h.Store.Usage().Bytes; used < free*80/100 || used > free*87/100 {
				c.Errorf("writes took %d of %d bytes", used, free)
			}
		}
	})
}
