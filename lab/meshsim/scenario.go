package meshsim

import (
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
)

// The phases of a run.
const (
	// Settle is long enough for links, trees and locators to stand.
	Settle   = 45 * time.Second
	restTime = 15 * time.Second // with no traffic
	leadTime = 5 * time.Second  // probes run, unscored
	// Scored is how long probes count, from the start of the fault.
	Scored = 60 * time.Second

	pairsPerNode = 2000.0 / 600
	maxPairs     = 2000
	asleepShare  = 0.3
)

// Fault is what a scenario does to a settled world.
type Fault struct {
	// Spared are the nodes to probe between: those that stay awake and honest.
	Spared []*Node
	// Focus, if not empty, are nodes whose flows are also scored apart.
	Focus []*Node
	// Begin starts the fault. It may be nil.
	Begin func()
	// Figures, if not nil, is called last of all, and adds to the report.
	Figures func() map[string]float64
}

// Scenario plans a fault.
type Scenario func(*World) Fault

// Scenarios are the ones known by name. The hostile ones add themselves.
var Scenarios = map[string]Scenario{
	"steady":   func(w *World) Fault { return Fault{Spared: w.Nodes()} },
	"bedtime":  func(w *World) Fault { return w.lidsClose(Scored) },
	"blackout": func(w *World) Fault { return w.lidsClose(0) },
}

// lidsClose freezes 30% of the hosts, every root among them, evenly over some time.
func (w *World) lidsClose(over time.Duration) Fault {
	roots, others := w.Roots(), slices.Clone(w.Hosts)
	others = slices.DeleteFunc(others, func(n *Node) bool { return slices.Contains(roots, n) })
	w.shuffle(others)
	all := slices.Concat(roots, others)
	sleepers := all[:int(asleepShare*float64(len(all)))]
	w.shuffle(sleepers)
	return Fault{Spared: slices.Concat(all[len(sleepers):], w.Gateways), Begin: func() {
		for i, n := range sleepers {
			w.After(over*time.Duration(i)/time.Duration(len(sleepers)), n.Freeze)
		}
	}}
}

func (w *World) shuffle(nodes []*Node) {
	w.Random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
}

// Report is the outcome of a run. Shares of an uplink are of 20 Mbit/s, headers included.
type Report struct {
	Scenario string  `json:"scenario"`
	Options  Options `json:"options"`
	Score
	Focus             *Score  `json:"focus,omitempty"`
	BusiestShare      float64 `json:"busiest_node_share"` // of paths
	CoordinateChanges uint64  `json:"coordinate_changes"`
	Expelled          uint64  `json:"expelled"` // links closed for losing routed packets, over the whole run
	// Control traffic while probes are scored includes the acknowledgements that they cause.
	ControlBytes     int     `json:"control_bytes"`
	ControlPeakShare float64 `json:"control_peak_share"` // the worst second of the worst home
	RestMeanShare    float64 `json:"control_rest_mean_share"`
	RestWorstShare   float64 `json:"control_rest_worst_share"`
	// State before the fault.
	MeanDegree   float64 `json:"mean_degree"` // links of a host, siblings included
	MeanDepth    float64 `json:"mean_depth"`
	Roots        int     `json:"roots"`
	MeanLocators float64 `json:"mean_locators"`
	MaxLocators  int     `json:"max_locators"`

	Dropped map[string]uint64  `json:"dropped"`
	Figures map[string]float64 `json:"figures,omitempty"` // of an attack
}

// Run builds a world, lets it settle, and probes it through a scenario.
func Run(name string, scenario Scenario, o Options) Report {
	w := NewWorld(o)
	w.Run(Settle)
	r := Report{Scenario: name, Options: o, Dropped: map[string]uint64{}}
	rest := w.control(restTime)
	r.RestMeanShare = float64(sum(rest)) / float64(len(rest)) / restTime.Seconds() / Uplink
	r.RestWorstShare = float64(slices.Max(rest)) / restTime.Seconds() / Uplink
	r.describe(w)

	fault, probes := scenario(w), w.NewProbes()
	pairs := min(int(pairsPerNode*float64(o.Nodes)), maxPairs)
	if o.Quiet {
		pairs = max(pairs/100, 1)
	}
	probes.AddPairs(pairs, fault.Spared, fault.Spared)
	if len(fault.Focus) > 0 {
		probes.AddPairs(pairs/20, fault.Focus, fault.Spared)
	}
	w.Run(leadTime)

	start, before, transit := w.Now(), totals(fault.Spared), probes.transit()
	if fault.Begin != nil {
		fault.Begin()
	}
	for range int(Scored.Seconds()) {
		second := w.control(time.Second)
		r.ControlBytes += sum(second)
		r.ControlPeakShare = max(r.ControlPeakShare, float64(slices.Max(second))/Uplink)
	}
	probes.Stop()

	r.Score = probes.Score(start, start+Scored, nil)
	if len(fault.Focus) > 0 {
		focus := probes.Score(start, start+Scored, func(a, b *Node) bool { return slices.Contains(fault.Focus, a) || slices.Contains(fault.Focus, b) })
		r.Focus = &focus
	}
	for n, count := range probes.transit() {
		r.BusiestShare = max(r.BusiestShare, float64(count-transit[n])/float64(r.Probes))
	}
	after := totals(fault.Spared)
	r.CoordinateChanges = after.CoordinateChanges - min(before.CoordinateChanges, after.CoordinateChanges)
	r.Expelled = after.Expelled
	for why := range router.Drops {
		if n := after.Dropped[why] - min(before.Dropped[why], after.Dropped[why]); n > 0 {
			r.Dropped[why.String()] = n
		}
	}
	if fault.Figures != nil {
		r.Figures = fault.Figures()
	}
	return r
}

func (r *Report) describe(w *World) {
	places := 0
	for _, n := range w.Hosts {
		s := n.Router.Status()
		r.MeanDegree += float64(len(n.Router.Neighbours())) / float64(len(w.Hosts))
		r.MeanLocators += float64(s.Locators) / float64(len(w.Hosts))
		r.MaxLocators = max(r.MaxLocators, s.Locators)
		for _, p := range s.Trees {
			r.MeanDepth += float64(p.Depth)
			places++
		}
	}
	r.MeanDepth /= float64(max(places, 1))
	r.Roots = len(w.Roots())
}

// control lets time pass, and returns the control bytes that each hosts' home sent in it.
func (w *World) control(d time.Duration) (sent []int) {
	homes := w.hostHomes()
	for _, h := range homes {
		sent = append(sent, -h.Sent[pace.Control])
	}
	w.Run(d)
	for i, h := range homes {
		sent[i] += h.Sent[pace.Control]
	}
	return sent
}

func totals(nodes []*Node) (c router.Counters) {
	for _, n := range nodes {
		s := n.Router.Status()
		c.CoordinateChanges += s.CoordinateChanges
		c.Expelled += s.Expelled
		c.Forwarded += s.Forwarded
		for why, count := range s.Dropped {
			c.Dropped[why] += count
		}
	}
	return c
}

func sum(values []int) (total int) {
	for _, v := range values {
		total += v
	}
	return total
}
