// Command nightmodel plays weeks at the pace of life, for partitions whose records take time to copy. The ranking, the
// planner and the habits are the real ones. The rest is a model: changes take no time, a copy that was once whole is
// refreshed for free, and there are no restarts and no other traffic.
package main

import (
	"flag"
	"fmt"
	"os"
)

// options shape a run.
type options struct {
	homes, days, partitions int
	seed                    uint64
	tireless, records, pull float64
	known                   bool
}

func main() {
	var o options
	flag.IntVar(&o.homes, "homes", 220, "homes in the cooperative")
	flag.IntVar(&o.days, "days", 14, "days to play")
	flag.IntVar(&o.partitions, "partitions", 60, "partitions to play")
	flag.Uint64Var(&o.seed, "seed", 1, "of the habits")
	flag.Float64Var(&o.tireless, "tireless", 0.05, "share of laptops that never sleep")
	flag.Float64Var(&o.records, "records", 50_000, "records in each partition")
	flag.Float64Var(&o.pull, "pull", 1e6, "bytes a second that one copy reaches; a partition's seats send twice that")
	flag.BoolVar(&o.known, "known", false, "habits are known from the first noon, and need not be learnt")
	odds := flag.Int("odds", 0, "play no days, and draw so many towns for the odds of sudden loss and of collusion")
	flag.Parse()
	if o.homes < 1 || o.days < 1 || o.partitions < 1 || o.tireless < 0 || o.tireless > 1 {
		fmt.Fprintln(os.Stderr, "nightmodel: homes, days and partitions must be positive, and tireless from 0 to 1")
		os.Exit(2)
	}
	if *odds > 0 {
		printOdds(o, *odds)
		return
	}
	fmt.Println("day  hours down  refused  whole copies  holders  serving in the morning with 60, 70 and 80% awake")
	for i, d := range play(o) {
		fmt.Printf("%3d  %10.2f  %6.2f%%  %12.1f  %7.1f  %.0f\n", i+1, d.hours, 100*d.refused/d.load, d.copies, d.holders, d.morning)
	}
}
