package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"keyroute.example/keyroute/internal/wake"
)

const (
	// hostBudget is what the Go runtime may hold on a donated laptop. With the program's own 23 MB, that makes 50 MB.
	hostBudget = 26 << 20
	// gatewayBudget takes its place on a device with an S3 endpoint, which holds a cache and its transfers' blocks.
	gatewayBudget = 90 << 20
	// Past the budget, the heap may still hold one byte of garbage for every garbageShare that are in use.
	// A fixed limit would have the collector run without pause just when the host is busiest.
	garbageShare = 4
	// With only 3 MB of garbage, collecting it took a fifth of a host's processor time.
	leastGarbage = 8 << 20
)

// SaveMemory makes a device collect garbage early and hand memory back, rather than let its heap double.
// It affects the whole process, and gives way to GOMEMLIMIT.
func SaveMemory(ctx context.Context, n *Node) error {
	if os.Getenv("GOMEMLIMIT") != "" {
		return nil
	}
	budget := int64(hostBudget)
	if n.Gateway != nil {
		budget = gatewayBudget
	}
	for collected := make(chan struct{}, 1); ; {
		debug.SetMemoryLimit(memoryLimit(budget))
		runtime.AddCleanup(new([32]byte), func(c chan struct{}) { wake.Signal(c) }, collected)
		select {
		case <-ctx.Done():
			return nil
		case <-collected:
		}
	}
}

// memoryLimit is the budget, or what the last collection left with room for some garbage.
func memoryLimit(budget int64) int64 {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	live, overhead := value(0), value(1)-value(2)-value(3)-value(4)
	return max(budget, overhead+live+max(live/garbageShare, leastGarbage))
}
