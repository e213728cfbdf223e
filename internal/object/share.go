package object

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	maxBucketName = 63
	// MaxGrants keeps a policy, which holds wrapped keys for each grant, within one record.
	MaxGrants = 1000
	// maxKeys bounds a policy's keys and grants together, so that it has room for the key that each revocation draws.
	maxKeys = 30_000
)

// sharedName matches the names of other members' buckets. Such a name ends in part of the bucket's id
// and can never be a member's own, so a gateway may remember what it means.
var sharedName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]*-shared-[0-9a-f]{8}$`)

func isSharedName(name string) bool { return sharedName.MatchString(name) }

// Offer is what the owner of a bucket hands to a member who has been granted access.
type Offer struct {
	_      struct{} `cbor:",toarray"`
	Bucket index.Bucket
	Name   string
}

// Share lets a member read a bucket, or also write to it.
func (g *Gateway) Share(ctx context.Context, name string, with identity.Key, write bool) (Offer, error) {
	b, _, err := g.openExisting(ctx, name)
	if err != nil {
		return Offer{}, err
	}
	grant := index.Grant{Member: with, Write: write}
	_, err = b.changePolicy(ctx, func(p *policy) (bool, error) {
		if !p.exists {
			return false, ErrNoBucket
		}
		if slices.Contains(p.grants, grant) {
			return false, nil
		}
		if p.grants = append(without(p.grants, with), grant); len(p.grants) > MaxGrants {
			return false, fmt.Errorf("a bucket can be shared with at most %d members", MaxGrants)
		}
		if len(p.grants)+len(p.keyIDs) > maxKeys {
			return false, fmt.Errorf("a bucket can be shared %d times in all: copy its objects to a bucket with a new name", maxKeys)
		}
		return true, nil
	})
	return Offer{Bucket: b.id, Name: name}, err
}

// Unshare ends a member's access, and seals later records under a key that the member never had.
func (g *Gateway) Unshare(ctx context.Context, name string, with identity.Key) error {
	b, _, err := g.openExisting(ctx, name)
	if err != nil {
		return err
	}
	_, err = b.changePolicy(ctx, func(p *policy) (bool, error) {
		if !p.exists { // the deletion may yet be taken back, and the grant with it
			return false, ErrNoBucket
		}
		before := len(p.grants)
		if p.grants = without(p.grants, with); len(p.grants) == before {
			return false, nil
		}
		p.rotate()
		return true, nil
	})
	return err
}

// Grants lists who else may use a bucket. For its owner, it first finishes any change that was cut off, so
// that a member who is not listed has been revoked in full.
func (g *Gateway) Grants(ctx context.Context, name string) ([]index.Grant, error) {
	b, p, err := g.openExisting(ctx, name)
	if err == nil && b.ownKeys != nil {
		p, err = b.changePolicy(ctx, func(*policy) (bool, error) { return false, nil })
	}
	if err != nil {
		return nil, err
	}
	return p.grants, nil
}

// Accept adds another member's bucket to this member's list, and returns the name it has there.
func (g *Gateway) Accept(ctx context.Context, offer Offer) (string, error) {
	id := offer.Bucket.ID()
	suffix := fmt.Sprintf("-shared-%x", id[:4])
	name := offer.Name[:min(len(offer.Name), maxBucketName-len(suffix))] + suffix
	if !isSharedName(name) {
		return "", fmt.Errorf("%q is not a bucket name", offer.Name)
	}
	if _, err := (&bucket{g: g, id: offer.Bucket}).existing(ctx, index.Version{}); err != nil {
		return "", err
	}
	return name, g.addToCatalog(ctx, name, &offer.Bucket)
}

func (g *Gateway) sharedBucket(ctx context.Context, name string) (*bucket, error) {
	f, err := g.catalog.read(ctx, kindBucket+name)
	if err != nil {
		return nil, err
	}
	if !f.live || f.detail.Shared == nil {
		return nil, ErrNoBucket
	}
	return &bucket{g: g, id: *f.detail.Shared}, nil
}

func without(grants []index.Grant, member identity.Key) []index.Grant {
	return slices.DeleteFunc(grants, func(g index.Grant) bool { return g.Member == member })
}
