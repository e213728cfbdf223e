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
		place := Place{Name: at, NAT: string(home.NAT), OnTime: sum(groups[at]).OnTime, Requests: len(groups[at])}
		for _, d := range home.Devices {
			if p.Devices[d].Role == workload.Laptop {
				place.Laptops++
			}
		}
		places = append(places, place)
	}
	if len(places) == 0 {
		return Place{}
	}
	return slices.MinFunc(places, func(a, b Place) int { return cmp.Compare(a.OnTime, b.OnTime) })
}
