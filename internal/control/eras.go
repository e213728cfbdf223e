package control

import (
	"context"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/mesh/identity"
)

// Unconfirmed is the shared buckets that wait for their owner's word, and why there may be more.
type Unconfirmed struct {
	Shared  []bucket.Sharing `json:"shared"`
	Failure string           `json:"failure,omitempty"`
}

var (
	// FindUnconfirmed lists the buckets whose guests need new keys.
	FindUnconfirmed = get("/v1/bucket/unconfirmed", Everything, findUnconfirmed)
	// ConfirmSharing gives new keys to the guests that the owner has seen, and to no others.
	ConfirmSharing = post("/v1/bucket/confirm", Everything, withObjects(confirmSharing))
	// SpreadRevocations tells the laptops that a device is revoked, and says where too few have heard.
	SpreadRevocations = post("/v1/roster/spread-revocations", Everything, spreadRevocations)
	// SharedWithAll lists the buckets that this member opens with a code for everyone.
	SharedWithAll = get("/v1/bucket/shared-with-all", Files, sharedWithAll)
)

// Revoked names a device of this member's.
type Revoked struct {
	Device identity.Key `json:"device"`
}

// Exposure is where a revoked device may still be served.
type Exposure = node.Exposure

func spreadRevocations(ctx context.Context, n *node.Node, revoked Revoked) (Exposure, error) {
	return n.SpreadRevocation(ctx, revoked.Device), nil
}

// findUnconfirmed and sharedWithAll are steps of a revocation, which a device that has just been recovered must be able to make.
func findUnconfirmed(ctx context.Context, n *node.Node, _ None) (Unconfirmed, error) {
	if n.Gateway == nil {
		return Unconfirmed{}, errNoGateway
	}
	shared, err := n.Gateway.Objects.Unconfirmed(ctx)
	u := Unconfirmed{Shared: shared}
	if err != nil {
		u.Failure = err.Error()
	}
	return u, nil
}

func confirmSharing(ctx context.Context, _ *node.Node, g *object.Gateway, seen bucket.Sharing) (None, error) {
	return None{}, g.Confirm(ctx, seen)
}

func sharedWithAll(ctx context.Context, n *node.Node, _ None) ([]object.Bucket, error) {
	if n.Gateway == nil {
		return nil, errNoGateway
	}
	return n.Gateway.Objects.SharedWithAll(ctx), nil
}
