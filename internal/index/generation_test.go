package index_test

import (
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
)

// Some hosts' generations last a minute, and the others' a day.
func TestAGenerationLastsAsLongAsAQuorumSays(t *testing.T) {
	for _, c := range []struct {
		homes, short int
		asleep       []int
		quick        bool
	}{
		{3, 1, nil, false}, {3, 1, []int{2}, false}, {4, 2, nil, false}, {5, 2, nil, false},
		{3, 2, nil, true}, {5, 3, nil, true}, {5, 3, []int{0}, false}, {3, 2, []int{0}, false},
	} {
		t.Run(fmt.Sprint(c.short, " of ", c.homes, " are short, asleep ", c.asleep), func(t *testing.T) {
			play(t, indextest.Options{Homes: c.homes, Hints: true}, func(s scene) {
				s.put("a", "0")
				seats := s.Seats()
				for _, h := range seats[:c.short] {
					h.Stop()
					h.Generation = time.Minute
					h.Resume()
					time.Sleep(5 * time.Second)
				}
				for _, i := range c.asleep {
					seats[i].Sleep()
				}
				time.Sleep(30 * time.Second)
				before := s.Latest()
				for i := range 20 {
					time.Sleep(30 * time.Second)
					s.within(3*time.Second, "a write", func() { s.put("a", fmt.Sprint(i)) })
				}
				epochs, generations := s.Latest().Epoch-before.Epoch, s.Latest().Generation-before.Generation
				if epochs != generations || c.quick && generations < 8 || !c.quick && generations > 0 {
					s.t.Errorf("%d epochs and %d generations in ten minutes", epochs, generations)
				}
			})
		})
	}
}
