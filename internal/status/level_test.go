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
