package control

import (
	"context"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object"
)

// Unconfirmed is the shared buckets that wait for their owner's word, and why there may be more.
type Unconfirmed struct {
	Shared  []bucket.Sharing `json:"shared"`
	Failure string           `json:"failure,omitempty"`
}

var (
	// FindUnconfirmed lists the buckets whose guests need new keys.
	FindUnconfirmed = get("/v1/bucket/unconfirmed", Everything, withObjects(findUnconfirmed))
	// ConfirmSharing gives new keys to the guests that the owner has seen, and to no others.
	ConfirmSharing = post("/v1/bucket/confirm", Everything, withObjects(confirmSharing))
	// SharedWithAll lists the buckets that this member opens with a code for everyone.
	SharedWithAll = get("/v1/bucket/shared-with-all", Files, withObjects(sharedWithAll))
)

func findUnconfirmed(ctx context.Context, _ *node.Node, g *object.Gateway, _ None) (Unconfirmed, error) {
	shared, err := g.Unconfirmed(ctx)
	u := Unconfirmed{Shared: shared}
	if err != nil {
		u.Failure = err.Error()
	}
	return u, nil
}

func confirmSharing(ctx context.Context, _ *node.Node, g *object.Gateway, seen bucket.Sharing) (None, error) {
	return None{}, g.Confirm(ctx, seen)
}

func sharedWithAll(ctx context.Context, _ *node.Node, g *object.Gateway, _ None) ([]object.Bucket, error) {
	return g.SharedWithAll(ctx), nil
}
