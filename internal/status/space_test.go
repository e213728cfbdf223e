package status

import (
	"fmt"
	"testing"

	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

func TestSpaceSaysWhyWritesStop(t *testing.T) {
	for name, c := range map[string]struct {
		offers []int64 // in MB; the fourth home joined later
		used   int64
		full   int // how many of the first homes are
		leave  int // and how many are retiring
		asleep int // of the last
		level  Level
		text   string
	}{
		"equal homes":          {offers: []int64{300, 300, 300, 300}, used: 100},
		"one of four is full":  {offers: []int64{300, 300, 300, 300}, used: 180, full: 1},
		"two are":              {offers: []int64{300, 300, 300, 300}, used: 180, full: 2, level: Trouble, text: "Only two homes take new blocks"},
		"and the others sleep": {offers: []int64{300, 300, 300, 300, 300}, used: 180, full: 2, asleep: 3, level: Trouble, text: "uploads are being refused"},
		"all are full":         {offers: []int64{300, 300, 300, 300}, used: 190, full: 4, level: Trouble, text: "kept for repair"},
		"one retires":          {offers: []int64{300, 300, 300, 300}, leave: 1},
		"two retire at once":   {offers: []int64{300, 300, 300, 300}, leave: 2, level: Trouble, text: "--no-retire` on one of: laptop, laptop."},
		"two homes are left":   {offers: []int64{300, 300}, level: Trouble, text: "Fewer than three homes"},
		"a tiny third":         {offers: []int64{300, 300, 25}, level: Notice, text: "m2's home offers only 25 MB"},
		"it has filled":        {offers: []int64{300, 300, 25}, used: 21, full: 3, level: Trouble, text: "refused. m2's home offers only 25 MB"},
		"a small fourth":       {offers: []int64{300, 300, 300, 40}, used: 10},
		"a tiny fourth":        {offers: []int64{300, 300, 300, 20}, used: 19, level: Notice, text: "its copies. m3's home offers only 20 MB"},
		"it is outgrown":       {offers: []int64{300, 300, 300, 40}, used: 35, level: Notice, text: "no room to replace all its copies. m3's home offers only 40 MB"},
	} {
		t.Run(name, func(t *testing.T) {
			hosts, heard := manyHosts(len(c.offers)), map[identity.Key]reply{}
			var homes []Home
			for i := range hosts {
				hosts[i].Home, hosts[i].Capacity, hosts[i].Seniority = rostertest.Home(i), c.offers[i]*1e6, i/3
				hosts[i].Retiring = i < c.leave
				heard[hosts[i].Key] = reply{vitals: vitals{Work: Work{Full: i < c.full}}}
				homes = append(homes, Home{Name: fmt.Sprint("m", i), Laptops: []Laptop{{Key: hosts[i].Key, Name: "laptop", Awake: i < len(hosts)-c.asleep, Disk: Disk{Used: c.used * 1e6}}}})
			}
			switch a := judgeSpace(rostertest.New(hosts...).Current(), homes, heard); {
			case (a == nil) != (c.text == ""):
				t.Errorf("got %v, want %q", a, c.text)
			case a != nil:
				says(t, *a, c.level, c.text)
			}
		})
	}
}

func TestCollectionThatHasStoppedIsNamed(t *testing.T) {
	homes := []Home{{Laptops: []Laptop{{Key: identity.Key{1}, Name: "attic"}}}}
	if a := noteUncollected(nil, homes, nil); a != nil {
		t.Errorf("got %v", a)
	}
	says(t, *noteUncollected(nil, homes, map[identity.Key]reply{{1}: {vitals: vitals{Work: Work{Uncollected: true}}}}), Trouble, "erased from: attic.")
}

func TestAMemberWhoTakesTheRoomForRepairIsNamed(t *testing.T) {
	homes := []Home{{Laptops: []Laptop{{Key: identity.Key{1}, Name: "attic"}, {Key: identity.Key{2}, Name: "shed"}}}}
	nameOf := func(key identity.Key) string { return map[identity.Key]string{{7}: "mal"}[key] }
	heard := map[identity.Key]reply{{1}: {}, {2}: {}}
	if a := noteTakers(nil, homes, heard, nameOf); a != nil {
		t.Errorf("got %v", a)
	}
	heard[identity.Key{2}] = reply{vitals: vitals{Work: Work{ReserveTaker: identity.Key{7}}}}
	says(t, *noteTakers(nil, homes, heard, nameOf), Notice, "blocks of mal have taken room that they keep for repair: shed.")
	says(t, *noteTakers(&Answer{Trouble, "Full."}, homes, heard, nameOf), Trouble, "Full. These laptops")
}
