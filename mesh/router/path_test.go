package router_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/nat"
)

func TestOneSlowHandshakeIsNotTheRoundTripForGood(t *testing.T) {
	w := newHomes(t, 3)
	from, to := w.behind(nat.PortRestricted)[0], w.behind(nat.PortRestricted)[1]
	usual := to.Home.Delay
	to.Home.Delay = 300 * time.Millisecond
	from.Router.Connect(w.Now(), to.Key)
	from.Rearm()
	w.Run(3 * time.Second)
	to.Home.Delay = usual
	_, _, slow := from.Router.Path(w.Now(), to.Key)
	w.Run(15 * time.Second)
	if _, _, later := from.Router.Path(w.Now(), to.Key); slow <= 250*time.Millisecond || later == 0 || later > 200*time.Millisecond {
		t.Errorf("the round trip was %s, and is later %s", slow, later)
	}
}
