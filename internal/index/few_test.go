package index_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// Lids open and close one at a time, so a majority of the seats is always awake, and sleepers wake with old chains.
func TestFewAwakeHomesHandAPartitionRound(t *testing.T) {
	// Two or three homes may be all that is left of nine. Of more, they would be too few to leave the morning a quorum.
	for least, homes := range map[int]int{2: 9, 3: 9, 4: 15, 6: 15} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(least, " awake, seed ", seed), func(t *testing.T) {
				play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
					random, awake := rand.New(rand.NewPCG(seed, 0)), slices.Clone(s.Hosts)
					var asleep []*indextest.Host
					move := func(from, to *[]*indextest.Host, do func(*indextest.Host)) {
						i := random.IntN(len(*from))
						do((*from)[i])
						*to, *from = append(*to, (*from)[i]), slices.Delete(*from, i, i+1)
						time.Sleep(time.Minute)
					}
					s.put("a", "1")
					idle := s.Gateway("owner")
					if least == 2 { // then every waker must take a seat, and one that has never heard of the partition cannot
						time.Sleep(10 * time.Minute)
					}
					for step := range 40 {
						if len(awake) > least {
							move(&awake, &asleep, (*indextest.Host).Sleep)
						} else {
							move(&asleep, &awake, (*indextest.Host).Wake)
						}
						gateways := map[string]*indextest.Gateway{"a busy": s.gw}
						if len(awake) >= 3 { // a fifth of the ranking
							gateways["a new"] = s.Gateway("owner")
						}
						if step%13 == 0 {
							gateways["an idle"] = idle
						}
						for who, gw := range gateways {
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

// Nothing is ever written, so no host is a standby. The worst-ranked homes are the ones that wake in the night.
func TestAnEmptyPartitionMovesWithThreeHomesAwake(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		time.Sleep(10 * time.Minute)
		ranked := s.ranked()
		lid := func(move func()) { move(); time.Sleep(3 * time.Minute) }
		for _, h := range slices.Concat(ranked[9:], ranked[:6]) {
			lid(h.Sleep)
		}
		for i := range 3 {
			lid(ranked[9+i].Wake)
			lid(ranked[6+i].Sleep)
		}
		s.put("a", "1")
	})
}

// Three founders, who once had every seat, are all that a waking host and a gateway can reach. Their trail has
// honest votes, but none that leads from the epoch which those two know.
func TestAForgedTrailIsNotBelieved(t *testing.T) {
	type loot struct {
		*indextest.Gang
		early, late seat.Chain // true links: from the founders' time, and from after the victims last heard
		foreign     seat.Link  // of another partition, in which the founders have most seats
		stranger    identity.Key
	}
	const forged = 1000
	for name, trail := range map[string]func(loot) seat.Chain{
		"none":                   func(loot) seat.Chain { return nil },
		"from their own time":    func(l loot) seat.Chain { return l.Sign(l.early, forged, l.Hosts...) },
		"from others' seats":     func(l loot) seat.Chain { return l.Sign(l.late, forged, l.Hosts...) },
		"from another partition": func(l loot) seat.Chain { return l.Sign(seat.Chain{l.foreign}, forged, l.Hosts...) },
		"to another head":        func(l loot) seat.Chain { return l.late },
		"with a forged vote": func(l loot) seat.Chain {
			trail := l.Sign(nil, forged, l.Hosts...)
			trail[0].Votes = append(trail[0].Votes, seat.Vote{Key: l.stranger})
			return trail
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true, Generation: generation}, func(s scene) {
				founders := slices.Clone(s.Hosts)
				s.put("a", "1")
				s.Grow(11)
				s.Await(generation, "growth", func() bool { return slices.Equal(s.Seats(), s.ranked()[:10]) && s.Converged() })
				kill(founders...) // for long enough that presence tells
				time.Sleep(2 * indextest.HintDelay)
				gang := s.Turn(founders...)
				s.replaced(time.Minute, founders...)
				time.Sleep(5 * time.Minute)
				s.expect(s.gw, "a", "1")
				honest := slices.DeleteFunc(s.ranked(), func(h *indextest.Host) bool { return slices.Contains(founders, h) })
				waker, known := honest[len(honest)-1], s.Latest().Epoch
				if s.chainOf(waker).Epoch() != known {
					s.t.Fatal("the host has not heard of the present")
				}
				waker.Kill()
				honest[0].Kill()
				s.replaced(time.Minute, honest[0])

				l := loot{Gang: gang, late: s.chainOf(honest[1]), stranger: honest[1].Key}
				l.late = l.late[len(l.late)-1:]
				vouch := func(link seat.Link) seat.Link {
					link.Votes = append(link.Votes, link.Sign(s.Roster.Current().Cooperative(), honest[1].Secret))
					return link
				}
				l.early, l.foreign = seat.Chain{vouch(gang.Sign(nil, known-1, founders...)[0])}, gang.Sign(nil, known+1, founders...)[0]
				l.foreign.Config.Partition++
				l.foreign.Votes = nil
				l.foreign = vouch(l.foreign)
				for _, e := range gang.Endpoints {
					wire.Trail.Handle(e, func(context.Context, identity.Key, uint16) (seat.Chain, error) { return trail(l), nil })
				}
				for _, h := range honest {
					h.Kill()
				}
				waker.Start()
				gang.Claim(s.t.Context(), gang.Sign(nil, forged, founders...))
				if epoch := s.chainOf(waker).Epoch(); epoch != known {
					s.t.Fatal("the host is in epoch", epoch)
				}
				for range 3 { // its search takes a while to find them
					s.refuses(s.gw, "a")
				}
				waker.Restore(nil) // it has signed none of the links
				waker.Start()
				time.Sleep(time.Minute)
				gang.Claim(s.t.Context(), gang.Chain())
				if epoch := s.chainOf(waker).Epoch(); epoch != 0 {
					s.t.Fatal("the emptied host is in epoch", epoch)
				}
			})
		})
	}
}
