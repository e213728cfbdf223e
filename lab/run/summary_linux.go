package run

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/lab/history"
	"keyroute.example/keyroute/lab/netem"
	"keyroute.example/keyroute/lab/report"
	"keyroute.example/keyroute/lab/workload"
)

// A run is invalid past any of these, on any machine, over the whole measurement.
const (
	// maxLate is the most by which the 99th percentile of packets may be late: half the least one-way delay.
	maxLate = 5 * time.Millisecond
	// maxBusy is the most of its CPU that a machine may use. Real laptops do not wait for each other's.
	// It also holds for every stretch of busySpan: a mean hides a spell at 99%, in which all deadlines pass.
	maxBusy  = 0.95
	busySpan = 30 * time.Second
	// maxStray is the share of packets that the emulator itself may lose.
	maxStray = 1e-4
)

// rates are one machine's means between two samples.
type rates struct {
	upBytes, upPackets, lanBytes, calls        float64 // a second
	laptopCores, gatewayCores, labCores, cores float64
	routerCores                                float64 // part of the lab's
	busy, stolen                               float64 // shares of the cores; the second is part of the first
	late, queued                               netem.Histogram
	drops                                      map[string]float64 // in all
}

func between(a, b sample) rates {
	span := (b.At - a.At).Seconds()
	r := rates{
		upBytes:      float64(b.Net.Total.UpBytes-a.Net.Total.UpBytes) / span,
		upPackets:    float64(b.Net.Total.UpPackets-a.Net.Total.UpPackets) / span,
		lanBytes:     float64(b.Net.Total.LANBytes-a.Net.Total.LANBytes) / span,
		calls:        float64(b.Net.Reads+b.Net.Writes-a.Net.Reads-a.Net.Writes) / span,
		laptopCores:  (b.CPU[workload.Laptop] - a.CPU[workload.Laptop]) / span,
		gatewayCores: (b.CPU[workload.Gateway] - a.CPU[workload.Gateway]) / span,
		labCores:     (b.LabCPU - a.LabCPU) / span,
		routerCores:  (b.Net.CPU - a.Net.CPU).Seconds() / span,
		cores:        (b.All - a.All) / span,
		busy:         (b.Busy - a.Busy) / max(b.All-a.All, 1e-9),
		stolen:       (b.Stolen - a.Stolen) / max(b.All-a.All, 1e-9),
		late:         b.Net.Late, queued: b.Net.Queued, drops: map[string]float64{},
	}
	r.late.Add(&a.Net.Late, -1)
	r.queued.Add(&a.Net.Queued, -1)
	for why, n := range b.Net.Drops {
		r.drops[why] = float64(n - a.Net.Drops[why])
	}
	return r
}

// across sums the machines' rates between their samples from and to; busy and stolen are the highest.
func across(parts []measured, from, to int) rates {
	sum := rates{drops: map[string]float64{}}
	for _, part := range parts {
		r := between(part.Samples[from], part.Samples[to])
		sum.upBytes += r.upBytes
		sum.upPackets += r.upPackets
		sum.lanBytes += r.lanBytes
		sum.calls += r.calls
		sum.laptopCores += r.laptopCores
		sum.gatewayCores += r.gatewayCores
		sum.labCores += r.labCores
		sum.routerCores += r.routerCores
		sum.cores += r.cores
		sum.busy, sum.stolen = max(sum.busy, r.busy), max(sum.stolen, r.stolen)
		sum.late.Add(&r.late, 1)
		sum.queued.Add(&r.queued, 1)
		add(sum.drops, r.drops)
	}
	return sum
}

func add(to, from map[string]float64) {
	for name, v := range from {
		to[name] += v
	}
}

// measured is one machine's part of the report.
type measured struct {
	Samples     []sample // of the measurement, from its start to its end
	Usage       []report.Usage
	Counters    map[string]float64 // the growth of each, summed over nodes
	PeakCache   map[int]int64
	Crashes     []string
	Uncertainty time.Duration
	Overflows   int64 // frames lost before a router saw them, from the warm-up to the drain
}

func (w *watch) measured() measured {
	w.mu.Lock()
	defer w.mu.Unlock()
	m := measured{Counters: map[string]float64{}, PeakCache: map[int]int64{}}
	m.Samples = slices.DeleteFunc(w.samples, func(s sample) bool { return s.At < 0 })
	first, last := m.Samples[0].Net, m.Samples[len(m.Samples)-1].Net
	for _, n := range w.Nodes {
		a, id := w.accounts[n.Index], w.ids[n.Index]
		grown := a.atEnd.Since(a.atStart)
		add(m.Counters, grown)
		m.PeakCache[n.Index] = a.peakCache
		m.Usage = append(m.Usage, report.Usage{
			Device: n.Index, CPUSeconds: a.cpuAtEnd - a.cpuAtStart, PeakRSS: a.peakRSS,
			DiskSeconds:   m.Samples[len(m.Samples)-1].Disks[n.Index].Since(m.Samples[0].Disks[n.Index]).Busy.Seconds(),
			WireBytes:     last.Devices[id].UpBytes - first.Devices[id].UpBytes,
			RelayedBytes:  grown["keyroute_mesh_relayed_bytes_total"],
			UplinkByClass: grown.By("keyroute_uplink_bytes_total", "class"),
			CallsByPath:   grown.By("keyroute_rpc_calls_total", "path"),
		})
	}
	for i := range m.Samples {
		m.Samples[i].Net.Devices = nil
	}
	return m
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// summarise fills in what the lab itself measured, and its verdict on its own punctuality.
func summarise(in *report.Input, parts []measured) {
	last := len(parts[0].Samples) - 1
	whole := across(parts, 0, last)
	in.Lab = map[string]float64{
		"machines": float64(len(parts)), "machine_cores": whole.cores, "machine_busy": whole.busy, "lab_cores": whole.labCores,
		"machine_stolen":     whole.stolen,
		"router_late_p50_ms": milliseconds(whole.late.Quantile(0.5)), "router_late_p99_ms": milliseconds(whole.late.Quantile(0.99)),
		"router_late_p999_ms": milliseconds(whole.late.Quantile(0.999)),
		"uplink_queue_p50_ms": milliseconds(whole.queued.Quantile(0.5)), "uplink_queue_p99_ms": milliseconds(whole.queued.Quantile(0.99)),
		"wire_packets_per_s": whole.upPackets, "router_calls_per_s": whole.calls, "lan_bytes_per_s": whole.lanBytes,
		"router_cores": whole.routerCores, "clock_uncertainty_ms": milliseconds(uncertainty(parts)),
	}
	in.Counters = map[string]float64{}
	for why, n := range whole.drops {
		in.Lab["dropped_"+why] = n
	}
	for i, part := range parts {
		worst, _ := part.busiest()
		in.Lab["machine_busy_worst_30s"] = max(in.Lab["machine_busy_worst_30s"], worst.busy)
		in.Lab["most_ports"] = max(in.Lab["most_ports"], float64(part.Samples[len(part.Samples)-1].Net.MostPorts))
		in.Lab["dropped_stray"] += float64(part.Overflows)
		add(in.Counters, part.Counters)
		in.Usage = append(in.Usage, part.Usage...)
		for _, crash := range part.Crashes {
			in.Violations = append(in.Violations, history.Violation{Kind: "crash", Detail: crash})
		}
		for _, reason := range part.shortcomings() {
			in.Invalid = append(in.Invalid, fmt.Sprintf("machine %d: %s", i, reason))
		}
	}
	describeDisks(in.Lab, parts)
	in.Series = series(parts)
}

func (m measured) shortcomings() (reasons []string) {
	last := m.Samples[len(m.Samples)-1]
	r := between(m.Samples[0], last)
	if late := r.late.Quantile(0.99); late > maxLate {
		reasons = append(reasons, fmt.Sprintf("1%% of packets were over %v late (at most %v)", late, maxLate))
	}
	if r.busy > maxBusy {
		reasons = append(reasons, fmt.Sprintf("its CPU was %.0f%% busy (at most %.0f%%)%s", 100*r.busy, 100*maxBusy, r.theft()))
	} else {
		reasons = append(reasons, overloaded(m.Samples)...)
	}
	if lost := r.drops["stray"] + float64(m.Overflows); lost > maxStray*r.upPackets*last.At.Seconds() {
		reasons = append(reasons, fmt.Sprintf("the emulator lost %.0f packets", lost))
	}
	return reasons
}

func (r rates) theft() string {
	if r.stolen < 0.005 {
		return ""
	}
	return fmt.Sprintf(", of which its host took %.0f points for others", 100*r.stolen)
}

// overloaded names a measured stretch of busySpan in which the machine had no time to spare. No later sample can undo that.
func overloaded(samples []sample) []string {
	first := slices.IndexFunc(samples, func(s sample) bool { return s.At >= 0 })
	if first < 0 || (samples[len(samples)-1].At-samples[first].At).Round(time.Second) < busySpan {
		return nil
	}
	worst, from := measured{Samples: samples[first:]}.busiest()
	if worst.busy <= maxBusy {
		return nil
	}
	return []string{fmt.Sprintf("its CPU was %.1f%% busy for %v from %.0f s (at most %.0f%%)%s",
		100*worst.busy, busySpan, from.Seconds(), 100*maxBusy, worst.theft())}
}

// busiest finds the stretch of busySpan in which the machine used most of its CPU, or takes the whole of a
// shorter measurement. Samples come a little late, so spans are rounded to the second.
func (m measured) busiest() (worst rates, from time.Duration) {
	first := m.Samples[0]
	worst, from = between(first, m.Samples[len(m.Samples)-1]), first.At
	for i, a := range m.Samples {
		rest := m.Samples[i:]
		end := slices.IndexFunc(rest, func(b sample) bool { return (b.At - a.At).Round(time.Second) >= busySpan })
		if end < 0 {
			break
		}
		if r := between(a, rest[end]); r.busy > worst.busy {
			worst, from = r, a.At
		}
	}
	return worst, from
}

// uncertainty bounds how far two machines' times of one instant differ.
func uncertainty(parts []measured) time.Duration {
	var worst, second time.Duration
	for _, part := range parts {
		worst, second = max(worst, part.Uncertainty), max(second, min(worst, part.Uncertainty))
	}
	return worst + second
}

func series(parts []measured) []report.Series {
	type key struct{ name, unit string }
	points := map[key][]report.Point{}
	for i := 1; i < len(parts[0].Samples); i++ {
		r, asleep, sum := across(parts, i-1, i), 0, footprint{}
		for _, part := range parts {
			add(sum, part.Samples[i].Footprint)
			asleep += part.Samples[i].Asleep
		}
		values := map[key]float64{
			{"Laptops asleep", "laptops"}:          float64(asleep),
			{"All uplinks", "MB/s"}:                r.upBytes / 1e6,
			{"Uplink queue, p99", "ms"}:            milliseconds(r.queued.Quantile(0.99)),
			{"CPU of laptops", "cores"}:            r.laptopCores,
			{"CPU of gateways", "cores"}:           r.gatewayCores,
			{"CPU of the lab", "cores"}:            r.labCores,
			{"Busiest machine", "%"}:               100 * r.busy,
			{"Most stolen from a machine", "%"}:    100 * r.stolen,
			{"Lateness of the routers, p99", "ms"}: milliseconds(r.late.Quantile(0.99)),
		}
		for label, v := range sum {
			name, unit, _ := strings.Cut(label, ", ")
			values[key{name, unit}] = v
		}
		for k, v := range values {
			points[k] = append(points[k], report.Point{T: parts[0].Samples[i].At.Seconds(), V: v})
		}
	}
	var all []report.Series
	for _, k := range slices.SortedFunc(maps.Keys(points), func(a, b key) int { return strings.Compare(a.name, b.name) }) {
		all = append(all, report.Series{Name: k.name, Unit: k.unit, Points: points[k]})
	}
	return all
}
