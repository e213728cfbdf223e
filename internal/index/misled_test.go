package index_test

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
)

// A device starts while it can reach only three founders who lie. They then fall silent.
func TestAGatewayThatLiarsMisledFindsTheTrueSeatsAgain(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true, Generation: generation}, func(s scene) {
		founders := slices.Clone(s.Hosts)
		s.put("a", "1")
		s.Grow(11)
		s.Await(generation, "growth", func() bool { return slices.Equal(s.Seats(), s.ranked()[:10]) && s.Converged() })
		s.expect(s.gw, "a", "1")
		s.age(2) // so that every host has heard that their time is over
		gang := s.Turn(founders...)
		gang.Claim(s.t.Context(), gang.Sign(nil, 1000, founders...))
		device := s.Gateway("owner")
		for _, h := range s.Hosts[len(founders):] {
			s.Net.Cut(device.Key, h.Key)
		}
		_, _ = s.get(device, "a") // it may believe them
		for _, h := range founders {
			s.Net.Remove(h.Key)
		}
		s.Net.Heal()
		time.Sleep(time.Minute)
		s.expect(device, "a", "1")
	})
}
