package ledger

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/roster/statement"
)

const sixSeniors = trio + " m3 m4 m5"

func numbered(prefix string, from, to int) string {
	var names []string
	for i := from; i < to; i++ {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return strings.Join(names, " ")
}

// invent has the six admit a keeper with a laptop, who then runs it.
func (w *world) invent(name string) {
	w.admit(name, sixSeniors)
	w.add(w.claim(name, name+"-host", name))
	w.admitHome(name, sixSeniors)
}

func TestSixSeniorsNeverBecomeMostHomes(t *testing.T) {
	for _, homes := range []int{12, 13, 16, 20, 30} {
		w, gang := newWorld(t, homes, homes), sixSeniors
		for round := range 12 {
			for i := range 2 {
				name := fmt.Sprint("fake", round, "x", i)
				w.invent(name)
				gang += " " + name
			}
			w.expel(fmt.Sprint("m", homes-1-round%6), sixSeniors)
			w.weeks(2, gang+" "+numbered("m", 6, homes))
		}
		for _, name := range strings.Fields(gang) {
			if w.SettledMember(key(name)).Established {
				w.vote(w.settlement(nil, nil), name)
			}
		}
		if round := w.Round(); round != w.Week() {
			t.Errorf("of %d homes, six and their inventions have settled by themselves", homes)
		}
	}
}

func TestSixSeniorsAloneSettleNoChangeOfHomes(t *testing.T) {
	const homes = 30
	w, all := newWorld(t, homes, homes), numbered("m", 0, homes)
	for i := range homes / 5 {
		w.expel(fmt.Sprint("m", homes-1-i), sixSeniors)
		w.invent(fmt.Sprint("fake", i))
		w.weeks(3, all)
	}
	if settled := w.settled.presentHomes(func(Home) bool { return true }); settled != homes || len(w.Hosts()) != homes {
		t.Errorf("of %d homes, %d are settled and %d in force", homes, settled, len(w.Hosts()))
	}
}

// Two of the six vote for everything, and each of the others spends their allowance on a motion of their own.
func TestSeniorsCannotLendTheirVotesToKeepMoreHomesOut(t *testing.T) {
	const homes = 20
	w := newWorld(t, homes, homes)
	for i := 2; i < 6; i++ {
		w.expel(fmt.Sprint("m", homes-i), fmt.Sprint("m0 m1 m", i))
	}
	if out := homes - len(w.Hosts()); out > 2 {
		t.Errorf("six seniors keep %d of %d homes out", out, homes)
	}
}

func TestMostKeepersSettleAHome(t *testing.T) {
	for name, confirm := range map[string]func(w *world, waiting *statement.Motion){
		"by settling": func(w *world, _ *statement.Motion) { w.vote(w.settlement(nil, nil), numbered("m", 6, 20)) },
		"by voting":   func(w *world, waiting *statement.Motion) { w.vote(waiting, numbered("m", 6, 11)) },
	} {
		w, running := newWorld(t, 20, 20), numbered("m", 0, 20)+" new"
		w.invent("new")
		w.weeks(3, running)
		w.want("new-host")
		open := w.Open()
		if len(open) != 1 || open[0].Wanting != 5 || open[0].Keepers != 5 {
			t.Fatalf("%s: %+v", name, open)
		}
		confirm(w, open[0].Motion)
		if w.weeks(2, running); !w.KeepsSettledHome(key("new")) {
			t.Errorf("%s: the cooperative cannot grow", name)
		}
		w.wantSameForSleepers()
	}
}

func TestSixSeniorsMakeOnlySoManySeniorsByHandingHomesOver(t *testing.T) {
	w, keeper := newWorld(t, 20, 20), "m0"
	w.crowd("heir", 8, numbered("m", 0, 20))
	for i := range 8 {
		heir := fmt.Sprint("heir", i)
		m := handOver(keeper, heir, "m0-host")
		m.Transfer.Home = statement.HomeOf(key("m0"))
		w.vote(m, strings.Join([]string{sixSeniors, keeper, heir}, " "))
		w.weeks(3, numbered("m", 0, 20))
		if settled := w.KeepsSettledHome(key(heir)); settled != (i < 7) {
			t.Fatalf("hand-over %d: settled is %v", i, settled)
		}
		keeper = heir
	}
}

func TestSixSeniorsSettleTheExpulsionOfHomesThatHaveGone(t *testing.T) {
	w, running := newWorld(t, 20, 20), numbered("m", 0, 13)
	w.weeks(IdleWeeks+3, running)
	for _, keeper := range strings.Fields(numbered("m", 13, 20)) {
		w.expel(keeper, sixSeniors)
		if w.weeks(2, running); !w.SettledMember(key(keeper)).Expelled {
			t.Fatal(keeper, "stays")
		}
	}
}

// crowd has three seniors admit so many, and the laptops settle that.
func (w *world) crowd(prefix string, n int, keepers string) {
	var statements []statement.Statement
	for _, name := range strings.Fields(numbered(prefix, 0, n)) {
		statements = append(statements, w.votes(w.admission(name), trio)...)
	}
	w.add(statements...)
	w.weeks(2, keepers)
}

func TestInventedMembersShrinkNoQuota(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.weeks(1, nine)
	quota := w.Quota()
	if w.crowd("fake", 200, nine); w.Quota() != quota || !w.member("fake0").Established {
		t.Fatalf("the quota went from %d to %d", quota, w.Quota())
	}
	w.leave("m11")
	if w.weeks(2, nine); w.Quota() != quota {
		t.Fatal("a member's leaving has confirmed them")
	}
	w.admit("ann", trio)
	due := w.QuotaOfAll()
	if w.settleAll(majority, nil, nil); w.Quota() != due || due > quota/10 {
		t.Errorf("once most keepers have settled, the quota is %d of %d", w.Quota(), quota)
	}
	if peak := w.PeakQuota(key("fake0")); peak < quota {
		t.Errorf("a newcomer could store %d, and repair allows for %d", quota, peak)
	}
}

func TestSixSeniorsAdmitNoMoreThanThereIsRoomFor(t *testing.T) {
	w, all := newWorld(t, 13, 13), numbered("m", 0, 13)
	for batch := range 4 {
		var statements []statement.Statement
		for _, name := range strings.Fields(numbered(fmt.Sprint("fake", batch, "x"), 0, 200)) {
			statements = append(statements, w.votes(w.admission(name), sixSeniors)...)
		}
		w.add(statements...)
		w.weeks(2, all)
	}
	if n := len(w.settled.members); n != 13*membersPerHome {
		t.Error(n, "members are settled")
	}
}

// hoard claims devices for a member, and revokes every other one.
func (w *world) hoard(member string, from, to int) {
	var statements []statement.Statement
	for i, device := range strings.Fields(numbered(member+"-", from, to)) {
		if statements = append(statements, w.claim(member, device, "")); i%2 == 0 {
			statements = append(statements, w.revoke(member, device))
		}
	}
	w.add(statements...)
}

func TestALateMembersDevicesAreRationed(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.weeks(1, nine)
	w.crowd("early", unrationed-12, nine)
	w.crowd("late", 2, nine)
	if w.hoard("early0", 0, 60); len(w.DevicesOf(key("early0"))) != 60 {
		t.Error("an early member is rationed")
	}
	if w.hoard("late0", 0, 200); len(w.DevicesOf(key("late0"))) > 2*ration {
		t.Errorf("the roster keeps %d devices of one who may be invented", len(w.DevicesOf(key("late0"))))
	}
	for week := range 8 {
		if err := w.RoomForDevice(key("late1")); err != nil {
			t.Fatal(err)
		}
		w.hoard("late1", 5*week, 5*week+5)
		w.weeks(1, nine)
	}
	if n := len(w.DevicesOf(key("late1"))); n != 40 {
		t.Errorf("%d of 40 devices are kept at five a week", n)
	}
	if w.hoard("late1", 40, 50); !errors.Is(w.RoomForDevice(key("late1")), ErrRationed) {
		t.Error("a member is not told to wait")
	}
	w.wantSameForSleepers()
}

// Settlements of earlier releases do not say that they are bounded.
func TestAnEarlierRosterKeepsItsDevicesAndItsQuota(t *testing.T) {
	w := newWorld(t, 12, 9)
	for batch := range 2 {
		w.crowd(fmt.Sprint("old", batch, "x"), 200, "")
		for range 2 {
			m := w.Weekly(key("m0"))
			m.Week.Bounded = false
			w.vote(m, strings.ReplaceAll(nine, " ", "-host ")+"-host")
		}
	}
	w.hoard("old1x0", 0, 60)
	quota := w.Quota()
	if w.weeks(2, nine); w.Week() != 6 || w.Quota() != quota || quota != w.QuotaOfAll() || len(w.DevicesOf(key("old1x0"))) != 60 {
		t.Errorf("in week %d the quota is %d, not %d, and there are %d devices", w.Week(), w.Quota(), quota, len(w.DevicesOf(key("old1x0"))))
	}
}

func TestAnUpgradeTakesNoDeviceFromANewcomer(t *testing.T) {
	w := newWorld(t, unrationed+4, 9)
	w.admit("ann", trio)
	w.hoard("ann", 0, 60)
	for week := range 4 {
		if w.weeks(1, nine); len(w.DevicesOf(key("ann"))) != 60 {
			t.Fatalf("in week %d she has %d devices", week+1, len(w.DevicesOf(key("ann"))))
		}
	}
	if !w.settled.bounded {
		t.Error("the bounds have not begun once she is settled")
	}
}

// Others may be settled before her, which would have her rationed after all.
func TestANewcomerIsNotLetPastOneRationUntilSettled(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.weeks(1, nine)
	w.admit("ann", trio)
	if w.hoard("ann", 0, ration); !errors.Is(w.RoomForDevice(key("ann")), ErrRationed) {
		t.Error("she is not told to wait")
	}
	w.weeks(2, nine)
	must(t, w.RoomForDevice(key("ann")))
}

func TestAnInventedNewcomerDoesNotKeepTheBoundsOff(t *testing.T) {
	w := newWorld(t, unrationed+4, 9)
	admission := w.admission("fake")
	w.cast(statement.For, trio, admission)
	w.hoard("fake", 0, ration+1)
	w.cast(statement.Withdrawn, trio, admission)
	if w.weeks(4, nine); !w.settled.bounded {
		t.Error("the bounds have not begun")
	}
}

// overtake has a newcomer claim many devices before the bounds begin, and others then take the cooperative past unrationed.
func overtake(t *testing.T, objectors string) {
	w := newWorld(t, unrationed-1, 9)
	w.admit("ann", trio)
	w.cast(statement.Against, objectors, w.admission("ann"))
	w.hoard("ann", 0, 30)
	if w.weeks(1, nine); !w.settled.bounded {
		t.Fatal("the bounds have not begun")
	}
	late := strings.Fields(numbered("late", 0, 30))
	for _, name := range late {
		w.admit(name, trio)
	}
	for week := range 3 {
		if n := len(w.DevicesOf(key("ann"))); n != 30 {
			t.Fatalf("she has %d devices in week %d", n, week+2)
		}
		for _, name := range late {
			if _, rationed := w.everLimit(key(name)); !rationed {
				t.Fatal(name, "is not rationed")
			}
		}
		w.wantSameForSleepers()
		w.weeks(1, nine)
	}
}

func TestLaterNewcomersTakeNoDeviceFromAnEarlierOne(t *testing.T) { overtake(t, "") }

// No settlement gives notice of an admission to which somebody objects, so the others come first.
func TestLaterNewcomersTakeNoDeviceFromOneWhoIsHeldUp(t *testing.T) {
	overtake(t, "m8")
}
