package read_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
)

// poorCrowd is the reads of workloads/poor-crowd.json, with nothing fetched ahead.
func (c *town) poorCrowd(scale float64, warm, span time.Duration) *outcome {
	c.build(streets{
		homes: []float64{5, 6, 6, 0, 5}, own: 110 * scale, hosted: 10 * scale, cache: 4e6,
		delay: [2]float64{7.5, 30}, buffer: [2]float64{50, 250}, loss: [2]float64{0.001, 0.01}, symmetric: 28, strict: 78,
	}, 1)
	film, previews := c.store(120e6, 3), c.shelf(1500, 140e3, 0.4, 100e3, 600e3, 0, 5)
	began, lead := time.Now(), map[*gateway]float64{}
	for _, g := range c.gateways {
		lead[g] = 60 * c.random.Float64()
	}
	return c.offer(50*scale, warm, span, func() (*gateway, []block.Read) {
		g := c.gateways[c.random.IntN(len(c.gateways))]
		if c.random.IntN(50) < 20 {
			return g, all(previews())
		}
		return g, []block.Read{film[int((lead[g]+time.Since(began).Seconds())/4.2)].whole()}
	})
}

// oddRanges is the reads of workloads/odd-ranges.json. Its two largest homes have over half of the disk.
func (c *town) oddRanges(warm, length time.Duration) *outcome {
	c.build(streets{
		homes: []float64{10, 8, 4}, own: 34, hosted: 6, cache: 4e6,
		delay: [2]float64{5, 17}, buffer: [2]float64{15, 60}, loss: [2]float64{0.01, 0.01}, symmetric: 20, strict: 75,
	}, 1)
	for i := range c.hosts {
		switch d := &c.devices[i]; {
		case i < 10:
			d.Weight = 60 << 30
		case i < 14:
			d.Weight = 2000 << 30
		default:
			d.Weight = 300 << 30
		}
	}
	c.roster.Set(c.devices...)
	clips := c.shelf(60, 12e6, 0.4, 6e6, 30e6, 0.6, 3)
	return c.offer(45.5, warm, length, func() (*gateway, []block.Read) {
		clip, n, size := clips(), 45.5*c.random.Float64(), 0
		for _, kind := range [][2]float64{{45.5, 4099}, {25.5, 70001}, {10.5, 450007}, {4.5, 1300021}, {1.5, 2999999}} {
			if n < kind[0] {
				size = int(kind[1])
			}
		}
		return c.gateways[c.random.IntN(len(c.gateways))], span(clip, c.random.IntN((len(clip)-1)*block.MaxSize/size)*size, size)
	})
}

func TestPoorLines(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it simulates many seconds of full lines")
	}
	for name, play := range map[string]func(*town) *outcome{
		"a crowd watches a film": func(c *town) *outcome { return c.poorCrowd(0.5, 15*time.Second, 15*time.Second) },
		"odd ranges":             func(c *town) *outcome { return c.oddRanges(5*time.Second, 30*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withTown(t, 1, func(c *town) {
				o := play(c)
				c.expect(o.small.share() > 0.99 && o.large.share() > 0.95, "%v", o)
			})
		})
	}
}
