package repair

import (
	"context"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// groups cuts the partitions up, so that a visit has only part of the store in memory.
	groups = 8
	// Visits to groups are at least minVisitGap apart, whatever the timers say.
	minVisitGap = 5 * time.Second
	// A visit rests for up to maxRest after each partition.
	maxRest = 3 * time.Second
	// garbageCalls is how many partitions are asked at once when a copy waits for the answer.
	garbageCalls = 8
	// garbagePatience is how long a copy waits for one partition.
	garbagePatience = 3 * time.Second
	// stoppedAfter is how many visits in a row a partition must fail for that to be reported: a week's.
	stoppedAfter = 7 * groups
)

// condemned is an upload that was garbage at the last visit, up to a generation.
type condemned struct {
	_          struct{} `cbor:",toarray"`
	Partition  uint16
	Upload     block.UploadID
	Generation uint64
}

// collector deletes blocks that the index calls garbage at two visits in a row.
//
// The wall clock only says which partitions have blocks old enough to ask about, so a wrong one deletes nothing early.
// The collector visits the groups in turn and sleeps for a part of the grace period before each, so it is awake for a
// whole period between two visits to one group. After a restart it trusts its saved lists only if they show that this
// order was kept.
//
// A group's turn may come every night, when too few homes answer. So a partition that fails is a guest at each next visit,
// and once that has found garbage in it, at the same visit a period later.
type collector struct {
	*Service
	visit  uint64
	lists  [groups]groupFile // those that could not be saved, as on a full disk
	failed map[uint16]int    // how many visits in a row each partition has failed
}

type groupFile struct {
	_       struct{} `cbor:",toarray"`
	Visit   uint64
	Uploads []condemned
}

func (s *Service) collect(ctx context.Context) {
	c := collector{Service: s}
	cursor := filepath.Join(s.cfg.Dir, "collect.v1")
	load(cursor, &c.visit)
	for group := range uint64(groups) { // a list is always older than the cursor, unless that was lost
		var list groupFile
		if load(c.path(group), &list) && list.Visit > c.visit {
			c.visit = list.Visit
		}
	}
	failures := filepath.Join(s.cfg.Dir, "uncollected.v1")
	load(failures, &c.failed)
	s.uncollected.Store(c.stopped())
	timer := clock.OpenTimer(filepath.Join(s.cfg.Dir, "collect-wait.v1"))
	for timer.Wait(ctx, c.visit, c.visitGap()) {
		c.visit++
		s.save(cursor, c.visit)
		before := c.failed
		if c.visitGroup(ctx); ctx.Err() != nil {
			return // the counts are those of only part of a visit
		}
		if !maps.Equal(before, c.failed) {
			s.save(failures, c.failed)
		}
		s.uncollected.Store(c.stopped())
	}
}

func (c *collector) visitGap() time.Duration {
	return max(time.Duration(c.cfg.Timers.CollectGrace)/groups, minVisitGap)
}

// rest spaces the calls of a visit. It puts every later visit off, so a whole period's rests add up to one gap at most.
func (c *collector) rest() time.Duration { return min(c.visitGap()/index.Partitions, maxRest) }

// stopped counts the partitions whose garbage has long been out of reach.
func (c *collector) stopped() (partitions int64) {
	for _, visits := range c.failed {
		if visits >= stoppedAfter {
			partitions++
		}
	}
	return partitions
}

func (c *collector) path(visit uint64) string {
	return filepath.Join(c.cfg.Dir, fmt.Sprintf("garbage-%d.v1", visit%groups))
}

func (c *collector) visitGroup(ctx context.Context) {
	group := c.visit % groups
	last := c.lists[group]
	if last.Visit == 0 {
		load(c.path(c.visit), &last)
	}
	ripe, listed := map[condemned]bool{}, map[uint16]bool{}
	for _, upload := range last.Uploads {
		ripe[upload], listed[upload.Partition] = last.Visit+groups <= c.visit, true
	}
	held := map[uint16][]store.Info{}
	for info, err := range c.cfg.Store.All() {
		if p := info.ID.Partition; err == nil && (uint64(p)%groups == group || listed[p] || c.failed[p] > 0) {
			held[p] = append(held[p], info)
		}
	}
	maps.DeleteFunc(held, func(_ uint16, blocks []store.Info) bool {
		return !slices.ContainsFunc(blocks, func(info store.Info) bool { return c.ageOf(info) == old })
	})
	next, failedBefore := groupFile{Visit: c.visit}, c.failed
	c.failed = map[uint16]int{}
	for partition, blocks := range held {
		garbage, err := c.garbageIn(ctx, partition, blocks, c.cfg.Store.Header)
		if err != nil {
			c.failed[partition] = failedBefore[partition] + 1
		}
		for _, upload := range last.Uploads {
			if err != nil && upload.Partition == partition {
				next.Uploads = append(next.Uploads, upload)
			}
		}
		for id, generation := range garbage {
			if upload := (condemned{Partition: partition, Upload: id, Generation: generation}); !ripe[upload] {
				next.Uploads = append(next.Uploads, upload)
			}
		}
		for _, info := range blocks {
			if generation, ok := garbage[info.ID.Upload]; ok && ripe[condemned{Partition: partition, Upload: info.ID.Upload, Generation: generation}] {
				c.discard(info, generation)
			}
		}
		if !wake.After(ctx, c.rest()) {
			return
		}
	}
	if c.lists[group] = (groupFile{}); len(next.Uploads)+len(last.Uploads) > 0 && !c.save(c.path(c.visit), next) {
		c.lists[group] = next
	}
}

// discard deletes garbage, unless its writer has meanwhile stored it again with a later generation.
func (c *collector) discard(info store.Info, generation uint64) {
	var err error
	if generation == math.MaxUint64 {
		err = c.cfg.Store.Delete(info.Ref)
	} else {
		err = c.cfg.Store.DeleteBelow(info.Ref, generation+1)
	}
	if err != nil {
		c.cfg.Log.Warn("cannot delete garbage", "block", info.Ref, "err", err)
		return
	}
	c.stock.noteDeleted(info.Ref)
	c.stock.collected[info.Volume].Store(true)
	c.meters.collected.Add(float64(info.Size))
}

// garbageIn asks a partition about the uploads of blocks, each at the latest generation among them, and
// returns those that are garbage with that generation.
func (s *Service) garbageIn(
	ctx context.Context, partition uint16, blocks []store.Info, header headerSource,
) (map[block.UploadID]uint64, error) {
	latest, examples := map[block.UploadID]uint64{}, map[block.UploadID]block.Ref{}
	for _, info := range blocks {
		latest[info.ID.Upload] = max(latest[info.ID.Upload], info.Generation)
		examples[info.ID.Upload] = info.Ref
	}
	if partition >= index.Partitions {
		return latest, nil // no record can name them
	}
	uploads := make([]index.Upload, 0, len(latest))
	for id, generation := range latest {
		upload := index.Upload{ID: id, Generation: generation}
		if s.writerMatters(partition, generation) {
			upload.Member = s.writerOf(examples[id], header)
		}
		uploads = append(uploads, upload)
	}
	ids, err := s.cfg.Collector.Garbage(ctx, partition, uploads)
	if err != nil {
		return nil, err
	}
	garbage := make(map[block.UploadID]uint64, len(ids))
	for _, id := range ids {
		if generation, asked := latest[id]; asked {
			garbage[id] = generation
		}
	}
	return garbage, nil
}

// upload names an upload in full. A writer chooses its IDs, so one could reuse another partition's.
type upload struct {
	partition uint16
	id        block.UploadID
}

// garbageSet is uploads that are garbage up to a generation.
type garbageSet map[upload]uint64

func (g garbageSet) has(id block.ID, generation uint64) bool {
	limit, ok := g[upload{id.Partition, id.Upload}]
	return ok && generation <= limit
}

// garbageAmong is garbageIn for blocks of any partitions, leaving out those that are slow to answer.
func (s *Service) garbageAmong(ctx context.Context, blocks []store.Info, header headerSource) garbageSet {
	byPartition := map[uint16][]store.Info{}
	for _, info := range blocks {
		byPartition[info.ID.Partition] = append(byPartition[info.ID.Partition], info)
	}
	var mu sync.Mutex
	all := garbageSet{}
	each(slices.Collect(maps.Keys(byPartition)), garbageCalls, func(partition uint16) {
		ctx, cancel := context.WithTimeout(ctx, garbagePatience)
		defer cancel()
		garbage, _ := s.garbageIn(ctx, partition, byPartition[partition], header)
		mu.Lock()
		defer mu.Unlock()
		for id, generation := range garbage {
			all[upload{partition, id}] = generation
		}
	})
	return all
}
