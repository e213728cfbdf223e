package fence

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

// allAwake counts the questions about who sleeps.
type allAwake struct{ asked int }

func (a *allAwake) Asleep(identity.Key) bool     { a.asked++; return false }
func (*allAwake) Watch(func(identity.Key, bool)) {}

// newcomer is a host with a new disk, among 22 homes of three laptops. Its calls go nowhere.
func newcomer(t *testing.T) (*Fence, *allAwake) {
	secret, hints, network := identity.Generate(), &allAwake{}, rpctest.New()
	devices := make([]roster.Device, 66)
	for i := range devices {
		devices[i] = roster.Device{Key: identity.Generate().Key(), Member: identity.Key{byte(1 + i/3)}, Home: rostertest.Home(i / 3), Capacity: 300e9}
	}
	devices[0].Key = secret.Key()
	source := rostertest.New(devices...)
	h, err := local.Open(local.Config{Dir: t.TempDir(), Endpoint: network.Add(secret.Key(), roster.Gate(source)), Roster: source, Presence: hints, Secret: secret})
	if err != nil {
		t.Fatal(err)
	}
	h.Tasks.Stop()
	t.Cleanup(func() {
		network.Close()
		h.Store.Close()
	})
	return New(h), hints
}

// A review takes this host two seconds.
func TestAHostWithSlowReviewsGoesOnAsking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newcomer(t)
		most := 0
		f.Founds = func(p uint16) bool {
			if p > 0 {
				return true
			}
			time.Sleep(2 * time.Second)
			counting := 0
			for _, peer := range f.peers {
				if peer.calling = false; age(peer.asked) < answerLife {
					counting++
				}
			}
			most = max(most, counting)
			return true
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if f.Run(ctx); most <= len(f.peers)/2 {
			t.Errorf("the answers of at most %d of %d would have counted in one review", most, len(f.peers))
		}
	})
}

func TestAReviewPassesOverWhatNoAnswerCanSettle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, hints := newcomer(t)
		if f.review(); !f.doubts || hints.asked >= record.Partitions {
			t.Errorf("with no answer yet it looked at a host %d times; in doubt: %v", hints.asked, f.doubts)
		}
	})
}
