package rescue

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

// side is the roster of laptops that run apart from the rest.
type side struct {
	roster.View
	founding, hosts, removed, departed []roster.Device
	round                              int
	reached                            map[identity.Key]bool
}

func (s *side) FoundingHosts() []roster.Device { return s.founding }
func (s *side) Hosts() []roster.Device         { return s.hosts }
func (s *side) Removed() []roster.Device       { return s.removed }
func (s *side) Departed() []roster.Device      { return s.departed }

// A cooperative splits at random. Each side then admits homes and laptops, and removes some that it cannot reach.
func TestNoRestoreAndRecoveredDeviceBothGoOnUnaskedWithoutMeeting(t *testing.T) {
	luck, count := rand.New(rand.NewPCG(1, 2)), 0
	laptop := func(home roster.HomeID, round int) roster.Device {
		count++
		return roster.Device{Key: identity.Key{byte(count), byte(count >> 8)}, Home: home, Seniority: round}
	}
	grow := func(s *side, steps int) {
		for range steps {
			s.round = max(1, s.round+luck.IntN(2))
			next := laptop(rostertest.Home(count), s.round)
			if old := s.hosts[luck.IntN(len(s.hosts))]; luck.IntN(3) == 0 {
				next.Home, next.Seniority = old.Home, old.Seniority
			}
			s.hosts, s.reached[next.Key] = append(s.hosts, next), true
		}
	}
	restores, recoveries := 0, 0
	for range 30_000 {
		count = 0
		common := &side{reached: map[identity.Key]bool{}}
		for range 3 + luck.IntN(9) {
			common.hosts = append(common.hosts, laptop(rostertest.Home(count), 0))
		}
		founding := slices.Clone(common.hosts)
		grow(common, luck.IntN(5))
		var sides [2]*side
		for i := range sides {
			sides[i] = &side{founding: founding, hosts: slices.Clone(common.hosts), round: common.round, reached: map[identity.Key]bool{}}
		}
		rest, lost, share, known := sides[0], sides[1], luck.Float64(), 0
		for _, d := range common.hosts {
			if luck.Float64() < share {
				rest.reached[d.Key] = true
			} else if lost.reached[d.Key] = true; luck.IntN(2) == 0 { // it had a seat
				known = max(known, d.Seniority)
			}
		}
		for _, s := range sides {
			grow(s, luck.IntN(8))
			s.hosts = slices.DeleteFunc(s.hosts, func(d roster.Device) bool {
				list := []*[]roster.Device{&s.removed, &s.departed, nil}[luck.IntN(3)]
				if list == nil || s.reached[d.Key] {
					return false
				}
				*list = append(*list, d)
				return true
			})
		}
		restored, recovered := meetsEveryDevice(rest, known, rest.reached), meetsEveryRestore(lost, lost.reached)
		if restored && recovered {
			t.Fatalf("both go on:\n%+v\n%+v", rest, lost)
		}
		if restored {
			restores++
		}
		if recovered {
			recoveries++
		}
	}
	if min(restores, recoveries) < 3000 {
		t.Errorf("only %d restores and %d recoveries go on unasked", restores, recoveries)
	}
}
