package repair

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// shortDay stands for a day, so that weeks pass quickly.
const shortDay = 6 * time.Minute

func withShortDays(c *cooperative) {
	c.timers.RepairWait, c.timers.Reconcile = config.Duration(2*shortDay), config.Duration(shortDay/2)
}

// countsFor fails the test if anybody stops counting a host for one of the first volumes during a time.
func (c *cooperative) countsFor(d time.Duration, h *host, volumes int) {
	c.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(5 * time.Second) {
		for _, other := range c.hosts {
			if slices.Contains(other.uncounted(), h.Key) {
				c.Fatal("the host does not count at all")
			}
			for v := range block.Volume(volumes) {
				if other.isBehind(h.Key, v) {
					c.Fatalf("the host does not count for volume %d", v)
				}
			}
		}
	}
}

// Routine comparisons come at the same hours every day, which here is just as the host wakes.
func TestAHostThatCatchesUpEachMorningGoesOnCounting(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		r := c.ranking(0, 3)
		for range (unreachedWaits + 1) * gapShare {
			r[2].sleep()
			blocks := c.store(0, 1, r[:2]...)
			c.countsFor(shortDay*2/3, r[2], 1)
			r[2].wake()
			r[0].compare(c.Context(), []block.Volume{0}, true)
			c.countsFor(shortDay/3, r[2], 1)
			if !r[2].has(blocks[0]) {
				c.Fatal("it has not caught up")
			}
		}
	}, withShortDays, func(c *cooperative) { c.timers.Reconcile, c.pushTime = testTimers.Reconcile, 30*time.Second })
}

func TestAHostThatIsOftenBusyGoesOnCounting(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		slow := c.ranking(0, 3)[2]
		var calls atomic.Int64
		proveMethod.Handle(slow.endpoint, func(ctx context.Context, from identity.Key, q proveRequest) (proof, error) {
			if calls.Add(1)%5 == 0 {
				return proof{}, rpc.ErrBusy
			}
			return slow.serveProve(ctx, from, q)
		})
		c.fill(4, 3)
		c.countsFor(24*shortDay, slow, 4)
	}, withShortDays)
}

func TestAHostThatFillsItsDiskSlowlyGoesOnCounting(t *testing.T) {
	if testing.Short() {
		t.Skip("it copies hundreds of blocks")
	}
	withCooperative(t, 4, func(c *cooperative) {
		slow := c.ranking(0, 3)[2]
		blocks := c.fill(8, 100)
		slow.wipe()
		slow.start()
		began := time.Now()
		for ; !c.placed(blocks); c.countsFor(shortDay, slow, 8) {
			if time.Since(began) > 14*shortDay {
				c.Fatal("it has not filled its disk")
			}
		}
		if took := time.Since(began); took < 3*shortDay {
			c.Errorf("it took only %v, which tests nothing", took)
		}
	}, withShortDays, func(c *cooperative) { c.pushTime = 8 * time.Second })
}
