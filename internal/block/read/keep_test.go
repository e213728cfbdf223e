package read_test

import (
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/read/plan"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/mesh/identity"
)

func (c *town) crowdOf(gateways int, cache int64) []*gateway {
	for range gateways {
		c.gateway(cache)
	}
	return c.gateways[len(c.gateways)-gateways:]
}

func TestALenderServesAnyRangeWhileTheHoldersSleep(t *testing.T) {
	t.Parallel()
	village(t, 12, func(c *town) {
		b, hosts := c.block(block.MaxSize)
		gateways := c.crowdOf(4, 4e6)
		c.get(gateways[0], b.part(100_000, 500_000))
		c.expect(c.count("kept") == 0, "%d lenders of a block with one reader", c.count("kept"))
		c.get(gateways[1], b.part(50_000, 700_000))
		for _, h := range hosts {
			c.sleep(h.node, 0)
		}
		time.Sleep(5 * time.Minute)
		took := c.get(gateways[2], b.part(333_333, 123_456))
		c.expect(took < 500*ms, "a range took %v", took)
		if _, err := c.try(gateways[3], b.whole()); err == nil {
			c.Error("bytes that nobody keeps were read")
		}
	})
}

func TestALenderThatSleepsOrLiesCostsOneReaderALittleTime(t *testing.T) {
	t.Parallel()
	for _, lies := range []bool{false, true} {
		village(t, 3, func(c *town) {
			b, hosts := c.block(preview)
			gateways := c.crowdOf(8, 0)
			liar := &host{node: gateways[0].node}
			liar.blocks.Store(b.Ref, make([]byte, preview))
			serve.New(liar.Node, liar)
			for _, h := range hosts {
				serve.KeepMethod.Notify(liar.Node, h.Key, serve.Notice{Block: b.ID, Lender: serve.Lender{Key: liar.Key, Has: serve.AllChunks}})
				serve.KeepMethod.Notify(liar.Node, h.Key, serve.Notice{Block: b.ID, Lender: serve.Lender{Key: identity.Key{1}, Has: serve.AllChunks}})
				c.occupy(h, 600_000)
			}
			if !lies {
				c.sleep(liar.node, -1)
			}
			for _, g := range gateways[1:] {
				took := c.get(g, b.whole())
				c.expect(took < 1500*ms, "%v", took)
			}
			c.expect(c.count("lender_failed") > 0 && c.count("lender_failed") <= 4, "%d reads were let down", c.count("lender_failed"))
		})
	}
}

func TestAGatewayInAHostsHomeLeavesServingToOthers(t *testing.T) {
	t.Parallel()
	village(t, 8, func(c *town) {
		b, _ := c.block(preview)
		c.get(c.gateway(4e6), b.whole())
		c.get(c.gatewayIn(c.ranking(b.Volume, 8)[7].Home, 4e6), b.whole())
		inside := c.count("kept")
		c.get(c.gateway(4e6), b.whole())
		c.expect(inside == 0 && c.count("kept") == 1, "kept %d times inside, %d in all", inside, c.count("kept"))
	})
}

func TestACrowdPassesALargeObjectOn(t *testing.T) {
	t.Parallel()
	const readers, size = 40, 6e6
	crowds, copies := 5, 0.0
	if testing.Short() {
		crowds = 1
	}
	for range crowds {
		village(t, 3, func(c *town) {
			object := c.store(size, 3)
			var times score
			var wg sync.WaitGroup
			for _, g := range c.crowdOf(readers, 4e6) {
				wg.Go(func() { times.add(0, c.get(g, all(object)...), nil) })
			}
			wg.Wait()
			// The holders alone would need 35 s.
			c.expect(times.quantile(1) < 18*time.Second && c.sent(c.hosts...) < readers*size/2, "the last took %v; hosts sent %d copies", times.quantile(1), c.sent(c.hosts...)/size)
			copies += float64(c.sent(c.hosts...)) / size
		})
	}
	// Who finishes first is chance, so the closer limit is on the mean.
	if mean := copies / float64(crowds); crowds > 1 && mean >= readers/3.0 {
		t.Errorf("hosts sent %.1f copies to a crowd of %d", mean, readers)
	}
}

func TestACrowdPassesAPhotoOnAndNobodyIsRefused(t *testing.T) {
	t.Parallel()
	village(t, 3, func(c *town) {
		const readers, size = 200, 200_000
		b, _ := c.block(size)
		var times score
		var wg sync.WaitGroup
		for _, g := range c.crowdOf(readers, 4e6) {
			wg.Go(func() { times.add(0, c.get(g, b.whole()), nil) })
			time.Sleep(5 * ms)
		}
		wg.Wait()
		// The holders alone would need 6 s.
		c.expect(times.quantile(1) < 3*time.Second, "the last took %v; hosts sent %d copies", times.quantile(1), c.sent(c.hosts...)/size)
	})
}

func TestACrowdWithoutCachesIsStillServed(t *testing.T) {
	t.Parallel()
	village(t, 3, func(c *town) {
		b, _ := c.block(block.MaxSize)
		var times score
		var wg sync.WaitGroup
		for _, g := range c.crowdOf(30, 0) {
			wg.Go(func() { times.add(0, c.get(g, b.whole()), nil) })
		}
		wg.Wait()
		c.expect(times.quantile(1) < 8*time.Second, "the last took %v, and the lines need 4.6 s", times.quantile(1))
	})
}

// play has a player skip and repeat among other reads. It returns what hosts sent, as a multiple of what was read.
func play(t *testing.T, tuning plan.Tuning) (sent float64) {
	t.Helper()
	village(t, 3, func(c *town) {
		c.tuning = tuning
		object, g := c.store(12*block.MaxSize, 3), c.gateway(4e6)
		for i, seq := range []int{0, 2, 2, 4, 6, 7, 7, 9} {
			if took := c.get(g, object[seq].whole()); i > 0 && took > ms {
				c.Fatalf("block %d took %v", seq, took)
			}
			g.Prefetch(object[seq+1].whole())
			g.Prefetch(object[seq+2].whole())
			for range 10 { // other reads do not push those out
				c.get(g, all(c.store(preview, 3))...)
			}
		}
		sent = float64(c.sent(c.hosts...)) / (12*block.MaxSize + 80*preview)
	})
	t.Logf("%.4f", sent)
	return sent
}

func TestAPlayerThatSkipsAndRepeatsIsFetchedNothingTwice(t *testing.T) {
	t.Parallel()
	noRaces := plan.Default
	noRaces.RaceMargin = time.Hour
	if sent := play(t, noRaces); sent > 1.085 { // headers add 0.066, and one block fetched twice 0.047
		t.Errorf("hosts sent %.3f times what was read", sent)
	}
}

// Which pulls are late enough to be raced is chance, so the limit is on the mean.
func TestAPlayerThatSkipsAndRepeatsIsFetchedAheadOfWithinTheLimit(t *testing.T) {
	t.Parallel()
	const plays = 10
	var mean float64
	for range plays {
		mean += play(t, plan.Default) / plays
	}
	if mean > 1.1 {
		t.Errorf("hosts sent %.3f times what was read", mean)
	}
}
