package files

import (
	"context"
	"regexp"

	"keyroute.example/keyroute/internal/object"
)

// ThumbnailBucket is where release 0.6 kept a member's thumbnails, even of albums that are no longer shared with them.
const ThumbnailBucket = "keyroute-thumbnails"

var thumbnailKey = regexp.MustCompile(`^[^/]+/[0-9a-f]{32}\.jpg$`)

// removeThumbnailBucket frees that space. The bucket stays if the member has put something of their own there.
func (s *Service) removeThumbnailBucket(ctx context.Context) error {
	err := s.walk(ctx, Path{Bucket: ThumbnailBucket}, func(o object.Summary) error {
		if !thumbnailKey.MatchString(o.Key) {
			return nil
		}
		return s.do(ctx, func(ctx context.Context, r request) error { return r.Delete(ctx, ThumbnailBucket, o.Key) })
	})
	if err != nil {
		return err
	}
	return s.RemoveBucket(ctx, ThumbnailBucket)
}
