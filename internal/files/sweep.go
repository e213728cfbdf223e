package files

// A photo may be deleted by any device, guest or program, and none of those knows of its thumbnail. So thumbnails are
// compared with their buckets now and then. A mistake costs little, as a thumbnail is made again when it is wanted.

import (
	"context"
	"errors"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// sweepDelay keeps a sweep out of the way of the member who has just opened their page.
	sweepDelay = 10 * time.Minute
	sweepEvery = 24 * time.Hour
)

// Sweep removes the thumbnails of photos that are gone, until ctx ends. That lists whole buckets, so it is done only
// on a day on which the page is used.
func (s *Service) Sweep(ctx context.Context) error {
	var last time.Time
	for wake.After(ctx, sweepDelay) {
		now := time.Now().Round(0) // by the wall clock, which also counts sleep
		if now.Sub(last) >= sweepEvery && s.used.Swap(false) {
			last = now
			_ = s.sweep(ctx) // the next does the rest
		}
	}
	return nil
}

func (s *Service) sweep(ctx context.Context) error {
	folders, err := s.list(ctx, ThumbnailBucket, object.Query{Delimiter: "/", Max: pageSize})
	for _, folder := range folders.Prefixes {
		err = errors.Join(err, s.sweepBucket(ctx, strings.TrimSuffix(folder, "/")))
	}
	return err
}

// sweepBucket lists the thumbnails first. Each is younger than its photo, so a photo that is added meanwhile keeps its.
func (s *Service) sweepBucket(ctx context.Context, bucket string) error {
	orphans := map[string]bool{}
	err := s.walk(ctx, Path{ThumbnailBucket, bucket + "/"}, func(o object.Summary) error {
		orphans[o.Key] = true
		return nil
	})
	if err != nil {
		return err
	}
	err = s.walk(ctx, Path{Bucket: bucket}, func(o object.Summary) error {
		delete(orphans, Photo{bucket, o.ETag}.key())
		return nil
	})
	isGone := errors.Is(err, object.ErrNoBucket) || errors.Is(err, index.ErrDenied)
	if errors.Is(err, object.ErrUnavailable) || err != nil && !isGone {
		return err
	}
	for key := range orphans {
		if !thumbnailKey.MatchString(key) { // the member has put something of their own there
			continue
		}
		err := s.do(ctx, func(ctx context.Context, r request) error { return r.Delete(ctx, ThumbnailBucket, key) })
		if err != nil {
			return err
		}
	}
	return nil
}
