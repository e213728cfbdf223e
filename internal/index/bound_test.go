package index_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// Votes that lids cut short leave seats bound to a good choice, or to one that passes over better hosts by now.
// Each case names the later of the two, and what each seat has accepted: good, stale or nothing.
func TestAChangeEndsWhateverEarlierBallotsHaveLeft(t *testing.T) {
	for _, left := range [][2]string{
		{"stale", "ss...."}, {"stale", "sgsg.."}, {"stale", "sgsgg."}, {"stale", "gsgsgg"}, {"stale", "gggsss"},
		{"good", "sgsg.."}, {"good", "gsgsg."},
	} {
		last, seats := left[0], left[1]
		levels := []level.Level{level.Checks, level.Fourth}
		if seats == "gsgsgg" { // the good one may have been decided, so no promises allow the other
			levels = levels[:1]
		}
		for _, at := range levels {
			t.Run(fmt.Sprint(seats, " with the ", last, " one last, at level ", at), func(t *testing.T) {
				play(t, indextest.Options{Homes: 19, Level: at}, func(s scene) {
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
}

// One seat is bound to too few seats, and every quorum that is clear of it needs a disk that can store no promise.
func TestAChangeEndsThoughOnlyADeadDiskIsFreeOfAStaleChoice(t *testing.T) {
	for _, cut := range []bool{true, false} {
		t.Run(fmt.Sprint("power cut ", cut), func(t *testing.T) {
			play(t, indextest.Options{Homes: 9}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				l := s.corrupt()
				honest := l.honest
				l.honest = honest[:1]
				if _, voted := l.decide(l.recruit(honest[:3])); !voted {
					s.t.Fatal("a seat that reaches no other hosts should accept")
				}
				s.Net.Remove(l.self.Key)
				if cut {
					for _, h := range s.Hosts {
						h.Start()
					}
				}
				honest[3].SetFull(true)
				s.drop(nil)
				s.t.Log(s.replaced(2*time.Minute, honest[3]))
				s.expect(s.gw, "a", "1")
				s.put("b", "1")
			})
		})
	}
}

// Seats that are sick but can still vote are a way round a liar, so nobody need give in to it.
func TestSickSeatsThatCanVoteWinALiarNoChoice(t *testing.T) {
	play(t, indextest.Options{Homes: 9}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		l := s.corrupt()
		s.drop(func(_ identity.Key, call rpc.Call) bool { // the honest seats' own attempts
			var order wire.Order
			return call.Method == wire.Freeze.Method && codec.Unmarshal(call.Body, &order) == nil && order.Ballot.Round > 0
		})
		l.honest[2].Server.SetSick(true)
		l.honest[3].Server.SetSick(true)
		l.order(wire.Freeze, l.honest, wire.Order{Ballot: seat.Ballot{Round: 1}})
		time.Sleep(time.Minute)
		if _, voted := l.decide(l.recruit(l.honest[:3])); voted {
			s.t.Fatal("a seat voted for three seats, with more hosts ready")
		}
	})
}
