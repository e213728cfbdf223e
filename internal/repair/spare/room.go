package spare

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// Spare copies leave one headroomShare of the offered space free.
	headroomShare = 50
	// A disk is empty while its required copies take under one emptyShare of the offer.
	emptyShare = 3
	// Eviction frees a further bandShare of the space, so that it runs seldom. If it is the disk that is full, it frees up to diskBand.
	bandShare, diskBand = 100, 1 << 30
	// The room is measured when either store grows, and every lookEvery for the owner's files. lookGap
	// bounds that work, and the reading that readers' doubts cause.
	lookEvery, lookGap = 15 * time.Second, 100 * time.Millisecond
)

// room keeps spare copies out of the way. The required store takes no notice of them, so they never cause a refusal.
type room struct {
	Config
	wake    chan struct{}
	doubts  chan block.Ref
	refetch func(block.Volume)
	evicted prometheus.Counter

	mu    sync.Mutex
	worst float64 // the cost at which the last eviction stopped
}

func newRoom(cfg Config, refetch func(block.Volume)) *room {
	return &room{
		Config: cfg, wake: make(chan struct{}, 1), doubts: make(chan block.Ref, 16), refetch: refetch, worst: math.Inf(1),
		evicted: promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "keyroute_spare_evicted_bytes_total", Help: "Bytes of spare copies deleted to make room.",
		}),
	}
}

// left is how much more spare copies may take, which is negative if they must give way.
func (r *room) left() (left, band int64) {
	required, spares := r.Shelf.Required.Usage(), r.Shelf.Spares.Usage()
	left = required.Capacity - required.Capacity/headroomShare - required.Bytes - spares.Bytes
	band = required.Capacity / bandShare
	if onDisk := spares.Capacity - spares.Bytes; onDisk < left {
		return onDisk, min(band, diskBand)
	}
	return left, band
}

// admits reports whether to fetch a copy of this cost. Near the limit it must be better than one that it will push out.
func (r *room) admits(cost float64) bool {
	if r.Shelf.Required.Health().Fault() != nil {
		return false
	}
	left, band := r.left()
	r.mu.Lock()
	defer r.mu.Unlock()
	return left > band || left >= 0 && cost < r.worst
}

// lavish reports whether this host's disk is so empty that it may be used beyond the budget.
func (c Config) lavish() bool {
	required := c.Shelf.Required.Usage()
	return c.Lavish && required.Bytes < required.Capacity/emptyShare
}

// rows is how many of a stripe's first rows this host takes.
func (r *room) rows() (n int) {
	most := placement.UsualRows
	if r.lavish() {
		most = block.MaxRows
	}
	return sort.Search(most, func(row int) bool { return r.Share == 0 || !r.admits(placement.RowCost(row)) })
}

func (r *room) run(ctx context.Context) {
	timer := time.NewTimer(lookEvery)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case ref := <-r.doubts:
			r.check(ref)
		case <-r.wake:
		case <-timer.C:
		}
		if r.Shelf.Spares.Usage().Blocks == 0 {
			continue // the first copy wakes it
		}
		if left, band := r.left(); left < 0 {
			r.evict(band - left)
		}
		timer.Reset(lookEvery)
		wake.After(ctx, lookGap)
	}
}

// check reads a copy, and has it replaced if it is damaged. A survey replaces a row.
func (r *room) check(ref block.Ref) {
	if _, err := r.Shelf.Spares.Get(ref); errors.Is(err, block.ErrDamaged) && r.Shelf.Spares.Delete(ref) == nil && !ref.ID.IsRow() {
		r.refetch(ref.Volume)
	}
}

// evict frees so many bytes, from the copies that save the fewest reads.
func (r *room) evict(bytes int64) {
	held := map[float64]int64{}
	r.each(func(info store.Info, cost float64) { held[cost] += store.Footprint(info.Size) })
	worst := math.Inf(-1)
	for _, cost := range slices.Backward(slices.Sorted(maps.Keys(held))) {
		if worst = cost; held[cost] >= bytes {
			break
		}
		bytes -= held[cost]
	}
	r.mu.Lock()
	r.worst = worst
	r.mu.Unlock()
	r.each(func(info store.Info, cost float64) {
		if cost < worst || cost == worst && bytes <= 0 {
			return
		}
		if cost == worst {
			bytes -= store.Footprint(info.Size)
		}
		if r.Shelf.Spares.Delete(info.Ref) == nil {
			r.evicted.Add(float64(info.Size))
		}
	})
}

// each visits every spare copy with its cost.
func (r *room) each(visit func(store.Info, float64)) {
	var held []store.Info // of one volume
	flush := func() {
		if len(held) == 0 {
			return
		}
		in, level := newSurvey(held, func(block.UploadID) bool { return false }), r.place(held[0].Volume)-placement.Copies
		for _, info := range held {
			visit(info, in.kindOf(info.ID.Upload, info.Size).Cost(level))
		}
		held = held[:0]
	}
	for info, err := range r.Shelf.Spares.All() {
		if err != nil {
			continue
		}
		if info.ID.IsRow() {
			visit(info, placement.RowCost(info.ID.RowNumber()))
			continue
		}
		if len(held) > 0 && held[0].Volume != info.Volume {
			flush()
		}
		held = append(held, info)
	}
	flush()
}
