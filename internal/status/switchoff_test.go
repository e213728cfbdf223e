package status

import (
	"fmt"
	"testing"

	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/traffic"
	"keyroute.example/keyroute/mesh/identity"
)

func foundThreeHomes(t *testing.T) *ledger.State {
	signer := rostertest.NewSigner(3, 3)
	store, err := ledger.Create(t.TempDir(), signer.Cooperative, signer.Charter)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	return store.State()
}

func TestALaptopMayBeSwitchedOffOnlyOnGoodNews(t *testing.T) {
	state, admitted, removed := foundThreeHomes(t), rostertest.Key("m0-host"), identity.Key{1}
	for _, c := range []struct {
		laptop identity.Key
		work   Work
		level  Level
		text   string
	}{
		{admitted, Work{Waiting: 5}, Good, "Yes, for a while"},
		{admitted, Work{ThirdCopies: 1}, Notice, "Better not yet"},
		{admitted, Work{Short: 1}, Notice, "Better not yet"},
		{admitted, Work{Checking: true}, Notice, "still checking"},
		{admitted, Work{DiskFault: "x"}, Notice, "Unknown"},
		{removed, Work{Relief: &Relief{}}, Good, "Yes, for good"},
		{removed, Work{}, Notice, "too few laptops"},
		{removed, Work{Relief: &Relief{Unheard: true}}, Notice, "too few laptops"},
		{removed, Work{Relief: &Relief{Volumes: 1}}, Notice, "not yet confirmed"},
		{removed, Work{Relief: &Relief{Index: true}}, Notice, "may still need it"},
		{removed, Work{Relief: &Relief{}, Unseen: "x"}, Notice, "cannot show"},
	} {
		says(t, *mayGoOff(state, c.laptop, c.work), c.level, c.text)
		if c.laptop == removed && removedMayGoOff(state, map[identity.Key]reply{removed: {vitals: vitals{Work: c.work}}}).Level != c.level {
			t.Errorf("a member's device is told otherwise of %+v", c.work)
		}
	}
}

func TestAKeeperSeesWhatTheirOwnHomeHasSent(t *testing.T) {
	state, heard := foundThreeHomes(t), map[identity.Key]reply{}
	for i, month := range []traffic.Month{{Upkeep: 3e9, Reads: 2e9, Cap: 4e9}, {Reads: 9e9}} {
		heard[rostertest.Key(fmt.Sprintf("m%d-host", i))] = reply{vitals: vitals{Work: Work{Month: &month}}}
	}
	sent := homeSent(state, rostertest.Key("m0-host"), heard)
	says(t, sent.Answer, Notice, "has sent 5.0 GB: 2.0 GB for members' requests")
	says(t, sent.Answer, Notice, "reached its cap of 4.0 GB")
	if homeSent(state, rostertest.Key("m2-host"), heard) != nil {
		t.Error("a home that has not answered is said to have sent something")
	}
}
