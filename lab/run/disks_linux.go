package run

import (
	"context"
	"os"
	"time"

	"keyroute.example/keyroute/lab/disk"
	"keyroute.example/keyroute/lab/workload"
)

const (
	// cachedShare is how much of its blocks a real laptop has in memory: 2 GB of 375. Its index fits beside them.
	cachedShare = 2.0 / 375
	// leastCached is one block. With less, a block that is read in pieces would come from the disk several times.
	leastCached = 1 << 20
	// freshFor is how long what was written stays cached in any case. In life that is hours, so the further
	// copies of a new block cost no read.
	freshFor = 10 * time.Second
)

func (l *Lab) laptops() (nodes []*Node) {
	for _, n := range l.Nodes {
		if n.Role == workload.Laptop {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// fitDisks gives each laptop an empty spinning disk, which is fast until Spin.
func (l *Lab) fitDisks(ctx context.Context) error {
	return Each(l.laptops(), 8, func(n *Node) error {
		if err := os.MkdirAll(n.Dir, 0o700); err != nil {
			return err
		}
		fitted, err := disk.Mount(ctx, n.Dir, disk.Laptop)
		if err == nil {
			n.disk = fitted
		}
		return err
	})
}

// Spin makes the disks slow, and keeps their caches to the real share of the data, until ctx ends.
func (l *Lab) Spin(ctx context.Context) {
	if !l.opts.Disks {
		return
	}
	_ = Each(l.laptops(), len(l.Nodes), func(n *Node) error {
		n.disk.Forget("index", time.Now())
		n.disk.SetSlow(true)
		defer n.disk.SetSlow(false)
		limit := max(int64(cachedShare*l.Plan.Room(n.Index)), leastCached)
		for forgotten := n.disk.Work(); sleep(ctx, time.Second) == nil; {
			if now := n.disk.Work(); now.Since(forgotten).Read > limit {
				n.disk.Forget("index", time.Now().Add(-freshFor))
				forgotten = now
			}
		}
		return nil
	})
}

// diskWork is what each disk has done so far, by device.
func (l *Lab) diskWork() map[int]disk.Work {
	work := map[int]disk.Work{}
	for _, n := range l.Nodes {
		if n.disk != nil {
			work[n.Index] = n.disk.Work()
		}
	}
	return work
}

// describeDisks adds the disks' figures to those of the lab.
func describeDisks(figures map[string]float64, parts []measured) {
	var all []disk.Work
	var seconds float64
	for _, part := range parts {
		first, last := part.Samples[0], part.Samples[len(part.Samples)-1]
		seconds = (last.At - first.At).Seconds()
		for device, work := range last.Disks {
			all = append(all, work.Since(first.Disks[device]))
		}
	}
	for _, work := range all {
		busy, disks := work.Busy.Seconds()/seconds, float64(len(all))
		figures["disk_busy_mean"] += busy / disks
		figures["disk_busy_max"] = max(figures["disk_busy_max"], busy)
		figures["disk_seeks_per_s"] += float64(work.Seeks) / seconds / disks
		figures["disk_flushes_per_s"] += float64(work.Flushes) / seconds / disks
	}
}
