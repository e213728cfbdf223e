package files

import (
	"context"
	"fmt"
	"strings"

	"keyroute.example/keyroute/internal/s3"
	"keyroute.example/keyroute/mesh/identity"
)

// Bucket is one of the member's own, or one that they have accepted.
type Bucket struct {
	Name   string `json:"name"`
	Shared bool   `json:"shared"` // by another member, who owns it
	// These are of a shared one. OwnerName is for the caller to fill in.
	Owner     identity.Key `json:"-"`
	OwnerName string       `json:"owner,omitempty"`
	Rights    string       `json:"rights,omitempty"`
	OwnerGone bool         `json:"owner_gone,omitempty"`
}

// Buckets lists them.
func (s *Service) Buckets(ctx context.Context) ([]Bucket, error) {
	return queued(ctx, s, 0, func(ctx context.Context, r request) ([]Bucket, error) {
		listed, err := r.Buckets(ctx)
		buckets := []Bucket{}
		for _, b := range listed {
			buckets = append(buckets, Bucket{
				Name: b.Name, Shared: b.Shared, Owner: b.Owner, Rights: string(b.Rights), OwnerGone: b.OwnerGone,
			})
		}
		return buckets, err
	})
}

// MakeBucket makes an empty one.
func (s *Service) MakeBucket(ctx context.Context, name string) error {
	if !s3.IsBucketName(name) {
		return fmt.Errorf("%w: a bucket's name is 3 to 63 of the letters a to z, digits and hyphens", ErrBadRequest)
	}
	if strings.HasPrefix(name, "keyroute-") {
		return fmt.Errorf("%w: Keyroute keeps such names for buckets of its own", ErrBadRequest)
	}
	return s.do(ctx, func(ctx context.Context, r request) error { return r.CreateBucket(ctx, name) })
}

// RemoveBucket removes one that is empty, or another member's to which access has ended.
func (s *Service) RemoveBucket(ctx context.Context, name string) error {
	return s.do(ctx, func(ctx context.Context, r request) error { return r.DeleteBucket(ctx, name) })
}
