package indexsim

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
)

var (
	seeds = flag.Uint64("seeds", 24, "how many seeds to run")
	first = flag.Uint64("first", 1, "the first seed")
	// trace is off because it prints so much. Turn it on to study a seed (journal/index-simulator.md).
	trace = flag.Bool("trace", false, "log every fault and seat change, even of a seed that passes")
)

func TestSeeds(t *testing.T) { runSeeds(t, Plain) }

func TestLiars(t *testing.T) { runSeeds(t, Liars) }

func TestNights(t *testing.T) { runSeeds(t, Nights) }

func TestChurn(t *testing.T) { runSeeds(t, Churn) }

func TestDusk(t *testing.T) { runSeeds(t, Dusk) }

func TestWhims(t *testing.T) { runSeeds(t, Whims) }

func runSeeds(t *testing.T, twist Twist) {
	count := *seeds
	if twist == Nights || twist == Churn || twist == Dusk || twist == Whims {
		count = (count + 3) / 4 // each takes several times as long
	}
	var mu sync.Mutex
	var total Stats
	t.Cleanup(func() {
		fmt.Printf("%d seeds: %+v\n", count, total)
		if !t.Failed() && (total.Answered == 0 || total.Compared == 0) {
			t.Error("the simulation did nothing")
		}
	})
	for seed := *first; seed < *first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var events bytes.Buffer
			log := slog.New(slog.NewTextHandler(&events, &slog.HandlerOptions{Level: slog.LevelDebug}))
			defer func() {
				if *trace || t.Failed() {
					t.Log(events.String())
				}
			}()
			synctest.Test(t, func(t *testing.T) {
				stats := Run(t, seed, twist, log)
				mu.Lock()
				defer mu.Unlock()
				total.Add(stats)
			})
		})
	}
}
