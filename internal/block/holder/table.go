package holder

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/quota"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
)

// watchedMembers bounds the members whose usage a host remembers.
const watchedMembers = 1024

// table has what this host has measured of each member's usage.
type table struct {
	mu   sync.Mutex
	rows *simplelru.LRU[identity.Key, *row]
}

// row is guarded by its own lock.
type row struct {
	sync.Mutex
	count   figure[counted]
	sample  figure[sampled]
	poll    figure[quota.Poll]
	rations [quota.Classes]budget.Retry
}

func newTable() *table {
	rows, _ := simplelru.NewLRU[identity.Key, *row](watchedMembers, nil) // fails only for a size below one
	return &table{rows: rows}
}

// lock returns a member's row, which the caller must unlock.
func (t *table) lock(member identity.Key) *row {
	t.mu.Lock()
	r, ok := t.rows.Get(member)
	if !ok {
		r = &row{}
		t.rows.Add(member, r)
	}
	t.mu.Unlock()
	r.Lock()
	return r
}

// spend takes a block from a ration. If the write only asks, it says whether all of the upload would fit.
func (t *table) spend(w quota.Write, ration quota.Ration) bool {
	r := t.lock(w.Member)
	defer r.Unlock()
	left := &r.rations[ration.Class]
	left.Burst = ration.Bytes
	left.PerSecond = ration.Bytes / ration.Refill.Seconds()
	if w.Size == 0 {
		return left.Left(time.Now()) >= float64(store.Footprint(int(w.Total)))
	}
	return left.Take(time.Now(), float64(store.Footprint(w.Size)), 0)
}

// figure is a measurement that takes calls. One runs at a time, in the background. Its methods need the row's lock.
type figure[T any] struct {
	value   T
	at      time.Time     // zero until it has been measured
	running chan struct{} // closed when the measurement in progress ends; nil if there is none
}

func (f *figure[T]) age() time.Duration { return time.Since(f.at) }

// refresh starts a measurement, which gets the last value, unless one is running.
func (f *figure[T]) refresh(r *row, measure func(last T) T) {
	if f.running != nil {
		return
	}
	f.running = make(chan struct{})
	last := f.value
	go func() {
		value := measure(last)
		r.Lock()
		defer r.Unlock()
		close(f.running)
		*f = figure[T]{value: value, at: time.Now()}
	}()
}

// await waits a while for the measurement in progress, if there is one. It unlocks the row meanwhile.
func (f *figure[T]) await(ctx context.Context, r *row, patience time.Duration) {
	running := f.running
	if running == nil {
		return
	}
	r.Unlock()
	defer r.Lock()
	select {
	case <-running:
	case <-ctx.Done():
	case <-time.After(patience):
	}
}
