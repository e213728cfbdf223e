// Package collect frees the space of the blocks that nothing names.
//
// A Collector asks the index about its host's blocks (poll.go), and deletes those to whose end every host has consented
// (consent.go). Repair asks it too, so as not to copy garbage.
package collect

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"path/filepath"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// Groups cuts the partitions up, so that a visit has only part of the store in memory.
	Groups = 8
	// Visits to groups are at least minVisitGap apart, whatever the timers say.
	minVisitGap = 5 * time.Second
	// A visit rests for up to maxRest after each partition.
	maxRest = 3 * time.Second
	// A visit counts as at most longestVisit of time awake, as the node may have been paused during it.
	longestVisit = 10 * time.Minute
	// stoppedAfter is how many visits in a row a partition must fail for that to be reported: a week's.
	stoppedAfter = 7 * Groups
)

// Config is what a Collector is built from.
type Config struct {
	Dir      string // for its files of state
	Grace    time.Duration
	Store    *store.Store
	Index    index.Collector
	Roster   roster.Source
	Presence presence.View
	IsOld    func(store.Info) bool // whether a block is worth asking about
	Deleted  func(store.Info)      // is told of each block that has been collected
	Log      *slog.Logger
}

// Collector deletes the blocks of uploads to which no host has objected for a grace period, once all have consented.
//
// The wall clock only says which partitions have blocks old enough to ask about, so a wrong one deletes nothing early.
// The collector visits the groups in turn and sleeps for a part of the grace period before each, so it is awake for a
// whole period between two visits to one group. It measures time by those visits.
//
// A group's turn may come every night, when few homes answer. So a partition that fails is asked again at each next
// visit, and so is an upload that waits for a host which is awake.
type Collector struct {
	cfg         Config
	uncollected atomic.Int64

	// Only Run uses the rest.
	visit    uint64
	consents consents
	failed   map[uint16]int // how many visits in a row each partition has failed
}

// New touches no disk.
func New(cfg Config) *Collector { return &Collector{cfg: cfg} }

// Uncollected counts the partitions that have long been unable to say what is garbage.
func (c *Collector) Uncollected() int64 { return c.uncollected.Load() }

// Run collects until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	cursor, heard := filepath.Join(c.cfg.Dir, "collect.v1"), filepath.Join(c.cfg.Dir, "consents.v1")
	statefile.Recall(c.cfg.Log, cursor, &c.visit)
	statefile.Recall(c.cfg.Log, heard, &c.consents)
	c.visit = max(c.visit, c.consents.Visit) // the cursor may have been lost
	failures := filepath.Join(c.cfg.Dir, "uncollected.v1")
	statefile.Recall(c.cfg.Log, failures, &c.failed)
	c.uncollected.Store(c.stopped())
	timer := clock.OpenTimer(filepath.Join(c.cfg.Dir, "collect-wait.v1"))
	for timer.Wait(ctx, c.visit, c.visitGap()) {
		c.visit++
		statefile.Keep(c.cfg.Log, cursor, c.visit)
		before, hadNone := c.failed, c.consents.isEmpty()
		began := clock.Now()
		c.visitGroup(ctx)
		c.consents.Awake += c.visitGap() + min(began.Awake(), longestVisit)
		if !hadNone || !c.consents.isEmpty() {
			statefile.Keep(c.cfg.Log, heard, c.consents)
		}
		if ctx.Err() != nil {
			return // the counts are those of only part of a visit
		}
		if !maps.Equal(before, c.failed) {
			statefile.Keep(c.cfg.Log, failures, c.failed)
		}
		c.uncollected.Store(c.stopped())
	}
}

func (c *Collector) visitGap() time.Duration {
	return max(c.cfg.Grace/Groups, minVisitGap)
}

// rest spaces the calls of a visit. It puts every later visit off, so a whole period's rests add up to one gap at most.
func (c *Collector) rest() time.Duration { return min(c.visitGap()/index.Partitions, maxRest) }

// stopped counts the partitions whose garbage has long been out of reach.
func (c *Collector) stopped() (partitions int64) {
	for _, visits := range c.failed {
		if visits >= stoppedAfter {
			partitions++
		}
	}
	return partitions
}

func (c *Collector) visitGroup(ctx context.Context) {
	c.consents.begin(c.visit)
	due, failedBefore := c.due(), c.failed
	c.failed = map[uint16]int{}
	for partition, blocks := range due {
		if c.visitPartition(ctx, partition, blocks) != nil {
			c.failed[partition] = failedBefore[partition] + 1
		}
		if !wake.After(ctx, c.rest()) {
			return
		}
	}
}

// due returns the blocks to ask about now, by partition. It forgets the uploads of which no block is left.
func (c *Collector) due() map[uint16][]store.Info {
	hasTurn := func(p uint16) bool { return uint64(p)%Groups == c.visit%Groups || c.failed[p] > 0 }
	isDue, held := map[*consent]bool{}, map[*consent]bool{}
	for _, uploads := range c.consents.Uploads {
		for _, u := range uploads {
			isDue[u] = u.isDue(c.visit, c.cfg.Presence.Asleep)
		}
	}
	due, hasOld := map[uint16][]store.Info{}, map[uint16]bool{}
	for info, err := range c.cfg.Store.All() {
		if err != nil {
			continue
		}
		p := info.ID.Partition
		u := c.consents.Uploads[p][info.ID.Upload]
		held[u] = true
		hasOld[p] = hasOld[p] || c.cfg.IsOld(info)
		if hasTurn(p) || isDue[u] {
			due[p] = append(due[p], info)
		}
	}
	for p, uploads := range c.consents.Uploads {
		maps.DeleteFunc(uploads, func(_ block.UploadID, u *consent) bool { return !held[u] })
		if len(uploads) == 0 {
			delete(c.consents.Uploads, p)
		}
	}
	maps.DeleteFunc(due, func(p uint16, _ []store.Info) bool { return !hasOld[p] })
	return due
}

func (c *Collector) visitPartition(ctx context.Context, partition uint16, blocks []store.Info) error {
	unopposed, turnout, err := c.poll(ctx, partition, blocks, c.cfg.Store.Header)
	if err != nil {
		return err
	}
	uploads := c.consents.Uploads[partition]
	if uploads == nil && len(unopposed) > 0 {
		uploads = map[block.UploadID]*consent{}
		c.consents.Uploads[partition] = uploads
	}
	patience := SilentGenerations * c.cfg.Roster.Current().Generation()
	silent, garbage := c.consents.hear(turnout, patience), map[block.UploadID]bool{}
	for id, generation := range unopposed {
		if u := uploads[id]; u == nil || u.Generation != generation {
			uploads[id] = &consent{Generation: generation, Since: c.visit, Began: c.consents.Awake}
		}
		garbage[id] = c.consents.count(uploads[id], silent, patience)
	}
	for _, info := range blocks {
		id := info.ID.Upload
		if generation, ok := unopposed[id]; !ok {
			delete(uploads, id)
		} else if garbage[id] {
			c.discard(info, generation)
		}
	}
	return nil
}

// discard deletes garbage, unless its writer has meanwhile stored it again with a later generation.
func (c *Collector) discard(info store.Info, generation uint64) {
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
	c.cfg.Deleted(info)
}
