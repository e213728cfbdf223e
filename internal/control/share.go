package control

import (
	"context"
	"errors"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/mesh/identity"
)

// Share is access to a bucket, to be given or ended.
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

// BucketName names a bucket of the member's.
type BucketName struct {
	Bucket string `json:"bucket"`
}

var (
	// Grant gives access, and replies with what the guest needs.
	Grant = post("/v1/bucket/share", Files, withObjects(grant))
	// EndGrant ends access.
	EndGrant = post("/v1/bucket/unshare", Files, withObjects(endGrant))
	// AcceptOffer adds another member's bucket, and replies with its name here.
	AcceptOffer = post("/v1/bucket/accept", Files, withObjects(acceptOffer))
	// Grants lists who else may use a bucket.
	Grants = get("/v1/bucket/grants", Files, withObjects(grants))
)

func grant(ctx context.Context, n *node.Node, g *object.Gateway, s Share) (bucket.Offer, error) {
	with, err := s.grantee()
	if err != nil {
		return bucket.Offer{}, err
	}
	if !s.All && !n.Roster.Current().IsMember(with) {
		return bucket.Offer{}, errors.New("that key is not a member's; `keyroute members` lists them")
	}
	return g.Share(ctx, s.Bucket, with, s.Write)
}

func endGrant(ctx context.Context, _ *node.Node, g *object.Gateway, s Share) (None, error) {
	with, err := s.grantee()
	if err != nil {
		return None{}, err
	}
	return None{}, g.Unshare(ctx, s.Bucket, with)
}

func acceptOffer(ctx context.Context, _ *node.Node, g *object.Gateway, o bucket.Offer) (string, error) {
	return g.Accept(ctx, o)
}

func grants(ctx context.Context, _ *node.Node, g *object.Gateway, name BucketName) ([]index.Grant, error) {
	return g.Grants(ctx, name.Bucket)
}

// withObjects is for a route that only a member's own device can answer.
func withObjects[Request, Reply any](
	answer func(context.Context, *node.Node, *object.Gateway, Request) (Reply, error),
) nodeAnswer[Request, Reply] {
	return func(ctx context.Context, n *node.Node, request Request) (reply Reply, err error) {
		g, err := objects(n)
		if err != nil {
			return reply, err
		}
		return answer(ctx, n, g, request)
	}
}
