package index_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
)

// Votes that lids cut short leave seats bound to a good choice, or to one that passes over better hosts by now.
// Each case names the later of the two, and what each seat has accepted: good, stale or nothing.
func TestAChangeEndsWhateverEarlierBallotsHaveLeft(t *testing.T) {
	for _, left := range [][2]string{
		{"stale", "ss...."}, {"stale", "sgsg.."}, {"stale", "sgsgg."}, {"stale", "gsgsgg"}, {"stale", "gggsss"},
		{"good", "sgsg.."}, {"good", "gsgsg."},
	} {
		last, seats := left[0], left[1]
		t.Run(fmt.Sprint(seats, " with the ", last, " one last"), func(t *testing.T) {
			play(t, indextest.Options{Homes: 48}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				l, ranked := s.corrupt(), s.ranked()
				honest, order := l.honest, "gs"
				choices := map[rune][]*indextest.Host{
					'g': slices.Concat(honest, ranked[7:8]),
					's': slices.Concat(honest[:4], ranked[len(ranked)-3:]),
				}
				if last == "good" {
					order = "sg"
				}
				for _, kind := range order {
					proposal := l.recruit(choices[kind])
					l.round++
					for i, bound := range seats {
						if l.honest = honest[i : i+1]; bound != kind {
							continue
						}
						if _, voted := l.decide(proposal); !voted {
							s.t.Fatal("seat", i, "should accept")
						}
					}
				}
				s.Net.Remove(l.self.Key)
				s.drop(nil)
				limit := 10 * time.Second
				if strings.Count(seats, "s") > 2 { // no quorum is clear of the stale choice, so the seats must relent
					limit = 30 * time.Second
				}
				s.replaced(limit, l.self)
				s.expect(s.gw, "a", "1")
			})
		})
	}
}
