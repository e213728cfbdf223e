package repair

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/repair/transfer"
)

const (
	// fullBelow is the free space under which a host says that it is full: room for a block, and one in flight.
	fullBelow = 2*block.MaxSize + 16<<10
	// refusalMemory is how long a disk that refused blocks although it should have room counts as full.
	refusalMemory = 10 * time.Minute
	// scanAbove is the number of volumes from which one pass over the store beats listing each.
	scanAbove = 256
)

// stock is the store as repair sees it: without the blocks that are known to be damaged. Their files
// stay until a good copy replaces them, as they may be the last copy of their good chunks.
type stock struct {
	store *store.Store
	log   *slog.Logger
	// collected marks the volumes in which this host has deleted garbage since it started.
	collected [layout.Volumes]atomic.Bool

	mu        sync.Mutex
	damaged   map[block.Ref]bool
	deleted   map[block.Volume]int // on purpose, since the last census
	held      []block.Volume       // at the last census, in order
	blocks    map[block.Volume]int // at the last census or comparison
	unlisted  error                // why a listing has failed, since the last whole scan
	refusedAt time.Time
	excess    map[block.Volume]time.Time // when a block was last refused for its writer's quota
}

// summary is what a host has of a volume.
type summary struct {
	sum    uint64
	blocks int
	bytes  int64
}

func newStock(store *store.Store, log *slog.Logger) *stock {
	return &stock{store: store, log: log, damaged: map[block.Ref]bool{}, deleted: map[block.Volume]int{},
		blocks: map[block.Volume]int{}, excess: map[block.Volume]time.Time{}}
}

func (m summary) with(info store.Info) summary {
	return summary{sum: m.sum + transfer.Hash(info), blocks: m.blocks + 1, bytes: m.bytes + int64(info.Size)}
}

// list is the good blocks of a volume.
func (k *stock) list(v block.Volume) ([]store.Info, error) {
	held, err := k.store.List(v)
	return slices.DeleteFunc(held, func(info store.Info) bool { return k.isDamaged(info.Ref) }), err
}

// summarise describes volumes. Any that it leaves out is empty, or cannot be listed.
func (k *stock) summarise(volumes []block.Volume) map[block.Volume]summary {
	if len(volumes) > scanAbove {
		all, _ := k.scan()
		return all
	}
	all := make(map[block.Volume]summary, len(volumes))
	for _, v := range volumes {
		held, err := k.list(v)
		if err != nil {
			k.log.Warn("cannot list blocks", "err", err)
			k.noteListing(err)
		}
		for _, info := range held {
			all[v] = all[v].with(info)
		}
	}
	return all
}

// scan describes every volume, as far as it can even if it fails.
func (k *stock) scan() (all map[block.Volume]summary, failed error) {
	all = map[block.Volume]summary{}
	for info, err := range k.store.All() {
		if err != nil {
			k.log.Warn("cannot list blocks", "err", err)
			failed = err
		} else if !k.isDamaged(info.Ref) {
			all[info.Volume] = all[info.Volume].with(info)
		}
	}
	k.noteListing(failed)
	return all, failed
}

func (k *stock) noteListing(err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.unlisted = err
}

// failure says why some blocks may have been left out since the last whole scan.
func (k *stock) failure() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.unlisted != nil {
		return fmt.Errorf("some of its blocks cannot be listed (%w)", k.unlisted)
	}
	return nil
}

// census describes every volume, and says how many blocks of each were deleted on purpose since the last.
func (k *stock) census() (all map[block.Volume]summary, deleted map[block.Volume]int) {
	all, _ = k.scan()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.held = slices.Sorted(maps.Keys(all))
	clear(k.blocks)
	for v, held := range all {
		k.blocks[v] = held.blocks
	}
	deleted, k.deleted = k.deleted, map[block.Volume]int{}
	return all, deleted
}

// volumes lists those that had blocks at the last census. The caller does not change the result.
func (k *stock) volumes() []block.Volume {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.held
}

// noteVolumes adds some that have come into sight since.
func (k *stock) noteVolumes(more map[block.Volume]summary) {
	k.mu.Lock()
	defer k.mu.Unlock()
	all := slices.AppendSeq(slices.Clone(k.held), maps.Keys(more))
	slices.Sort(all)
	k.held = slices.Compact(all)
}

func (k *stock) noteBlocks(v block.Volume, n int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if delete(k.blocks, v); n > 0 {
		k.blocks[v] = n
	}
}

// blocksOf is how many blocks a volume had when it was last listed, and at least one.
func (k *stock) blocksOf(v block.Volume) int {
	k.mu.Lock()
	defer k.mu.Unlock()
	return max(k.blocks[v], 1)
}

// hasGrown reports whether a volume had fewer than n blocks when it was last listed.
func (k *stock) hasGrown(v block.Volume, n int) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return n > k.blocks[v]
}

func (k *stock) noteDeleted(ref block.Ref) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.deleted[ref.Volume]++
	delete(k.damaged, ref)
}

func (k *stock) isDamaged(ref block.Ref) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.damaged[ref]
}

// setDamaged reports whether that was news.
func (k *stock) setDamaged(ref block.Ref, damaged bool) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	was := k.damaged[ref]
	if delete(k.damaged, ref); damaged {
		k.damaged[ref] = true
	}
	return was != damaged
}

func (k *stock) damage() []block.Ref {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Collect(maps.Keys(k.damaged))
}

// noteRefusal explains a refused block by this host's own state, since the sender may lie. It reports
// whether other blocks may yet fit.
func (k *stock) noteRefusal(v block.Volume) (room bool) {
	if k.full() {
		return false
	}
	failing := k.store.Failing()
	k.mu.Lock()
	defer k.mu.Unlock()
	if failing {
		k.refusedAt = time.Now()
	} else {
		k.excess[v] = time.Now()
	}
	return !failing
}

// refuses reports whether other hosts should take the blocks that this one lacks of any of the volumes. One
// member's excess must not make it full: it goes on fetching everybody else's. Of a volume that it cannot list,
// it lacks all.
func (k *stock) refuses(volumes ...block.Volume) bool {
	k.mu.Lock()
	excess := slices.ContainsFunc(volumes, func(v block.Volume) bool { return time.Since(k.excess[v]) < refusalMemory })
	k.mu.Unlock()
	return excess || slices.ContainsFunc(volumes, k.store.Unlistable) || k.full()
}

func (k *stock) full() bool {
	usage := k.store.Usage()
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.store.Health().Fault() != nil || usage.Capacity-usage.Bytes < fullBelow || time.Since(k.refusedAt) < refusalMemory
}

// ageOf goes by the wall clock, so a block from the future counts as old.
func (s *Service) ageOf(info store.Info) age {
	switch d := time.Since(info.Stored); {
	case d >= 0 && d < settleTime:
		return fresh
	case d >= 0 && d < time.Duration(s.cfg.Timers.Generation):
		return settled
	}
	return old
}
