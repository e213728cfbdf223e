package control

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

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
	// WaitingOffers lists the buckets that the member has been told of, and could accept.
	WaitingOffers = get("/v1/bucket/offers", Files, withObjects(waitingOffers))
	// DeclineOffer takes one off that list.
	DeclineOffer = post("/v1/bucket/decline", Files, withObjects(declineOffer))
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
	if err := n.Gateway.Files.SweepBucket(ctx, s.Bucket); err != nil {
		return bucket.Offer{}, err
	}
	offer, err := g.Share(ctx, s.Bucket, with, s.Write)
	if err == nil && !s.All {
		n.Gateway.Offers.Send(with, offer)
	}
	return offer, err
}

// WaitingOffer is a bucket that its policy would let the member into.
type WaitingOffer struct {
	Offer bucket.Offer `json:"offer"`
	Write bool         `json:"write"`
}

// previewWait keeps a bucket whose laptops sleep from holding the other offers up.
const previewWait = 5 * time.Second

func waitingOffers(ctx context.Context, n *node.Node, g *object.Gateway, _ None) ([]WaitingOffer, error) {
	received := n.Gateway.Offers.Received(ctx)
	ctx, cancel := context.WithTimeout(ctx, previewWait)
	defer cancel()
	waiting := make([]WaitingOffer, len(received))
	var previews sync.WaitGroup
	for i, offer := range received {
		previews.Go(func() {
			write, err := g.Preview(ctx, offer)
			if err == nil {
				waiting[i] = WaitingOffer{Offer: offer, Write: write}
			}
		})
	}
	previews.Wait()
	return slices.DeleteFunc(waiting, func(w WaitingOffer) bool { return w == WaitingOffer{} }), nil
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
