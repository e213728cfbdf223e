package repair

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/layout"
)

// fillSparsely stores a block in n of a host's volumes, and leaves all its others empty everywhere.
func (c *cooperative) fillSparsely(h *host, n int) (blocks []block.Block) {
	for v := block.Volume(0); len(blocks) < n; v++ {
		for _, holder := range c.ranking(v, layout.Copies) {
			if holder == h {
				blocks = append(blocks, c.store(v, 1)...)
			}
		}
	}
	return blocks
}

func TestWipedDiskIsRefilledThoughMostVolumesAreEmpty(t *testing.T) {
	t.Parallel()
	for _, homes := range []int{8, 18} {
		t.Run(fmt.Sprint(homes, " homes"), func(t *testing.T) {
			withCooperative(t, homes, func(c *cooperative) {
				h := c.hosts[0]
				blocks := c.fillSparsely(h, 20)
				time.Sleep(time.Minute)
				h.wipe()
				h.start()
				c.await(30*time.Second, "three homes", func() bool { return c.placed(blocks) })
				c.wantSent(len(blocks))
			})
		})
	}
}

func TestOldDiskGetsTheVolumesThatItHasNeverSeen(t *testing.T) {
	withCooperative(t, 8, func(c *cooperative) {
		h := c.hosts[0]
		blocks := c.fillSparsely(h, 10)
		h.kill()
		saved := filepath.Join(c.TempDir(), "saved")
		if err := os.CopyFS(saved, os.DirFS(h.dir)); err != nil {
			c.Fatal(err)
		}
		h.start()
		time.Sleep(time.Minute)
		for v := block.Volume(layout.Volumes - 1); len(blocks) < 15; v-- {
			if h.outlook().holds(v, h.Key) {
				blocks = append(blocks, c.store(v, 1)...)
			}
		}
		time.Sleep(time.Minute)
		h.kill()
		h.dir = saved
		h.start()
		c.await(30*time.Second, "three homes", func() bool { return c.placed(blocks) })
		c.wantSent(5)
	})
}

// The first routine comparison by any fellow holder has to reveal the whole loss, if the start has not.
func TestWipedDiskInALargerCooperativeNeedsOneHint(t *testing.T) {
	withCooperative(t, 18, func(c *cooperative) {
		h := c.hosts[0]
		blocks := c.fillSparsely(h, 20)
		time.Sleep(2 * time.Minute)
		h.wipe()
		h.start()
		time.Sleep(time.Minute)
		for _, other := range c.ranking(blocks[0].Volume, layout.Copies) {
			if other != h {
				other.compare(c.Context(), []block.Volume{blocks[0].Volume}, true)
			}
		}
		c.await(30*time.Second, "three homes", func() bool { return c.placed(blocks) })
		c.wantSent(len(blocks))
	}, func(c *cooperative) { c.timers.Generation = config.Duration(time.Minute) })
}
