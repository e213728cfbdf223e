package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/placement"
)

// The host that takes a lost one's place has spare copies already, and restarts at about the time of the verdict.
func TestSpareCopiesBecomeThirdCopiesOnAHostThatRestarts(t *testing.T) {
	for _, restart := range []time.Duration{testWait / 2, testWait, verdictTime - time.Second} {
		t.Run(fmt.Sprint(restart), func(t *testing.T) {
			withCooperative(t, 6, func(c *cooperative) {
				small, long := c.mixed()
				hosts := c.ranking(small[0].Volume, placement.Copies+1)
				hosts[0].kill()
				time.Sleep(restart)
				hosts[placement.Copies].start()
				time.Sleep(verdictTime - restart)
				c.await(time.Minute, "three homes", func() bool { return c.allIn(3, slices.Concat(small, long)) })
			}, func(c *cooperative) { c.spare = 0.75 })
		})
	}
}
