package control

import (
	"context"
	"errors"
	"net/http"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/mesh/identity"
)

// Share is the body of POST /v1/bucket/share and /v1/bucket/unshare.
type Share struct {
	Bucket string       `json:"bucket"`
	Member identity.Key `json:"member"`
	All    bool         `json:"all"` // in place of Member: the whole cooperative
	Write  bool         `json:"write"`
}

func (s Share) grantee() (identity.Key, error) {
	if s.All != s.Member.IsZero() {
		return identity.Key{}, errors.New("give either a member or all")
	}
	return s.Member, nil // the zero key is index.Everyone
}

func init() {
	handlePost("/v1/bucket/share", withObjects(func(ctx context.Context, n *node.Node, g *object.Gateway, s Share) (object.Offer, error) {
		with, err := s.grantee()
		if err != nil {
			return object.Offer{}, err
		}
		if !s.All && !n.Roster.Current().IsMember(with) {
			return object.Offer{}, errors.New("that key is not a member's; `keyroute members` lists them")
		}
		return g.Share(ctx, s.Bucket, with, s.Write)
	}))
	handlePost("/v1/bucket/unshare", withObjects(func(ctx context.Context, _ *node.Node, g *object.Gateway, s Share) (bool, error) {
		with, err := s.grantee()
		if err != nil {
			return false, err
		}
		return true, g.Unshare(ctx, s.Bucket, with)
	}))
	handlePost("/v1/bucket/accept", withObjects(func(ctx context.Context, _ *node.Node, g *object.Gateway, o object.Offer) (string, error) {
		return g.Accept(ctx, o)
	}))
	handleJSON("GET /v1/bucket/grants", func(n *node.Node, r *http.Request) ([]index.Grant, error) {
		g, err := objects(n)
		if err != nil {
			return nil, err
		}
		return g.Grants(r.Context(), r.FormValue("bucket"))
	})
}

func withObjects[Request, Reply any](answer func(context.Context, *node.Node, *object.Gateway, Request) (Reply, error)) func(context.Context, *node.Node, Request) (Reply, error) {
	return func(ctx context.Context, n *node.Node, request Request) (reply Reply, err error) {
		g, err := objects(n)
		if err != nil {
			return reply, err
		}
		return answer(ctx, n, g, request)
	}
}
