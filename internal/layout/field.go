package layout

// Volumes are ranked by a race among places, in which each has a draw of its own. So a place that comes, goes or
// changes its weight moves no other.
//
// A home's first places get their draws in a roundabout way, which gives the ranking that releases up to 0.6 had: the
// home draws the time of its first finisher, and a race among those places says which that is, and how long after it
// the others come. An exponential wait has no memory, so those times are independent all the same.
//
// Times are floating-point numbers. Each product is rounded by a conversion, so that no processor fuses it with a sum.

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// Place is a place that is not closed, with its laptop unless it is vacant.
type Place struct {
	roster.Place
	Host roster.Device
}

// runner is a place in the race.
type runner struct {
	place *Place // nil if it is closed
	seed  uint64
	pace  float64 // time for each unit of distance
	scale float64 // of a shared time, for a weight that has changed since
}

func (r runner) time(salt uint64) float64 {
	return float64(float64(int64(negativeLog(mix(r.seed^salt)))) * r.pace)
}

// team is a home's places.
type team struct {
	first       runner // the shared draw
	shared, own []runner
	leastScale  float64 // among the shared that are not closed; zero if there is none
}

// arrival is a place with its time.
type arrival struct {
	place *Place
	time  float64
}

func byTime(a, b arrival) int { return cmp.Compare(a.time, b.time) }

// field is the teams, in the order of their homes. That order, and that of the places' names, breaks ties.
type field []team

func newField(places []roster.Place, hosts []roster.Device) (f field) {
	devices := make(map[identity.Key]roster.Device, len(hosts))
	for _, host := range hosts {
		devices[host.Key] = host
	}
	places = slices.Clone(places)
	slices.SortStableFunc(places, func(a, b roster.Place) int { return bytes.Compare(a.Home[:], b.Home[:]) })
	for len(places) > 0 {
		n := 1
		for n < len(places) && places[n].Home == places[0].Home {
			n++
		}
		f, places = append(f, newTeam(places[:n], devices)), places[n:]
	}
	return f
}

func newTeam(places []roster.Place, devices map[identity.Key]roster.Device) (t team) {
	var sharedWeight int64
	for _, p := range places {
		r := runner{seed: seedOf(p.Name[:])}
		if p.Weight > 0 {
			r.place = &Place{Place: p, Host: devices[p.Holder]}
		}
		if p.Shared == 0 {
			r.pace = 1 / float64(p.Weight)
			t.own = append(t.own, r)
			continue
		}
		r.pace, sharedWeight = 1/float64(p.Shared), sharedWeight+p.Shared
		if r.place != nil {
			r.scale = float64(p.Shared) / float64(p.Weight)
			t.leastScale = min(cmp.Or(t.leastScale, r.scale), r.scale)
		}
		t.shared = append(t.shared, r)
	}
	t.first = runner{seed: seedOf(places[0].Home[:]), pace: 1 / float64(max(sharedWeight, 1))}
	return t
}

// mayBeat is false only if none of the team's places finishes before a time. It spares most teams their own race.
func (t *team) mayBeat(salt uint64, limit float64) bool {
	if t.leastScale > 0 && float64(t.first.time(salt)*t.leastScale) < limit {
		return true
	}
	for _, r := range t.own {
		if r.time(salt) < limit {
			return true
		}
	}
	return false
}

// run appends the team's places, the first to finish first.
func (t *team) run(salt uint64, to []arrival) []arrival {
	from, first, least := len(to), t.first.time(salt), math.Inf(1)
	for _, r := range t.shared {
		least = min(least, r.time(salt))
	}
	for _, r := range t.shared {
		if r.place != nil {
			to = append(to, arrival{r.place, float64((first + (r.time(salt) - least)) * r.scale)})
		}
	}
	for _, r := range t.own {
		to = append(to, arrival{r.place, r.time(salt)})
	}
	slices.SortStableFunc(to[from:], byTime)
	return to
}

// best returns the first teams to finish, each with all its places, up to the nth whose first place is not vacant.
func (f field) best(salt uint64, n int) [][]arrival {
	n = min(n, len(f))
	if n <= 0 {
		return nil
	}
	top, held, limit := make([][]arrival, 0, n+1), 0, math.Inf(1)
	arrivals := make([]arrival, 0, 16*n)
	for i := range f {
		if !f[i].mayBeat(salt, limit) {
			continue
		}
		from := len(arrivals)
		arrivals = f[i].run(salt, arrivals)
		places := arrivals[from:]
		at := len(top)
		for at > 0 && places[0].time < top[at-1][0].time {
			at--
		}
		top = slices.Insert(top, at, places)
		if !places[0].place.Vacant {
			held++
		}
		for held > n || held == n && top[len(top)-1][0].place.Vacant {
			if !top[len(top)-1][0].place.Vacant {
				held--
			}
			top = top[:len(top)-1]
		}
		if held == n {
			limit = top[len(top)-1][0].time
		}
	}
	return top
}

// search sorts laptops by their homes' times, and then by their own. A laptop has the time of the place that it holds or
// has passed on. One that has gone before any settlement recorded it has the time of the new place that it had.
func (f field) search(salt uint64, laptops []roster.Device) {
	times, homes := make(map[identity.Key]float64, len(laptops)), map[roster.HomeID]float64{}
	var arrivals []arrival
	for i := range f {
		arrivals = f[i].run(salt, arrivals[:0])
		for _, a := range slices.Backward(arrivals) {
			times[a.place.Holder], times[a.place.Former] = a.time, a.time
		}
	}
	type entry struct {
		laptop    roster.Device
		home, own float64
	}
	entries := make([]entry, len(laptops))
	for i, laptop := range laptops {
		time, placed := times[laptop.Key]
		if !placed {
			time = runner{seed: seedOf(laptop.Key[:]), pace: 1 / float64(max(laptop.Capacity, 1))}.time(salt)
		}
		if first, seen := homes[laptop.Home]; !seen || time < first {
			homes[laptop.Home] = time
		}
		entries[i] = entry{laptop: laptop, own: time}
	}
	order := make([]*entry, len(entries))
	for i := range entries {
		entries[i].home, order[i] = homes[entries[i].laptop.Home], &entries[i]
	}
	slices.SortFunc(order, func(a, b *entry) int {
		if a.home != b.home {
			return cmp.Compare(a.home, b.home)
		}
		return cmp.Or(bytes.Compare(a.laptop.Home[:], b.laptop.Home[:]), cmp.Compare(a.own, b.own), a.laptop.Key.Compare(b.laptop.Key))
	})
	for i, e := range order {
		laptops[i] = e.laptop
	}
}
