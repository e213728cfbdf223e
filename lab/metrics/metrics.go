// Package metrics reads what a node reports at /metrics.
package metrics

import (
	"slices"
	"strconv"
	"strings"
)

// Samples are a node's values by series, such as `keyroute_rpc_calls_total{path="direct"}`.
type Samples map[string]float64

var runtimeSeries = []string{
	"go_memstats_alloc_bytes_total", "go_gc_duration_seconds_count", "go_goroutines", "go_gc_heap_live_bytes",
	"process_open_fds", "process_resident_memory_bytes",
}

// Parse keeps Keyroute's own series and a few of the runtime's. It leaves out histograms' buckets.
func Parse(text string) Samples {
	m := Samples{}
	for line := range strings.Lines(text) {
		at := strings.LastIndexByte(line, ' ')
		if at < 0 {
			continue
		}
		series := line[:at]
		own := strings.HasPrefix(series, "keyroute_") && !strings.Contains(series, "_bucket{")
		if own || slices.Contains(runtimeSeries, series) {
			if value, err := strconv.ParseFloat(strings.TrimSpace(line[at:]), 64); err == nil {
				m[strings.Clone(series)] = value
			}
		}
	}
	return m
}

// By sums a metric's series by the value of one label.
func (m Samples) By(name, label string) map[string]float64 {
	sums := map[string]float64{}
	for series, value := range m {
		if labels, ok := strings.CutPrefix(series, name+"{"); ok {
			_, rest, _ := strings.Cut(","+labels, ","+label+`="`)
			key, _, _ := strings.Cut(rest, `"`)
			sums[key] += value
		}
	}
	return sums
}

// Since returns how much each counter has grown.
func (m Samples) Since(earlier Samples) Samples {
	grown := Samples{}
	for series, value := range m {
		name, _, _ := strings.Cut(series, "{")
		counts := strings.HasSuffix(name, "_total") || strings.HasSuffix(name, "_count") || strings.HasSuffix(name, "_sum")
		if counts && value > earlier[series] {
			grown[series] = value - earlier[series]
		}
	}
	return grown
}
