package ballast

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"

	"keyroute.example/keyroute/internal/block"
	blockstore "keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// tinyBlock is what every planted block holds. Upkeep then has the true number of files to list and compare,
// but no object can be read.
var tinyBlock = make([]byte, 116)

// plantBlocks stores each record's blocks on those of their volume's holders that are on this machine.
func plantBlocks(ctx context.Context, buckets []Bucket, each float64, view roster.View, hosts map[identity.Key]host) (copies int64, err error) {
	stores := map[identity.Key]*blockstore.Store{}
	defer func() {
		for _, s := range stores {
			err = errors.Join(err, s.Close())
		}
	}()
	for key, h := range hosts {
		s, err := blockstore.Open(blockstore.Config{
			Dir: filepath.Join(h.dir, "blocks"), Disks: filepath.Join(h.dir, "disks"), Capacity: math.MaxInt64,
			Sync: func(*os.File) error { return nil }, // the lab syncs each disk once, before its node starts
		})
		if err != nil {
			return 0, err
		}
		stores[key] = s
	}
	var holders [layout.Volumes][]*blockstore.Store
	for v := range holders {
		for _, holder := range placement.Holders(view, uint16(v), nil) {
			if s := stores[holder.Key]; s != nil {
				holders[v] = append(holders[v], s)
			}
		}
	}
	var planted atomic.Int64
	for _, b := range buckets {
		c := contentsOf(b)
		partition := c.bucket.Partition()
		err := inParallel(ctx, c.records, func(i int) error {
			p := c.photo(i)
			local := holders[p.volume()]
			if len(local) == 0 {
				return nil
			}
			key := c.uploadKey(p)
			for seq := range p.blocks(each) {
				ref := block.Ref{Volume: p.volume(), ID: block.ID{Partition: partition, Upload: key.ID, Seq: seq}}
				signed := key.Sign(c.device, ref, 1, tinyBlock)
				for _, s := range local {
					if err := s.PutAwaited(signed, c.bucket.Owner); err != nil { // which syncs no folder
						return err
					}
					planted.Add(1)
				}
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	return planted.Load(), nil
}
