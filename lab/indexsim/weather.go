package indexsim

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/mesh/identity"
)

// weather makes the faults.
type weather struct {
	*indextest.Cooperative
	random   *rand.Rand
	network  *network
	plot     *plot // nil if nobody lies
	log      *slog.Logger
	gateways []identity.Key
	counts   map[string]int

	faults    []fault
	dismissed []*indextest.Host
	kinds     []int
	undo      []pending
	victim    *indextest.Host // whose disk may go back in time during this storm
	disks     [][]byte        // its earlier states, the empty one first
}

type pending struct {
	at time.Time
	do func()
}

// storm makes faults until end, and then undoes them.
func (w *weather) storm(end time.Time) {
	w.network.stormy.Store(true)
	w.Net.SetLoss(0.01, w.random.Uint64())
	w.victim, w.disks = w.host(), [][]byte{nil}
	gap := pick(w.random, []time.Duration{2 * time.Second, 8 * time.Second, 20 * time.Second})
	// Storms that leave out some kinds of fault get further into the others.
	w.kinds = w.random.Perm(len(w.faults))[:1+w.random.IntN(len(w.faults))]
	for next := time.Now(); time.Now().Before(end); {
		select {
		case ends := <-w.network.steps:
			if i := slices.IndexFunc(w.Hosts, func(h *indextest.Host) bool { return h.Key == ends[w.random.IntN(2)] }); i >= 0 {
				w.strike(w.Hosts[i])
			}
		case <-time.After(100 * time.Millisecond):
		}
		if time.Now().After(next) {
			w.strike(w.host())
			next = time.Now().Add(upTo(w.random, gap))
		}
		if w.plot != nil && w.random.IntN(20) == 0 {
			w.plot.lie(w)
		}
		if w.random.IntN(30) == 0 {
			synctest.Wait()
			w.disks = append(w.disks, w.victim.Disk())
		}
		w.mend(time.Now())
	}
	w.mend(end.Add(time.Hour))
	w.network.stormy.Store(false)
	w.Net.SetLoss(0, 0)
}

// night closes most lids now and the seats' one by one, and opens them all again before end.
func (w *weather) night(end time.Time) {
	length, seats := time.Until(end), w.Seats()
	after := func(d time.Duration, do func()) { w.undo = append(w.undo, pending{at: time.Now().Add(d), do: do}) }
	for _, h := range w.Hosts {
		if slices.Contains(seats, h) {
			after(length/5+upTo(w.random, length), func() {
				if time.Until(end) > length/3 {
					h.Sleep()
				}
			})
		} else if w.random.IntN(len(w.Hosts)) > 1 {
			h.Sleep()
		}
		after(length*2/3+upTo(w.random, length/3), h.Wake)
	}
	after(length*2/3, func() {
		if w.Latest().Parked {
			w.counts["parked"]++
		}
	})
}

func (w *weather) mend(now time.Time) {
	w.undo = slices.DeleteFunc(w.undo, func(p pending) bool {
		if p.at.After(now) {
			return false
		}
		p.do()
		return true
	})
}

// host favours the seats.
func (w *weather) host() *indextest.Host {
	if seats := w.Seats(); len(seats) > 0 && w.random.IntN(4) > 0 {
		return pick(w.random, seats)
	}
	return pick(w.random, w.Hosts)
}

func (w *weather) strike(h *indextest.Host) {
	fault := w.faults[pick(w.random, w.kinds)]
	w.counts[fault.name]++
	if w.log != nil {
		w.log.Info("fault", "kind", fault.name, "host", h.Key.Short(), "victim", w.victim.Key.Short())
	}
	length := upTo(w.random, pick(w.random, []time.Duration{300 * time.Millisecond, 3 * time.Second, 10 * time.Second}))
	if undo := fault.do(w, h); undo != nil {
		w.undo = append(w.undo, pending{at: time.Now().Add(length), do: undo})
	}
}

func restart(hosts ...*indextest.Host) func() {
	return func() {
		for _, h := range hosts {
			if h.Server == nil {
				h.Start()
			}
		}
	}
}

func (w *weather) powerCut() func() {
	for _, h := range w.Hosts {
		h.Kill()
	}
	// They come back one by one, so that each subset gets its chance to carry on alone.
	for _, h := range w.Hosts {
		w.undo = append(w.undo, pending{at: time.Now().Add(upTo(w.random, 5*time.Second)), do: restart(h)})
	}
	return nil
}

func (w *weather) rollBack() {
	w.victim.Restore(w.disks[max(w.random.IntN(len(w.disks)), len(w.disks)-1-w.random.IntN(len(w.disks)))])
}

type fault struct {
	name string
	do   func(*weather, *indextest.Host) (undo func())
}

var faults = []fault{
	{"kill", func(_ *weather, h *indextest.Host) func() { h.Kill(); return restart(h) }},
	{"sleep", func(_ *weather, h *indextest.Host) func() { h.Sleep(); return h.Wake }},
	{"full disk", func(_ *weather, h *indextest.Host) func() {
		h.SetFull(true)
		return func() { h.SetFull(false) }
	}},
	{"old disk", func(w *weather, _ *indextest.Host) func() { w.rollBack(); return restart(w.victim) }},
	{"empty disk", func(w *weather, _ *indextest.Host) func() { w.victim.Restore(nil); return restart(w.victim) }},
	{"power cut", func(w *weather, _ *indextest.Host) func() { return w.powerCut() }},
	{"power cut and old disk", func(w *weather, _ *indextest.Host) func() { w.rollBack(); return w.powerCut() }},
	{"one-way cut", func(w *weather, h *indextest.Host) func() {
		outward := w.random.IntN(2) == 0
		for _, other := range w.everyone() {
			if other == h.Key || w.random.IntN(3) == 0 {
				continue
			}
			if outward {
				w.Net.Cut(h.Key, other)
			} else {
				w.Net.Cut(other, h.Key)
			}
		}
		return w.Net.Heal
	}},
	{"partition", func(w *weather, _ *indextest.Host) func() {
		keys := w.everyone()
		w.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
		split := 1 + w.random.IntN(len(keys)/2)
		w.Net.Partition(keys[:split], keys[split:])
		return w.Net.Heal
	}},
	{"gateway sleeps", func(w *weather, _ *indextest.Host) func() {
		key := pick(w.random, w.gateways)
		w.Net.Pause(key)
		return func() { w.Net.Resume(key) }
	}},
	{"handover", func(_ *weather, h *indextest.Host) func() {
		if server := h.Server; server != nil {
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), time.Second)
				defer cancel()
				_ = server.Handover(ctx) // it may have nowhere to go
			}()
		}
		return nil
	}},
}

func (w *weather) everyone() []identity.Key {
	keys := slices.Clone(w.gateways)
	for _, h := range w.Hosts {
		keys = append(keys, h.Key)
	}
	return keys
}
