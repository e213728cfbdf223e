package read_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
)

// swamp has many gateways read previews at a multiple of what the hosts' lines carry.
func (c *town) swamp(times float64, span time.Duration) *outcome {
	gateways := c.crowdOf(30, 0)
	rps := times * float64(c.homes) / (preview * block.UsualByteTime).Seconds()
	return c.offer(rps, span/2, span/2, func() (*gateway, []block.Read) {
		return gateways[c.random.IntN(len(gateways))], all(c.store(preview, 3))
	})
}

func TestNothingIsRefusedBelowCapacity(t *testing.T) {
	t.Parallel()
	village(t, 6, func(c *town) {
		o := c.swamp(0.85, 30*time.Second)
		c.expect(o.small.share() > 0.995 && o.small.refused == 0 && o.hosts < 1.12, "%v", o)
	})
}

func TestOverloadRefusesNewReadsSoThatTheRestAreOnTime(t *testing.T) {
	t.Parallel()
	village(t, 4, func(c *town) {
		g, small, large := c.gateway(0), c.store(preview, 3), c.store(block.MaxSize, 3)
		var wg sync.WaitGroup
		wg.Go(func() {
			time.Sleep(12 * time.Second)
			took, err := c.try(g, all(large)...)
			c.expect(errors.Is(err, block.ErrBusy) && took < 600*ms, "a large read, after %v: %v", took, err)
			begun, retry := large[0].whole(), small[0].whole()
			begun.Patient, retry.Retried = true, true
			c.get(g, retry)
			c.get(g, begun)
		})
		o := c.swamp(2, 20*time.Second)
		wg.Wait()
		late := o.small.requests - o.small.onTime - o.small.refused
		c.expect(o.small.share() > 0.45 && late < o.small.requests/50, "%v; %d late", o, late)
		time.Sleep(4 * time.Second)
		c.get(g, all(large)...)
	})
}

func TestOneGatewayAloneIsNeverRefused(t *testing.T) {
	t.Parallel()
	village(t, 3, func(c *town) {
		g := c.gateway(0)
		var wg sync.WaitGroup
		for range 500 {
			reads := all(c.store(preview, 3))
			wg.Go(func() { c.get(g, reads...) })
		}
		start := time.Now()
		wg.Wait()
		c.expect(time.Since(start) < 12*time.Second, "%v, and the lines need 10.3 s", time.Since(start))
	})
}

func TestAScaledEvening(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it simulates many seconds of full lines")
	}
	t.Run("at the usual rate", func(t *testing.T) {
		t.Parallel()
		withTown(t, 1, func(c *town) {
			o := c.evening(evening{scale: 0.05, rate: 1, cache: 4e6, asleep: 0.3, spares: 3, warm: 10 * time.Second, span: 20 * time.Second})
			c.expect(o.small.share() > 0.995 && o.small.quantile(0.5) < 120*ms && o.all < 1.15, "%v", o)
		})
	})
	t.Run("past what hosts alone can carry", func(t *testing.T) {
		t.Parallel()
		withTown(t, 1, func(c *town) {
			o := c.evening(evening{scale: 0.05, rate: 4, cache: 4e6, spares: 3, warm: 8 * time.Second, span: 8 * time.Second})
			c.expect(o.small.share() > 0.99 && o.hosts < 0.9, "%v", o)
		})
	})
}

func TestASmallReadLeavesAHomesLineToItsOtherLaptop(t *testing.T) {
	t.Parallel()
	withTown(t, 1, func(c *town) {
		c.addHomes(3, 2)
		time.Sleep(5 * time.Second)
		b, holders := c.block(preview)
		quiet := holders[0]
		for _, h := range c.hosts {
			if h != quiet && h.Home == quiet.Home {
				c.occupy(h, block.MaxSize)
				c.occupy(h, block.MaxSize)
			}
		}
		before := c.sent(quiet)
		took := c.get(c.gateway(0), b.whole())
		c.expect(c.sent(quiet)-before < block.ChunkSize && took < 400*ms, "it sent %d bytes, and the read took %v", c.sent(quiet)-before, took)
	})
}
