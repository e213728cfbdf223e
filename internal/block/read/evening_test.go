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
	uneven      bool    // uplinks of 5 to 35 Mbit/s
	loss        float64
	spares      int // of each small object
	warm, span  time.Duration
}

// score is how one kind of request fared.
type score struct {
	mu                 sync.Mutex
	times              []time.Duration
	requests, onTime   int
	refused, failed    int
	bytes, bytesOnTime int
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
		if took < 900*ms+time.Duration(size)*800 { // the workloads' deadline, less the index's share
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

// build makes the evening's homes: a sixth of the gateways live with hosts, and a symmetric NAT needs a relay to
// reach three homes in four.
func (c *town) build(e evening) {
	scaled := func(n float64) int { return int(math.Round(n * e.scale)) }
	vary := func(h *simnet.Home) {
		h.Up.Delay = 5*ms + time.Duration(c.random.Int64N(int64(12*ms)))
		h.Up.Buffer, h.Up.Loss = time.Duration(50+c.random.IntN(200))*ms, e.loss+0.002*c.random.Float64()
		h.Down = h.Up
		h.Down.Mbit = 50 + 150*c.random.Float64()
		if e.uneven {
			h.Up.Mbit = 5 + 30*c.random.Float64()
		}
	}
	for laptops, homes := range []float64{45, 60, 60, 28, 26} {
		c.addHomes(scaled(homes), laptops+1, vary)
	}
	for range scaled(340) {
		c.gateway(e.cache, vary)
	}
	own := len(c.gateways)
	for range scaled(60) {
		c.gatewayIn(c.hosts[c.random.IntN(len(c.hosts))].Home, e.cache)
	}
	const symmetric, strict = 20, 75 // in a hundred homes; the second includes the first
	nat := map[*simnet.Home]int{}
	for _, n := range c.nodes {
		nat[n.Home] = c.random.IntN(100)
	}
	for i, a := range c.nodes[4:] {
		for _, b := range c.nodes[4+i:] {
			if x, y := nat[a.Home], nat[b.Home]; min(x, y) < symmetric && max(x, y) < strict && a.Home != b.Home {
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
	c.build(e)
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
