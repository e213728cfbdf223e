package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// Options change a workload from the command line. The zero value changes nothing.
type Options struct {
	Scale     float64       // homes, gateways, data sets and rates together
	Seed      *int64        // in place of the file's
	Duration  time.Duration // of measurement; faults and windows keep their relative places
	ReadRate  float64       // multiplies the rates of the read streams
	NoFaults  bool
	NoLending bool
	// FullStore says that the run begins with a full store's index. Without it, nothing is planted.
	FullStore bool
}

const (
	// A rare home is kept in a smaller cooperative while it has at most this share of the laptops. With
	// more it would be in most volumes, and the run would measure that one uplink.
	rareHomeShare = 1.0 / 6
	// A shortened run keeps this much of its warm-up, for first contacts.
	minWarmup Seconds = 5
)

// Adjust returns a copy of w with the options applied.
func (w *Workload) Adjust(o Options) (*Workload, error) {
	var p problems
	p.between("scale", o.Scale, 0, 100)
	p.between("read rate", o.ReadRate, 0, 1000)
	p.between("duration in seconds", o.Duration.Seconds(), 0, maxSeconds)
	if len(p) > 0 {
		return nil, p[0]
	}
	c := *w
	c.Homes, c.Gateways, c.Datasets = slices.Clone(w.Homes), slices.Clone(w.Gateways), slices.Clone(w.Datasets)
	c.Streams, c.Faults = slices.Clone(w.Streams), slices.Clone(w.Faults)
	c.Jobs = slices.Clone(w.Jobs)
	if o.Seed != nil {
		c.Seed = *o.Seed
	}
	if o.NoLending {
		for i := range c.Gateways {
			c.Gateways[i].LendMB = 0
		}
	}
	if o.NoFaults {
		c.Faults, c.Limits.RepairBy = nil, 0
	}
	if o.Scale != 0 && o.Scale != 1 {
		c.scale(o.Scale)
	}
	if o.Duration != 0 {
		c.stretch(Seconds(o.Duration.Seconds()))
	}
	if !o.FullStore {
		for i := range c.Datasets {
			c.Datasets[i].Planted = 0
		}
	}
	for i, s := range c.Streams {
		if !s.Op.Writes() {
			c.Streams[i].RPS *= cmp.Or(o.ReadRate, 1)
		}
	}
	if err := c.Validate(); err != nil {
		return nil, fmt.Errorf("%s with these options: %w", w.Name, err)
	}
	return &c, nil
}

func round(x float64) int { return int(math.Round(x)) }

// scaled never turns something into nothing.
func scaled(n int, f float64) int { return max(min(n, 1), round(float64(n)*f)) }

func (w *Workload) scale(f float64) {
	w.scaleHomes(f)
	for i := range w.Gateways {
		w.Gateways[i].Count = scaled(w.Gateways[i].Count, f)
	}
	for i := range w.Datasets {
		d := &w.Datasets[i]
		if share := float64(d.Objects) * f; share > 0 && share < 1 {
			w.shorten(d, share)
		}
		d.Objects, d.Planted = scaled(d.Objects, f), scaled(d.Planted, f)
		if d.Buckets != Private {
			d.Buckets = Buckets(scaled(int(d.Buckets), f))
		}
	}
	for i := range w.Streams {
		s := &w.Streams[i]
		s.RPS *= f
		s.Senders = min(scaled(s.Senders, f), w.gatewaysIn(s.From))
	}
	for i := range w.Jobs {
		w.Jobs[i].Count = scaled(w.Jobs[i].Count, f)
	}
	for i := range w.Faults {
		a := &w.Faults[i]
		a.Keys, a.Attackers, a.PacketsPerS = scaled(a.Keys, f), scaled(a.Attackers, f), a.PacketsPerS*f
	}
}

// shorten shrinks the objects of a data set whose count cannot fall below one, such as a single film,
// provided that no request moves a whole object and so depends on its size.
func (w *Workload) shorten(d *Dataset, f float64) {
	for _, s := range w.Streams {
		if s.Dataset == d.Name && (s.Op == Get || s.Op.Stores() || float64(s.RangeBytes) > float64(d.Size.Min)*f) {
			return
		}
	}
	for _, g := range w.Jobs {
		if g.Dataset == d.Name && (g.Kind != Film || FilmPiece > float64(d.Size.Min)*f) {
			return
		}
	}
	for _, n := range []*int64{&d.Size.Min, &d.Size.Median, &d.Size.Max} {
		*n = int64(float64(*n) * f)
	}
	for i, s := range w.Streams {
		if s.Dataset == d.Name && s.Play != nil {
			w.Streams[i].Play = &Play{Mbit: s.Play.Mbit, Spread: s.Play.Spread * Seconds(f)}
		}
	}
}

// scaleHomes changes how many homes each group has, never what is in a home. An uplink's load is its
// laptops times the load per laptop, so that stays the same if the totals of homes and of laptops both
// follow f. Homes move between groups until they do, with the least change to the mix.
func (w *Workload) scaleHomes(f float64) {
	ideal := make([]float64, len(w.Homes))
	var homes, laptops float64
	for i, g := range w.Homes {
		ideal[i] = float64(g.Count) * f
		homes += ideal[i]
		laptops += ideal[i] * float64(g.Laptops)
	}
	least, most := make([]int, len(ideal)), make([]int, len(ideal))
	counts := apportion(max(round(homes), minHomes), ideal)
	for i, g := range w.Homes {
		most[i] = maxDevices
		if w.names(g.Name) || float64(g.Laptops) <= laptops*rareHomeShare {
			least[i] = 1
		}
		if slices.ContainsFunc(w.Faults, func(a Fault) bool { return a.Group == g.Name }) {
			most[i] = 1
		}
	}
	cost := func() (sum float64) {
		excess := -laptops
		for i, n := range counts {
			excess += float64(n * w.Homes[i].Laptops)
			sum += math.Pow(float64(n)-ideal[i], 2)/ideal[i] + 1e9*float64(max(least[i]-n, n-most[i], 0))
		}
		return sum + excess*excess
	}
	move := func(from, to int) { counts[from]--; counts[to]++ }
	for {
		best, from, to := cost(), -1, -1
		for a := range counts {
			for b := range counts {
				move(a, b)
				if c := cost(); counts[a] >= 0 && c < best {
					best, from, to = c, a, b
				}
				move(b, a)
			}
		}
		if from < 0 {
			break
		}
		move(from, to)
	}
	for i := range w.Homes {
		w.Homes[i].Count = counts[i]
	}
	w.Homes = slices.DeleteFunc(w.Homes, func(g HomeGroup) bool { return g.Count == 0 })
}

// names reports whether a gateway group or a fault refers to a home group.
func (w *Workload) names(group string) bool {
	return slices.ContainsFunc(w.Gateways, func(g GatewayGroup) bool { return g.In == group }) ||
		slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Group == group || f.Surround == group })
}

// apportion splits total by weight, giving what rounding leaves to the largest remainders.
func apportion(total int, weights []float64) []int {
	var sum float64
	for _, weight := range weights {
		sum += weight
	}
	counts, rest := make([]int, len(weights)), make([]float64, len(weights))
	left := total
	for i, weight := range weights {
		whole, fraction := math.Modf(float64(total) * weight / sum)
		counts[i], rest[i] = int(whole), fraction
		left -= counts[i]
	}
	for range left {
		i := slices.Index(rest, slices.Max(rest))
		counts[i]++
		rest[i] = -1
	}
	return counts
}

// stretch leaves repair_by_s alone: that depends on line rates and the wait before repair.
func (w *Workload) stretch(duration Seconds) {
	old := w.Time
	f := duration / old.Duration
	w.Time.Duration = duration
	w.Time.Warmup = min(old.Warmup, max(old.Warmup*f, minWarmup))
	instant := func(t Seconds) Seconds {
		switch {
		case t < 0:
			return t / old.Warmup * w.Time.Warmup
		case t > old.Duration:
			return duration + min(t-old.Duration, old.Drain)
		}
		return t / old.Duration * duration
	}
	for i, s := range w.Streams {
		if s.Window != nil {
			w.Streams[i].Window = []Seconds{instant(s.Window[0]), instant(s.Window[1])}
		}
	}
	for i, g := range w.Jobs {
		w.Jobs[i].Window = []Seconds{instant(g.Window[0]), instant(g.Window[1])}
		w.Jobs[i].Requests = scaled(g.Requests, float64(f))
	}
	for i := range w.Faults {
		a := &w.Faults[i]
		a.At, a.Until, a.Over = instant(a.At), instant(a.Until), a.Over*f
		if a.Do == Days || a.Do == GatewayDays {
			a.Period *= f
		}
	}
}
