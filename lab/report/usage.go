package report

import (
	"slices"

	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/workload"
)

// routedPath is the label under which a node counts the calls that it sent over the trees.
const routedPath = "routed"

// Usage is what one device used during measurement.
type Usage struct {
	Device        int
	CPUSeconds    float64
	DiskSeconds   float64 // for which its emulated disk was busy
	PeakRSS       int64
	WireBytes     int64              // sent up its home's line, headers included, as the emulator counts
	RelayedBytes  float64            // passed on for others
	UplinkByClass map[string]float64 // as the device counts
	CallsByPath   map[string]float64
}

// Uplink is the traffic on the homes' uplinks.
type Uplink struct {
	Bytes         int64              `json:"bytes"`
	ByClass       map[string]float64 `json:"by_class"`
	ReadBytes     int64              `json:"object_bytes_read"`
	WrittenBytes  int64              `json:"object_bytes_written"`
	PerObjectByte float64            `json:"per_object_byte"`
}

// Role is the cost of all laptops or all gateways.
type Role struct {
	Devices     int     `json:"devices"`
	Cores       float64 `json:"cores"`
	MeanCPU     float64 `json:"cpu_mean"` // shares of one core
	MaxCPU      float64 `json:"cpu_max"`
	MedianRSSMB float64 `json:"peak_rss_median_mb"`
	MaxRSSMB    float64 `json:"peak_rss_max_mb"`
	UplinkBytes int64   `json:"uplink_bytes"`
	// PerObjectByte divides UplinkBytes by the bytes read for laptops, by the bytes written for gateways.
	PerObjectByte float64 `json:"uplink_per_object_byte"`
}

func (r *Report) addUsage(in Input, requests []request) {
	r.Uplink.ByClass, r.Calls, r.Roles = map[string]float64{}, map[string]float64{}, map[workload.Role]Role{}
	for _, q := range from(requests, 0) {
		if q.correct() && q.Op.Writes() {
			r.Uplink.WrittenBytes += q.Bytes
		} else if q.correct() {
			r.Uplink.ReadBytes += q.Bytes
		}
	}
	for i := range in.Records {
		switch step := &in.Records[i]; {
		case step.Phase != load.InJob || step.Outcome != load.Answered || step.At < 0:
		case step.Op.Writes():
			r.Uplink.WrittenBytes += step.Bytes
		default:
			r.Uplink.ReadBytes += step.Bytes
		}
	}
	var calls float64
	rss := map[workload.Role][]float64{}
	for _, u := range in.Usage {
		name := in.Plan.Devices[u.Device].Role
		role := r.Roles[name]
		role.Devices++
		role.Cores += u.CPUSeconds / r.Duration
		role.MaxCPU = max(role.MaxCPU, u.CPUSeconds/r.Duration)
		role.UplinkBytes += u.WireBytes
		r.Roles[name] = role
		rss[name] = append(rss[name], float64(u.PeakRSS)/1e6)
		r.Uplink.Bytes += u.WireBytes
		for class, bytes := range u.UplinkByClass {
			r.Uplink.ByClass[class] += bytes
		}
		for path, n := range u.CallsByPath {
			r.Calls[path] += n
			calls += n
		}
	}
	moved := map[workload.Role]int64{workload.Laptop: r.Uplink.ReadBytes, workload.Gateway: r.Uplink.WrittenBytes}
	for name, role := range r.Roles {
		slices.Sort(rss[name])
		role.MeanCPU = role.Cores / float64(role.Devices)
		role.MedianRSSMB, role.MaxRSSMB = rss[name][role.Devices/2], rss[name][role.Devices-1]
		role.PerObjectByte = ratio(float64(role.UplinkBytes), float64(moved[name]))
		r.Roles[name] = role
	}
	r.Uplink.PerObjectByte = ratio(float64(r.Uplink.Bytes), float64(r.Uplink.ReadBytes+r.Uplink.WrittenBytes))
	r.RoutedShare = ratio(r.Calls[routedPath], calls)
}
