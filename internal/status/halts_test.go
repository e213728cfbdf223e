package status

import (
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

func TestRepairSaysWhatTheIndexWaitsFor(t *testing.T) {
	dead := Laptop{Key: identity.Key{1}, Name: "attic"}
	for want, work := range map[string]Work{
		"wait for: attic":               {Awaited: Tags([]identity.Key{dead.Key})},
		"run `keyroute rescue`":         {Hopeless: 1},
		"full or failing, in: attic":    {Ailing: Tags([]identity.Key{dead.Key})},
		"parked for the night":          {Uncarried: 1},
		"have yet to move off removed ": {Stranded: 7},
	} {
		heard := map[identity.Key]reply{{2}: {vitals: vitals{Work: work}}}
		r := sumRepair(heard)
		if r.noteHalts([]Home{{Laptops: []Laptop{dead}}}, heard); r.Level == Good || !strings.Contains(r.Text, want) || strings.Contains(r.Text, "Nothing to repair") {
			t.Errorf("%+v", r.Answer)
		}
		findings := Diagnose(t.TempDir(), Report{Repair: r})
		if told := slices.ContainsFunc(findings, func(f Diagnosis) bool { return f.Level == Trouble && strings.Contains(f.Text, want) }); told != (work.Stranded == 0) {
			t.Errorf("the doctor finds %+v", findings)
		}
	}
}

func TestRepairIsUnknownWhileBucketsCannotBeRead(t *testing.T) {
	r, d := sumRepair(map[identity.Key]reply{{1}: {}}), &Data{}
	d.Answer = d.verdict(object.ErrUnavailable)
	if r.noteData(d); r.Level == Good || strings.Contains(r.Text, "Nothing to repair") {
		t.Errorf("%+v", r.Answer)
	}
}

func TestRepairAsksForAThirdHomeWhileARemovedLaptopKeepsItsSeats(t *testing.T) {
	heard := map[identity.Key]reply{{1}: {vitals: vitals{Work: Work{Stranded: 1024}}}}
	r, home := sumRepair(heard), Home{Laptops: []Laptop{{Awake: true}}}
	if r.noteShort(rostertest.New().Current(), []Home{home, home}, heard, nil); r.Level != Trouble || !strings.Contains(r.Text, "add one") {
		t.Errorf("%+v", r.Answer)
	}
}

func TestSeatsThatAreCatchingUpAreNotNothingToRepair(t *testing.T) {
	heard := map[identity.Key]reply{{1}: {}, {2}: {vitals: vitals{Work: Work{Reseating: 170}}}}
	r := sumRepair(heard)
	r.noteReseating(heard)
	says(t, r.Answer, Notice, "No copying is under way. Laptops are catching up after a restart or a removal. Stop no other")
}

func TestRepairNamesUpgradedLaptopsThatMayHaveMissedARescue(t *testing.T) {
	laptop := Laptop{Key: identity.Key{1}, Name: "attic", Awake: true}
	heard := map[identity.Key]reply{laptop.Key: {vitals: vitals{Work: Work{Uncompared: true}}}}
	r := sumRepair(heard)
	r.noteHalts([]Home{{Laptops: []Laptop{laptop}}}, heard)
	if r.Level != Trouble || !strings.Contains(r.Text, "from all the others: attic") {
		t.Errorf("%+v", r.Answer)
	}
}
