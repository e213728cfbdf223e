package status

import (
	"strings"
	"testing"

	"keyroute.example/keyroute/mesh/identity"
)

func TestRepairSaysWhatTheIndexWaitsFor(t *testing.T) {
	dead := Laptop{Key: identity.Key{1}, Name: "attic"}
	for want, work := range map[string]Work{
		"wait for: attic":           {Awaited: Tags([]identity.Key{dead.Key})},
		"run `keyroute rescue`":     {Hopeless: 1},
		"7 partitions off removed ": {Stranded: 7},
	} {
		heard := map[identity.Key]reply{{2}: {vitals: vitals{Work: work}}}
		r := sumRepair(heard)
		if r.noteHalts([]Home{{Laptops: []Laptop{dead}}}, heard); r.Level == Good || !strings.Contains(r.Text, want) {
			t.Errorf("%+v", r.Answer)
		}
	}
}
