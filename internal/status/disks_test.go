package status

import (
	"strings"
	"testing"
)

func TestQuotaWarnsFromFourFifths(t *testing.T) {
	for used, want := range map[int64]Level{0: Good, 799: Good, 800: Notice, 999: Notice, 1000: Trouble, 1300: Trouble} {
		if got := (&Data{Used: used, Quota: 1000}).room(); got.Level != want {
			t.Errorf("%d of 1000: %+v", used, got)
		}
	}
}

func TestKeptObjectsWarnFromFourFifthsOfTwoQuotas(t *testing.T) {
	for kept, want := range map[int64]Level{1000: Good, 1499: Good, 1500: Notice, 1899: Notice, 1900: Trouble} {
		got := (&Data{Used: 100, Kept: kept, Quota: 1000}).room()
		if got.Level != want || strings.Contains(got.Text, "history forget") != (want != Good) {
			t.Errorf("with %d kept: %+v", kept, got)
		}
	}
}

func TestASickDiskIsTroubleAtHomeAndNamedElsewhere(t *testing.T) {
	disk := Disk{Fault: "input/output error"}
	if f := DiagnoseDisk(t.TempDir(), &disk); f.Level != Trouble || !strings.Contains(f.Text, disk.Fault) {
		t.Errorf("the doctor says %+v", f)
	}
	for _, f := range Diagnose(t.TempDir(), Report{Self: Self{Disk: &disk}}) {
		if f.Check == "Files" {
			t.Error("the doctor tried to write to a disk that may have stalled")
		}
	}
	r := Repair{Answer: Answer{Good, "Nothing to repair."}}
	if r.noteSick([]Home{{Laptops: []Laptop{{Name: "attic", Disk: disk}, {Name: "cellar"}}}}); r.Level == Good ||
		!strings.HasSuffix(r.Text, ": attic.") || strings.Contains(r.Text, "Nothing") {
		t.Errorf("status says %+v", r.Answer)
	}
}

// A disk that is only full may have the last copy of the index, so nobody must be told to replace it.
func TestAFullDiskIsNotCalledBroken(t *testing.T) {
	disk := Disk{Fault: "no space left on device", NoRoom: true}
	r := Repair{Answer: Answer{Good, "Nothing to repair."}}
	r.noteSick([]Home{{Laptops: []Laptop{{Name: "attic", Disk: disk}}}})
	for _, a := range []Answer{DiagnoseDisk(t.TempDir(), &disk).Answer, r.Answer} {
		if a.Level == Good || !strings.Contains(a.Text, "ree some space") || strings.Contains(a.Text, "does not work") {
			t.Errorf("%+v", a)
		}
	}
}

// A laptop whose disk was replaced looks the same, and must not hold up the answer.
func TestAMissingDiskIsNamed(t *testing.T) {
	missing, r := Disk{Unseen: "delete disks/disk-1"}, Repair{Answer: Answer{Good, "Nothing to repair."}}
	says(t, DiagnoseDisk(t.TempDir(), &missing).Answer, Trouble, missing.Unseen)
	r.noteSick([]Home{{Laptops: []Laptop{{Name: "attic", Awake: true, Disk: missing}}}})
	says(t, r.Answer, Good, "run `keyroute doctor` there: attic.")
}
