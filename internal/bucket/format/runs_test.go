package format

import (
	"math/rand/v2"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
)

func TestRunsFindEveryBlockAndAreFew(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		lanes := make([]block.Volume, 1+random.IntN(placement.MaxWidth))
		among := []int{2, 16384}[random.IntN(2)]
		for i := range lanes {
			lanes[i] = block.Volume(random.IntN(among))
		}
		volumes, changes := make([]block.Volume, random.IntN(300)), 0
		for seq := range volumes {
			if random.IntN(100) == 0 {
				lanes[random.IntN(len(lanes))] = block.Volume(random.IntN(among))
				changes++
			}
			volumes[seq] = lanes[seq%len(lanes)]
		}
		s := Segment{Volumes: RunsOf(volumes)}
		for seq, v := range volumes {
			if s.Volume(uint32(seq)) != v {
				t.Fatalf("%v misplaces block %d of %v", s.Volumes, seq, volumes)
			}
		}
		if len(s.Volumes) > 2*(1+changes)*len(lanes) {
			t.Fatalf("%d runs for %d lanes and %d changes", len(s.Volumes), len(lanes), changes)
		}
	}
}

func TestTheRunsOfEarlierReleasesMeanWhatTheyDid(t *testing.T) {
	s := Segment{Volumes: []VolumeRun{{First: 0, Volume: 7}, {First: 2, Volume: 9}, {First: 3, Volume: 7}}}
	for seq, v := range []block.Volume{7, 7, 9, 7, 7, 7} {
		if s.Volume(uint32(seq)) != v {
			t.Errorf("block %d is in volume %d", seq, s.Volume(uint32(seq)))
		}
	}
}
