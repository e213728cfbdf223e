package api

import (
	"context"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/paste"
)

var (
	// ListOffers lists the buckets that others have shared with this member by name, and that wait to be accepted.
	ListOffers = question("/v1/offers", control.Files, admitted((*desk).listOffers))
	// DeclineOffer takes one's code, and has this device list it no more.
	DeclineOffer = question("/v1/offers/decline", control.Files, (*desk).declineOffer)
)

// Offer is a bucket that waits to be accepted.
type Offer struct {
	Owner  Person `json:"owner"`
	Bucket string `json:"bucket"`
	Write  bool   `json:"write"`
	Code   string `json:"code"` // for Accept
}

func (d *desk) listOffers(ctx context.Context, _ None) (list []Offer, _ error) {
	waiting, err := control.WaitingOffers.At(ctx, d.site, None{})
	for _, w := range waiting {
		list = append(list, Offer{
			Owner: d.person(w.Offer.Bucket.Owner), Bucket: w.Offer.Name, Write: w.Write,
			Code: paste.Encode(paste.Share, w.Offer),
		})
	}
	return list, err
}

func (d *desk) declineOffer(ctx context.Context, q Pasted) (None, error) {
	offer, err := decodeOne[bucket.Offer](q.Text, paste.Share)
	if err != nil {
		return None{}, err
	}
	return control.DeclineOffer.At(ctx, d.site, offer)
}
