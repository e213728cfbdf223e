package repair

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// The scrub reads in steps of a 64th of its period, within these bounds: 7 MB a minute for 300 GB.
	scrubSteps                 = 64
	minScrubStep, maxScrubStep = time.Second, time.Minute
	// saveScrubEvery bounds the reading that a restart repeats.
	saveScrubEvery = 10 * time.Minute
	// Any member can cast doubt on a block, so doubts are bounded in number and in the reading they cause.
	maxDoubts, doubtGap = 64, 100 * time.Millisecond
)

// Damage seldom comes alone. So each find makes the scrub read the whole disk rotHaste times as fast, which is
// 7 MB a second for 300 GB, and a disk that has spoilt maxRelapses mended blocks again is given up.
const (
	rotHaste    = 64
	maxRelapses = 8
	// mendedMemory bounds the mended blocks that are remembered.
	mendedMemory = 4096
)

var errRotting = errors.New("the disk keeps damaging blocks that have been mended")

// rot is what the damage found so far says of the disk.
type rot struct {
	mu       sync.Mutex
	found    map[block.Ref]bool
	relapses int
	unread   float64 // the part of the disk that the scrub has yet to read in haste
}

// note takes a block that was good and is now damaged, and reports whether to give the disk up.
func (r *rot) note(ref block.Ref) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.found == nil || len(r.found) == mendedMemory {
		r.found = map[block.Ref]bool{}
	}
	relapse := r.found[ref]
	if relapse {
		r.relapses++
	}
	r.found[ref], r.unread = true, 1
	return relapse && r.relapses >= maxRelapses
}

// pace is the part of the disk to read in a step that usually covers the given part.
func (r *rot) pace(usual float64) float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unread > 0 {
		usual *= rotHaste
		r.unread -= usual
	}
	return min(1, usual)
}

// doubt has a block read soon. It does not block.
func (s *Service) doubt(ref block.Ref) {
	select {
	case s.doubts <- ref:
	default: // the scrub gets to it
	}
}

// scrubCursor is the next block to read, by its place in its volume. If earlier ones are deleted
// meanwhile, a few wait for the next pass.
type scrubCursor struct {
	_      struct{} `cbor:",toarray"`
	Volume block.Volume
	Next   uint32
}

// read returns a verified block. Whatever reads one in this package also finds it damaged, or mended.
func (s *Service) read(ref block.Ref) (block.Block, error) {
	b, err := s.cfg.Store.Get(ref)
	if errors.Is(err, store.ErrSick) {
		return b, err // which says nothing of the block
	}
	damaged := err != nil && !errors.Is(err, block.ErrNotHeld)
	if !s.stock.setDamaged(ref, damaged) {
		return b, err
	}
	defer wake.Signal(s.damageNews)
	switch {
	case damaged:
		s.cfg.Log.Warn("found a damaged block", "err", err)
		s.meters.damaged.Inc()
		if s.rot.note(ref) {
			s.cfg.Store.Health().Condemn(errRotting)
		}
		s.schedule.soon(ref.Volume)
		s.fetcher.add(ref.Volume, s.self, nil, false)
	case err == nil:
		s.cfg.Log.Info("a damaged block is good again", "block", ref)
		s.schedule.soon(ref.Volume) // it may be the only copy, or be due to be handed off
	}
	return b, err
}

// damageFile keeps what has been found through a restart. Otherwise a rotten copy would count as good again.
type damageFile struct {
	Blocks []block.Ref `cbor:"1,keyasint,omitempty"`
}

func (s *Service) damagePath() string { return filepath.Join(s.cfg.Dir, "damaged.v1") }

func (s *Service) loadDamage() {
	var file damageFile
	statefile.Recall(s.cfg.Log, s.damagePath(), &file)
	for _, ref := range file.Blocks {
		s.stock.setDamaged(ref, true)
		s.rot.note(ref)
		s.fetcher.add(ref.Volume, s.self, nil, false)
	}
}

// keepDamage saves each change of the damaged blocks. Nobody who reads a block waits for that.
func (s *Service) keepDamage(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.damageNews:
			statefile.Keep(s.cfg.Log, s.damagePath(), damageFile{s.stock.damage()})
		}
	}
}

// recheck reads some of the damaged blocks again, in case the failure was a passing one of the disk's.
func (s *Service) recheck() {
	damaged := s.stock.damage()
	for _, ref := range damaged[:min(len(damaged), maxDoubts)] {
		_, _ = s.read(ref)
	}
}

// scrubbed is a store as the scrub sees it.
type scrubbed struct {
	store   *store.Store
	cursor  string                // the name of its file
	volumes func() []block.Volume // in order
	check   func(block.Ref)
	doubts  <-chan block.Ref
	pace    func(usual float64) float64
}

// scrub reads every block and every spare copy once in a period, and any block that a reader doubts at once.
func (s *Service) scrub(ctx context.Context) {
	var spares sync.WaitGroup
	defer spares.Wait()
	spares.Go(func() {
		s.scrubStore(ctx, scrubbed{
			store: s.cfg.Shelf.Spares, cursor: "scrub-spares.v1", volumes: s.spareVolumes(), check: s.spares.Check,
			pace: func(usual float64) float64 { return usual },
		})
	})
	s.scrubStore(ctx, scrubbed{
		store: s.cfg.Store, cursor: "scrub.v1", volumes: s.stock.volumes, doubts: s.doubts, pace: s.rot.pace,
		check: func(ref block.Ref) { _, _ = s.read(ref) }, // which reports what it finds
	})
}

// spareVolumes returns a function that lists the volumes with spare copies. That takes a pass over their store, so it
// looks again only scrubSteps times in a period.
func (s *Service) spareVolumes() func() []block.Volume {
	var (
		volumes []block.Volume
		listed  time.Time
	)
	return func() []block.Volume {
		if time.Since(listed) < time.Duration(s.cfg.Timers.Scrub)/scrubSteps {
			return volumes
		}
		held := map[block.Volume]bool{}
		for info, err := range s.cfg.Shelf.Spares.All() {
			if err == nil {
				held[info.Volume] = true
			}
		}
		volumes, listed = slices.Sorted(maps.Keys(held)), time.Now()
		return volumes
	}
}

func (s *Service) scrubStore(ctx context.Context, of scrubbed) {
	period, path := time.Duration(s.cfg.Timers.Scrub), filepath.Join(s.cfg.Dir, of.cursor)
	step := min(max(period/scrubSteps, minScrubStep), maxScrubStep)
	var cursor scrubCursor
	statefile.Recall(s.cfg.Log, path, &cursor)
	timer, savedAt, saved := time.NewTimer(step/2+rand.N(step)), time.Now(), cursor
	defer timer.Stop()
	for credit := 0.0; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case ref := <-of.doubts:
			of.check(ref)
			wake.After(ctx, doubtGap)
		case <-timer.C:
			credit = s.scrubSome(ctx, of, &cursor, credit+float64(of.store.Usage().Bytes)*of.pace(float64(step)/float64(period)))
			timer.Reset(step)
		}
		if cursor != saved && (ctx.Err() != nil || time.Since(savedAt) > saveScrubEvery) {
			statefile.Keep(s.cfg.Log, path, cursor)
			savedAt, saved = time.Now(), cursor
		}
	}
}

// scrubSome reads credit bytes, or one pass if that is less, and returns what it overspent.
func (s *Service) scrubSome(ctx context.Context, of scrubbed, cursor *scrubCursor, credit float64) float64 {
	const slack = 2048 // that a file takes beyond its data, on average
	volumes := of.volumes()
	for range len(volumes) + 1 {
		if credit <= 0 || len(volumes) == 0 {
			break
		}
		at, found := slices.BinarySearch(volumes, cursor.Volume)
		if !found {
			*cursor = scrubCursor{Volume: volumes[at%len(volumes)]}
		}
		held, _ := of.store.List(cursor.Volume) // the census reports a failure
		for ; int64(cursor.Next) < int64(len(held)); cursor.Next++ {
			if credit <= 0 || ctx.Err() != nil {
				return credit
			}
			_ = s.replicator.Disk.Use(ctx, queue.Move, func() error {
				of.check(held[cursor.Next].Ref)
				return nil
			})
			credit -= float64(held[cursor.Next].Size + slack)
		}
		*cursor = scrubCursor{Volume: cursor.Volume + 1}
	}
	return min(credit, 0)
}
