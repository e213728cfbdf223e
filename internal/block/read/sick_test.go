package read_test

import (
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/rpc/simnet"
)

// Each read is made twice, in towns that differ only in that one host's disk stalls after three seconds.
func TestAStalledDiskAddsUnderASecondToEachOfManyReads(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for _, load := range []struct {
		size, reads int
		gap         time.Duration
	}{{20_000, 300, 30 * ms}, {300_000, 100, 100 * ms}, {1_000_000, 30, 400 * ms}, {8_000_000, 3, 2500 * ms}} {
		for seed := range uint64(3) {
			var took [2][]time.Duration
			for stalls := range took {
				took[stalls] = make([]time.Duration, load.reads)
				withTown(t, seed, func(c *town) {
					c.addHomes(5, 1)
					gateways := []*gateway{c.gateway(0), c.gateway(0)}
					time.AfterFunc(3*time.Second, func() { c.hosts[0].stuck.Store(stalls == 1) })
					var reads sync.WaitGroup
					for i := range load.reads {
						object := c.store(load.size, 3)
						reads.Go(func() { took[stalls][i] = c.get(gateways[i%2], all(object)...) })
						time.Sleep(load.gap)
					}
					reads.Wait()
				})
			}
			var worst time.Duration
			for i := range load.reads {
				worst = max(worst, took[1][i]-took[0][i])
			}
			if worst >= time.Second {
				t.Errorf("%+v, seed %d: a read took %v longer", load, seed, worst)
			}
		}
	}
}

// readThroughARelay times a large read after some harm to the only holder that the gateway reaches directly. The other two share a relay's line.
func readThroughARelay(t *testing.T, harm func(*town, *host)) (took time.Duration) {
	village(t, 3, func(c *town) {
		g, via := c.gateway(0), simnet.NewHome()
		for _, h := range c.hosts[1:] {
			c.relay(g.node, h.node, via)
		}
		c.get(g, all(c.store(12e6, 3))...)
		harm(c, c.hosts[0])
		took = c.get(g, all(c.store(12e6, 3))...)
	})
	return took
}

func stallDisk(_ *town, h *host) { h.stuck.Store(true) }

func TestAStalledDiskAddsUnderASecondToALargeReadThroughARelay(t *testing.T) {
	if knownbug.Open(t, "sick-disk-wait", `the read took \S+ longer`) {
		return
	}
	if longer := readThroughARelay(t, stallDisk) - readThroughARelay(t, func(*town, *host) {}); longer >= time.Second {
		t.Errorf("the read took %v longer", longer)
	}
}

func TestAStalledDiskCostsALargeReadLittleMoreThanItsLaptopsLine(t *testing.T) {
	stalled, asleep := readThroughARelay(t, stallDisk), readThroughARelay(t, func(c *town, h *host) { c.sleep(h.node, 0) })
	if stalled > asleep*4/3 {
		t.Errorf("the read took %v, and %v with that laptop known to be asleep", stalled, asleep)
	}
}
