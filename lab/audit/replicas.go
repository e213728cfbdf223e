package audit

import (
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/lab/workload"
)

// placed is a copy and where it is.
type placed struct {
	Copy
	device, home int
}

// placement finds the copies of a block.
type placement map[string][]placed

func place(p *workload.Plan, e Evidence) placement {
	all := placement{}
	for _, device := range slices.Sorted(maps.Keys(e.Hosts)) {
		for _, c := range e.Hosts[device].Copies {
			all[c.ID] = append(all[c.ID], placed{c, device, p.Devices[device].Home})
		}
	}
	return all
}

func placeHandedOff(p *workload.Plan, evidence ...Evidence) placement {
	all := placement{}
	for _, e := range evidence {
		for device, host := range e.Hosts {
			for _, c := range host.HandedOff {
				all[c.ID] = append(all[c.ID], placed{c, device, p.Devices[device].Home})
			}
		}
	}
	return all
}

// arrivals returns when each distinct home first had one of the copies, earliest first. Spares do not count.
func arrivals(copies []placed) []time.Time {
	copies = slices.SortedFunc(slices.Values(copies), func(a, b placed) int { return a.Stored.Compare(b.Stored) })
	copies = slices.DeleteFunc(copies, func(c placed) bool { return c.Spare })
	var times []time.Time
	for i, c := range copies {
		if !slices.ContainsFunc(copies[:i], func(earlier placed) bool { return earlier.home == c.home }) {
			times = append(times, c.Stored)
		}
	}
	return times
}

// without returns the copies that are on none of the others' devices.
func without(copies, others []placed) []placed {
	return slices.DeleteFunc(slices.Clone(copies), func(c placed) bool {
		return slices.ContainsFunc(others, func(o placed) bool { return o.device == c.device })
	})
}

// Short counts the blocks of e's objects that are in fewer than three homes, and the objects that could
// not be located.
func Short(p *workload.Plan, e Evidence) (short int) {
	copies := place(p, e)
	for _, object := range e.Objects {
		if object.Error != "" {
			short++
		}
		for _, b := range object.Blocks {
			if len(arrivals(copies[b.ID])) < wantedHomes {
				short++
			}
		}
	}
	return short
}

// StandIns counts the copies that their hosts mean to hand on.
func StandIns(e Evidence) (count int) {
	for _, host := range e.Hosts {
		for _, c := range host.Copies {
			if c.StandIn {
				count++
			}
		}
	}
	return count
}

// Settled reports whether nothing is left for the hosts to catch up on: copies or index records.
func Settled(p *workload.Plan, e Evidence) bool {
	var r Result
	r.compareSeats(p, e)
	short := Short(p, e)
	for _, n := range waiting(p, e) {
		short -= n
	}
	return len(r.Violations) == 0 && short == 0
}

// compareSeats requires the seats that serve a partition's latest epoch to hold the same records.
func (r *Result) compareSeats(p *workload.Plan, e Evidence) {
	type held struct {
		Seat
		device int
	}
	latest := map[int][]held{}
	for _, device := range slices.Sorted(maps.Keys(e.Hosts)) {
		for _, s := range e.Hosts[device].Seats {
			switch others := latest[s.Partition]; {
			case !s.Serving:
			case len(others) == 0 || s.Epoch > others[0].Epoch:
				latest[s.Partition] = []held{{s, device}}
			case s.Epoch == others[0].Epoch:
				latest[s.Partition] = append(others, held{s, device})
			}
		}
	}
	r.Partitions = len(latest)
	for _, partition := range slices.Sorted(maps.Keys(latest)) {
		seats := latest[partition]
		if i := slices.IndexFunc(seats, func(s held) bool { return s.Digest != seats[0].Digest }); i >= 0 {
			r.violate(Disagreement, "partition %d, epoch %d: %s and %s hold different records",
				partition, seats[0].Epoch, p.Devices[seats[0].device].Name, p.Devices[seats[i].device].Name)
		}
	}
}
