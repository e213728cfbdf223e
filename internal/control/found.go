package control

import (
	"context"

	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object/rescue"
)

func init() {
	handleRescue("/v1/rescue/read", (*rescue.Service).Read)
	handleRescue("/v1/rescue/forget", func(s *rescue.Service, _ context.Context, _ struct{}) (bool, error) {
		return true, s.Forget()
	})
}

// handleRescue adds an action that takes a member's keys.
func handleRescue[Request, Reply any](path string, act func(*rescue.Service, context.Context, Request) (Reply, error)) {
	handlePost(path, func(ctx context.Context, n *node.Node, request Request) (reply Reply, err error) {
		if n.Gateway == nil {
			return reply, errNoGateway
		}
		return act(n.Gateway.Rescue, ctx, request)
	})
}
