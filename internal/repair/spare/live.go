package spare

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// arriving is how long after its latest block an upload is taken to be live although no record names it yet.
	arriving = quietTime
	// namePatience is how long one partition is waited for.
	namePatience = 5 * time.Second
	// After asking about its uploads, a sponsor rests for recountRest for each: two hours on a full disk.
	recountRest = 200 * time.Millisecond
	// A count that some partition has not answered is repeated after a pause, which doubles from firstRecount.
	firstRecount = 5 * time.Minute
)

// Namer asks the index which of a partition's uploads a live record names.
type Namer interface {
	Named(ctx context.Context, partition uint16, uploads [][16]byte) (map[[16]byte]bool, error)
}

// deleted is the uploads that no record names. They stay on the disk for days until they are collected, but
// neither have spare copies nor pay for any. A wrong entry costs only spare copies, until the next count.
type deleted map[block.ID]bool

func uploadOf(id block.ID) block.ID { return block.ID{Partition: id.Partition, Upload: id.Upload} }

// has also takes a block that a member has given a name of parity for deleted, as no record can name that.
func (d deleted) has(info store.Info) bool { return d[uploadOf(info.ID)] || info.ID.IsParity() }

// recount asks the index about every upload that this host sponsors. What a partition does not answer stays as
// it was. It also returns how many uploads there are, and whether every partition has answered.
func (c Config) recount(ctx context.Context, before deleted) (now deleted, uploads int, complete bool) {
	settled, volume, sponsored := map[block.ID]bool{}, -1, false
	for info, err := range c.Shelf.Required.All() {
		if err == nil && int(info.Volume) != volume {
			volume, sponsored = int(info.Volume), c.place(info.Volume) == 0
		}
		if err == nil && sponsored {
			old, seen := settled[uploadOf(info.ID)]
			settled[uploadOf(info.ID)] = (old || !seen) && time.Since(info.Stored).Abs() >= arriving
		}
	}
	byPartition := map[uint16][][16]byte{}
	for id, ask := range settled {
		if ask {
			byPartition[id.Partition] = append(byPartition[id.Partition], id.Upload)
		}
	}
	// After a power cut every host would ask every partition, just as those are trying to start again.
	if before == nil && len(byPartition) > 0 {
		wake.After(ctx, busySpread/2+rand.N(busySpread))
	}
	var (
		group errgroup.Group
		mu    sync.Mutex
	)
	now, complete = deleted{}, true
	group.SetLimit(calls)
	for partition := range byPartition {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, namePatience)
			defer cancel()
			named, err := c.Index.Named(ctx, partition, byPartition[partition])
			mu.Lock()
			defer mu.Unlock()
			complete = complete && err == nil
			for _, upload := range byPartition[partition] {
				if id := (block.ID{Partition: partition, Upload: upload}); err == nil && !named[upload] || err != nil && before[id] {
					now[id] = true
				}
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
	return now, len(settled), complete
}

// total is the bytes of a stock.
func total(s placement.Stock) (bytes int64) {
	for _, held := range s.Bytes {
		bytes += held
	}
	return bytes + s.Striped
}
