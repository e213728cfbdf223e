package files

// The browser makes each thumbnail, and the node only stores it. So no image is ever decoded here, and a hostile one
// can neither crash the node nor swell it.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"image/jpeg"
	"io"
	"regexp"

	"keyroute.example/keyroute/internal/object"
)

const (
	// ThumbnailBucket is one of the member's own, so thumbnails are encrypted and serve all their devices. In the
	// photos' buckets they would be synced with the photos, and a guest who may only read could store none.
	ThumbnailBucket = "keyroute-thumbnails"
	maxThumbnail    = 128 << 10
	maxSide         = 512
)

var errNoThumbnail = fmt.Errorf("%w: a thumbnail is a JPEG of at most %d pixels a side", ErrBadRequest, maxSide)

// Photo is the contents that a thumbnail shows. They keep it when they are renamed.
type Photo struct{ Bucket, ETag string }

// key includes the bucket. An ETag is its writer's word, so a guest could otherwise claim that of any other photo.
func (p Photo) key() string {
	return fmt.Sprintf("%s/%.16x.jpg", p.Bucket, sha256.Sum256([]byte(p.ETag)))
}

var thumbnailKey = regexp.MustCompile(`^[^/]+/[0-9a-f]{32}\.jpg$`)

func checkThumbnail(data []byte) error {
	size, err := jpeg.DecodeConfig(bytes.NewReader(data)) // which reads only the header
	if err != nil || len(data) > maxThumbnail || max(size.Width, size.Height) > maxSide {
		return errNoThumbnail
	}
	return nil
}

// Thumbnail returns nothing if none has been made.
func (s *Service) Thumbnail(ctx context.Context, of Photo) ([]byte, error) {
	return queued(ctx, s, 0, func(ctx context.Context, r request) ([]byte, error) {
		whole := func(o object.Object) (offset, length int64) { return 0, min(o.Size, maxThumbnail) }
		o, err := r.Open(ctx, ThumbnailBucket, of.key(), whole)
		if errors.Is(err, object.ErrNoKey) || errors.Is(err, object.ErrNoBucket) {
			return nil, nil
		}
		if err != nil || o.Size > maxThumbnail {
			return nil, err
		}
		var data bytes.Buffer
		err = o.WriteRange(ctx, &data, 0, o.Size)
		if err != nil || checkThumbnail(data.Bytes()) != nil {
			return nil, err
		}
		return data.Bytes(), nil
	})
}

// KeepThumbnail stores one.
func (s *Service) KeepThumbnail(ctx context.Context, of Photo, body io.Reader) error {
	data, err := io.ReadAll(io.LimitReader(body, maxThumbnail+1))
	if err != nil {
		return err
	}
	if err := checkThumbnail(data); err != nil {
		return err
	}
	store := func() error {
		at := Path{Bucket: ThumbnailBucket, Key: of.key()}
		_, err := s.Store(ctx, Upload{Path: at, Body: bytes.NewReader(data), Size: int64(len(data)), Replace: true})
		return err
	}
	err = store()
	if !errors.Is(err, object.ErrNoBucket) {
		return err
	}
	err = s.do(ctx, func(ctx context.Context, r request) error { return r.CreateBucket(ctx, ThumbnailBucket) })
	if err != nil && !errors.Is(err, object.ErrBucketExists) {
		return err
	}
	return store()
}
