package control

import (
	"context"
	"net/http"

	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object"
)

// Unconfirmed is the shared buckets that wait for their owner's word, and why there may be more.
type Unconfirmed struct {
	Shared  []object.Sharing `json:"shared"`
	Failure string           `json:"failure,omitempty"`
}

func init() {
	handleJSON("GET /v1/bucket/unconfirmed", func(n *node.Node, r *http.Request) (u Unconfirmed, err error) {
		g, err := objects(n)
		if err != nil {
			return u, err
		}
		if u.Shared, err = g.Unconfirmed(r.Context()); err != nil {
			u.Failure = err.Error()
		}
		return u, nil
	})
	handleJSON("GET /v1/bucket/shared-with-all", func(n *node.Node, r *http.Request) ([]object.Bucket, error) {
		g, err := objects(n)
		if err != nil {
			return nil, err
		}
		return g.SharedWithAll(r.Context()), nil
	})
	handlePost("/v1/bucket/confirm", withObjects(func(ctx context.Context, _ *node.Node, g *object.Gateway, s object.Sharing) (bool, error) {
		return true, g.Confirm(ctx, s)
	}))
}
