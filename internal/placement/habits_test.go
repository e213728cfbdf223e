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

const sampledVolumes = 1500

// town has two laptops in each home, and returns those of them that stay awake.
func town(homes, awake int) (*rostertest.Source, []identity.Key) {
	source := rostertest.New(laptops(homes)...)
	source.SetQuota(200e9)
	var keys []identity.Key
	for _, host := range source.Current().Hosts()[:awake] {
		keys = append(keys, host.Key)
	}
	return source, keys
}

func steadyTown(homes, awake int) (before, after roster.View, keys []identity.Key) {
	source, keys := town(homes, awake)
	before = source.Current()
	for _, key := range keys {
		source.SetSteady(key, true)
	}
	return before, source.Current(), keys
}

func keysOf(hosts []roster.Device) (keys []identity.Key) {
	for _, host := range hosts {
		keys = append(keys, host.Key)
	}
	return keys
}

func among(hosts []roster.Device, keys []identity.Key) int {
	return len(slices.DeleteFunc(keysOf(hosts), func(key identity.Key) bool { return !slices.Contains(keys, key) }))
}

func TestAThirdOfTheLaptopsHoldOneCopyOfEverything(t *testing.T) {
	for _, homes := range []int{6, 15, 60} {
		_, view, awake := steadyTown(homes, 2*homes/3)
		for v := range uint16(sampledVolumes) {
			if got := among(Holders(view, v, nil), awake); got != 1 {
				t.Fatalf("%d homes: volume %d has %d steady holders", homes, v, got)
			}
		}
	}
}

// Those that claim to be steady may all be lying together.
func TestAClaimGainsNoSecondCopyAndLittleData(t *testing.T) {
	for _, liars := range []int{1, 3, 12, 18, 30, 55} {
		before, after, keys := steadyTown(30, liars)
		had, has := 0, 0
		for v := range uint16(layout.Volumes) {
			was, is := among(Holders(before, v, nil), keys), among(Holders(after, v, nil), keys)
			if is > max(was, 1) {
				t.Fatalf("%d liars: volume %d had %d of them, and has %d", liars, v, was, is)
			}
			had, has = had+was, has+is
		}
		if ratio := float64(has) / float64(had); ratio < 0.93 || ratio > 1.15 {
			t.Errorf("%d liars hold %.2f times what they did", liars, ratio)
		}
	}
}

func TestReadersFindEveryCopyWhileItFollowsHabits(t *testing.T) {
	for _, c := range [][2]int{{2, 1}, {3, 2}, {4, 3}, {5, 8}, {9, 2}, {40, 27}} {
		before, after, _ := steadyTown(c[0], c[1])
		for v := range uint16(300) {
			was, is := keysOf(Succession(before, v, nil)), Succession(after, v, nil)
			if len(is) != len(was) || among(Succession(before, v, nil), keysOf(is)) != len(was) {
				t.Fatalf("%v: volume %d has other laptops in its succession", c, v)
			}
			if n := min(c[0], Reach); !slices.Equal(is[:n], Ranking(after, v, nil, Reach)) {
				t.Fatalf("%v: volume %d has two laptops of a home in its plan", c, v)
			}
			old := keysOf(Holders(before, v, nil))
			if among(Holders(after, v, nil), old) == 0 || among(Former(after, v), old) != len(old) {
				t.Fatalf("%v: volume %d has lost sight of its holders", c, v)
			}
		}
	}
}

func TestNothingMovesForAFewNightsOrIfAllAreSteady(t *testing.T) {
	before, all, _ := steadyTown(15, 30)
	source, awake := town(15, 10)
	for _, key := range awake {
		source.SetHabit(key, roster.UpEveryNight)
	}
	for v := range uint16(300) {
		for _, view := range []roster.View{all, source.Current()} {
			if !slices.Equal(keysOf(Succession(view, v, nil)), keysOf(Succession(before, v, nil))) {
				t.Fatalf("volume %d has moved", v)
			}
		}
	}
}

// Nodes that differed here would hand blocks to each other, and could each drop its own.
func TestPlacementByHabitIsPartOfTheFormat(t *testing.T) {
	sum := sha256.New()
	for _, awake := range []int{8, 20, 35} {
		source, keys := town(30, awake)
		source.SetLevel(level.Checks)
		for _, key := range keys {
			source.SetSteady(key, true)
		}
		for v := range uint16(300) {
			for _, host := range Succession(source.Current(), v, nil) {
				sum.Write(host.Key[:])
			}
		}
	}
	if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "106c162ee4b8436b" {
		t.Errorf("the successions hash to %s", got)
	}
}

func TestABackupGoesToOwnVolumesThatAreAwakeAtNight(t *testing.T) {
	source, awake := town(30, 20)
	for _, key := range awake {
		source.SetHabit(key, roster.UpLastNight)
	}
	for member := range byte(50) {
		volumes := map[uint16]bool{}
		for turn := range 4 {
			v, hosts := Own(source.Current(), identity.Key{member}, 7, turn, func(identity.Key) Standing { return Usable })
			volumes[v] = true
			if among(hosts, awake) != 1 {
				t.Fatalf("volume %d has %d holders that stay awake", v, among(hosts, awake))
			}
		}
		if len(volumes) != ownWidth {
			t.Fatalf("a backup is on %d volumes", len(volumes))
		}
	}
}

func TestDaytime(t *testing.T) {
	_, view, awake := steadyTown(15, 10)
	sleepers := keysOf(view.Hosts()[len(awake):])
	for asleep, want := range map[int]bool{0: true, 9: true, 10: false, 20: false} {
		if got := Daytime(view, func(key identity.Key) bool { return slices.Contains(sleepers[:asleep], key) }); got != want {
			t.Errorf("with %d asleep: %t", asleep, got)
		}
	}
}
