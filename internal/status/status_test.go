package status

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/portmap"
)

func says(t *testing.T, got Answer, level Level, text string) {
	t.Helper()
	if got.Level != level || !strings.Contains(got.Text, text) {
		t.Errorf("got %+v, want %s with %q", got, level, text)
	}
}

func TestAnObjectIsAsSafeAsItsWorstBlock(t *testing.T) {
	var hosts []roster.Device
	for i := range byte(5) {
		hosts = append(hosts, roster.Device{Key: identity.Key{i + 1}, Home: roster.HomeID{i + 1}, Capacity: 1, Weight: 1})
	}
	ranks := layout.New(hosts)
	// One letter for each host in the ranking: it has the block, has a spare copy, lacks it, or is silent.
	block := func(answers string) *copies {
		b := new(copies)
		for i, host := range ranks.Volume(0, len(answers)) {
			if answers[i] != '?' {
				b.answered = append(b.answered, host.Key)
			}
			if b.spare = b.spare || answers[i] == 's'; answers[i] == 'y' {
				b.homes = append(b.homes, host.Home)
			}
		}
		return b
	}
	for answers, want := range map[string]struct {
		level Level
		text  string
	}{
		"yyy":  {Good, "Yes."},
		"nyyy": {Good, "Yes."},
		"y??":  {Notice, "asleep or unreachable. The least protected is confirmed in 1 home."},
		"yyn":  {Notice, "short of a copy. The least protected is confirmed in 2 homes."},
		"yn?":  {Notice, "short of a copy"},
		"nn?":  {Notice, "unreadable until a holder wakes"},
		"???s": {Notice, "readable, with other holders asleep"},
		"nnn":  {Trouble, "No."},
	} {
		c := &census{view: rostertest.New(hosts...).Current()}
		c.tally([]*copies{block("yyy"), block(answers), block("yyy")})
		says(t, c.verdict(nil), want.level, want.text)
	}
	says(t, new(Data).verdict(errors.New("no quorum")), Trouble, "Unknown")
}

func TestRepairEndsWithItsSlowestHost(t *testing.T) {
	heard := map[identity.Key]reply{
		{1}: {vitals: vitals{Work: Work{RepairBlocks: 18000, RepairBytes: 18e9, RepairRate: 500e3}}},
		{2}: {vitals: vitals{Work: Work{RepairBlocks: 1000, RepairBytes: 1e9, RepairRate: 1e6}}},
	}
	says(t, sumRepair(heard).Answer, Notice, "19,000 blocks (19 GB) to copy at 1.5 MB/s: about 10 hours left.")
	heard[identity.Key{3}] = reply{vitals: vitals{Work: Work{RepairBlocks: 1, RepairBytes: 1}}}
	says(t, sumRepair(heard).Answer, Notice, "leaves out 1 laptop")
	says(t, sumRepair(nil).Answer, Notice, "Unknown")
}

func TestDoctor(t *testing.T) {
	withClocks := func(aheads ...time.Duration) Report {
		var home Home
		for i, ahead := range aheads {
			home.Laptops = append(home.Laptops, Laptop{Key: identity.Key{byte(i + 1)}, Awake: true, Clock: ahead})
		}
		return Report{Homes: []Home{home}}
	}
	says(t, clock(withClocks(0, time.Second, 1000*time.Hour)), Good, "agrees")
	says(t, clock(withClocks(0, 5*time.Minute, 5*time.Minute)), Notice, "5 minutes behind")
	says(t, disk(100e6, nil), Trouble, "100 MB")
	says(t, disk(50e9, &Disk{Used: 200e9, Offered: 300e9}), Notice, "offer less")
	says(t, disk(150e9, &Disk{Used: 60e6, Offered: 20e6}), Trouble, "more than the 20 MB")
	says(t, disk(150e9, &Disk{Used: 60e6}), Notice, "still holds 60 MB. Leave it running")
	says(t, disk(150e9, &Disk{Used: 200e9, Offered: 300e9}), Good, "150 GB is free")
	self := Self{Mesh: mesh.Stats{NAT: "symmetric", Local: netip.MustParseAddrPort("0.0.0.0:7475")}}
	says(t, nat(self), Notice, "forward UDP port 7475")
	says(t, reachability(Report{Self: self}), Trouble, "No other node answers")
	says(t, mapping(self), Good, "has not been asked")
	self.Mesh.Mapping, self.Mesh.Public = &portmap.Mapping{}, netip.MustParseAddrPort("192.0.2.7:50000")
	says(t, mapping(self), Notice, "Turning on UPnP")
	self.Mesh.Mapping = &portmap.Mapping{Protocol: "PCP", Outside: netip.MustParseAddrPort("100.64.0.9:7475")}
	says(t, mapping(self), Notice, "a second NAT")
	self.Mesh.Mapping.Outside = netip.MustParseAddrPort("192.0.2.7:7475")
	says(t, mapping(self), Notice, "peers do not get in")
	self.Mesh.NAT, self.Mesh.Public = "open", self.Mesh.Mapping.Outside
	says(t, mapping(self), Good, "forwards 192.0.2.7:7475 to this device, by PCP")
}

func TestFind(t *testing.T) {
	a, b, stranger := identity.Generate().Key(), identity.Generate().Key(), identity.Generate().Key()
	names := map[identity.Key]string{a: "Attic", b: a.Address().String(), {1}: "twin", {2}: "twin"}
	resolve := func(context.Context, netip.Addr) (identity.Key, error) { return stranger, nil }
	for target, want := range map[string]identity.Key{
		" attic\n": a, a.Address().String(): a, b.String(): b, "[" + stranger.Address().String() + "]": stranger, "twin": {}, "nobody": {},
	} {
		if got, err := Find(t.Context(), target, names, resolve); got != want || (err != nil) != want.IsZero() {
			t.Errorf("%q: got %v, %v; want %v", target, got, err, want)
		}
	}
}

func TestNamesCannotDriveATerminal(t *testing.T) {
	var out strings.Builder
	if err := Table(&out, []string{"Zoë\x1b[2J\n\t\u202e", "x"}); err != nil || out.String() != "Zoë�[2J���  x\n" {
		t.Errorf("got %q, %v", out.String(), err)
	}
}

func TestOneHostsWordCondemnsNobody(t *testing.T) {
	var hosts []roster.Device
	for i, home := range []byte{1, 1, 2, 3} {
		hosts = append(hosts, roster.Device{Key: identity.Key{byte(i + 1)}, Home: roster.HomeID{home}})
	}
	accused := identity.Key{9}
	for accusers, want := range map[int]bool{1: false, 2: false, 3: true} {
		heard := map[identity.Key]reply{}
		for i, host := range hosts {
			heard[host.Key] = reply{}
			if tags := Tags([]identity.Key{accused, accused, accused}); i < accusers {
				heard[host.Key] = reply{vitals: vitals{Work: Work{Gone: tags, Liars: tags}}}
			}
		}
		laptop := Laptop{Key: accused, Name: "attic"}
		judge([]*Laptop{&laptop}, rostertest.New(hosts...).Current(), heard)
		repair := sumRepair(heard)
		repair.note([]Home{{Laptops: []Laptop{laptop}}})
		if laptop.Gone != want || laptop.Doubted != want || strings.Contains(repair.Text, "lost: attic") != want {
			t.Errorf("on the word of %d hosts: %+v, %q", accusers, laptop, repair.Text)
		}
	}
}

func TestRepairIsNotGreenAboutLaptopsThatDidNotAnswer(t *testing.T) {
	homes := make([]Home, 600)
	heard := map[identity.Key]reply{}
	for i := range homes {
		if homes[i].Laptops = []Laptop{{Awake: i < 4}}; i < 4 {
			heard[identity.Key{byte(i)}] = reply{}
		}
	}
	repair := sumRepair(heard)
	repair.qualify(countAwake(Self{Admitted: true, Mesh: mesh.Stats{Routed: true}}, homes, 0))
	says(t, repair.Answer, Notice, "Unknown: only 4 of 600")
}

func TestOneHostCannotDateASleeper(t *testing.T) {
	if got, _ := middle([]map[uint32]int64{{7: 1 << 62}, nil, {7: 600}, {7: -5}}, 7); got != 10*time.Minute {
		t.Errorf("got %v", got)
	}
}

func TestAVerdictSaysWhatWasNotChecked(t *testing.T) {
	for blocks, want := range map[int]string{
		sampleBlocks:     " The copies were found but not read",
		sampleBlocks + 1: " That is a sample",
	} {
		c := &census{Data: Data{Checked: 1, Safe: 1}, blocks: sampleBlocks}
		c.choose(make([]object.Location, blocks))
		if !strings.HasPrefix(c.unchecked(), want) {
			t.Errorf("of an object of %d blocks it says %q", blocks, c.unchecked())
		}
	}
}
