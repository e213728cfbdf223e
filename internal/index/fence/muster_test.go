package fence

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/mesh/identity"
)

// This host gets to one wave in two seconds, and all whom it asks answer.
func TestASlowHostComesToHearHalfOfTheHomes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		noCalls, stop := context.WithCancel(t.Context())
		stop()
		f := &Fence{Host: &local.Host{Tasks: &local.Tasks{Context: noCalls}}, peers: map[identity.Key]*peer{}}
		keys := make([]identity.Key, 24)
		for i := range keys {
			keys[i] = identity.Generate().Key()
		}
		most := 0
		for range 60 {
			f.ask(keys, false)
			counting := 0
			for _, peer := range f.peers {
				if peer.calling = false; age(peer.asked) < answerLife {
					counting++
				}
			}
			most = max(most, counting)
			time.Sleep(2 * time.Second)
		}
		if most < len(keys)/2 {
			t.Errorf("the answers of at most %d of %d counted at one time", most, len(keys))
		}
	})
}
