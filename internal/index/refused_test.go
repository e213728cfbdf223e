package index_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
)

// A guest's program goes on reading after her access has ended. Every host is awake.
func TestABusyGuestWithoutAccessIsAlwaysToldSo(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("a", "1")
		s.grant(s.friend(false))
		friend := s.Gateway("friend")
		s.expect(friend, "a", "1")
		s.grant()
		end := time.Now().Add(30 * time.Second)
		var readers sync.WaitGroup
		for range 64 {
			readers.Go(func() {
				for time.Now().Before(end) {
					if _, err := s.get(friend, "a"); !errors.Is(err, index.ErrDenied) {
						s.t.Errorf("in place of a refusal: %v", err)
						return
					}
				}
			})
		}
		readers.Wait()
	})
}
