package control

import (
	"context"
	"net/http"

	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object"
)

func init() {
	handleJSON("GET /v1/bucket/unconfirmed", func(n *node.Node, r *http.Request) ([]object.Sharing, error) {
		g, err := objects(n)
		if err != nil {
			return nil, err
		}
		return g.Unconfirmed(r.Context())
	})
	handlePost("/v1/bucket/confirm", withObjects(func(ctx context.Context, _ *node.Node, g *object.Gateway, s object.Sharing) (bool, error) {
		return true, g.Confirm(ctx, s)
	}))
}
