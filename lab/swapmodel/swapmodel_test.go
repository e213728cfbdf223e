package swapmodel

import (
	"flag"
	"testing"

	"keyroute.example/keyroute/lab/history"
)

var seeds = flag.Uint64("seeds", 3000, "how many histories to try")

func TestNoHistoryIsWrong(t *testing.T) {
	t.Parallel()
	answers := map[history.Answer]int{}
	for seed := range *seeds {
		result, err := Run(seed, Rules{})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, r := range result.Requests {
			if r.If != nil {
				answers[r.Answer]++
			}
		}
	}
	t.Log("conditional writes:", answers)
	if answers[history.Done] == 0 || answers[history.Unmet] == 0 {
		t.Error("the model did nothing")
	}
}

// rare has the seed at which to begin the search for a fault that few histories show.
var rare = map[Fault]uint64{RepeatIsItsOwnChild: 6000, OpenEpochKeeps: 22000}

func TestEachRuleIsNeeded(t *testing.T) {
	t.Parallel()
	for _, fault := range Faults {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				seed += rare[fault]
				if _, err := Run(seed, Rules{Fault: fault}); err != nil {
					t.Log("wrong at seed", seed)
					return
				}
			}
			t.Error("no history is wrong")
		})
	}
}
