// Package ranking reads from the roster who founded a partition and who may hold its seats.
package ranking

import (
	"sync/atomic"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
)

// depth is how many homes may hold a partition's seats. With 30% of laptops asleep, fewer than five
// of them are awake once in 1,500 times, even if each home has one laptop.
const depth = 15

// usualHomeSize sizes a list of candidates. Large homes rank high more often than small ones.
const usualHomeSize = 4

// Ranking is safe for concurrent use.
type Ranking struct {
	roster   roster.Source
	founders atomic.Pointer[layout.Layout]
}

// New makes a Ranking. The roster may still be empty.
func New(source roster.Source) *Ranking { return &Ranking{roster: source} }

// Founding is a partition's epoch 0. It has no seats until the charter is known.
func (r *Ranking) Founding(partition uint16) seat.Config {
	founders := r.founders.Load()
	if founders == nil || founders.Homes() == 0 {
		founders = layout.New(r.roster.Current().FoundingHosts())
		r.founders.Store(founders)
	}
	config := seat.Config{Partition: partition, Generation: 1}
	for _, host := range founders.Partition(partition, seat.Target) {
		config.Seats = append(config.Seats, seat.Seat{Key: host.Key})
	}
	return config
}

// Trust is what a partition's chain is checked against.
func (r *Ranking) Trust(partition uint16) seat.Trust {
	view := r.roster.Current()
	return seat.Trust{
		Cooperative: view.Cooperative(), Founding: r.Founding(partition),
		Threshold: view.Threshold(), Member: view.WasMember,
	}
}

// Hosts lists who may hold a partition's seats, best first: one laptop of each home, then their siblings.
// The first ideal of them have the seats when everyone is awake.
func (r *Ranking) Hosts(partition uint16) (hosts []roster.Device, ideal int) {
	view := r.roster.Current()
	ranked := layout.Of(view).Partition(partition, depth)
	all := view.Hosts()
	hosts = append(make([]roster.Device, 0, min(len(all), usualHomeSize*len(ranked))), ranked...)
	for _, first := range ranked {
		for i := range all {
			if host := &all[i]; host.Home == first.Home && host.Key != first.Key && !host.Retiring {
				hosts = append(hosts, *host)
			}
		}
	}
	return hosts, min(len(ranked), seat.Target)
}
