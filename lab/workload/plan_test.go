package workload_test

import (
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	. "keyroute.example/keyroute/lab/workload"
	"keyroute.example/keyroute/lab/workload/workloadtest"
)

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s is %g, want %g within %g%%", what, got, want, 100*tolerance)
	}
}

func TestEveryWorkloadPlansAtEveryScale(t *testing.T) {
	paths, _ := filepath.Glob("../../workloads/*.json")
	for _, path := range paths {
		for _, o := range []Options{{Duration: 9 * time.Second}, {Scale: 0.25}, {Scale: 0.05, ReadRate: 2}, {Scale: 1.5, Duration: 5 * time.Second, NoFaults: true}} {
			name := strings.TrimSuffix(filepath.Base(path), ".json")
			p := workloadtest.Plan(t, name, o, nil)
			for i, d := range p.Devices {
				if len(d.Peers) == 0 || slices.Contains(d.Peers, i) {
					t.Fatalf("%s %+v: %s knows %v", name, o, d.Name, d.Peers)
				}
				if p.Homes[d.Home].NAT != Forwarded && p.Homes[p.Devices[d.Peers[0]].Home].NAT != Forwarded {
					t.Fatalf("%s %+v: %s knows no forwarded peer", name, o, d.Name)
				}
			}
			for _, q := range p.Requests {
				if first := p.Requests[q.Burst]; first.Gateway != q.Gateway || first.At != q.At || first.Stream != q.Stream {
					t.Fatalf("%s %+v: %+v is not in the burst of %+v", name, o, q, first)
				}
				if !slices.Contains(p.Streams[q.Stream].Senders, q.Gateway) || q.Bucket != None && !slices.Contains([]int{None, q.Gateway}, p.Buckets[q.Bucket].Owner) {
					t.Fatalf("%s %+v: %+v has the wrong sender", name, o, q)
				}
			}
		}
	}
}

func TestScaleKeepsTheLoadOnEachUplink(t *testing.T) {
	for _, scale := range []float64{1, 0.5, 0.25, 0.1, 0.05} {
		p := workloadtest.Plan(t, "evening-peak", Options{Scale: scale}, nil)
		var homes, largest int
		var bytes float64
		for _, g := range p.Workload.Homes {
			homes, largest = homes+g.Count, max(largest, g.Laptops)
		}
		for _, o := range p.Objects {
			bytes += float64(o.Size)
		}
		near(t, "homes", float64(homes), 220*scale, 0.001)
		near(t, "laptops", float64(len(p.Laptops)), 600*scale, 0.02)
		near(t, "gateways", float64(len(p.Gateways)), 400*scale, 0.001)
		near(t, "requests", float64(len(p.Requests)), 1500*380*scale, 0.001)
		near(t, "preloaded bytes", bytes, 8e9*scale, 0.1)
		if (largest == 13) != (scale >= 0.25) {
			t.Errorf("at scale %g the largest home has %d laptops", scale, largest)
		}
	}
}

func TestPlanFollowsTheSeedAlone(t *testing.T) {
	plan := func(o Options) *Plan { o.Scale = 0.05; return workloadtest.Plan(t, "evening-peak", o, nil) }
	a := plan(Options{})
	if !reflect.DeepEqual(a, plan(Options{})) {
		t.Error("two plans of one workload differ")
	}
	if b := plan(Options{Seed: new(int64(7))}); reflect.DeepEqual(a.Homes, b.Homes) || a.Requests[0] == b.Requests[0] {
		t.Error("the seed made no difference")
	}
	if b := plan(Options{ReadRate: 2}); !reflect.DeepEqual(a.Devices, b.Devices) || !reflect.DeepEqual(a.Objects, b.Objects) {
		t.Error("the read rate changed the cooperative")
	}
	for key := range a.Keys {
		if found, ok := a.FindKey(KeyName(key)); !ok || found != key {
			t.Fatalf("key %d came back as %d", key, found)
		}
	}
}

func TestZipfAndPlay(t *testing.T) {
	p := workloadtest.Plan(t, "evening-peak", Options{}, nil)
	hits := map[int]float64{}
	var total, weights, top float64
	offsets := map[int]Request{}
	for _, q := range p.Requests {
		switch s := p.Workload.Streams[q.Stream]; s.Name {
		case "browse", "check-photo": // they share one order
			hits[q.Key]++
			total, top = total+1, max(top, hits[q.Key])
		case "watch-film":
			if first, ok := offsets[q.Gateway]; !ok {
				offsets[q.Gateway] = q
			} else if moved := p.Offset(q, q.Gateway, 2e9) - p.Offset(first, q.Gateway, 2e9); math.Abs(float64(moved)-(q.At-first.At).Seconds()*3e6/8) > 1<<20 {
				t.Fatalf("the film advanced %d bytes in %v", moved, q.At-first.At)
			}
		}
	}
	for rank := range 15000 {
		weights += math.Pow(float64(rank+1), -0.8)
	}
	near(t, "share of the hottest key", top/total, 1/weights, 0.05)
	near(t, "viewers", float64(len(offsets)), 6, 0)
}

func TestInTurnUsesEverySenderOnce(t *testing.T) {
	senders := map[int]bool{}
	for _, q := range workloadtest.Plan(t, "flash-crowd", Options{}, nil).Requests {
		senders[q.Gateway] = true
	}
	near(t, "senders", float64(len(senders)), 201, 0)
}

func TestLids(t *testing.T) {
	p := workloadtest.Plan(t, "evening-peak", Options{ReadRate: 0.01}, nil)
	lids, moved := p.NewLids(), map[string][]int{}
	for _, e := range p.Events {
		moved[e.Fault.Do] = append(moved[e.Fault.Do], lids.Apply(e, Observed{})...)
	}
	closed, opened := moved[LidsClose], moved[LidsOpen]
	if distinct := slices.Compact(slices.Sorted(slices.Values(closed))); len(distinct) != 180 || !slices.Equal(opened, closed[:59]) {
		t.Errorf("%d closed, and these opened: %v", len(distinct), opened)
	}

	p = workloadtest.Plan(t, "homes-asleep", Options{}, nil)
	lids = p.NewLids()
	asleep, byHome := map[int]bool{}, 0
	for _, e := range p.Events {
		awake := slices.DeleteFunc(slices.Clone(p.Laptops), func(d int) bool { return asleep[d] })
		devices := lids.Apply(e, Observed{Sent: map[int]uint64{awake[3]: 9}, Roots: map[int]int{awake[5]: 2}})
		for _, d := range devices {
			asleep[d] = e.Fault.Do == LidsClose
		}
		switch pick := e.Fault.Pick; {
		case pick == LidsBusiest && devices[0] != awake[3], pick == LidsRoot && devices[0] != awake[5]:
			t.Errorf("%s picked %v", pick, devices)
		case pick == LidsByHome && len(devices) > 0:
			byHome += len(devices)
			if slices.ContainsFunc(p.Homes[p.Devices[devices[0]].Home].Devices, func(d int) bool { return d < len(p.Laptops) && !asleep[d] }) {
				t.Errorf("%v is not a whole home", devices)
			}
		}
	}
	near(t, "laptops closed by home", float64(byHome), 0.25*float64(len(p.Laptops)), 0.12)
}

func TestDaysFollowHabits(t *testing.T) {
	p := workloadtest.Plan(t, "whole-days", Options{ReadRate: 0.01}, nil)
	day := p.Workload.Faults[0].Period.Duration()
	asleep, slept, restarts := map[int]bool{}, map[int]bool{}, 0
	lids, events := p.NewLids(), p.Events
	asleepAt := func(hour time.Duration) float64 { // from nine on the first evening
		for ; len(events) > 0 && events[0].At < day*hour/24; events = events[1:] {
			e := events[0]
			d := lids.Apply(e, Observed{})[0]
			if p.Devices[d].Role != Laptop {
				continue
			}
			if asleep[d] != e.End {
				t.Fatalf("the lid of %d moves the same way twice", d)
			}
			if asleep[d], slept[d] = true, true; e.End {
				delete(asleep, d)
			}
			if e.Restart {
				restarts++
			}
		}
		return float64(len(asleep)) / float64(len(p.Laptops))
	}
	near(t, "asleep at four", asleepAt(7), 0.95, 0.01)
	if share := asleepAt(15); share > 0.05 {
		t.Errorf("%.2f are asleep at noon", share)
	}
	near(t, "restarts", float64(restarts), 0.25*float64(len(slept)), 0.25)
}

func TestGatewaysNap(t *testing.T) {
	p := workloadtest.Plan(t, "ci", Options{}, func(w *Workload) { w.Faults = []Fault{{Do: GatewayLids, At: 5, Until: 10, Share: 0.5}} })
	lids := p.NewLids()
	for _, e := range p.Events {
		g := lids.Apply(e, Observed{})[0]
		if p.Devices[g].Role != Gateway || !p.Napping(g, 4*time.Second, 6*time.Second) || p.Napping(g, 11*time.Second, time.Minute) {
			t.Errorf("%+v moved device %d", e, g)
		}
	}
	near(t, "events", float64(len(p.Events)), float64(len(p.Gateways)), 0)
}
