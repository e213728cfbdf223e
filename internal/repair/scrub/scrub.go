// Package scrub reads every block of a store once in a period, so that damage is found while good copies are left.
package scrub

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// The scrub reads in steps of a 64th of its period, within these bounds: 7 MB a minute for 300 GB.
	scrubSteps                 = 64
	minScrubStep, maxScrubStep = time.Second, time.Minute
	// saveScrubEvery bounds the reading that a restart repeats.
	saveScrubEvery = 10 * time.Minute
	// Any member can cast doubt on a block, so doubtGap bounds the reading that doubts cause.
	doubtGap = 100 * time.Millisecond
)

// Scrubber says what to read, and how fast.
type Scrubber struct {
	Store   *store.Store
	Volumes func() []block.Volume // the store's, in order
	Check   func(block.Ref)       // reads a block, and deals with any damage
	Doubts  <-chan block.Ref      // blocks to check at once; may be nil
	Period  time.Duration
	Rot     *Rot
	Disk    *transfer.Disk
	Path    string // of the file that says how far it has come
	Log     *slog.Logger
}

// place is the next block to read, by its position in its volume. If earlier ones are deleted
// meanwhile, a few wait for the next pass.
type place struct {
	_      struct{} `cbor:",toarray"`
	Volume block.Volume
	Next   uint32
}

// Run scrubs until ctx ends.
func (s Scrubber) Run(ctx context.Context) {
	step := min(max(s.Period/scrubSteps, minScrubStep), maxScrubStep)
	var cursor place
	statefile.Recall(s.Log, s.Path, &cursor)
	timer, savedAt, saved := time.NewTimer(step/2+rand.N(step)), time.Now(), cursor
	defer timer.Stop()
	for credit := 0.0; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case ref := <-s.Doubts:
			s.Check(ref)
			wake.After(ctx, doubtGap)
		case <-timer.C:
			credit = s.readSome(ctx, &cursor, credit+float64(s.Store.Usage().Bytes)*s.Rot.Pace(float64(step)/float64(s.Period)))
			timer.Reset(step)
		}
		if cursor != saved && (ctx.Err() != nil || time.Since(savedAt) > saveScrubEvery) {
			statefile.Keep(s.Log, s.Path, cursor)
			savedAt, saved = time.Now(), cursor
		}
	}
}

// readSome reads credit bytes, or one pass if that is less, and returns what it overspent.
func (s Scrubber) readSome(ctx context.Context, cursor *place, credit float64) float64 {
	const slack = 2048 // that a file takes beyond its data, on average
	volumes := s.Volumes()
	for range len(volumes) + 1 {
		if credit <= 0 || len(volumes) == 0 {
			break
		}
		at, found := slices.BinarySearch(volumes, cursor.Volume)
		if !found {
			*cursor = place{Volume: volumes[at%len(volumes)]}
		}
		held, _ := s.Store.List(cursor.Volume) // the census reports a failure
		for ; int64(cursor.Next) < int64(len(held)); cursor.Next++ {
			if credit <= 0 || ctx.Err() != nil {
				return credit
			}
			_ = s.Disk.Use(ctx, queue.Move, func() error {
				s.Check(held[cursor.Next].Ref)
				return nil
			})
			credit -= float64(held[cursor.Next].Size + slack)
		}
		*cursor = place{Volume: cursor.Volume + 1}
	}
	return min(credit, 0)
}

// VolumesOf returns a function that lists the volumes of a store. That takes a pass over it, so it
// looks again only scrubSteps times in a period.
func VolumesOf(blocks *store.Store, period time.Duration) func() []block.Volume {
	var (
		volumes []block.Volume
		listed  time.Time
	)
	return func() []block.Volume {
		if time.Since(listed) < period/scrubSteps {
			return volumes
		}
		held := map[block.Volume]bool{}
		for info, err := range blocks.All() {
			if err == nil {
				held[info.Volume] = true
			}
		}
		volumes, listed = slices.Sorted(maps.Keys(held)), time.Now()
		return volumes
	}
}
