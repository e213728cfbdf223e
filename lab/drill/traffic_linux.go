package drill

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/workload"
)

// traffic times members' requests, one step of a drill at a time.
type traffic struct {
	*drill
	gateways []*run.Node

	mu     sync.Mutex
	took   map[workload.Op][]time.Duration
	failed map[workload.Op]int
}

func (d *drill) newTraffic() *traffic {
	t := &traffic{drill: d, took: map[workload.Op][]time.Duration{}, failed: map[workload.Op]int{}}
	t.gateways = slices.DeleteFunc(slices.Clone(d.Nodes), func(n *run.Node) bool { return n.Role != workload.Gateway })
	return t
}

// begin offers the workload's requests until stop is called.
func (t *traffic) begin() (stop func()) {
	ctx, cancel := context.WithCancel(t.ctx)
	var requests sync.WaitGroup
	requests.Go(func() {
		t.Offer(ctx, func(r *load.Record) {
			if r.Outcome == load.Wrong {
				t.abort(fmt.Errorf("%s: %s", t.Plan.Path(r.Key), r.Message))
			}
			if r.Status != 0 || ctx.Err() == nil { // not cut short by stop
				t.note(r.Op, r.Done-r.At, r.Outcome == load.Answered)
			}
		})
	})
	return func() { cancel(); requests.Wait() }
}

func (t *traffic) note(op workload.Op, took time.Duration, answered bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.took[op] = append(t.took[op], took); !answered {
		t.failed[op]++
	}
}

// report describes the requests that have ended since the last.
func (t *traffic) report() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, op := range slices.Sorted(maps.Keys(t.took)) {
		took := slices.Sorted(slices.Values(t.took[op]))
		at := func(percent int) time.Duration { return took[len(took)*percent/100].Round(time.Millisecond) }
		t.say("  %4d %-4s p50 %v, p90 %v, p99 %v; %d failed", len(took), op, at(50), at(90), at(99), t.failed[op])
	}
	clear(t.took)
	clear(t.failed)
}
