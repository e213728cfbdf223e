package read_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster/rostertest"
)

// Three laptops have every block, and stay awake. The roster changes, and the required holders sleep before they have copied anything.
func TestFormerHoldersServeWhileTheNewOnesSleep(t *testing.T) {
	t.Parallel()
	addLaptops := func(c *town) {
		c.addHomes(3, 1)
		for i := range 3 {
			c.devices[3+i].Home = rostertest.Home(i)
		}
	}
	retire := func(c *town) {
		for i := range 3 {
			c.devices[i].Weight, c.devices[i].Retiring = 0, true
		}
	}
	addHomes := func(c *town) {
		c.addHomes(60, 1)
		for i := range c.devices[3:] {
			c.devices[3+i].Seniority = 1 + i/10
		}
	}
	for name, test := range map[string]struct {
		changes []func(*town)
		removed bool
	}{
		"second laptops":  {changes: []func(*town){addLaptops}},
		"retired laptops": {changes: []func(*town){addLaptops, retire}},
		"removed laptops": {changes: []func(*town){addLaptops}, removed: true},
		"many more homes": {changes: []func(*town){addHomes}},
	} {
		for _, known := range []time.Duration{-1, 0} {
			t.Run(name, func(t *testing.T) {
				village(t, 3, func(c *town) {
					var blocks []stored
					for range 64 {
						blocks = append(blocks, c.store(1000, 3)[0])
					}
					for _, change := range test.changes {
						change(c)
					}
					g := c.gateway(0)
					if test.removed {
						c.roster.Remove(c.hosts[0].Key, c.hosts[1].Key, c.hosts[2].Key)
					}
					tried := 0
					for _, b := range blocks {
						holders := c.ranking(b.Volume, placement.Copies)
						if tried == 3 || slices.ContainsFunc(holders, func(h *host) bool { return slices.Contains(c.hosts[:3], h) }) {
							continue
						}
						for _, h := range holders {
							c.sleep(h.node, known)
						}
						if _, err := c.try(g, b.whole()); err != nil {
							c.Errorf("sleep known after %v: %v", known, err)
						}
						for _, h := range holders {
							c.wake(h.node)
						}
						time.Sleep(time.Minute)
						tried++
					}
					c.expect(tried == 3, "%d blocks had moved", tried)
				})
			})
		}
	}
}

func TestARetryAsksTheLeastLikelyLaptopBeforeAllCopiesAreSaidToSleep(t *testing.T) {
	readFromUnlikely(t, true)
}

func TestAFirstTryDoesNotSayThatAllCopiesSleepWhileOneIsAwake(t *testing.T) {
	readFromUnlikely(t, false)
}

func TestAllCopiesAreSaidToSleepOnceEveryAwakeLaptopHasBeenAsked(t *testing.T) {
	village(t, 60, func(c *town) {
		b, hosts := c.block(1000)
		g := c.gateway(0)
		for _, h := range hosts {
			c.sleep(h.node, 0)
		}
		read := b.whole()
		read.Retried = true
		_, err := c.try(g, read)
		c.expect(errors.Is(err, block.ErrAsleep) && !errors.Is(err, block.ErrNotFoundYet), "a retry gets: %v", err)
	})
}

// Changes of weight can leave a former holder anywhere in the ranking.
func readFromUnlikely(t *testing.T, retried bool) {
	for _, known := range []time.Duration{-1, 0} {
		village(t, 3, func(c *town) {
			var blocks []stored
			for range 64 {
				blocks = append(blocks, c.store(1000, 3)[0])
			}
			c.addHomes(200, 1)
			g := c.gateway(0)
			founder := func(h *host) bool { return slices.Contains(c.hosts[:3], h) }
			b := blocks[slices.IndexFunc(blocks, func(b stored) bool {
				return !slices.ContainsFunc(c.ranking(b.Volume, 110), founder)
			})]
			for _, h := range c.ranking(b.Volume, placement.Copies) {
				c.sleep(h.node, known)
			}
			read := b.whole()
			read.Retried = retried
			_, err := c.try(g, read)
			if !retried && errors.Is(err, block.ErrNotFoundYet) && !strings.Contains(err.Error(), "every laptop") {
				read.Retried = true
				_, err = c.try(g, read)
			}
			if err != nil {
				c.Errorf("sleep known after %v: %v", known, err)
			}
		})
	}
}
