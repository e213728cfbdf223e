package control

import (
	"context"

	"keyroute.example/keyroute/internal/node"
)

// Retirement is how far a host is from being safe to unplug.
type Retirement = node.Retirement

// CheckRetirement also moves the index's seats off a retiring laptop, once its blocks have gone.
var CheckRetirement = get("/v1/retirement", Everything, retirement)

func retirement(ctx context.Context, n *node.Node, _ None) (Retirement, error) {
	if n.Host() == nil {
		return Retirement{}, errNoHost
	}
	return n.CheckRetirement(ctx), nil
}
