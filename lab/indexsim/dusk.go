package indexsim

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
)

// dusk is the further faults of that twist.
var dusk = slices.Concat(churn[:2], []fault{
	{"stop", func(_ *weather, h *indextest.Host) func() { h.Stop(); return resume(h) }},
	{"shutdown", func(_ *weather, h *indextest.Host) func() { h.ShutDown(); return restart(h) }},
	{"shutdown with a backup", func(w *weather, _ *indextest.Host) func() {
		w.victim.ShutDown()
		w.disks = append(w.disks, w.victim.Disk())
		return restart(w.victim)
	}},
	{"reboot", func(_ *weather, h *indextest.Host) func() {
		h.Kill()
		return restart(h)
	}},
	{"seat lost", func(w *weather, h *indextest.Host) func() {
		h.Sleep()
		w.undo = append(w.undo, pending{at: time.Now().Add(stormLength), do: h.Wake})
		return nil
	}},
})

// evening closes lids one by one until two are open. The others open at random in the storm that follows.
func (w *weather) evening() {
	order := w.random.Perm(len(w.Hosts))
	for _, i := range order[2:] {
		w.Hosts[i].Sleep()
		time.Sleep(15 * time.Second)
	}
	last := w.Hosts[order[0]]
	last.Crash()
	last.Resume()
	time.Sleep(10 * time.Second)
	if len(w.Latest().Seats) == 3 {
		w.counts["third seat kept"]++
	}
	for _, i := range order[2:] {
		w.undo = append(w.undo, pending{at: time.Now().Add(upTo(w.random, stormLength)), do: w.Hosts[i].Wake})
	}
}
