package index_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The seats go back to the founders, so the chain leaves out the epoch that an idle gateway knows. Most of that
// epoch's seats sleep, and cannot say that it has ended.
func TestIdleGatewayDoesNotWaitForItsSleepingSeats(t *testing.T) {
	play(t, indextest.Options{Homes: 15, Hints: true}, func(s scene) {
		s.put("a", "1")
		ranked := s.ranked()
		oneByOne := func(do func(*indextest.Host), hosts []*indextest.Host) {
			for _, h := range hosts {
				do(h)
				time.Sleep(time.Minute)
			}
		}
		oneByOne((*indextest.Host).Sleep, ranked[:3])
		s.expect(s.gw, "a", "1")
		oneByOne((*indextest.Host).Wake, ranked[:3])
		oneByOne((*indextest.Host).Sleep, ranked[5:8])
		asked := make(chan identity.Key, 100)
		s.drop(func(from identity.Key, call rpc.Call) bool {
			if from == s.gw.Key && call.Method == wire.Exchange.Method {
				asked <- call.To
			}
			return false
		})
		s.within(4*roundTrip, "the read", func() { s.expect(s.gw, "a", "1") })
		if n := len(asked); n == 0 || n > 2*len(s.Seats()) {
			s.t.Errorf("the hearing asked %d hosts", n)
		}
	})
}
