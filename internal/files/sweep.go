package files

// A photo may be deleted by any device, guest or program, and none of those knows of its tiles. So tiles are compared with
// their buckets now and then. To remove one by mistake costs little, as it is made again when it is wanted.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// sweepDelay keeps a sweep out of the way of the member, and leaves them time to undo a deletion.
	sweepDelay = 10 * time.Minute
	sweepEvery = 24 * time.Hour
	// tilesAtOnce are deleted in one request.
	tilesAtOnce = 1000
)

// sweeps says which buckets to sweep. That lists a whole bucket, so it is done only for those that the page has used.
type sweeps struct {
	mu   sync.Mutex
	due  map[string]bool
	last map[string]time.Time
}

// noteLook has an own bucket swept once a day. Its guests may be thousands, and would only repeat that.
func (s *Service) noteLook(name string) {
	if !bucket.IsShared(name) {
		s.sweepSoon(name, sweepEvery)
	}
}

// sweepSoon has a bucket swept, unless that was done within some time.
func (s *Service) sweepSoon(bucket string, within time.Duration) {
	w := &s.first().sweeps
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.due == nil {
		w.due, w.last = map[string]bool{}, map[string]time.Time{}
	}
	if time.Since(w.last[bucket]) >= within {
		w.due[bucket] = true
	}
}

func (w *sweeps) takeDue() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	due := slices.Sorted(maps.Keys(w.due))
	clear(w.due)
	for _, bucket := range due {
		w.last[bucket] = time.Now().Round(0) // by the wall clock, which also counts sleep
	}
	return due
}

// Sweep removes the tiles of photos that are gone, until ctx ends.
func (s *Service) Sweep(ctx context.Context) error {
	for wake.After(ctx, sweepDelay) {
		due := s.sweeps.takeDue()
		for _, bucket := range due {
			_ = s.SweepBucket(ctx, bucket) // the next does the rest
		}
		if len(due) > 0 && s.KeepsTiles() {
			_ = s.removeThumbnailBucket(ctx) // likewise
		}
	}
	return nil
}

// SweepBucket must succeed before a bucket gets a new guest, who could otherwise see what had been deleted.
//
// It lists the tiles first. Each is younger than its photo, so a photo that is added meanwhile keeps its own.
func (s *Service) SweepBucket(ctx context.Context, bucket string) error {
	tiles, err := s.listTiles(ctx, bucket, "")
	if err != nil || len(tiles) == 0 {
		return err
	}
	wanted := make(map[string]bool, len(tiles))
	for _, tile := range tiles {
		wanted[tile.Name] = false
	}
	err = s.walk(ctx, Path{Bucket: bucket}, func(o object.Summary) error {
		for kind := range tileLimits {
			name := kind.nameFor(o.ETag)
			if _, exists := wanted[name]; exists {
				wanted[name] = true
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.deleteTiles(ctx, bucket, slices.DeleteFunc(tiles, func(t object.Tile) bool { return wanted[t.Name] }))
}

func (s *Service) deleteTiles(ctx context.Context, bucket string, tiles []object.Tile) error {
	for some := range slices.Chunk(tiles, tilesAtOnce) {
		var names []string
		for _, tile := range some {
			names = append(names, tile.Name)
		}
		err := s.do(ctx, func(ctx context.Context, r request) error { return r.DeleteTiles(ctx, bucket, names...) })
		if err != nil {
			return err
		}
	}
	return nil
}
