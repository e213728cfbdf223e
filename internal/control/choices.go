package control

import (
	"context"

	"keyroute.example/keyroute/internal/node"
)

// AcceptKeys is the owner's word that this device's S3 keys and phones are to count, although the laptops have not said so.
// It answers true if the node is about to open itself again, and must then be told once more.
var AcceptKeys = post("/v1/choices/accept", Everything, func(_ context.Context, n *node.Node, _ None) (bool, error) {
	return n.AcceptKeys(), nil
})

// StoreChoices returns once the laptops have this device's present keys and settings.
var StoreChoices = post("/v1/choices/store", Everything, func(ctx context.Context, n *node.Node, _ None) (None, error) {
	if n.Gateway == nil {
		return None{}, errNoGateway
	}
	return None{}, n.SyncChoices(ctx)
})
