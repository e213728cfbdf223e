// Package ranking reads from the roster who founded a partition and who may hold its seats.
package ranking

import (
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// keptHosts bounds the lists that are remembered, by their total length: 1.4 MB of keys. That is 256 lists in a large
// cooperative. In a small one, whose hosts each have hundreds of seats, it is all of them.
const keptHosts = 256 * 170

// Ranking is safe for concurrent use.
type Ranking struct {
	roster   roster.Source
	founders atomic.Pointer[layout.Layout]
	lists    *lru.Cache[uint16, *List]
}

// New makes a Ranking. The roster may still be empty.
func New(source roster.Source) *Ranking {
	lists, _ := lru.New[uint16, *List](1) // only a size of zero fails
	return &Ranking{roster: source, lists: lists}
}

// Founding is a partition's epoch 0. It has no seats until the charter is known, nor in a successor that lacks the partition.
func (r *Ranking) Founding(partition uint16) seat.Config {
	index := successor.Of(r.roster.Current())
	config := seat.Config{Partition: partition, Generation: index.FirstGeneration()}
	if !index.Covers(partition) {
		return config
	}
	founders := r.founders.Load()
	if founders == nil || founders.Homes() == 0 {
		founders = layout.New(r.roster.Current().FoundingHosts())
		r.founders.Store(founders)
	}
	for _, host := range founders.Partition(partition, seat.Founders) {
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

// Admitted reports whether a host is on the roster now.
func (r *Ranking) Admitted(key identity.Key) bool {
	host, _ := r.roster.Current().Device(key)
	return host.IsHost()
}

// Stranded reports whether an epoch cannot do without laptops that have been removed. It takes no more writes.
func (r *Ranking) Stranded(c seat.Config) bool {
	removed := slices.DeleteFunc(c.Keys(), r.Admitted)
	return len(removed) > 0 && len(c.Seats)-len(removed) < c.Majority()
}

// MayPropose reports whether a host may try to end an epoch: as a seat, or as the outside proposer of a stranded one.
func (r *Ranking) MayPropose(c seat.Config, key identity.Key) bool {
	return c.Has(key) || r.Stranded(c) && r.Of(c.Partition).Has(key)
}

// List is who may hold one partition's seats. It is shared, and must not be changed.
type List struct {
	// Hosts come in an order that nothing they say can change: one laptop of each near home, then their
	// siblings, then the far homes' laptops.
	Hosts []identity.Key
	// Ranks has the rank of each host's home, from zero.
	Ranks []uint8
	// Near is how many of Hosts are in near homes.
	Near int
	// Depth is how many homes are ranked, of the cooperative's Homes.
	Depth, Homes int
	// Strict says that the cooperative's level allows strict epochs. All hosts then choose their sizes, and draw the lots of spread.
	Strict bool

	line              []uint16 // see Line
	placement, habits roster.Hash
}

// Of lists a partition's candidates.
func (r *Ranking) Of(partition uint16) *List {
	view := r.roster.Current()
	if l, ok := r.lists.Get(partition); ok && l.placement == view.Placement() && l.habits == view.Habits() && l.Strict == isStrict(view) {
		return l
	}
	l := ListOf(view, partition)
	r.lists.Resize(1 + keptHosts/max(l.Depth*len(view.Hosts())/max(l.Homes, 1), 1))
	r.lists.Add(partition, l)
	return l
}

func isStrict(view roster.View) bool { return view.Level() >= level.Fourth }

// ListOf is Of for any view, and is not remembered.
func ListOf(view roster.View, partition uint16) *List {
	homes := layout.Of(view).Homes()
	firsts := layout.Of(view).Partition(partition, seat.Depth(homes))
	l := &List{Depth: len(firsts), Homes: homes, Strict: isStrict(view), placement: view.Placement(), habits: view.Habits()}
	ranks, siblings := make(map[roster.HomeID]int, len(firsts)), make([][]identity.Key, len(firsts))
	for rank, first := range firsts {
		ranks[first.Home] = rank
	}
	for _, host := range view.Hosts() {
		if rank, ranked := ranks[host.Home]; ranked && host.Key != firsts[rank].Key && !host.Retiring {
			siblings[rank] = append(siblings[rank], host.Key)
		}
	}
	add := func(rank int, keys ...identity.Key) {
		l.Hosts, l.Ranks = append(l.Hosts, keys...), append(l.Ranks, slices.Repeat([]uint8{uint8(rank)}, len(keys))...)
	}
	near := min(len(firsts), seat.NearHomes)
	for rank := range near {
		add(rank, firsts[rank].Key)
	}
	for rank := range near {
		add(rank, siblings[rank]...)
	}
	l.Near = len(l.Hosts)
	for rank := near; rank < len(firsts); rank++ {
		add(rank, firsts[rank].Key)
		add(rank, siblings[rank]...)
	}
	l.line = l.lineUp(view, partition)
	return l
}

// Rank is that of the host's home. An unranked host comes after all.
func (l *List) Rank(key identity.Key) int {
	if i := slices.Index(l.Hosts, key); i >= 0 {
		return int(l.Ranks[i])
	}
	return l.Depth
}

// Has reports whether the host is ranked.
func (l *List) Has(key identity.Key) bool { return slices.Contains(l.Hosts, key) }

// Firsts lists the best laptop of each ranked home, in order.
func (l *List) Firsts() []identity.Key {
	firsts := make([]identity.Key, 0, l.Depth)
	for i, key := range l.Hosts {
		if int(l.Ranks[i]) == len(firsts) {
			firsts = append(firsts, key)
		}
	}
	return firsts
}
