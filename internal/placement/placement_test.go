package placement

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
)

// laptops makes two for each home.
func laptops(homes int) (devices []roster.Device) {
	for i := range 2 * homes {
		key := sha256.Sum256(fmt.Append(nil, i))
		devices = append(devices, roster.Device{Key: key, Member: key, Home: rostertest.Home(i / 2), Capacity: 1 << 30})
	}
	return devices
}

func TestPlanGivesEachHomeOneRole(t *testing.T) {
	for homes, want := range map[int][3]int{2: {2, 0, 0}, 3: {3, 0, 0}, 5: {3, 2, 0}, 10: {3, 5, 2}, 40: {3, 5, 16}} {
		view := rostertest.New(laptops(homes)...).Current()
		for v := range uint16(50) {
			var got [3]int
			seen := map[roster.HomeID]bool{}
			plan := Plan(view, v, nil)
			for _, slot := range plan {
				got[slot.Role]++
				seen[slot.Host.Home] = true
			}
			if got != want || len(seen) != len(plan) || !slices.IsSortedFunc(plan, func(a, b Slot) int { return int(a.Role) - int(b.Role) }) {
				t.Fatalf("%d homes, volume %d: roles %v in %d homes, want %v", homes, v, got, len(seen), want)
			}
		}
	}
}

func TestFirstSpareHostReplacesOneThatIsGone(t *testing.T) {
	view := rostertest.New(laptops(30)...).Current()
	for v := range uint16(50) {
		before := Plan(view, v, nil)
		got := Holders(view, v, Gone{before[1].Host.Key: true})
		if want := []roster.Device{before[0].Host, before[2].Host, before[3].Host}; !slices.Equal(got, want) {
			t.Fatalf("volume %d: holders %v, want %v", v, got, want)
		}
	}
}
