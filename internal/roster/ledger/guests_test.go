package ledger

import "testing"

func TestGuestsReadForThirteenWeeksFromTheSettlement(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.expel("m9", trio)
	if !w.OpenToGuests(key("m9")) {
		t.Fatal("guests are shut out before the expulsion is settled")
	}
	w.settleAll(majority, nil, nil)
	w.weeks(GuestWeeks-1, majority)
	if !w.OpenToGuests(key("m9")) || w.GuestWeeksLeft(key("m9")) != 1 {
		t.Fatalf("%d weeks are left", w.GuestWeeksLeft(key("m9")))
	}
	w.weeks(1, majority)
	if w.OpenToGuests(key("m9")) || !w.OpenToGuests(key("m8")) || w.OpenToGuests(key("stranger")) {
		t.Error("only the guests of members may still read")
	}
}
