package rpc

import (
	"errors"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/pace"
)

func TestQuestionsToManySilentPeersAreSeldomRepeated(t *testing.T) {
	simulate(t, func(s *sim) {
		const peers = 300
		a := s.fresh()
		var silent []*simnode
		for range peers {
			b := s.fresh()
			s.Locked(func() { b.Deaf = true })
			silent = append(silent, b)
		}
		var calls sync.WaitGroup
		for _, b := range silent {
			calls.Go(func() {
				if _, err := a.Call(s.t.Context(), Call{To: b.Key, Method: putMethod, Class: pace.Index}); !errors.Is(err, ErrUnreachable) {
					t.Error(err)
				}
			})
		}
		calls.Wait()
		s.Locked(func() { s.expect(a.Packets < peers*3/2, "%d packets for %d calls", a.Packets, peers) })
	})
}

// One question that is repeated and answered shows that the peer is back, and frees the rest.
func TestABurstOfCallsOutlastsAnOutage(t *testing.T) {
	simulate(t, func(s *sim) {
		a, b := s.pair()
		s.Locked(func() { b.Deaf = true })
		time.AfterFunc(1500*ms, func() { s.Locked(func() { b.Deaf = false }) })
		var calls sync.WaitGroup
		for range 300 {
			calls.Go(func() {
				if _, err := a.Call(s.t.Context(), Call{To: b.Key, Method: putMethod, Class: pace.Index}); err != nil {
					t.Error(err)
				}
			})
		}
		calls.Wait()
	})
}
