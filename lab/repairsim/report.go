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
	row := rowsTo(table)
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
	row("\ndesign\tpreviews unreadable, %% at 30/50/70%% asleep\t11 GB restores, %%\tvolumes\tfullest disk\tdeviation\tspare bytes\ta tenth die: backups harmed\tby")
	for _, d := range []Design{{"three copies", false, 0}, {"spares", false, 0.75}, {"own volumes", true, 0}, {"own volumes and spares", true, 0.75}} {
		n := Nights(1, d)
		row("%s\t%s\t%s\t%.1f\t%.2f\t%.3f\t%.2f\t%.2f%%\t%.1f%%", d.Name, percents(n.PreviewFails[:]), percents(n.Restores[:]),
			n.Volumes, n.Fullest, n.Deviation, n.Spares, 100*n.Harmed, 100*n.Harm)
	}
	reportTown(row)
	return table.Flush()
}

func rowsTo(table *tabwriter.Writer) func(format string, args ...any) {
	return func(format string, args ...any) { _, _ = fmt.Fprintf(table, format+"\n", args...) } // Flush reports any failure
}

// reportTown prints the tables for the second target.
func reportTown(row func(format string, args ...any)) {
	row("\n100 TB: hours for a laptop, a home, a second holder" +
		"\tneeded GB a month\tneedless GB\tsome volume loses three copies")
	for _, p := range []Patience{
		{24, 24, 24}, {36, 36, 36}, {48, 48, 48}, {72, 72, 72}, {288, 288, 288},
		{48, 48, 12}, {72, 72, 12}, {72, 72, 36}, {288, 288, 12}, {288, 288, 36}, {48, 288, 48}, {36, 288, 36},
	} {
		y := Waits(1, p, years)
		row("%g, %g, %g\t%.0f\t%.0f\t%.2f%%", p.Laptop, p.Home, p.Second, y.NeededGB, y.NeedlessGB, 100*y.LossChance)
	}
	row("\nhours from the verdict to the night\tTB of the largest home\thours to three copies")
	for _, hours := range []time.Duration{0, 2, 4, 16} {
		runs := overSeeds(func(seed uint64) [2]float64 {
			terabytes, took := LostHome(seed, hours*time.Hour)
			return [2]float64{terabytes, took.Hours()}
		})
		row("%d\t%s\t%s", int(hours), spanOf(runs, "%.1f", func(r [2]float64) float64 { return r[0] }),
			spanOf(runs, "%.1f", func(r [2]float64) float64 { return r[1] }))
	}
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
