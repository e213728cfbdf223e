package run

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/lab/shard"
)

const (
	trialLength = time.Second
	// leastSpeed is the share of the median machine's speed that each must have. All get as many devices, so a slower
	// one would be full while the others still had a third of their cores to spare.
	leastSpeed = 2.0 / 3
)

// trial is how one machine fared before the run.
type trial struct {
	Speed    float64       // signatures a second, on all its cores together
	Distance time.Duration // one way, to the nearest other machine
}

// tryMachines names the machines that would make the run invalid, before it has cost anything.
func (l *Lab) tryMachines(ctx context.Context) error {
	if l.group.Size() == 1 {
		return nil
	}
	if err := l.group.Barrier(ctx); err != nil {
		return err
	}
	speed := measureSpeed()
	trials, err := shard.Gather(ctx, l.group, trial{speed, l.group.Nearest()})
	if err != nil {
		return err
	}
	faults := strings.Join(unfit(l.opts.Shards, trials), "; ")
	switch {
	case faults == "":
	case l.opts.AnyMachines:
		l.Logf("%s", faults)
	default:
		return errors.New(faults + ". Replace it, or go on with --any-machines")
	}
	return nil
}

func measureSpeed() float64 {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var signed atomic.Int64
	var cores sync.WaitGroup
	start := time.Now()
	for range runtime.GOMAXPROCS(0) {
		cores.Go(func() {
			for time.Since(start) < trialLength {
				ed25519.Sign(key, key)
				signed.Add(1)
			}
		})
	}
	cores.Wait()
	return float64(signed.Load()) / time.Since(start).Seconds()
}

func unfit(addrs []string, trials []trial) (faults []string) {
	var speeds []float64
	for _, t := range trials {
		speeds = append(speeds, t.Speed)
	}
	slices.Sort(speeds)
	median := speeds[len(speeds)/2]
	for i, t := range trials {
		if t.Speed < leastSpeed*median {
			faults = append(faults, fmt.Sprintf("shard %d (%s) has %.0f%% of the median machine's speed", i, addrs[i], 100*t.Speed/median))
		}
		if t.Distance > shard.Transit {
			faults = append(faults, fmt.Sprintf("shard %d (%s) is %v from the others, and may be %v at most", i, addrs[i], t.Distance, shard.Transit))
		}
	}
	return faults
}
