package workload

import (
	"cmp"
	"slices"
	"time"
)

// Event is one step of a fault.
//
//   - lids_close and lids_open have a step for each laptop. Lids.Apply says which one it is.
//   - restart, laptops_die and laptops_join have a step for each laptop too.
//   - days, gateway_days and gateway_lids have a step for each lid that closes, and one with End set for each that opens.
//   - nat_reset has a step for each home.
//   - home_dark has one step.
//   - The others have a step at at_s and one with End set at until_s. Homes are those that send cross
//     traffic, are cut off or are surrounded. A key flood spreads its own keys over Over.
type Event struct {
	At      time.Duration
	Fault   Fault
	Index   int // of Fault in the workload
	End     bool
	Homes   []int
	Restart bool // the lids that it opens had been shut down

	device      int // whose lid moves, where the plan alone decides that
	step, steps int // step counts from 1
}

func (p *Plan) planEvents() {
	w := p.Workload
	lids := func(f Fault) int { return max(round(f.Share*float64(len(p.Laptops))), 1) }
	for i, f := range w.Faults {
		e := Event{At: f.At.Duration(), Fault: f, Index: i}
		if f.Do == NATReset || f.Do == CrossTraffic || f.Do == Partition {
			e.Homes = p.Rand("fault", i).Perm(len(p.Homes))[:scaled(len(p.Homes), f.Share)]
		}
		for h, home := range p.Homes {
			if home.Group != "" && home.Group == cmp.Or(f.Group, f.Surround) {
				e.Homes = append(e.Homes, h)
			}
		}
		switch f.Do {
		case LidsClose, Restart:
			p.spread(e, lids(f))
		case LidsOpen:
			p.spread(e, scaled(lids(w.Faults[w.closing(f.Of)]), f.Share))
		case LaptopsDie, LaptopsJoin:
			p.planTurnover(e, lids(f))
		case Days, GatewayDays:
			p.planDays(e)
		case GatewayLids:
			p.planNaps(e)
		case NATReset:
			p.spread(e, len(e.Homes))
		case HomeDark:
			p.Events = append(p.Events, e)
		default:
			end := e
			end.At, end.End = f.Until.Duration(), true
			p.Events = append(p.Events, e, end)
		}
	}
	slices.SortStableFunc(p.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
}

func (p *Plan) spread(whole Event, steps int) {
	for i := range steps {
		e := whole
		e.At += (e.Fault.Over * Seconds(i) / Seconds(steps)).Duration()
		e.step, e.steps = i+1, steps
		e.End, e.Restart = e.Fault.Do == LidsOpen || e.Fault.Do == LaptopsJoin, p.Rand("restart", e.Index, i).Float64() < e.Fault.Restart
		if e.Homes != nil {
			e.Homes = e.Homes[i : i+1]
		}
		p.Events = append(p.Events, e)
	}
}

// planTurnover draws the laptops that join or die. None does both, or either twice.
func (p *Plan) planTurnover(whole Event, count int) {
	free := slices.DeleteFunc(shuffled(p.Rand("fault", whole.Index), p.Laptops), func(laptop int) bool {
		return slices.ContainsFunc(p.Events, func(e Event) bool { return e.turnover() && e.device == laptop })
	})
	first := len(p.Events)
	p.spread(whole, min(count, len(free)))
	for i := range p.Events[first:] {
		p.Events[first+i].device = free[i]
	}
}

func (e Event) turnover() bool { return e.Fault.Do == LaptopsDie || e.Fault.Do == LaptopsJoin }

// Joins is when a laptop first joins each home that gains any.
func (p *Plan) Joins() map[int]time.Duration {
	joins := map[int]time.Duration{}
	for _, e := range slices.Backward(p.Events) {
		if e.Fault.Do == LaptopsJoin {
			joins[p.Devices[e.device].Home] = e.At
		}
	}
	return joins
}

// Joiners lists the laptops that are not there until they join.
func (p *Plan) Joiners() (laptops []int) {
	for _, e := range p.Events {
		if e.Fault.Do == LaptopsJoin {
			laptops = append(laptops, e.device)
		}
	}
	return laptops
}

// Losses says when each device that the faults destroy is due to go.
func (p *Plan) Losses() map[int]time.Duration {
	losses := map[int]time.Duration{}
	for _, e := range slices.Backward(p.Events) {
		switch e.Fault.Do {
		case LaptopsDie:
			losses[e.device] = e.At
		case HomeDark:
			for _, d := range p.Homes[e.Homes[0]].Devices {
				losses[d] = e.At
			}
		}
	}
	return losses
}

func (p *Plan) planNaps(e Event) {
	f := e.Fault
	sleepers := shuffled(p.Rand("fault", e.Index), p.Gateways)[:scaled(len(p.Gateways), f.Share)]
	for i, gateway := range sleepers {
		n := nap{min(f.At+f.Over*Seconds(i)/Seconds(len(sleepers)), f.Until).Duration(), f.Until.Duration()}
		p.naps[gateway] = append(p.naps[gateway], n)
		closes, opens := e, e
		closes.At, closes.device = n.from, gateway
		opens.At, opens.device, opens.End = n.to, gateway, true
		p.Events = append(p.Events, closes, opens)
	}
}

// Napping reports whether a gateway's lid is shut at some time in a span. Its member then waits for nothing.
func (p *Plan) Napping(gateway int, from, to time.Duration) bool {
	return p.naps.Ever(gateway, from, to)
}

// Observed is what the picks busiest and root need to know of the running cooperative. Other picks
// ignore it. All shards must pass the same values.
type Observed struct {
	Sent  map[int]uint64 // by device, bytes sent in the last 30 s
	Roots map[int]int    // by device, how many nodes use it as a tree root
}

// Lids decides which laptops each event closes or opens, given the events before it.
type Lids struct {
	// Away is when each device has been asleep or gone, going by the events so far.
	Away Absences

	plan    *Plan
	waiting map[int]bool // to join
	out     map[int]bool // asleep or dark
	dark    map[int]bool
	closed  map[int][]int // by lids_close fault, all that it closed, in order
	next    map[int]int   // by lids_close fault, how many of those have been woken
	woken   map[int]int   // by lids_open fault
}

// NewLids starts with every laptop awake, but for those that have yet to join.
func (p *Plan) NewLids() *Lids {
	l := &Lids{
		Away: Absences{}, plan: p, waiting: map[int]bool{}, out: map[int]bool{}, dark: map[int]bool{},
		closed: map[int][]int{}, next: map[int]int{}, woken: map[int]int{},
	}
	for _, d := range p.Joiners() {
		l.waiting[d], l.out[d] = true, true
	}
	return l
}

// Apply takes the plan's events in order and returns the devices that e freezes, restarts or destroys, or if End
// is set, wakes or starts. For other events it returns nothing.
func (l *Lids) Apply(e Event, seen Observed) (devices []int) {
	switch e.Fault.Do {
	case LidsClose:
		// A whole home can put the count ahead of the schedule.
		if len(l.closed[e.Index]) < e.step {
			devices = l.pick(e, seen)
			l.closed[e.Index] = append(l.closed[e.Index], devices...)
		}
	case LidsOpen:
		of := l.plan.Workload.closing(e.Fault.Of)
		closed := l.closed[of]
		due := scaled(len(closed), e.Fault.Share) * e.step / e.steps
		for ; l.woken[e.Index] < due && l.next[of] < len(closed); l.next[of]++ {
			if d := closed[l.next[of]]; !l.dark[d] {
				devices = append(devices, d)
				l.woken[e.Index]++
			}
		}
	case Restart: // the laptop is back at once, so it is not out
		return l.pick(e, seen)
	case Days, GatewayDays, GatewayLids, LaptopsDie, LaptopsJoin:
		if e.Fault.Do == LaptopsJoin {
			delete(l.waiting, e.device)
		}
		if !l.dark[e.device] && !l.waiting[e.device] {
			devices = []int{e.device}
			l.dark[e.device] = e.Fault.Do == LaptopsDie
		}
	case HomeDark:
		devices = l.plan.Homes[e.Homes[0]].Devices
		for _, d := range devices {
			l.dark[d] = true
		}
	}
	for _, d := range devices {
		l.out[d] = !e.End
		l.Away.note(d, e.At, !e.End)
	}
	return devices
}

func (l *Lids) pick(e Event, seen Observed) []int {
	p := l.plan
	awake := slices.DeleteFunc(slices.Clone(p.Laptops), func(d int) bool { return l.out[d] })
	if len(awake) == 0 {
		return nil
	}
	r := p.Rand("lid", e.Index, e.step)
	switch e.Fault.Pick {
	case LidsByHome:
		var homes []int
		for _, d := range awake {
			homes = append(homes, p.Devices[d].Home)
		}
		homes = slices.Compact(homes)
		home := homes[r.IntN(len(homes))]
		return slices.DeleteFunc(awake, func(d int) bool { return p.Devices[d].Home != home })
	case LidsBusiest:
		seen.Roots = nil
		fallthrough
	case LidsRoot:
		return []int{slices.MaxFunc(awake, func(a, b int) int {
			return cmp.Or(cmp.Compare(seen.Roots[a], seen.Roots[b]), cmp.Compare(seen.Sent[a], seen.Sent[b]))
		})}
	}
	return []int{awake[r.IntN(len(awake))]}
}
