package control

import (
	"context"

	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/upgrade"
)

// UpgradeStanding says how far the running node is with the chosen release.
var UpgradeStanding = get("/v1/upgrade/standing", Everything,
	func(_ context.Context, n *node.Node, _ None) (upgrade.Standing, error) {
		return n.Upgrade.Standing(), nil
	})
