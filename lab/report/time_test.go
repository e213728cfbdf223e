package report

import (
	"slices"
	"testing"

	"keyroute.example/keyroute/lab/workload"
)

func TestTimeIsSplitByResourceAndByCall(t *testing.T) {
	in := Input{Plan: &workload.Plan{}, Counters: map[string]float64{
		`keyroute_rpc_answered_seconds_sum{method="read"}`: 5, `keyroute_rpc_answered_seconds_count{method="read"}`: 100,
		`keyroute_rpc_handled_seconds_sum{method="read"}`: 2, `keyroute_rpc_handled_seconds_count{method="read"}`: 200,
		`keyroute_rpc_answered_seconds_sum{method="pull"}`: 10, `keyroute_rpc_answered_seconds_count{method="pull"}`: 20,
	}}
	for i := range 20 {
		in.Plan.Devices = append(in.Plan.Devices, workload.Device{Role: workload.Laptop})
		in.Usage = append(in.Usage, Usage{Device: i, DiskSeconds: float64(19-i) / 2})
	}
	got := timeSpent(in, nil, 10)
	if len(got.Busy) != 1 || got.Busy["laptops' disks"] != (Spread{0.5, 0.9, 0.95}) {
		t.Errorf("busy: %v", got.Busy)
	}
	if want := []Wait{{"pull", 2, 500, 0}, {"read", 10, 50, 10}}; !slices.Equal(got.Waits, want) {
		t.Errorf("waits: %v, want %v", got.Waits, want)
	}
}
