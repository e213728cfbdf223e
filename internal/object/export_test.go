package object

import (
	"context"
	"fmt"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
)

// StoreSecondName writes the catalog entry that release 0.3 wrote when a member accepted their own offer.
func (g *Gateway) StoreSecondName(ctx context.Context, offer bucket.Offer) (string, error) {
	id := offer.Bucket.ID()
	name := fmt.Sprintf("%s-shared-%x", offer.Name, id[:4])
	share := format.Share{Shared: &offer.Bucket, Link: offer.Link}
	return name, g.Catalog().Store(ctx, format.KindBucket+name, format.Content{Detail: format.Detail{Share: share}})
}

// Segments is what any reader of the object learns.
func (o Object) Segments() []format.Segment { return o.stored.Detail.Segments }

// StoreSegments rewrites the record of an object whose blocks a test has planted.
func (o Object) StoreSegments(ctx context.Context, segments []format.Segment) error {
	c := format.Content{Summary: o.stored.Summary, Detail: format.Detail{Segments: segments}}
	return o.stored.in.Store(ctx, format.KindObject+o.Key, c)
}

// Loosened is the object as a rescue would give it.
func (o Object) Loosened() Object {
	return o.stored.in.g.Loose(o.stored.in.ID, o.Key, o.stored.Content)
}

// Unbind takes the binding off a current version, as an altered program could.
func (g *Gateway) Unbind(ctx context.Context, bucketName, key string) error {
	_, err := g.changeVersion(ctx, bucketName, key, "", "unbind", func(_ *draft, version format.Content) (format.Content, error) {
		version.Detail.Segments = format.WithBinding(version.Detail.Segments, nil)
		version.Detail.Attributes = version.Detail.Attributes.WithTags("unbound=yes")
		return version, nil
	})
	return err
}

func (o Object) Sealed() index.Record { return o.stored.Lookup.Record }
