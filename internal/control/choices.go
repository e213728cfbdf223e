package control

import (
	"context"

	"keyroute.example/keyroute/internal/node"
)

// StoreChoices returns once the laptops have this device's present keys and settings.
var StoreChoices = post("/v1/choices/store", Everything, func(ctx context.Context, n *node.Node, _ None) (None, error) {
	if n.Gateway == nil {
		return None{}, errNoGateway
	}
	return None{}, n.SyncChoices(ctx)
})
