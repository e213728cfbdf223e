package witness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/lab/witness/record"
)

// storm is a scene's faults. They are all drawn before the first is carried out, so a seed fixes them.
type storm struct {
	*run
	ctx      context.Context
	rng      *rand.Rand
	from, to time.Duration
	taken    map[int][]record.Fault // by device; one device has one fault at a time
	tasks    sync.WaitGroup
	victim   []int // the host whose disk is to fail
}

// between draws a time in seconds.
func (s *storm) between(least, most float64) time.Duration { return seconds(s.rng, least, most) }

func seconds(rng *rand.Rand, least, most float64) time.Duration {
	return time.Duration((least + rng.Float64()*(most-least)) * float64(time.Second))
}

// part is a time that far through the scene.
func (s *storm) part(share float64) time.Duration {
	return s.from + time.Duration(share*float64(s.to-s.from))
}

// take reserves up to n devices that have no other fault at that time.
func (s *storm) take(among []int, n int, from, to time.Duration) (devices []int) {
	for _, i := range s.rng.Perm(len(among)) {
		d := among[i]
		busy := slices.ContainsFunc(s.taken[d], func(f record.Fault) bool { return f.Start < to+time.Second && from < f.End+time.Second })
		if len(devices) < n && !busy && !s.dark[d] {
			devices, s.taken[d] = append(devices, d), append(s.taken[d], record.Fault{Start: from, End: to})
		}
	}
	return devices
}

// apply does something to several devices at once.
func (r *run) apply(a Action, devices []int) {
	each(devices, len(devices)+1, func(_, d int) {
		if err := r.Faults.Do(a, d); err != nil {
			r.fail(fmt.Errorf("%s %s: %w", a, r.Devices[d].Name, err))
		}
	})
}

// note records a fault that began at a time and has just ended. Each machine notes its own devices.
func (r *run) note(do string, devices []int, from time.Duration) {
	f := record.Fault{Do: do, Start: from, End: r.now()}
	for _, d := range devices {
		if r.Devices[d].Dir != "" {
			f.On = append(f.On, r.Devices[d].Name)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(f.On) > 0 || len(devices) == 0 && r.machine() == 0 {
		r.record.Faults = append(r.record.Faults, f)
	}
}

// during schedules a fault and its undoing, which comes by the scene's end.
func (s *storm) during(name string, do, undo Action, devices []int, from, to time.Duration) {
	if len(devices) == 0 {
		return
	}
	s.tasks.Go(func() {
		s.until(s.ctx, from)
		s.apply(do, devices)
		s.until(s.ctx, min(to, s.to))
		if s.apply(undo, devices); undo == Start {
			s.awaitListening(s.ctx, devices)
		}
		s.note(name, devices, from)
	})
}

// harm is a kind of fault that loses no disk.
type harm struct {
	weight float64
	plan   func(s *storm, at time.Duration)
}

func onHosts(name string, do, undo Action, least, most float64) func(*storm, time.Duration) {
	return func(s *storm, at time.Duration) {
		to := at + s.between(least, most)
		s.during(name, do, undo, s.take(s.hosts, 1+s.rng.IntN(max(2, len(s.hosts)/30)), at, to), at, to)
	}
}

// midPut strikes gateways at a random point of a write to a contended key.
func midPut(name string, do, undo Action) func(*storm, time.Duration) {
	return func(s *storm, at time.Duration) {
		strike := at + s.between(0.05, 1.5)
		to := strike + s.between(0.2, 10)
		gateways := s.take(s.gateways, 1+len(s.gateways)/100, at, to)
		for _, g := range gateways {
			op := s.load.put(s.load.hot(s.rng.IntN(s.load.hotKeys())), 500_000+s.rng.Int64N(2_000_000))
			if s.clients[g] != nil {
				s.pending.Go(func() {
					s.until(s.ctx, at)
					s.send(s.ctx, g, op)
				})
			}
		}
		s.during(name, do, undo, gateways, strike, to)
	}
}

func partition(name string, oneWay bool) func(*storm, time.Duration) {
	return func(s *storm, at time.Duration) {
		to, share := min(at+s.between(2, 12), s.to), 0.05+0.35*s.rng.Float64()
		inside, homes := []int{}, map[string]bool{}
		for d, device := range s.Devices {
			if _, drawn := homes[device.Home]; !drawn {
				if homes[device.Home] = s.rng.Float64() < share; homes[device.Home] {
					inside = append(inside, d)
				}
			}
		}
		s.tasks.Go(func() {
			s.until(s.ctx, at)
			heal := s.Faults.Partition(inside, oneWay)
			s.until(s.ctx, to)
			heal()
			s.note(name, nil, at)
		})
	}
}

var (
	pauses = []harm{
		{3, onHosts("sleep", Sleep, Wake, 1, 15)},
		{3, onHosts("freeze", Freeze, Wake, 0.3, 10)},
		{1, midPut("freeze-gateway", Freeze, Wake)},
		{1, midPut("kill-gateway", Kill, Start)},
	}
	kills = []harm{{3, onHosts("kill", Kill, Start, 0, 6)}}
	stops = []harm{{1, onHosts("stop", Stop, Start, 2, 10)}}
	cuts  = []harm{
		{0.7, partition("partition", false)},
		{0.7, partition("one-way-partition", true)},
	}
)

// rage strews faults over the scene, a mean of so many seconds apart. Each kind comes once before chance decides.
func (s *storm) rage(gap float64, kinds ...[]harm) {
	harms := slices.Concat(kinds...)
	owed := s.rng.Perm(len(harms))
	for at := s.from + s.between(0, gap); at < s.to-2*time.Second; at += s.between(0, 2*gap) {
		h := weighted(s.rng, harms, func(h harm) float64 { return h.weight })
		if len(owed) > 0 {
			h, owed = harms[owed[0]], owed[1:]
		}
		h.plan(s, at)
	}
}
