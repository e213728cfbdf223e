package status

import (
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

func TestNothingToRepairNeedsEveryCopyAccountedFor(t *testing.T) {
	hosts := manyHosts(9)
	for i := range hosts {
		hosts[i].Home, hosts[i].Capacity = rostertest.Home(i), 1<<30
	}
	source, gone := rostertest.New(hosts...), hosts[0].Key
	source.Remove(gone)
	view := source.Current()
	holders := placement.Holders(view, 0, nil)
	inPart := func(w *Work) { w.AskedInPart = Tags([]identity.Key{gone}) }
	for name, c := range map[string]struct {
		work     func(*Work)
		sleepers int // among the holders of the removed laptop's volume
		off      bool
		fault    string // of the removed laptop's disk
		unseen   string
		level    Level
		text     string
	}{
		"all is copied":               {level: Good, text: "Nothing to repair"},
		"a holder sleeps after":       {sleepers: 2, level: Good, text: "Nothing to repair"},
		"a copy waits":                {work: func(w *Work) { w.Short = 1 }, sleepers: 1, level: Notice, text: "This may wait for"},
		"no census yet":               {work: func(w *Work) { w.Checking = true }, level: Notice, text: "still checking"},
		"an older roster":             {work: func(w *Work) { w.Placement[0]++ }, level: Notice, text: "still checking"},
		"it has not been asked":       {work: func(w *Work) { w.Unasked = Tags([]identity.Key{gone}) }, level: Notice, text: "Leave removed laptops running"},
		"it was switched off":         {work: func(w *Work) { w.Unasked = Tags([]identity.Key{gone}) }, off: true, level: Good, text: "Nothing to repair"},
		"it naps with last copies":    {work: func(w *Work) { w.OnRemoved = 1 }, off: true, level: Trouble, text: "only on removed laptops"},
		"and others are copied":       {work: func(w *Work) { w.OnRemoved, w.RepairBlocks = 1, 1 }, off: true, level: Notice, text: "only on removed laptops"},
		"its disk does not work":      {fault: "unplugged", level: Notice, text: "the disk of a removed laptop does not work (unplugged)"},
		"it misses a disk":            {unseen: "gone", work: inPart, level: Notice, text: "Otherwise switch that laptop off"},
		"it has found the disk":       {work: inPart, level: Notice, text: "still checking"},
		"it was switched off without": {work: inPart, off: true, level: Good, text: "Nothing to repair"},
		"that disk had last copies":   {unseen: "gone", work: func(w *Work) { w.OnRemoved = 1 }, level: Trouble, text: "If that disk is gone for good"},
		"all new holders sleep":       {sleepers: 3, level: Notice, text: "Unknown"},
	} {
		t.Run(name, func(t *testing.T) {
			heard, removed := map[identity.Key]reply{}, map[identity.Key]reply{gone: {vitals: vitals{Work: Work{Volumes: []block.Volume{0}, DiskFault: c.fault, Unseen: c.unseen}}}}
			for _, host := range view.Hosts() {
				w := Work{Placement: view.Placement()}
				if c.work != nil {
					c.work(&w)
				}
				heard[host.Key] = reply{vitals: vitals{Work: w}}
			}
			for _, host := range holders[:c.sleepers] {
				delete(heard, host.Key)
			}
			if c.off {
				clear(removed)
			}
			var homes []Home
			for _, host := range view.Hosts() {
				_, awake := heard[host.Key]
				homes = append(homes, Home{Laptops: []Laptop{{Key: host.Key, Name: "laptop", Awake: awake}}})
			}
			r := sumRepair(heard)
			r.noteShort(view, homes, heard, removed)
			says(t, r.Answer, c.level, c.text)
		})
	}
}

func TestAnObjectThatIsShortOfACopyIsNotNothingToRepair(t *testing.T) {
	r := sumRepair(map[identity.Key]reply{{1}: {}})
	r.noteData(&Data{Checked: 12, Safe: 4, Short: 8})
	says(t, r.Answer, Notice, "8 objects of yours")
}

func TestADamagedBlockIsNotNothingToRepairAndHidesNoTrouble(t *testing.T) {
	heard := map[identity.Key]reply{{1}: {vitals: vitals{Work: Work{Damaged: 1}}}}
	r := sumRepair(heard)
	if r.note(nil); r.Level != Notice || strings.Contains(r.Text, "Nothing to repair") {
		t.Errorf("got %v", r.Answer)
	}
	r = sumRepair(heard)
	r.OnRemoved = true
	r.noteShort(rostertest.New().Current(), nil, heard, nil)
	r.note(nil)
	says(t, r.Answer, Trouble, "only on removed laptops")
}

func TestTheDoctorReportsRepairThatNeedsAPerson(t *testing.T) {
	trouble := Answer{Trouble, "Some blocks are only on removed laptops."}
	if findings := Diagnose(t.TempDir(), Report{Repair: Repair{Answer: trouble}}); !slices.Contains(findings, Diagnosis{"Repair", trouble}) {
		t.Errorf("got %v", findings)
	}
}
