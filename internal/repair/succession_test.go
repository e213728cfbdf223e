package repair

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
)

// withLaptops runs a test on homes that each have laptops of the given capacities.
func withLaptops(t *testing.T, homes int, capacities []int64, test func(*cooperative)) {
	withCooperative(t, 0, func(c *cooperative) {
		for home := range homes {
			for _, capacity := range capacities {
				c.enrol(home, capacity)
			}
		}
		c.publish()
		for _, h := range c.hosts {
			h.start()
		}
		time.Sleep(time.Minute)
		test(c)
	})
}

// sibling is the next laptop of a host's home.
func (c *cooperative) sibling(h *host) *host {
	return c.hosts[slices.IndexFunc(c.hosts, func(other *host) bool { return other.Home == h.Home && other != h })]
}

// fillDisk restarts a host with no room for more blocks, whatever the roster says.
func (h *host) fillDisk() {
	offered := h.Capacity
	h.Capacity = max(h.store.Usage().Bytes, 1)
	h.start()
	h.Capacity = offered
}

func (c *cooperative) copies(b block.Block) int {
	return count(c.hosts, func(h *host) bool { return h.stop != nil && h.has(b) })
}

func (c *cooperative) unconfirmed() (blocks int64) {
	for _, h := range c.hosts {
		if h.stop != nil {
			blocks += h.Progress().Short.Blocks
		}
	}
	return blocks
}

func TestAHomesOtherLaptopStandsInAmongThreeHomes(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*host){"asleep": (*host).sleep, "full": (*host).fillDisk} {
		t.Run(name, func(t *testing.T) {
			withLaptops(t, 3, []int64{testCapacity, testCapacity}, func(c *cooperative) {
				third := c.ranking(0, 3)[2]
				fail(third)
				blocks, _ := c.write(0, 5)
				c.await(2*standInAfter, "three homes", func() bool { return c.allIn(3, blocks) })
				third.start()
				c.await(15*time.Minute, "handed on", func() bool { return c.placed(blocks) })
			})
		})
	}
}

func TestADeadLaptopAmongThreeHomesIsReplacedInItsHome(t *testing.T) {
	withLaptops(t, 3, []int64{testCapacity, testCapacity}, func(c *cooperative) {
		blocks := c.fill(20, 2)
		c.hosts[0].kill()
		c.await(2*verdictTime, "three homes, confirmed", func() bool { return c.allIn(3, blocks) && c.unconfirmed() == 0 })
		c.hosts[0].start()
		c.await(time.Hour, "handed back", func() bool { return c.placed(blocks) })
	})
}

// The home's first laptop takes a part of the volume, and its second the rest.
func TestAVolumeThatIsSplitInAHomeIsConfirmed(t *testing.T) {
	withLaptops(t, 3, []int64{testCapacity, testCapacity}, func(c *cooperative) {
		r := c.ranking(0, 3)
		blocks := c.store(0, 30, r[:2]...)
		c.store(0, 10, r...)
		r[2].fillDisk()
		r[0].start()
		c.await(time.Hour, "three homes", func() bool { return c.allIn(3, blocks) })
		for _, h := range c.hosts {
			h.short.doubt(0)
			h.schedule.soon(0)
		}
		c.await(time.Hour, "no doubt", func() bool { return c.unconfirmed() == 0 })
		if n := c.sibling(r[2]).store.Usage().Blocks; n != 30 {
			c.Errorf("the second laptop took %d blocks, and the first lacked 30", n)
		}
	})
}

// Copies lie anywhere, and some laptops are full or asleep by turns. No block may ever be in fewer homes than
// it has been, up to three, and in the end each has exactly three copies.
func TestCopiesSettleInThreeHomesFromAnyStart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 3))
			withLaptops(t, 3+int(seed%2), slices.Repeat([]int64{testCapacity}, 3), func(c *cooperative) {
				var blocks []block.Block
				for i := range 24 {
					var hosts []*host
					for _, at := range random.Perm(len(c.hosts))[:1+random.IntN(6)] {
						hosts = append(hosts, c.hosts[at])
					}
					blocks = append(blocks, c.store(block.Volume(i%6), 1, hosts...)...)
				}
				for i, h := range c.hosts {
					if h.start(); i%3 != 0 && random.IntN(2) == 0 {
						h.fillDisk()
					}
				}
				most := make([]int, len(blocks))
				for range 60 {
					h := c.hosts[random.IntN(len(c.hosts))]
					h.sleep()
					time.Sleep(time.Duration(random.Int64N(int64(20 * time.Second))))
					h.wake()
					for i, b := range blocks {
						if homes := min(c.homes(b), placement.Copies); homes < most[i] {
							c.Fatalf("block %d was in %d homes, and is in %d", i, most[i], homes)
						} else {
							most[i] = homes
						}
					}
				}
				c.await(13*time.Hour, "three copies in three homes", func() bool {
					return c.allIn(3, blocks) && !slices.ContainsFunc(blocks, func(b block.Block) bool { return c.copies(b) != 3 })
				})
			})
		})
	}
}
