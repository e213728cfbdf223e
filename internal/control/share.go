package control

import (
	"context"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/gateway"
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
	// Many takes the place of both, in giving access. It takes nobody's right to write away.
	Many []identity.Key `json:"many,omitempty"`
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
	// WaitingOffers lists the buckets that the member has been told of, and could accept.
	WaitingOffers = get("/v1/bucket/offers", Files, withObjects(waitingOffers))
	// DeclineOffer takes one off that list.
	DeclineOffer = post("/v1/bucket/decline", Files, withObjects(declineOffer))
	// Grants lists who else may use a bucket.
	Grants = get("/v1/bucket/grants", Files, withObjects(grants))
	// Lists gives the lists of people that the member has saved.
	Lists = get("/v1/bucket/lists", Files, withObjects(lists))
	// SaveList replaces or removes one.
	SaveList = post("/v1/bucket/lists/save", Files, withObjects(saveList))
)

func grant(ctx context.Context, n *node.Node, g *object.Gateway, s Share) (offer bucket.Offer, err error) {
	guests := s.Many
	if len(guests) == 0 {
		with, err := s.grantee()
		if err != nil {
			return offer, err
		}
		guests = []identity.Key{with}
	}
	isForAll := s.All && len(s.Many) == 0
	isStranger := func(key identity.Key) bool { return !n.Roster.Current().IsMember(key) }
	if !isForAll && slices.ContainsFunc(guests, isStranger) {
		return offer, errors.New("that key is not a member's; `keyroute members` lists them")
	}
	if err := n.Gateway.Files.SweepBucket(ctx, s.Bucket); err != nil {
		return offer, err
	}
	if len(s.Many) > 0 {
		offer, err = g.ShareWithMany(ctx, s.Bucket, guests, s.Write)
	} else {
		offer, err = g.Share(ctx, s.Bucket, guests[0], s.Write)
	}
	if err == nil && !isForAll {
		n.Gateway.Offers.Send(offer, guests...)
	}
	return offer, err
}

func waitingOffers(ctx context.Context, n *node.Node, _ *object.Gateway, _ None) ([]gateway.WaitingOffer, error) {
	n.Gateway.Offers.Ask(ctx, 0)
	return n.Gateway.WaitingOffers(ctx), nil
}

func lists(ctx context.Context, _ *node.Node, g *object.Gateway, _ None) ([]bucket.List, error) {
	return g.Lists(ctx)
}

func saveList(ctx context.Context, _ *node.Node, g *object.Gateway, list bucket.List) (None, error) {
	return None{}, g.SaveList(ctx, list)
}

func declineOffer(ctx context.Context, n *node.Node, _ *object.Gateway, o bucket.Offer) (None, error) {
	return None{}, n.Gateway.Offers.Decline(ctx, o.Bucket)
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
