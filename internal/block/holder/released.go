package holder

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// garbageShare is the part of a disk, if that is more than a member's part of the quota, up to which
	// its deleted blocks do not count against it.
	garbageShare = 10
	// arriving is how long after its latest block an upload counts although no record names it yet.
	arriving = 20 * time.Second
	// A count is repeated when it is recountAfter old, or restFactor times as old as it took on a slow disk, up to
	// longestRest. It is void after countLife, as collection may have deleted what it counted.
	recountAfter, longestRest, countLife = 3 * time.Second, 30 * time.Second, 2 * time.Minute
	restFactor                           = 10
	// countPatience is how long a write that would otherwise be refused waits for a count.
	countPatience = 3 * time.Second
	// countTimeout ends a count whose partitions do not answer. What they hold stays charged.
	countTimeout = 20 * time.Second
	// countCalls is how many partitions are asked at once.
	countCalls = 8
)

// Namer asks the index which of a partition's uploads a live record names.
type Namer interface {
	Named(ctx context.Context, partition uint16, uploads [][16]byte) (map[[16]byte]bool, error)
}

// released counts the bytes of a member's deleted, overwritten and failed uploads, which stay on the disk for
// days until they are collected. They are counted only for a member at its quota, or for a report. The figure
// only relaxes a quota and deletes nothing, so it need not be exact.
type released struct {
	store *store.Store
	index Namer // may be nil

	mu     sync.Mutex
	counts *simplelru.LRU[identity.Key, *count]
}

type count struct {
	bytes   float64
	at, due time.Time
	running chan struct{} // closed when the count in progress ends; nil if there is none
}

func newReleased(s *store.Store, index Namer) *released {
	counts, _ := simplelru.NewLRU[identity.Key, *count](watchedMembers, nil) // fails only for a size below one
	return &released{store: s, index: index, counts: counts}
}

// of returns a member's released bytes. It waits for a fresh count only if the last is no more than needed.
func (r *released) of(ctx context.Context, member identity.Key, needed float64) float64 {
	return r.within(ctx, member, needed, countPatience)
}

func (r *released) within(ctx context.Context, member identity.Key, needed float64, patience time.Duration) float64 {
	if r.index == nil {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	c, ok := r.counts.Get(member)
	if !ok || c.running == nil && time.Since(c.at) > countLife {
		c = &count{}
		r.counts.Add(member, c)
	}
	if c.running == nil && !time.Now().Before(c.due) {
		c.running = make(chan struct{})
		go r.recount(member, c)
	}
	if running := c.running; running != nil && c.bytes <= needed {
		r.mu.Unlock()
		select {
		case <-running:
		case <-ctx.Done():
		case <-time.After(patience):
		}
		r.mu.Lock()
	}
	return c.bytes
}

func (r *released) recount(member identity.Key, c *count) {
	ctx, cancel := context.WithTimeout(context.Background(), countTimeout)
	defer cancel()
	start := time.Now()
	var bytes atomic.Int64
	var asking errgroup.Group
	asking.SetLimit(countCalls)
	for partition, uploads := range r.store.Uploads(member) {
		maps.DeleteFunc(uploads, func(_ block.UploadID, u store.Upload) bool { return time.Since(u.Stored).Abs() < arriving })
		ids := make([][16]byte, 0, len(uploads))
		for id := range uploads {
			ids = append(ids, id)
		}
		asking.Go(func() error {
			named, err := r.index.Named(ctx, partition, ids)
			for id, u := range uploads {
				if err == nil && !named[id] {
					bytes.Add(u.Bytes)
				}
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	r.mu.Lock()
	defer r.mu.Unlock()
	close(c.running)
	*c = count{bytes: float64(bytes.Load()), at: time.Now(), due: time.Now().Add(min(max(recountAfter, restFactor*time.Since(start)), longestRest))}
}
