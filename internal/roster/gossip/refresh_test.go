package gossip

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALaptopThatIsBehindRefreshesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 9)
		store, _ := v.start("m0-pc", v.Charter, "m0-host")
		v.start("m0-host", v.Charter, "m1-host")
		time.Sleep(time.Minute)
		if v.services[0].Refresh(t.Context()) {
			t.Error("a laptop that has heard from no other home counts as fresh")
		}
		informed, _ := v.start("m1-host", v.Charter, "m0-host")
		v.tell(informed, v.Revoke("m5", "m5-pc"))
		time.Sleep(time.Minute)
		if !v.services[0].Refresh(t.Context()) {
			t.Error("it does not count once it has heard")
		}
		v.wantEverywhere(0, "!m5-pc", store)
	})
}
