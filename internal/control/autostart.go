package control

import (
	"context"

	"keyroute.example/keyroute/internal/autostart"
	"keyroute.example/keyroute/internal/lid"
	"keyroute.example/keyroute/internal/node"
)

// order says nothing, but unlike None it must be well formed. These routes change the user's system.
type order struct{}

// The last two reply with what the member should still know or do, if anything.
var (
	_ = post("/v1/autostart", Everything, func(_ context.Context, n *node.Node, _ None) (bool, error) {
		return serviceOf(n).IsEnabled(), nil
	})
	_ = post("/v1/autostart/enable", Everything, func(ctx context.Context, n *node.Node, _ order) (string, error) {
		return serviceOf(n).Enable(ctx)
	})
	_ = post("/v1/awake/allow", Everything, allowAwake)
)

func serviceOf(n *node.Node) autostart.Service {
	return autostart.Service{Name: autostart.DefaultName, Dir: n.Dir, S3: n.Gateway != nil}
}

func allowAwake(ctx context.Context, n *node.Node, _ order) (string, error) {
	if n.Host() == nil {
		return "", errNoHost
	}
	program, err := autostart.Installed()
	if err != nil {
		return "", err
	}
	return lid.AskLeave(ctx, program), nil
}
