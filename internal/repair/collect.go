package repair

import (
	"context"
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
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// groups cuts the partitions up, so that a visit has only part of the store in memory.
	groups = 8
	// Visits to groups are at least minVisitGap apart, whatever the timers say.
	minVisitGap = 5 * time.Second
	// A visit rests for up to maxRest after each partition.
	maxRest = 3 * time.Second
	// A visit counts as at most longestVisit of time awake, as the node may have been paused during it.
	longestVisit = 10 * time.Minute
	// garbageCalls is how many partitions are asked at once when a copy waits for the answer.
	garbageCalls = 8
	// garbagePatience is how long a copy waits for one partition.
	garbagePatience = 3 * time.Second
	// stoppedAfter is how many visits in a row a partition must fail for that to be reported: a week's.
	stoppedAfter = 7 * groups
)

// collector deletes the blocks of uploads to which no host has objected for a grace period, once all have consented.
//
// The wall clock only says which partitions have blocks old enough to ask about, so a wrong one deletes nothing early.
// The collector visits the groups in turn and sleeps for a part of the grace period before each, so it is awake for a
// whole period between two visits to one group. It measures time by those visits.
//
// A group's turn may come every night, when few homes answer. So a partition that fails is asked again at each next
// visit, and so is an upload that waits for a host which is awake.
type collector struct {
	*Service
	visit    uint64
	consents consents
	failed   map[uint16]int // how many visits in a row each partition has failed
}

func (s *Service) collect(ctx context.Context) {
	c := collector{Service: s}
	cursor, heard := filepath.Join(s.cfg.Dir, "collect.v1"), filepath.Join(s.cfg.Dir, "consents.v1")
	statefile.Recall(s.cfg.Log, cursor, &c.visit)
	statefile.Recall(s.cfg.Log, heard, &c.consents)
	c.visit = max(c.visit, c.consents.Visit) // the cursor may have been lost
	failures := filepath.Join(s.cfg.Dir, "uncollected.v1")
	statefile.Recall(s.cfg.Log, failures, &c.failed)
	s.uncollected.Store(c.stopped())
	timer := clock.OpenTimer(filepath.Join(s.cfg.Dir, "collect-wait.v1"))
	for timer.Wait(ctx, c.visit, c.visitGap()) {
		c.visit++
		statefile.Keep(s.cfg.Log, cursor, c.visit)
		before, hadNone := c.failed, c.consents.isEmpty()
		began := clock.Now()
		c.visitGroup(ctx)
		c.consents.Awake += c.visitGap() + min(began.Awake(), longestVisit)
		if !hadNone || !c.consents.isEmpty() {
			statefile.Keep(s.cfg.Log, heard, c.consents)
		}
		if ctx.Err() != nil {
			return // the counts are those of only part of a visit
		}
		if !maps.Equal(before, c.failed) {
			statefile.Keep(s.cfg.Log, failures, c.failed)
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

func (c *collector) visitGroup(ctx context.Context) {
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
func (c *collector) due() map[uint16][]store.Info {
	hasTurn := func(p uint16) bool { return uint64(p)%groups == c.visit%groups || c.failed[p] > 0 }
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
		hasOld[p] = hasOld[p] || c.ageOf(info) == old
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

func (c *collector) visitPartition(ctx context.Context, partition uint16, blocks []store.Info) error {
	unopposed, turnout, err := c.poll(ctx, partition, blocks, c.cfg.Store.Header)
	if err != nil {
		return err
	}
	uploads := c.consents.Uploads[partition]
	if uploads == nil && len(unopposed) > 0 {
		uploads = map[block.UploadID]*consent{}
		c.consents.Uploads[partition] = uploads
	}
	patience := silentGenerations * c.cfg.Roster.Current().Generation()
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

// poll asks a partition about the uploads of blocks, each at the latest generation among them, and
// returns those that are unopposed with that generation.
func (s *Service) poll(
	ctx context.Context, partition uint16, blocks []store.Info, header headerSource,
) (map[block.UploadID]uint64, index.Turnout, error) {
	latest, examples := map[block.UploadID]uint64{}, map[block.UploadID]block.Ref{}
	for _, info := range blocks {
		latest[info.ID.Upload] = max(latest[info.ID.Upload], info.Generation)
		examples[info.ID.Upload] = info.Ref
	}
	if partition >= index.Partitions {
		return latest, nil, nil // no record can name them
	}
	uploads := make([]index.Upload, 0, len(latest))
	for id, generation := range latest {
		upload := index.Upload{ID: id, Generation: generation}
		if s.writerMatters(partition, generation) {
			upload.Member = s.writerOf(examples[id], header)
		}
		uploads = append(uploads, upload)
	}
	poll, err := s.cfg.Collector.Poll(ctx, partition, uploads)
	if err != nil {
		return nil, nil, err
	}
	unopposed := make(map[block.UploadID]uint64, len(poll.Unopposed))
	for _, id := range poll.Unopposed {
		if generation, asked := latest[id]; asked {
			unopposed[id] = generation
		}
	}
	return unopposed, poll.Turnout, nil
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

// garbageAmong is poll for blocks of any partitions, leaving out those that are slow to answer. What is unopposed is
// likely garbage. It is certain if every host has answered.
func (s *Service) garbageAmong(
	ctx context.Context, blocks []store.Info, header headerSource,
) (likely, certain garbageSet) {
	byPartition := map[uint16][]store.Info{}
	for _, info := range blocks {
		byPartition[info.ID.Partition] = append(byPartition[info.ID.Partition], info)
	}
	var mu sync.Mutex
	likely, certain = garbageSet{}, garbageSet{}
	each(slices.Collect(maps.Keys(byPartition)), garbageCalls, func(partition uint16) {
		ctx, cancel := context.WithTimeout(ctx, garbagePatience)
		defer cancel()
		garbage, turnout, _ := s.poll(ctx, partition, byPartition[partition], header)
		mu.Lock()
		defer mu.Unlock()
		for id, generation := range garbage {
			likely[upload{partition, id}] = generation
			if turnout.IsComplete() {
				certain[upload{partition, id}] = generation
			}
		}
	})
	return likely, certain
}
