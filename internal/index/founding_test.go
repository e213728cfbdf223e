package index_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// tapped is an endpoint that shows its calls.
type tapped struct {
	rpc.Endpoint
	see func(from identity.Key, call rpc.Call)
}

func (e tapped) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	e.see(e.Self(), call)
	return e.Endpoint.Call(ctx, call)
}

// Each pair of hosts that talk costs a session, through several others, and starved nodes cannot open many. Only the
// bucket's partition is founded here, so only its ranked hosts have anything to say.
func TestAFoundingOpensFewSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		pairs := map[[2]identity.Key]bool{}
		see := func(from identity.Key, call rpc.Call) {
			pair := [2]identity.Key{from, call.To}
			if from.Compare(call.To) > 0 {
				pair = [2]identity.Key{call.To, from}
			}
			mu.Lock()
			defer mu.Unlock()
			pairs[pair] = true
		}
		s := scene{t: t, Cooperative: indextest.New(t, indextest.Options{
			Homes: 22, Laptops: 3, Hints: true, Delay: delay,
			Wrap: func(e rpc.Endpoint) rpc.Endpoint { return tapped{e, see} },
		})}
		s.gw = s.Gateway("owner")
		s.put("a", "1")
		mu.Lock()
		defer mu.Unlock()
		if len(pairs) > len(s.Hosts) {
			t.Errorf("%d pairs of nodes talked before the first write, among %d hosts", len(pairs), len(s.Hosts))
		}
	})
}

func TestTwoFoundersOfThreeGoOnIfTheThirdIsLostAtOnce(t *testing.T) {
	if knownbug.Open(t, "unfounded-partitions", "too few of the homes") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		s := scene{t: t, Cooperative: indextest.New(t, indextest.Options{Homes: 3, Hints: true, Delay: delay})}
		s.Hosts[2].Kill()
		s.Dismiss(s.Hosts[2])
		time.Sleep(5 * time.Minute)
		s.gw = s.Gateway("owner")
		s.put("a", "1")
	})
}
