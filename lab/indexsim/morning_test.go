package indexsim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// shortNight is the witness's night: nine lids in ten close in 88 s, and open in another order 16 s later, within 40 s.
func shortNight(random *rand.Rand, laptops int) []lid {
	script := closing(random, laptops, 0.9, 88*time.Second)
	for _, closed := range script {
		script = append(script, lid{at: 104*time.Second + upTo(random, 40*time.Second), laptop: closed.laptop, open: true, restart: random.IntN(3) == 0})
	}
	slices.SortStableFunc(script, func(a, b lid) int { return cmp.Compare(a.at, b.at) })
	return script
}

// unsettled lists the partitions whose latest epoch has a seat that does not serve it, or has other records.
func (w *town) unsettled() (partitions []uint16) {
	for _, bucket := range w.All {
		p := bucket.Partition()
		latest := w.latest(p)
		for _, key := range latest.Keys() {
			server := w.Host(key).Server
			st := server.Store.Status(p)
			if st.Config.Epoch != latest.Epoch || !st.Writable(server.Self) || st.Sum != w.Host(latest.Seats[0].Key).Server.Store.Status(p).Sum {
				partitions = append(partitions, p)
				break
			}
		}
	}
	return partitions
}

// Before hosts had windows, this mesh stayed full for good, with seat changes that failed because it was full.
func TestAMorningOnASlowMesh(t *testing.T) {
	if testing.Short() {
		t.Skip("takes half a minute")
	}
	synctest.Test(t, func(t *testing.T) {
		const packetsPerLaptop = 70
		w := newTown(t, 0, slices.Repeat([]int{1}, 48), 64, 0)
		w.play(nil, 10*time.Second, 10*time.Second, true)
		w.jam.limit(packetsPerLaptop * len(w.Hosts))
		w.play(shortNight(rand.New(rand.NewPCG(0, 0)), len(w.Hosts)), 160*time.Second, 10*time.Second, true)
		t.Log(w.Await(25*time.Second, "every partition's seats agree", func() bool { return len(w.unsettled()) == 0 }))
		if refused := refusals(w.play(nil, time.Second, time.Second, true), always); refused > 0 {
			t.Errorf("%.0f%% of the partitions refuse", refused)
		}
	})
}
