package run

import (
	"cmp"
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

	"keyroute.example/keyroute/lab/netem"
	"keyroute.example/keyroute/lab/shard"
)

const (
	trialLength = time.Second
	// leastSpeed is the share of the median machine's speed that each must have. A slower machine gets fewer devices.
	// But one that loses so much of its time to others also pauses for longer than packets may be late.
	leastSpeed = 1.0 / 2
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
	if err := sleep(ctx, trialLength); err != nil { // the machines time their distances meanwhile
		return err
	}
	trials, err := shard.Gather(ctx, l.group, trial{l.group.Speeds()[l.group.Index()], l.group.Nearest()})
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
	median := medianOf(speeds)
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

func medianOf(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// dealHomes gives each home a machine. One seat of a full store's largest bucket takes as much disk as three average
// laptops, so homes with planted records are dealt by those, the fullest first. Each other home goes to the machine with
// the fewest devices for its speed. Host homes come first, so both roles spread evenly.
func dealHomes(homes []netem.Home, planted []int, speeds []float64) {
	order := make([]int, len(homes))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(planted[b], planted[a]) })
	least, load, records := leastSpeed*medianOf(speeds), make([]float64, len(speeds)), make([]int, len(speeds))
	for _, i := range order {
		machine := slices.Index(load, slices.Min(load))
		if planted[i] > 0 {
			machine = slices.Index(records, slices.Min(records))
		}
		homes[i].Machine = machine
		records[machine] += planted[i]
		load[machine] += float64(len(homes[i].Ports)) / max(speeds[machine], least)
	}
}

// giveUpIfInvalid ends a run on several machines once no outcome could make it valid, as they are costly to keep.
func (l *Lab) giveUpIfInvalid(reasons []string) {
	if len(reasons) > 0 && l.group.Size() > 1 && !l.opts.AnyMachines {
		l.fail(fmt.Errorf("the run is sure to be invalid, and only --any-machines would finish it: %s", strings.Join(reasons, "; ")))
	}
}
