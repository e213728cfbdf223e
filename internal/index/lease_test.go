package index_test

// Laptops that never sleep take leases by day, so that an outage does not end their night. A rescue waits for those.

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/fence"
	"keyroute.example/keyroute/internal/index/indextest"
)

// leaseTerm is the generation in these tests.
const leaseTerm = 30 * time.Minute

// evening leaves two seats awake, of which so many never sleep.
func (s scene) evening(owls int) (late []*indextest.Host) {
	s.put("a", "1")
	late = s.Seats()[:2]
	holdAwake(late[:owls]...)
	if len(s.Hosts) > 9 {
		s.bedtime(late...)
	} else {
		for _, h := range s.besides(late) {
			h.Sleep()
			time.Sleep(30 * time.Second)
		}
	}
	s.put("a", "2")
	return late
}

func TestLaptopsThatNeverSleepCarryOnAfterALongOutage(t *testing.T) {
	for name, c := range map[string]struct{ homes, laptops, owls int }{
		"5 homes": {5, 1, 2}, "15 homes": {15, 1, 2}, "3 homes of two laptops": {3, 2, 2}, "one is only up late": {5, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: c.homes, Laptops: c.laptops, Hints: true}, func(s scene) {
				late := s.evening(c.owls)
				for _, h := range late {
					s.Net.Isolate(h.Key)
					time.Sleep(5 * time.Minute)
					s.Net.Heal()
					time.Sleep(10 * time.Second)
					s.expect(s.gw, "a", "2")
				}
				time.Sleep(5 * time.Minute)
				late[1].Crash()
				late[1].Resume()
				time.Sleep(10 * time.Second)
				s.put("a", "3")
			})
		})
	}
}

// The night's two seats lose the network, each by itself, and are given up. Later they find each other, and nobody else.
func TestARescueOutwaitsALease(t *testing.T) {
	for name, meanwhile := range map[string]func(rest []*indextest.Host){
		"plainly":           func([]*indextest.Host) {},
		"its givers reboot": func(rest []*indextest.Host) { each(rest, (*indextest.Host).Start) },
	} {
		t.Run(name, func(t *testing.T) {
			playUnnoted(t, indextest.Options{Homes: 5, Hints: true, Generation: leaseTerm}, func(s scene) {
				gone, abroad := s.evening(1), s.Gateway("owner")
				s.expect(abroad, "a", "2")
				rest := s.besides(gone)
				for _, key := range keysOf(gone, abroad.Key) {
					s.Net.Isolate(key)
				}
				each(rest, (*indextest.Host).Wake)
				meanwhile(rest)
				time.Sleep(2 * time.Minute)
				if _, text := s.plan(0); !strings.Contains(text, "lease by which they may still be serving:\n  "+gone[0].Key.Short()+"\n") {
					s.t.Fatal(text)
				}
				s.rescue()
				s.Net.Heal()
				s.Net.Partition(keysOf(rest, s.gw.Key), keysOf(gone, abroad.Key))
				time.Sleep(3 * time.Minute)
				s.expect(abroad, "a", "2")
				s.refuses(s.gw, "a")

				s.Await(leaseTerm+2*fence.Wait, "the rescue", func() bool {
					return !slices.ContainsFunc(rest, func(h *indextest.Host) bool { st, _ := h.Seat(); return !st.Serving })
				})
				s.put("a", "3")
				s.servesNothing(abroad)
			})
		})
	}
}

func TestARescueWaitsForNoLeaseWhoseHolderHearsOfIt(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.put("a", "1")
		gone := s.Seats()[:3]
		early := s.besides(gone)[0]
		holdAwake(s.besides(gone[1:])...)
		each(gone, (*indextest.Host).Sleep)
		s.rescue()
		time.Sleep(2 * fence.Wait)
		s.refuses(s.gw, "a")

		early.Sleep() // it has heard already
		gone[0].Wake()
		time.Sleep(2 * fence.Wait)
		s.expect(s.gw, "a", "1")
	})
}
