package placement

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

// holdings is the holders of the sampled volumes.
type holdings [][]identity.Key

func holdingsOf(view roster.View, gone Gone) (h holdings) {
	for v := range uint16(2 * sampledVolumes) {
		h = append(h, keysOf(Holders(view, v, gone)))
	}
	return h
}

// copiesFor counts the copies that are made on the way from one state to another.
func (h holdings) copiesFor(next holdings) (n int) {
	for v := range h {
		for _, key := range next[v] {
			if !slices.Contains(h[v], key) {
				n++
			}
		}
	}
	return n
}

func (h holdings) of(laptop identity.Key) (n int) {
	for _, holders := range h {
		if slices.Contains(holders, laptop) {
			n++
		}
	}
	return n
}

// settledTown has two laptops in each home, of which so many are steady.
func settledTown(homes, awake int) *rostertest.Source {
	source, keys := town(homes, awake)
	for _, key := range keys {
		source.SetSteady(key, true)
	}
	source.Settle()
	return source
}

func addLaptop(source *rostertest.Source, name string, home roster.HomeID) identity.Key {
	key := identity.Key(sha256.Sum256([]byte(name)))
	laptop := roster.Device{Key: key, Member: key, Home: home, Capacity: 1 << 30}
	source.Set(append(slices.Clone(source.Current().Hosts()), laptop)...)
	return key
}

func TestAReplacementMovesOnlyWhatItsLaptopHeld(t *testing.T) {
	for _, c := range [][2]int{{3, 0}, {4, 0}, {8, 5}, {40, 0}, {40, 20}, {40, 27}} {
		for _, which := range []int{0, 2*c[0] - 1} { // a steady one, if there is any, and a sleeper
			source := settledTown(c[0], c[1])
			lost := source.Current().Hosts()[which]
			before, judged := holdingsOf(source.Current(), nil), holdingsOf(source.Current(), Gone{lost.Key: true})
			source.Remove(lost.Key)
			source.Settle()
			revoked := holdingsOf(source.Current(), nil)
			heir := addLaptop(source, "heir", lost.Home)
			replaced := holdingsOf(source.Current(), nil)
			source.Settle()
			source.SetSteady(heir, lost.Steady)
			source.Settle()
			later, held := holdingsOf(source.Current(), nil), before.of(lost.Key)
			got := [5]int{
				before.copiesFor(judged), judged.copiesFor(revoked), revoked.copiesFor(replaced), replaced.copiesFor(later),
				before.copiesFor(replaced),
			}
			if want := [5]int{held, 0, held, 0, held}; got != want {
				t.Errorf("%v: the verdict, the revocation, the heir, its habit, and all in one step make %v copies, want %v", c, got, want)
			}
			for v := range uint16(200) {
				if slices.Contains(before[v], lost.Key) && among(Former(source.Current(), v), []identity.Key{lost.Key}) == 0 {
					t.Fatalf("%v: a reader of volume %d would not ask the laptop that was replaced", c, v)
				}
			}
		}
	}
}

func TestAnHeirThatSleepsIsSteadyUntilItsSecondSettlement(t *testing.T) {
	source := settledTown(10, 6)
	lost := source.Current().Hosts()[0]
	source.Remove(lost.Key)
	heir := addLaptop(source, "heir", lost.Home)
	for settlements, want := range []bool{true, true, false, false} {
		if place, _ := source.Current().Places().HeldBy(heir); place.Name != lost.Key || place.Steady != want {
			t.Fatalf("after %d settlements its place is %+v", settlements, place)
		}
		source.Settle()
	}
}

func TestALaptopThatJoinsOrGrowsMovesNoOther(t *testing.T) {
	source := settledTown(30, 0)
	before, neighbour := holdingsOf(source.Current(), nil), source.Current().Hosts()[0]
	joiner := addLaptop(source, "joiner", neighbour.Home)
	joined := holdingsOf(source.Current(), nil)
	if made, held := before.copiesFor(joined), joined.of(joiner); made != held || held < 110 || held > 180 {
		t.Errorf("%d copies were made for a laptop that holds %d, and whose share is 147", made, held)
	}
	hosts := slices.Clone(source.Current().Hosts())
	hosts[slices.Index(hosts, neighbour)].Weight *= 2
	source.Set(hosts...)
	grown := holdingsOf(source.Current(), nil)
	if made, gained := joined.copiesFor(grown), grown.of(neighbour.Key)-joined.of(neighbour.Key); made != gained || gained < 100 || gained > 170 {
		t.Errorf("%d copies were made for a laptop that gained %d by doubling", made, gained)
	}
}

func TestAChangeOfHabitMovesOnlyVolumesNearItsLaptop(t *testing.T) {
	source := settledTown(150, 75)
	before := source.Current()
	turned := before.Hosts()[100].Key
	source.SetSteady(turned, true)
	for v := range uint16(sampledVolumes) {
		order := keysOf(Succession(before, v, nil))
		if !slices.Contains(order, turned) && !slices.Equal(order, keysOf(Succession(source.Current(), v, nil))) {
			t.Fatalf("volume %d has moved", v)
		}
	}
}

func TestTheUpgradeToPlacesMovesUnderATenth(t *testing.T) {
	for _, awake := range []int{0, 4, 10, 16, 20, 22, 27, 40, 80} {
		source, keys := town(40, awake)
		source.SetLevel(level.Checks)
		for _, key := range keys {
			source.SetSteady(key, true)
		}
		old := source.Current()
		source.SetLevel(level.Fourth)
		source.Settle()
		before, after := holdingsOf(old, nil), holdingsOf(source.Current(), nil)
		share := float64(before.copiesFor(after)) / float64(Copies*len(before))
		t.Logf("%d of 80 steady: %.1f%% moves", awake, 100*share)
		if !source.Current().Places().Fixed || share >= 0.1 || awake >= 27 && share > 0 {
			t.Errorf("with %d of 80 steady, %.1f%% of the copies move", awake, 100*share)
		}
		for v := range uint16(300) {
			if among(Holders(source.Current(), v, nil), before[v]) < Copies-1 {
				t.Fatalf("with %d steady, volume %d changes two holders", awake, v)
			}
		}
	}
}

func TestVacantPlacesLeaveThreeHoldersHoweverManyThereAre(t *testing.T) {
	source := settledTown(60, 30)
	var lost []identity.Key
	for _, laptop := range laptops(57) {
		lost = append(lost, laptop.Key)
	}
	source.Remove(lost...)
	for v := range uint16(200) {
		if holders := Holders(source.Current(), v, nil); len(holders) != Copies || len(layout.Of(source.Current()).Volume(v, 5)) != Copies {
			t.Fatalf("volume %d has %d holders", v, len(holders))
		}
	}
}

// Nodes that differed here would hand blocks to each other, and could each drop its own.
func TestPlacesArePartOfTheFormat(t *testing.T) {
	sum := sha256.New()
	for _, awake := range []int{0, 12, 35} {
		source := settledTown(30, awake)
		hosts := slices.Clone(source.Current().Hosts())
		hosts[1].Weight, hosts[2].Weight = 3<<29, 1<<28
		source.Set(hosts[:59]...)
		source.Remove(hosts[0].Key, hosts[40].Key)
		addLaptop(source, "heir", hosts[0].Home)
		addLaptop(source, "joiner", hosts[3].Home)
		for v := range uint16(1000) {
			for _, host := range Succession(source.Current(), v, nil) {
				sum.Write(host.Key[:])
			}
		}
	}
	if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "f761ae25c5409b90" {
		t.Errorf("the successions hash to %s", got)
	}
}
