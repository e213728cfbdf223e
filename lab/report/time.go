package report

import (
	"cmp"
	"fmt"
	"slices"

	"keyroute.example/keyroute/lab/metrics"
	"keyroute.example/keyroute/lab/workload"
)

// Time says what the machines were busy with, and what they waited for.
type Time struct {
	Busy  map[string]Spread `json:"busy"`
	Waits []Wait            `json:"waits"` // the most time in all comes first
}

// Spread is the share of the measurement for which things of one kind were busy. A laptop that slept counts as idle meanwhile.
type Spread struct {
	Median float64 `json:"median"`
	P90    float64 `json:"p90"`
	Most   float64 `json:"most"`
}

func (s Spread) String() string {
	return fmt.Sprintf("median %s, p90 %s, most %s", percent(s.Median), percent(s.P90), percent(s.Most))
}

// Wait is about one kind of call between nodes. The caller's wait less the handler's time is spent on lines and in their queues.
type Wait struct {
	Method    string  `json:"method"`
	PerSecond float64 `json:"answered_per_s"`
	CallerMS  float64 `json:"caller_mean_ms"`
	HandlerMS float64 `json:"handler_mean_ms"` // also of calls whose callers had gone by the end
}

func (w Wait) String() string {
	return fmt.Sprintf("%s: %.0f a second, each %.0f ms at its caller and %.1f ms in its handler", w.Method, w.PerSecond, w.CallerMS, w.HandlerMS)
}

func timeSpent(in Input, lines []Line, seconds float64) Time {
	shares := map[string][]float64{}
	note := func(name string, share float64) { shares[name] = append(shares[name], share) }
	for _, u := range in.Usage {
		role := in.Plan.Devices[u.Device].Role
		note(string(role)+"s' processors", ratio(u.CPUSeconds, seconds))
		if role == workload.Laptop {
			note("laptops' disks", ratio(u.DiskSeconds, seconds))
		}
	}
	for _, line := range lines {
		if line.Laptops > 0 {
			note("uplinks of homes with laptops", line.Busy)
		} else {
			note("other uplinks", line.Busy)
		}
	}
	t := Time{Busy: map[string]Spread{}, Waits: waits(in.Counters, seconds)}
	for name, all := range shares {
		slices.Sort(all)
		if most := all[len(all)-1]; most > 0 {
			t.Busy[name] = Spread{all[len(all)/2], all[len(all)*9/10], most}
		}
	}
	return t
}

func waits(counters metrics.Samples, seconds float64) (all []Wait) {
	by := func(name string) map[string]float64 { return counters.By("keyroute_rpc_"+name, "method") }
	waited, handled, handlers := by("answered_seconds_sum"), by("handled_seconds_sum"), by("handled_seconds_count")
	for method, calls := range by("answered_seconds_count") {
		all = append(all, Wait{
			Method: method, PerSecond: ratio(calls, seconds),
			CallerMS: 1000 * ratio(waited[method], calls), HandlerMS: 1000 * ratio(handled[method], handlers[method]),
		})
	}
	slices.SortFunc(all, func(a, b Wait) int {
		return cmp.Or(cmp.Compare(waited[b.Method], waited[a.Method]), cmp.Compare(a.Method, b.Method))
	})
	return all
}
