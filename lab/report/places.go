package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"keyroute.example/keyroute/lab/workload"
)

// Place is the score of the requests that one gateway, or one home's gateways, made.
type Place struct {
	Name     string  `json:"name"`
	NAT      string  `json:"nat"`
	Laptops  int     `json:"laptops"` // that share its line
	OnTime   float64 `json:"on_time"`
	Requests int     `json:"requests"`
}

func (p Place) String() string {
	return fmt.Sprintf("%s (%s, %d laptops) %s of %d", p.Name, p.NAT, p.Laptops, percent(p.OnTime), p.Requests)
}

// worstPlace groups the requests by the name of where they were made, and returns the group with the lowest share on time.
func worstPlace(p *workload.Plan, requests []request, name func(workload.Device) string) Place {
	groups := map[string][]request{}
	for _, q := range requests {
		if q.miss != NotSent {
			at := name(p.Devices[q.Gateway])
			groups[at] = append(groups[at], q)
		}
	}
	var places []Place
	for _, at := range slices.Sorted(maps.Keys(groups)) {
		home := p.Homes[p.Devices[groups[at][0].Gateway].Home]
		places = append(places, placeOf(p, at, home, groups[at]))
	}
	if len(places) == 0 {
		return Place{}
	}
	return slices.MinFunc(places, func(a, b Place) int { return cmp.Compare(a.OnTime, b.OnTime) })
}

// Line is what one home's uplink carried, and how the requests of its gateways fared.
type Line struct {
	Place
	Busy    float64 `json:"busy"`    // the share of the uplink that was used
	Relayed float64 `json:"relayed"` // the share that passed data on for others
	// Waits is by operation, to the last byte.
	Waits map[workload.Op]Quantiles `json:"waits,omitempty"`
}

func lines(in Input, requests []request) []Line {
	p := in.Plan
	all, made := make([]Line, len(p.Homes)), make([][]request, len(p.Homes))
	for _, q := range requests {
		home := p.Devices[q.Gateway].Home
		made[home] = append(made[home], q)
	}
	for i, home := range p.Homes {
		all[i] = Line{Place: placeOf(p, home.Name, home, made[i]), Waits: map[workload.Op]Quantiles{}}
		byOp := map[workload.Op][]request{}
		for _, q := range made[i] {
			byOp[q.Op] = append(byOp[q.Op], q)
		}
		for op, some := range byOp {
			all[i].Waits[op] = sum(some).Quantiles
		}
	}
	for _, u := range in.Usage {
		home := p.Devices[u.Device].Home
		room := p.Homes[home].UpMbit * 1e6 / 8 * float64(p.Workload.Time.Duration)
		all[home].Busy += ratio(float64(u.WireBytes), room)
		all[home].Relayed += ratio(u.RelayedBytes, room)
	}
	return all
}

func placeOf(p *workload.Plan, name string, home workload.Home, requests []request) Place {
	place := Place{Name: name, NAT: string(home.NAT), OnTime: sum(requests).OnTime, Requests: len(requests)}
	for _, d := range home.Devices {
		if p.Devices[d].Role == workload.Laptop {
			place.Laptops++
		}
	}
	return place
}
