package quota

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

// smallCooperative has one laptop of so many GB in each home, and the default quota of a few members: half of the space.
func smallCooperative(source *rostertest.Source, gigabytes ...int64) roster.View {
	var hosts []roster.Device
	for i, size := range gigabytes {
		hosts = append(hosts, roster.Device{Key: fixture.SecretOf("host", i).Key(), Home: rostertest.Home(i), Capacity: size * 1e9})
	}
	roster.Weigh(hosts)
	source.Set(hosts...)
	source.SetQuota(roster.Space(hosts) / 2)
	return source.Current()
}

func TestOneMemberLeavesRoomInASmallCooperative(t *testing.T) {
	for name, test := range map[string]struct {
		before, now []int64 // the first laptop is the greedy member's
		gone        bool
	}{
		"three homes":                 {now: []int64{100, 100, 100}},
		"nine homes":                  {now: slices.Repeat([]int64{100}, 9)},
		"a false offer to two":        {now: []int64{5000, 100, 100}},
		"a false offer to three":      {now: []int64{5000, 100, 100, 100}},
		"a false offer, withdrawn":    {before: []int64{5000, 100, 100, 100}, now: []int64{1, 100, 100, 100}},
		"a false offer, switched off": {now: []int64{5000, 100, 100, 100}, gone: true},
	} {
		source := rostertest.New()
		if test.before != nil {
			smallCooperative(source, test.before...)
		}
		view := smallCooperative(source, test.now...)
		victim, _ := view.Device(fixture.SecretOf("host", 1).Key())
		gone := map[identity.Key]bool{fixture.SecretOf("host", 0).Key(): test.gone}
		if l := LimitsOf(view, victim, gone); l.copies(identity.Key{}) > min(l.Writes, 0.66*float64(victim.Capacity)) {
			t.Errorf("%s: one member can take %.0f bytes, and the room for repair starts at %.0f", name, l.copies(identity.Key{}), l.Writes)
		}
	}
}

func TestAFullQuotaIsRepairedWhenFiveHomesBecomeThree(t *testing.T) {
	source := rostertest.New()
	stored := smallCooperative(source, 100, 100, 100, 100, 100).Quota()
	view := smallCooperative(source, 100, 100, 100)
	if limit := LimitsOf(view, view.Hosts()[0], nil).copies(identity.Key{}); limit < float64(stored) {
		t.Errorf("a host takes %.0f of the %d bytes that it must hold", limit, stored)
	}
}

func TestNoOldQuotaTakesAWholeDisk(t *testing.T) {
	source := rostertest.New()
	source.SetQuota(1e15)
	view := smallCooperative(source, 100, 100, 100)
	host := view.Hosts()[0]
	if share := LimitsOf(view, host, nil).copies(identity.Key{}) / float64(host.Capacity); share > 0.955 {
		t.Errorf("one member can take %.3f of a disk", share)
	}
}

// A member uploads all that hosts let it, up to its quota, and then homes are lost one by one.
func TestDataWithinQuotaIsAlwaysRepaired(t *testing.T) {
	const objects = 1000
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		sizes := make([]int64, 3+random.IntN(8))
		for i := range sizes {
			sizes[i] = 100 << random.IntN(5)
		}
		view := smallCooperative(rostertest.New(), sizes...)
		size, taken, gone := float64(view.Quota())/objects, map[identity.Key]float64{}, map[identity.Key]bool{}
		copies := map[uint16][]identity.Key{} // each object has a volume to itself
		most, part := map[identity.Key]float64{}, map[identity.Key]float64{}
		reckon := func() {
			for _, host := range view.Hosts() {
				most[host.Key] = LimitsOf(view, host, gone).copies(identity.Key{})
			}
		}
		reckon()
		for _, host := range view.Hosts() {
			part[host.Key] = LimitsOf(view, host, nil).Part()
		}
		repair := func(v uint16) {
			copies[v] = slices.DeleteFunc(copies[v], func(host identity.Key) bool { return gone[host] })
			for _, host := range layout.Of(view).Volume(v, block.Reach) {
				if len(copies[v]) < layout.Copies && !gone[host.Key] && !slices.Contains(copies[v], host.Key) &&
					taken[host.Key] < most[host.Key] {
					copies[v], taken[host.Key] = append(copies[v], host.Key), taken[host.Key]+size
				}
			}
			if len(copies[v]) < layout.Copies {
				t.Fatalf("seed %d, disks %v, %d lost: a third copy was refused, of %d objects", seed, sizes, len(gone), len(copies))
			}
		}
		for _, willing := range []int{layout.Copies, block.Quorum} { // writers prefer three
			for v := uint16(0); v < layout.Volumes && len(copies) < objects; v++ {
				holders := slices.DeleteFunc(layout.Of(view).Volume(v, layout.Copies), func(host roster.Device) bool {
					return taken[host.Key] >= part[host.Key]
				})
				if len(holders) >= willing && copies[v] == nil {
					repair(v)
				}
			}
		}
		for _, lost := range random.Perm(len(sizes))[layout.Copies:] {
			gone[fixture.SecretOf("host", lost).Key()] = true
			reckon()
			for v := range uint16(layout.Volumes) {
				if copies[v] != nil {
					repair(v)
				}
			}
		}
	}
}

// Members write until no volume has two willing holders. Then the largest home is lost.
func TestAFullCooperativeCanRepairItsLargestHome(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		sizes := make([]int64, 4+random.IntN(12))
		for i := range sizes {
			sizes[i] = 100 << random.IntN(1+int(seed%4))
		}
		view := smallCooperative(rostertest.New(), sizes...)
		size, used, limit := float64(roster.Space(view.Hosts()))/2000, map[identity.Key]float64{}, map[identity.Key]float64{}
		for _, host := range view.Hosts() {
			limit[host.Key] = LimitsOf(view, host, nil).Writes
		}
		lost, copies := identity.Key{}, map[uint16][]identity.Key{}
		fill := func(v uint16) {
			copies[v] = slices.DeleteFunc(copies[v], func(host identity.Key) bool { return host == lost })
			for _, host := range layout.Of(view).Volume(v, len(sizes)) {
				if len(copies[v]) < layout.Copies && host.Key != lost && !slices.Contains(copies[v], host.Key) && used[host.Key]+size < 0.99*float64(host.Capacity) {
					copies[v], used[host.Key] = append(copies[v], host.Key), used[host.Key]+size
				}
			}
			if len(copies[v]) < layout.Copies {
				t.Fatalf("seed %d, disks %v: no room for a third copy, with %d of 2000 objects stored", seed, sizes, len(copies))
			}
		}
		for _, willing := range []int{layout.Copies, block.Quorum} { // writers prefer three
			for v := range uint16(layout.Volumes / 4) {
				holders := slices.DeleteFunc(layout.Of(view).Volume(v, layout.Copies), func(host roster.Device) bool { return used[host.Key] >= limit[host.Key] })
				if len(holders) >= willing && copies[v] == nil {
					fill(v)
				}
			}
		}
		if len(copies) < 1100 {
			t.Errorf("seed %d, disks %v: writes stopped at %d of 2000 objects", seed, sizes, len(copies))
		}
		lost = fixture.SecretOf("host", slices.Index(sizes, slices.Max(sizes))).Key()
		for v := range uint16(layout.Volumes) {
			if copies[v] != nil {
				fill(v)
			}
		}
	}
}

// Three homes are joined by others of any size. Members then write until no volume has two willing holders.
func TestHomesThatJoinTakeNoRoomForWritesAway(t *testing.T) {
	stored := func(gigabytes []int64) (objects int) {
		const size = 300e9 / 2000
		var hosts []roster.Device
		for i, offer := range gigabytes {
			hosts = append(hosts, roster.Device{Key: fixture.SecretOf("host", i).Key(), Home: rostertest.Home(i), Capacity: offer * 1e9, Seniority: max(i-2, 0)})
		}
		view := rostertest.New(hosts...).Current()
		used, limit, written := map[identity.Key]float64{}, map[identity.Key]float64{}, map[uint16]bool{}
		for _, host := range view.Hosts() {
			limit[host.Key] = LimitsOf(view, host, nil).Writes
		}
		for _, willing := range []int{layout.Copies, block.Quorum} { // writers prefer three
			for v := range uint16(layout.Volumes) {
				hosts := layout.Of(view).Volume(v, len(gigabytes))
				if written[v] || len(slices.DeleteFunc(slices.Clone(hosts[:layout.Copies]), func(h roster.Device) bool { return used[h.Key] >= limit[h.Key] })) < willing {
					continue
				}
				hosts = slices.DeleteFunc(hosts, func(h roster.Device) bool { return used[h.Key]+size > float64(h.Capacity) })
				if written[v] = true; len(hosts) < layout.Copies {
					t.Fatalf("disks %v: no room for a third copy of object %d", gigabytes, len(written))
				}
				for _, host := range hosts[:layout.Copies] {
					used[host.Key] += size
				}
			}
		}
		return len(written)
	}
	for _, disks := range [][]int64{{300, 300, 300, 40}, {300, 300, 300, 200}, {300, 300, 300, 300, 40}, {300, 300, 300, 10, 10, 10}, {300, 300, 25, 300, 40}} {
		for n := layout.Copies; n < len(disks); n++ {
			if before, after := stored(disks[:n]), stored(disks[:n+1]); after < before*95/100 {
				t.Errorf("disks %v: writes stop at %d objects, and at %d without the last", disks[:n+1], after, before)
			}
		}
	}
}

func TestASmallLaptopStopsNoWritesWhileALargeOneIsGone(t *testing.T) {
	for name, small := range map[string]roster.Device{
		"a tiny fourth home":        {Home: rostertest.Home(3), Capacity: 1e9},
		"a small home that joined":  {Home: rostertest.Home(3), Capacity: 40e9, Seniority: 1},
		"in the home that lost one": {Home: rostertest.Home(0), Capacity: 1e9},
	} {
		hosts := slices.Clone(smallCooperative(rostertest.New(), 300, 300, 300).Hosts())
		small.Key = fixture.SecretOf("small").Key()
		view := rostertest.New(append(hosts, small)...).Current()
		self, _ := view.Device(fixture.SecretOf("host", 1).Key())
		gone := map[identity.Key]bool{fixture.SecretOf("host", 0).Key(): true}
		if before, after := LimitsOf(view, self, nil).Writes, LimitsOf(view, self, gone).Writes; after < before {
			t.Errorf("%s: writes stop at %.0f bytes, and before at %.0f", name, after, before)
		}
	}
}

func TestSeveralSmallHomesStopNoWritesWhileALargeOneIsGone(t *testing.T) {
	hosts := slices.Clone(smallCooperative(rostertest.New(), 300, 300, 300).Hosts())
	for n := range 4 {
		hosts = append(hosts, roster.Device{Key: fixture.SecretOf("small", n).Key(), Home: rostertest.Home(3 + n), Capacity: 40e9, Seniority: 1})
		view := rostertest.New(hosts...).Current()
		self, _ := view.Device(fixture.SecretOf("host", 1).Key())
		gone := map[identity.Key]bool{fixture.SecretOf("host", 0).Key(): true}
		if before, after := LimitsOf(view, self, nil).Writes, LimitsOf(view, self, gone).Writes; after < before/2 {
			t.Errorf("with %d small homes, writes stop at %.0f bytes, and before at %.0f", n+1, after, before)
		}
	}
}
