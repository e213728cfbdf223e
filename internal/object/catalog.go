package object

import (
	"context"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

// catalogName is the bucket that lists a member's buckets. S3 cannot name it.
const catalogName = ""

// Buckets lists the member's own buckets and those accepted from others.
func (g *Gateway) Buckets(ctx context.Context) ([]Bucket, error) {
	entries, err := g.catalog.under(ctx, kindBucket)
	buckets := make([]Bucket, len(entries))
	for i, entry := range entries {
		buckets[i] = Bucket{Name: entry.Name[len(kindBucket):], Created: entry.time()}
		buckets[i].Shared = isSharedName(buckets[i].Name)
	}
	return buckets, err
}

// CreateBucket writes the policy, which makes the bucket exist, and then lists it. Repeating it
// finishes an attempt that was cut off between the two.
func (g *Gateway) CreateBucket(ctx context.Context, name string) error {
	if isSharedName(name) {
		return fmt.Errorf("%w: names of this form are kept for buckets that others share with you", ErrDenied)
	}
	b, err := g.open(ctx, name)
	if err != nil {
		return err
	}
	created := false
	_, err = b.changePolicy(ctx, func(p *policy) (bool, error) {
		if p.exists {
			return false, nil
		}
		p.exists, created = true, true
		return true, nil
	})
	if err == nil {
		err = g.addToCatalog(ctx, name, nil)
	}
	if err == nil && !created {
		return ErrBucketExists
	}
	return err
}

// StatBucket reports whether the bucket exists and may be read.
func (g *Gateway) StatBucket(ctx context.Context, name string) error {
	_, _, err := g.openExisting(ctx, name)
	return err
}

func (g *Gateway) openExisting(ctx context.Context, name string) (*bucket, *policy, error) {
	b, err := g.open(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	p, _, err := b.fetchPolicy(ctx)
	if err == nil {
		p, err = b.existing(ctx, p.version)
	}
	return b, p, err
}

// DeleteBucket deletes an empty bucket. For another member's bucket it only forgets the name.
func (g *Gateway) DeleteBucket(ctx context.Context, name string) error {
	b, err := g.open(ctx, name)
	if err != nil {
		return err
	}
	if b.ownKeys == nil {
		g.buckets.Remove(name)
		return g.catalog.removeAll(ctx, kindBucket+name)
	}
	result := b.destroy(ctx)
	if result != nil && !errors.Is(result, ErrNoBucket) {
		return result
	}
	if err := g.catalog.removeAll(ctx, kindBucket+name); err != nil {
		return err
	}
	if g.StatBucket(ctx, name) == nil { // another device has just made it again
		return g.addToCatalog(ctx, name, nil)
	}
	return result
}

// destroy marks the bucket deleted if it is empty. A write that races with it either sees the mark and
// is refused, or is seen by the second look, which takes the mark back.
func (b *bucket) destroy(ctx context.Context) error {
	if objects, err := b.first(ctx, kindObject, "", 1); err != nil {
		return err
	} else if len(objects) > 0 {
		return ErrNotEmpty
	}
	if err := b.expireUploads(ctx, func(summary) bool { return true }); err != nil {
		return err
	}
	var (
		grants []index.Grant
		newest seal.KeyID
	)
	_, err := b.changePolicy(ctx, func(p *policy) (bool, error) {
		if grants = p.grants; !p.exists {
			return false, nil
		}
		if len(grants) > 0 {
			p.rotate()
			newest = *p.due
		}
		p.exists, p.grants = false, nil
		return true, nil
	})
	if err != nil {
		return err
	}
	r := b.replicate()
	defer b.listing.replica.Store(nil)
	if err := r.follow(ctx); err != nil {
		return err
	}
	if s, found, err := r.next(ctx, kindObject); !found || s.Name[:1] != kindObject {
		return err
	}
	_, err = b.changePolicy(ctx, func(p *policy) (bool, error) {
		if p.exists {
			return false, nil
		}
		if p.exists = true; p.due == nil && p.keyID() == newest { // no revocation has come since
			p.grants = grants
		}
		return true, nil
	})
	return errors.Join(ErrNotEmpty, err)
}

func (g *Gateway) addToCatalog(ctx context.Context, name string, shared *index.Bucket) error {
	f, err := g.catalog.read(ctx, kindBucket+name)
	if err != nil {
		return err
	}
	if !f.live {
		_, err = f.commit(ctx, content{detail: detail{Shared: shared}}, f.lookup.Generation)
	} else if shared != nil && (f.detail.Shared == nil || *f.detail.Shared != *shared) {
		err = ErrBucketExists
	}
	return err
}
