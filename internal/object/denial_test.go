package object_test

import (
	"errors"
	"testing"

	"keyroute.example/keyroute/internal/object"
)

func TestAMembersDevicesAgreeOnABucketThatIsNoLongerShared(t *testing.T) {
	inAlbum(t, 3, func(a *album) {
		ctx := a.t.Context()
		a.put(a.owner, bucket, "k")
		first, _, name := a.share("friend", true)
		id, err := first.CreateUpload(ctx, name, "k", nil)
		want(a.t, err, nil)
		requests := map[string]func(g *object.Gateway) error{
			"list":    func(g *object.Gateway) error { _, err := g.List(ctx, name, object.Query{Max: 1}); return err },
			"stat":    func(g *object.Gateway) error { _, err := g.Stat(ctx, name, "k"); return err },
			"put":     func(g *object.Gateway) error { return put(a.t, g, name, "k", nil) },
			"delete":  func(g *object.Gateway) error { return g.Delete(ctx, name, "absent") },
			"uploads": func(g *object.Gateway) error { _, err := g.Uploads(ctx, name, ""); return err },
			"begin":   func(g *object.Gateway) error { _, err := g.CreateUpload(ctx, name, "other", nil); return err },
			"parts":   func(g *object.Gateway) error { _, _, err := g.Parts(ctx, name, "k", id, 0, 1); return err },
			"bucket":  func(g *object.Gateway) error { return g.StatBucket(ctx, name) },
		}
		// Each request has a device of its own, so that none learns from another.
		devices := map[string]*object.Gateway{}
		for what, request := range requests {
			devices[what], _ = a.gateway("friend")
			want(a.t, request(devices[what]), nil)
		}
		agree := func(expected error) {
			for what, request := range requests {
				for _, g := range []*object.Gateway{first, devices[what]} {
					if err := request(g); !errors.Is(err, expected) {
						a.t.Errorf("%s: %v, want %v", what, err, expected)
					}
				}
			}
		}
		want(a.t, a.owner.Unshare(ctx, bucket, a.Member("friend").Key()), nil)
		agree(object.ErrDenied)
		want(a.t, first.DeleteBucket(ctx, name), nil)
		agree(object.ErrNoBucket)
		_, err = a.owner.Share(ctx, bucket, a.Member("friend").Key(), true)
		want(a.t, err, nil)
		agree(object.ErrNoBucket)
	})
}
