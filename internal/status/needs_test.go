package status

import (
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

func TestAKeeperIsToldOfALaptopButNotOfItsSleep(t *testing.T) {
	now := time.Now()
	for name, c := range map[string]struct {
		laptop Laptop
		work   Work
		cutOff bool
		want   Kind
	}{
		"well":                  {laptop: Laptop{Awake: true}},
		"a long night":          {laptop: Laptop{LastSeen: now.Add(-16 * time.Hour)}},
		"silent for who knows":  {},
		"a day and a night":     {laptop: Laptop{LastSeen: now.Add(-25 * time.Hour)}, want: MissingLaptop},
		"the keeper is offline": {laptop: Laptop{LastSeen: now.Add(-25 * time.Hour)}, cutOff: true},
		"given up":              {laptop: Laptop{Gone: true}, want: MissingLaptop},
		"an announced holiday":  {laptop: Laptop{Gone: true, AwayUntil: now.Add(day)}},
		"resigned":              {laptop: Laptop{Gone: true, Disk: Disk{Fault: "x"}}, want: FailingDisk},
		"sick":                  {laptop: Laptop{Awake: true, Disk: Disk{Fault: "x"}}, want: FailingDisk},
		"unplugged disk":        {laptop: Laptop{Awake: true, Disk: Disk{Unseen: "x"}}, want: FailingDisk},
		"worn":                  {laptop: Laptop{Awake: true}, work: Work{Worn: true}, want: FailingDisk},
		"overslept":             {laptop: Laptop{Awake: true}, work: Work{Overslept: true}, want: SleptLaptop},
		"old":                   {laptop: Laptop{Protocol: 1, Gone: true}, want: WaitingLaptop},
	} {
		k := keeper{needs: new(Needs), now: now, missingAfter: day, cutOff: c.cutOff}
		c.laptop.Name = "%s$(attic)"
		if c.laptop.Awake {
			k.judgeAwake(c.laptop, c.work)
		} else {
			k.judgeSilent(c.laptop)
		}
		var got Need
		if len(k.needs.List) > 0 {
			got = k.needs.List[0]
			if !strings.Contains(got.Title, c.laptop.Name) || strings.Contains(got.Text, "attic") {
				t.Errorf("%s: the name belongs in the title, and in no command: %+v", name, got)
			}
		}
		if got.Kind != c.want || k.inDoubt != (c.want == "" && !c.laptop.Awake && c.laptop.AwayUntil.IsZero()) {
			t.Errorf("%s: %+v, in doubt: %v", name, got, k.inDoubt)
		}
	}
}

func TestTheStoreIsMeasuredAsWellByNightAsByDay(t *testing.T) {
	var hosts []roster.Device
	for i := range 600 {
		home := roster.HomeID{1, byte(i % 200)}
		hosts = append(hosts, roster.Device{Key: identity.Key{byte(i), byte(i >> 8)}, Home: home, Capacity: 300e9, Weight: 300e9})
	}
	measure := func(awake int, work Work) Store {
		heard := map[identity.Key]reply{}
		for _, host := range hosts[:awake] {
			heard[host.Key] = reply{vitals: vitals{Work: work}}
		}
		return measureStore(hosts, heard)
	}
	for _, awake := range []int{600, 12} {
		says(t, measure(awake, Work{Used: 150e9}).outlook(), Good, "use 30 TB of the 51 TB")
		says(t, measure(awake, Work{Used: 150e9, Growth: new(int64(500e6))}).outlook(), Good, "100 GB more a day, the disks will be full in about 7 months")
		says(t, measure(awake, Work{Used: 150e9, Growth: new(int64(5e9))}).outlook(), Notice, "full in about 20 days")
	}
	says(t, measure(600, Work{Used: 150e9, Growth: new(int64(-1e9))}).outlook(), Good, "has not grown")
	says(t, measure(600, Work{Used: 150e9, RealDisk: 160e9}).outlook(), Trouble, "refused")
	says(t, measure(0, Work{}).outlook(), Notice, "None has said")
	if liars := measure(600, Work{Used: 1 << 62, Growth: new(int64(1 << 62)), RealDisk: 1 << 62}); liars.Used > 61e12 || liars.Used < 0 {
		t.Errorf("%+v", liars)
	}
	if empty := measureStore(nil, nil); empty.Known || empty.Room != 0 {
		t.Errorf("%+v", empty)
	}
}

func TestGrowthFollowsTheLastFourWeeks(t *testing.T) {
	var f Fillings
	now := Filling{Time: time.Now()}
	for hour := range 24 * 90 {
		now.Time = now.Time.Add(time.Hour)
		now.Bytes += int64(1 + hour/(24*50))
		f = f.With(now)
		if known := f.Growth(now) != nil; known != (hour >= 24) {
			t.Fatalf("in hour %d: %v", hour, f)
		}
	}
	if got := *f.Growth(now); got < 47 || got > 48 || len(f) > 29 {
		t.Errorf("%d bytes a day, from %d fillings", got, len(f))
	}
	now.Time = now.Time.AddDate(-1, 0, 0)
	if f.With(now).Growth(now) != nil {
		t.Error("a clock that went back gave a pace")
	}
}

func TestTheVerdictAccountsForSharedAndEmptyObjects(t *testing.T) {
	var c census
	c.count(object.Bucket{Shared: true}, []object.Summary{{Size: 47e6, Others: true}}, 1)
	c.count(object.Bucket{}, []object.Summary{{}}, 1)
	c.Checked, c.Safe = 1, 1
	says(t, c.verdict(nil), Good, "with 1 (47 MB) in those that others share with you")
	says(t, c.verdict(nil), Good, "Empty objects have no contents")
}
