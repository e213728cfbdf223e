package repairsim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	seeds = 10
	years = 200
)

// Report prints every model's table. rate is the bytes a second that a home gives to repair.
func Report(out io.Writer, rate float64) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := func(format string, args ...any) { _, _ = fmt.Fprintf(table, format+"\n", args...) } // Flush reports any failure
	row("disk sigma\tfilled on three holders\tat the first missing copy\tat the first refusal")
	for _, sigma := range []float64{0, 0.5, 1} {
		f := overSeeds(func(seed uint64) Filling { return Fill(seed, sigma) })
		row("%.1f\t%s\t%s\t%s", sigma, spanOf(f, "%.3f", func(f Filling) float64 { return f.ThreeHolders }),
			spanOf(f, "%.3f", func(f Filling) float64 { return f.FirstShort }), spanOf(f, "%.3f", func(f Filling) float64 { return f.FirstRefusal }))
	}
	row("\nlaptops in a new home\tmoved, over its fair share")
	for _, laptops := range []int{1, 3, 13} {
		row("%d\t%s", laptops, spanOf(overSeeds(func(seed uint64) float64 { return Grow(seed, 0.5, laptops) }), "%.2f", func(x float64) float64 { return x }))
	}
	row("\nsenders\thours for 4 TB at %.2f MB/s\tbusiest home over the mean\trelayed", rate/1e6)
	for senders := range DirectFirst + 1 {
		s := overSeeds(func(seed uint64) Spreading { return Spread(seed, senders, rate) })
		row("%s\t%s\t%s\t%s", senders, spanOf(s, "%.1f", func(s Spreading) float64 { return s.Took.Hours() }),
			spanOf(s, "%.2f", func(s Spreading) float64 { return s.Busiest }), spanOf(s, "%.2f", func(s Spreading) float64 { return s.Relayed }))
	}
	row("\nwait, hours\tneeded TB a year\tneedless TB\tTB-hours on one copy\tchance of losing a volume")
	for _, hours := range []time.Duration{1, 6, 12, 24, 36, 48, 72, 168, 336} {
		y := Waits(1, hours*time.Hour, years)
		row("%d\t%.0f\t%.0f\t%.2f\t%.3f%%", int(hours), y.NeededTB, y.NeedlessTB, y.OneCopy, 100*y.LossChance)
	}
	row("\ndesign\tpreviews unreadable, %% at 30/50/70%% asleep\t11 GB restores, %%\tvolumes\tfullest disk\tdeviation\tspare bytes\ta tenth die: backups harmed\tby")
	for _, d := range []Design{{"three copies", false, 0}, {"spares", false, 0.75}, {"own volumes", true, 0}, {"own volumes and spares", true, 0.75}} {
		n := Nights(1, d)
		row("%s\t%s\t%s\t%.1f\t%.2f\t%.3f\t%.2f\t%.2f%%\t%.1f%%", d.Name, percents(n.PreviewFails[:]), percents(n.Restores[:]),
			n.Volumes, n.Fullest, n.Deviation, n.Spares, 100*n.Harmed, 100*n.Harm)
	}
	return table.Flush()
}

func overSeeds[T any](run func(seed uint64) T) (results []T) {
	for seed := range uint64(seeds) {
		results = append(results, run(seed))
	}
	return results
}

// spanOf is the median and the range of a figure.
func spanOf[T any](results []T, format string, figure func(T) float64) string {
	var values []float64
	for _, r := range results {
		values = append(values, figure(r))
	}
	slices.Sort(values)
	return fmt.Sprintf(format+" ("+format+"-"+format+")", values[len(values)/2], values[0], values[len(values)-1])
}

func percents(shares []float64) string {
	var texts []string
	for _, share := range shares {
		texts = append(texts, fmt.Sprintf("%.3g", 100*share))
	}
	return strings.Join(texts, " / ")
}
