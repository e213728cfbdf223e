package index_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
)

// Lids open and close one at a time, so a majority of the seats is always awake, and sleepers wake with old chains.
func TestFewAwakeHomesHandAPartitionRound(t *testing.T) {
	for _, least := range []int{4, 6} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(least, " awake, seed ", seed), func(t *testing.T) {
				play(t, indextest.Options{Homes: 15, Hints: true}, func(s scene) {
					random, awake := rand.New(rand.NewPCG(seed, 0)), slices.Clone(s.Hosts)
					var asleep []*indextest.Host
					move := func(from, to *[]*indextest.Host, do func(*indextest.Host)) {
						i := random.IntN(len(*from))
						do((*from)[i])
						*to, *from = append(*to, (*from)[i]), slices.Delete(*from, i, i+1)
						time.Sleep(time.Minute)
					}
					s.put("a", "1")
					for step := range 40 {
						if len(awake) > least {
							move(&awake, &asleep, (*indextest.Host).Sleep)
						} else {
							move(&asleep, &awake, (*indextest.Host).Wake)
						}
						for who, gw := range map[string]*indextest.Gateway{"a new": s.Gateway("owner"), "an old": s.gw} {
							if got, err := s.get(gw, "a"); got != "1" {
								s.t.Fatalf("step %d, with %d homes awake: %s gateway reads %q, %v", step, len(awake), who, got, err)
							}
						}
					}
				})
			})
		}
	}
}
