package status

import (
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/level"
)

func TestALaptopThatHasNotRunIsNotCalledTooOld(t *testing.T) {
	for unannounced, want := range map[bool]Answer{true: {Notice, "have not said"}, false: {Trouble, "too old"}} {
		attic := Laptop{Name: "attic", Supports: level.First, Unannounced: unannounced}
		got := Report{Level: level.Releases, Homes: []Home{{Laptops: []Laptop{attic}}}}.levels()
		if got.Level != want.Level || !strings.Contains(got.Text, want.Text) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestALevelThatASettlementHasNamedIsCalledFinal(t *testing.T) {
	homes := []Home{{Laptops: []Laptop{{Name: "attic", Supports: level.Releases}}}}
	got := Report{Level: level.Releases, ComingLevel: level.Checks, Homes: homes}.levels()
	if got.Level != Notice || !strings.Contains(got.Text, "take no laptop back") || !strings.Contains(got.Text, "attic") {
		t.Error(got)
	}
}
