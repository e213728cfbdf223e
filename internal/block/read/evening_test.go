package read_test

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/rpc/simnet"
)

// testLog is where gateways log. Set it to see the steps of slow reads.
var testLog *slog.Logger

// evening is the reads of workloads/evening-peak.json, without the index's round trip.
type evening struct {
	scale, rate float64
	cache       int64
	cold        bool    // every object is as likely as any other
	asleep      float64 // the share of laptops whose lids close during the run
	uneven      bool    // uplinks of 5 to 35 Mbit/s, or in the city of 8 to 32 with the stricter deadline
	night       bool    // as in long-night: other rates, and only the steady third is awake
	spares      int     // of each small object
	warm, span  time.Duration
}

// score is how one kind of request fared.
type score struct {
	mu                 sync.Mutex
	times              []time.Duration
	requests, onTime   int
	refused, failed    int
	bytes, bytesOnTime int
	strict             bool // the deadline allows 20 Mbit/s, and not 10
}

func (s *score) add(size int, took time.Duration, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests, s.bytes = s.requests+1, s.bytes+size
	switch {
	case err == block.ErrBusy: //nolint:errorlint // a reader returns it bare
		s.refused++
	case err != nil:
		s.failed++
	default:
		s.times = append(s.times, took)
		perByte := time.Duration(800)
		if s.strict {
			perByte = 400
		}
		if took < 900*ms+time.Duration(size)*perByte { // the workloads' deadline, less the index's share
			s.onTime, s.bytesOnTime = s.onTime+1, s.bytesOnTime+size
		}
	}
}

func (s *score) share() float64 { return float64(s.onTime) / float64(s.requests) }

func (s *score) quantile(q float64) time.Duration {
	if len(s.times) == 0 {
		return 0
	}
	slices.Sort(s.times)
	return s.times[int(q*float64(len(s.times)-1))].Round(ms)
}

func (s *score) String() string {
	return fmt.Sprintf("%.2f%% %v/%v (%d refused, %d failed)", 100*s.share(), s.quantile(0.5), s.quantile(0.99), s.refused, s.failed)
}

type outcome struct {
	small, large score
	hosts, all   float64 // uplink bytes for each byte read
}

func (o *outcome) String() string {
	return fmt.Sprintf("small %v, large %v, bytes %.2f, of hosts %.2f", &o.small, &o.large, o.all, o.hosts)
}

// streets is a workload's homes and lines.
type streets struct {
	homes             []float64 // of one laptop, of two, and so on
	own, hosted       float64   // gateways in homes of their own, and in hosts'
	cache             int64
	delay, buffer     [2]float64 // milliseconds, from and to
	loss              [2]float64
	symmetric, strict int // NATs in a hundred homes; the second includes the first
	uneven            bool
}

func (e evening) streets() streets {
	return streets{
		homes: []float64{45, 60, 60, 28, 26}, own: 340, hosted: 60, cache: e.cache, uneven: e.uneven,
		delay: [2]float64{5, 17}, buffer: [2]float64{50, 250}, loss: [2]float64{0, 0.002}, symmetric: 20, strict: 75,
	}
}

// build makes the homes. A symmetric NAT needs a relay to reach a strict one.
func (c *town) build(e streets, scale float64) {
	scaled := func(n float64) int { return int(math.Round(n * scale)) }
	draw := func(span [2]float64) float64 { return span[0] + (span[1]-span[0])*c.random.Float64() }
	vary := func(h *simnet.Home) {
		h.Up.Delay, h.Up.Buffer, h.Up.Loss = time.Duration(draw(e.delay)*1e6), time.Duration(draw(e.buffer)*1e6), draw(e.loss)
		h.Down = h.Up
		h.Down.Mbit = draw([2]float64{50, 200})
		if e.uneven {
			h.Up.Mbit = draw([2]float64{5, 35})
		}
	}
	for laptops, homes := range e.homes {
		c.addHomes(scaled(homes), laptops+1, vary)
	}
	for range scaled(e.own) {
		c.gateway(e.cache, vary)
	}
	own := len(c.gateways)
	for range scaled(e.hosted) {
		c.gatewayIn(c.hosts[c.random.IntN(len(c.hosts))].Home, e.cache)
	}
	nat := map[*simnet.Home]int{}
	for _, n := range c.nodes {
		nat[n.Home] = c.random.IntN(100)
	}
	for i, a := range c.nodes[4:] {
		for _, b := range c.nodes[4+i:] {
			if x, y := nat[a.Home], nat[b.Home]; min(x, y) < e.symmetric && max(x, y) < e.strict && a.Home != b.Home {
				c.relay(a, b, c.gateways[c.random.IntN(own)].Home)
			}
		}
	}
	time.Sleep(5 * time.Second)
}

// shelf stores objects of log-normal sizes, and returns a function that picks one by a Zipf law.
func (c *town) shelf(objects int, median, sigma, least, most, zipf float64, copies int) func() []stored {
	var all [][]stored
	var weights []float64
	sum := 0.0
	for rank := range max(objects, 1) {
		sum += math.Pow(float64(rank+1), -zipf)
		size := min(max(median*math.Exp(sigma*c.random.NormFloat64()), least), most)
		all, weights = append(all, c.store(int(size), copies)), append(weights, sum)
	}
	return func() []stored { return all[sort.SearchFloat64s(weights, c.random.Float64()*sum)] }
}

func (c *town) evening(e evening) *outcome {
	c.build(e.streets(), e.scale)
	skew := 1.0
	if e.cold {
		skew = 0
	}
	count := func(n float64) int { return int(n * e.scale) }
	previews := c.shelf(count(15000), 140e3, 0.4, 100e3, 600e3, 0.8*skew, 3+e.spares)
	files := c.shelf(count(6000), 120e3, 0.5, 100e3, 1e6, 0, 3+e.spares)
	originals := c.shelf(count(350), 2.5e6, 0.5, 5e5, 12e6, 0.6*skew, 3)
	clips := c.shelf(count(40), 20e6, 0.5, 5e6, 60e6, 0.7*skew, 3)
	packs := c.shelf(count(400), 16e6, 0, 16e6, 16e6, 0, 3)
	oneBlock := func(object []stored) []block.Read { return []block.Read{object[c.random.IntN(len(object)-1)].whole()} }
	const rps = 700 + 40 + 6 + 16 + 7
	draw := func() []block.Read {
		switch n := c.random.IntN(rps); {
		case n < 700:
			return all(previews())
		case n < 740:
			return all(files())
		case n < 746:
			return all(originals())
		case n < 762:
			return oneBlock(clips())
		}
		return oneBlock(packs())
	}
	sleepers := c.random.Perm(len(c.hosts))[:int(e.asleep*float64(len(c.hosts)))]
	for i, n := range sleepers {
		time.AfterFunc((e.warm+e.span)*time.Duration(i)/time.Duration(len(sleepers)), func() { c.sleep(c.hosts[n].node, 2*time.Second) })
	}
	return c.offer(rps*e.scale*e.rate, e.warm, e.span, func() (*gateway, []block.Read) { return c.gateways[c.random.IntN(len(c.gateways))], draw() })
}

// offer makes requests at random times, and scores those after the warm-up.
func (c *town) offer(rps float64, warm, span time.Duration, draw func() (*gateway, []block.Read)) *outcome {
	var o, unscored outcome
	var wg sync.WaitGroup
	uplinks := func() (hosts, all float64) {
		c.Locked(func() {
			homes := map[*simnet.Home]bool{}
			for _, n := range c.nodes {
				homes[n.Home] = true
			}
			for home := range homes {
				all += float64(home.Up.Bytes)
			}
		})
		return float64(c.sent(c.hosts...)), all
	}
	run := func(o *outcome, span time.Duration) {
		for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Duration(c.random.ExpFloat64() / rps * 1e9)) {
			g, reads := draw()
			size, kind := 0, &o.small
			for _, r := range reads {
				size += r.Length
			}
			if size >= block.MaxSize {
				kind = &o.large
			}
			wg.Go(func() {
				took, err := c.try(g, reads...)
				kind.add(size, took, err)
			})
		}
	}
	run(&unscored, warm)
	hosts, all := uplinks()
	run(&o, span)
	o.hosts, o.all = uplinks()
	wg.Wait()
	bytes := float64(o.small.bytes + o.large.bytes)
	o.hosts, o.all = (o.hosts-hosts)/bytes, (o.all-all)/bytes
	return &o
}
