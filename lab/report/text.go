package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// The text summary shows so many violations and error messages.
const shown = 5

func percent(share float64) string { return fmt.Sprintf("%.2f%%", 100*share) }

// ranked lists counts, the largest first.
func ranked[N int | float64](counts map[string]N, format func(N) string) string {
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	for i, name := range names {
		names[i] = name + " " + format(counts[name])
	}
	return cmp.Or(strings.Join(names, ", "), "none")
}

func counted(counts map[string]int) string {
	return ranked(counts, func(n int) string { return fmt.Sprint(n) })
}

func (m Missed) describe() string {
	if m.Count == 0 {
		return "none"
	}
	return fmt.Sprintf("%d, after %.0f ms at p50 and %.0f ms at p99", m.Count, m.P50, m.P99)
}

func (r *Report) title() string {
	return fmt.Sprintf("%s on %s: scale %g, seed %d, %d laptops in %d homes, %d gateways of %d members, %.4g requests/s for %g s",
		r.Workload, r.System, r.Scale, r.Seed, r.Laptops, r.Homes, r.Gateways, r.Members, r.OfferedRPS, r.Duration)
}

// facts are the labelled lines that the text and the page share.
func (r *Report) facts() (lines [][2]string) {
	add := func(label, format string, args ...any) {
		lines = append(lines, [2]string{label, fmt.Sprintf(format, args...)})
	}
	if r.Retimed {
		add("retimed", "not the workload's own length, so not comparable with a whole run")
	}
	if len(r.Conditions) > 0 {
		add("with", "%s", strings.Join(r.Conditions, "; "))
	}
	if len(r.Settings) > 0 {
		add("settings", "%s", strings.Join(r.Settings, " "))
	}
	add("misses", "%s", counted(r.Misses))
	if r.Ceiling > 0 {
		add("ceiling", "%s, with the copies where they were", percent(r.Ceiling))
	}
	for _, j := range r.Jobs {
		add("jobs", "%s", j)
	}
	add("worst placed", "home %v; gateway %v", r.WorstHome, r.WorstGateway)
	add("late", "%s", r.Late.describe())
	add("refused", "%s", r.Refused.describe())
	add("uplink", "%.1f MB, %.2f per object byte; by class: %s", float64(r.Uplink.Bytes)/1e6, r.Uplink.PerObjectByte,
		ranked(r.Uplink.ByClass, func(bytes float64) string { return fmt.Sprintf("%.1f", bytes/1e6) }))
	if len(r.Calls) > 0 {
		add("calls", "%s routed over the trees", percent(r.RoutedShare))
	}
	for _, name := range slices.Sorted(maps.Keys(r.Roles)) {
		role := r.Roles[name]
		add(string(name)+"s", "%.2f cores; each %s of a core (most %s), %.0f MB (most %.0f); sent %.1f MB",
			role.Cores, percent(role.MeanCPU), percent(role.MaxCPU), role.MedianRSSMB, role.MaxRSSMB, float64(role.UplinkBytes)/1e6)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Time.Busy)) {
		add("busy", "%s: %s", name, r.Time.Busy[name])
	}
	for _, w := range r.Time.Waits[:min(len(r.Time.Waits), shown)] {
		add("waits", "%s", w)
	}
	for _, d := range r.Days {
		add("each day", "%s", d)
	}
	add("history", "%d observations checked", r.Observations)
	if r.Audit != nil {
		add("audit", "%s", r.Audit)
	} else {
		add("audit", "not run")
	}
	lab := fmt.Sprintf("generator lateness p99 %.1f ms", r.Lateness.P99)
	for _, name := range slices.Sorted(maps.Keys(r.Lab)) {
		lab += fmt.Sprintf(", %s %.4g", name, r.Lab[name])
	}
	add("lab", "%s", lab)
	return lines
}

// streamRows is the table of streams, with its heading.
func (r *Report) streamRows() [][]string {
	rows := [][]string{{"stream", "op", "requests", "404s", "on time", "p50 ms", "p99 ms", "p99.9 ms", "misses"}}
	for _, s := range r.Streams {
		if s.Requests > 0 {
			ms := func(v float64) string { return fmt.Sprintf("%.0f", v) }
			rows = append(rows, []string{s.Name, string(s.Op), fmt.Sprint(s.Requests), fmt.Sprint(s.NotFound), percent(s.OnTime), ms(s.P50), ms(s.P99), ms(s.P999), counted(s.Misses)})
		}
	}
	return rows
}

// WriteText writes a summary for a terminal. The verdict comes last.
func (r *Report) WriteText(w io.Writer) error {
	var text strings.Builder
	text.WriteString(r.title() + "\n\n")
	rows := append(r.streamRows(), nil)
	for _, fact := range r.facts() {
		rows = append(rows, fact[:])
	}
	for _, m := range r.Messages[:min(len(r.Messages), shown)] {
		rows = append(rows, []string{"error", fmt.Sprintf("%d like %q", m.Count, m.Example)})
	}
	for _, v := range r.Violations[:min(len(r.Violations), shown)] {
		rows = append(rows, []string{"VIOLATION", v.Kind + ": " + v.Detail})
	}
	for _, reason := range r.Invalid {
		rows = append(rows, []string{"INVALID", reason})
	}
	for _, row := range rows {
		text.WriteString(strings.Join(row, "\t") + "\n")
	}
	fmt.Fprintf(&text, "\non time %s, by bytes %s, worst 10 s %s (from %g s); violations: %s; valid: %t\n",
		percent(r.OnTime), percent(r.OnTimeBytes), percent(r.Worst.OnTime), r.Worst.From, counted(r.ViolationCounts), r.Valid)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text.String()); err != nil {
		return err
	}
	return table.Flush()
}
