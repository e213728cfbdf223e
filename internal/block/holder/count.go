package holder

// A member's kept bytes and garbage are counted only when it is at a limit, or for a report. The figures only move a
// quota and delete nothing, so they need not be exact.

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/quota"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// arriving is how long after its latest block an upload is live although no record names it yet.
	arriving = 20 * time.Second
	// A count is repeated when it is recountAfter old, or restFactor times as old as it took on a slow disk, up to
	// longestRest. It is void after countLife, as collection may have deleted what it counted.
	recountAfter, longestRest, countLife = 3 * time.Second, 30 * time.Second, 2 * time.Minute
	restFactor                           = 10
	// countPatience is how long a write that would otherwise be refused waits for a count.
	countPatience = 3 * time.Second
	// countTimeout ends a count whose partitions do not answer.
	countTimeout = 20 * time.Second
	// countCalls is how many partitions are asked at once.
	countCalls = 8
)

// Namer asks the index about a partition's uploads.
type Namer interface {
	// Named returns those that a live record names.
	Named(ctx context.Context, partition uint16, uploads [][16]byte) (map[[16]byte]bool, error)
	// Kept returns those that a deleted or overwritten record names, which can still be brought back.
	Kept(ctx context.Context, partition uint16, uploads [][16]byte) (map[[16]byte]bool, error)
}

// counted is the result of a count.
type counted struct {
	quota.Count
	live   drawing
	keptIn map[uint16]float64 // by partition
	whole  bool               // every partition answered
	rest   time.Duration      // until the next
}

// count waits for a fresh count only if the last found no more than enough bytes that are not live.
func (s *Server) count(ctx context.Context, member identity.Key, enough float64, patience time.Duration) *quota.Count {
	c := s.counted(ctx, member, enough, patience)
	return &c.Count
}

func (s *Server) counted(ctx context.Context, member identity.Key, enough float64, patience time.Duration) counted {
	if s.cfg.Index == nil {
		return counted{Count: quota.Count{Latest: true}, whole: true}
	}
	r := s.table.lock(member)
	defer r.Unlock()
	f := &r.count
	if f.running == nil && f.age() > countLife {
		f.value = counted{keptIn: f.value.keptIn}
	}
	if f.age() >= f.value.rest {
		f.refresh(r, func(last counted) counted { return s.recount(member, last) })
	}
	if f.value.Kept+f.value.Garbage <= enough {
		f.await(ctx, r, patience)
	}
	c := f.value
	c.Latest = f.running == nil || math.IsInf(enough, 1)
	return c
}

// recount takes a partition that does not answer to keep what it did. The rest of its bytes count as live.
func (s *Server) recount(member identity.Key, last counted) counted {
	ctx, cancel := context.WithTimeout(context.Background(), countTimeout)
	defer cancel()
	start := time.Now()
	c := counted{keptIn: map[uint16]float64{}, whole: true}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(countCalls)
	for partition, uploads := range s.cfg.Store.Uploads(member) {
		asking.Go(func() error {
			in, err := s.countIn(ctx, partition, uploads)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				in = quota.Count{Kept: last.keptIn[partition]}
				c.whole = false
			}
			for id, upload := range uploads {
				c.live.add(block.Example{Partition: partition, Upload: id}, upload.Bytes)
			}
			c.keptIn[partition] = in.Kept
			c.Kept += in.Kept
			c.Garbage += in.Garbage
			return nil
		})
	}
	_ = asking.Wait() // none fails
	c.rest = min(max(recountAfter, restFactor*time.Since(start)), longestRest)
	return c
}

// countIn leaves only the live ones in uploads.
func (s *Server) countIn(
	ctx context.Context, partition uint16, uploads map[block.UploadID]store.Upload,
) (quota.Count, error) {
	var c quota.Count
	ids := make([][16]byte, 0, len(uploads))
	for id := range maps.Keys(uploads) {
		ids = append(ids, id)
	}
	named, err := s.cfg.Index.Named(ctx, partition, ids)
	if err != nil {
		return c, err
	}
	ids = slices.DeleteFunc(ids, func(id [16]byte) bool { return named[id] })
	kept, err := s.cfg.Index.Kept(ctx, partition, ids)
	for _, id := range ids {
		upload := uploads[id]
		if kept[id] {
			c.Kept += float64(upload.Bytes)
			delete(uploads, id)
		} else if time.Since(upload.Stored).Abs() >= arriving {
			c.Garbage += float64(upload.Bytes)
			delete(uploads, id)
		}
	}
	return c, err
}
