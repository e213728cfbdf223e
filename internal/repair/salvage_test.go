package repair

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/mesh/identity"
)

// heldWithout reports whether every block is on three hosts outside removed.
func (c *cooperative) heldWithout(removed []*host, blocks []block.Block) bool {
	return !slices.ContainsFunc(blocks, func(b block.Block) bool {
		return count(c.hosts, func(h *host) bool { return !slices.Contains(removed, h) && h.has(b) }) < 3
	})
}

func TestCopiesAreRemadeFromRemovedLaptops(t *testing.T) {
	withCooperative(t, 9, func(c *cooperative) {
		blocks, removed := c.fill(20, 3), c.ranking(0, 3)
		time.Sleep(time.Minute)
		c.roster.Remove(keysOf(removed)...)
		c.await(2*time.Minute, "three admitted homes", func() bool { return c.heldWithout(removed, blocks) })
	})
}

func TestRemovedLaptopIsSalvagedWhenItWakes(t *testing.T) {
	withCooperative(t, 9, func(c *cooperative) {
		blocks, removed := c.store(0, 5), c.ranking(0, 3)
		for _, h := range removed {
			h.kill()
		}
		c.roster.Remove(keysOf(removed)...)
		time.Sleep(10 * time.Hour)
		for _, h := range c.ranking(0, 5) {
			h.start()
		}
		time.Sleep(10 * time.Hour)
		removed[1].start()
		c.await(65*time.Minute, "three admitted homes", func() bool { return c.heldWithout(removed, blocks) })
	})
}

// Each block takes three minutes, as on a line of 0.2 Mbit/s.
func TestBlocksAreCopiedFromARemovedLaptopOnASlowLine(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		r := c.ranking(0, 5)
		blocks := c.store(0, 2, r[0])
		transfer.PullMethod.Handle(r[0].endpoint, func(ctx context.Context, from identity.Key, request transfer.Request) (transfer.Reply, error) {
			time.Sleep(3 * time.Minute)
			return r[0].replicator.Serve(ctx, from, request)
		})
		c.roster.Remove(r[0].Key)
		c.await(time.Hour, "a copy", func() bool { return count(blocks, r[1].has) == len(blocks) })
		time.Sleep(5 * time.Minute) // for the pulls that are under way
	})
}

// Each block takes twenty minutes, as when several hosts pull over a line of 0.2 Mbit/s.
func TestAPullGoesOnWhileBytesArrive(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		r := c.ranking(0, 4)
		blocks := c.store(0, 1, r[0])
		trickle := func(call rpc.Call) {
			for minute := 0; call.Method.Name == "repair.pull" && minute < 20; minute++ {
				if time.Sleep(time.Minute); call.Progress != nil {
					call.Progress(0, (minute+1)*block.MaxSize/20)
				}
			}
		}
		for _, h := range r[1:] {
			h.before.Store(&trickle)
		}
		c.roster.Remove(r[0].Key)
		c.await(time.Hour, "a copy", func() bool { return r[1].has(blocks[0]) })
		time.Sleep(20 * time.Minute) // for the pulls that are under way
	})
}

func TestALaptopThatWasOnceGivenUpIsSalvagedAgain(t *testing.T) {
	t.Parallel()
	for name, seen := range map[string]bool{"its return is seen": true, "its return is missed": false} {
		t.Run(name, func(t *testing.T) {
			withCooperative(t, 4, func(c *cooperative) {
				r := c.ranking(0, 4)
				blocks, limit := c.store(0, 3, r[0]), lastResort+time.Hour
				r[0].kill()
				c.roster.Remove(r[0].Key)
				for _, h := range r[1:] {
					h.kill()
					statefile.Keep(h.cfg.Log, filepath.Join(h.cfg.Dir, "removed.v1"), salvageFile{Missed: map[identity.Key]int{r[0].Key: giveUpCalls}})
					h.start()
				}
				if time.Sleep(time.Minute); seen {
					c.publish()
					time.Sleep(time.Minute)
					c.roster.Remove(r[0].Key)
					limit = 5 * time.Minute
				}
				r[0].start()
				c.await(limit, "three admitted homes", func() bool { return c.heldWithout(r[:1], blocks) })
			}, func(c *cooperative) { c.timers = config.Default().Timers })
		})
	}
}
