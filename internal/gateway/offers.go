package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/bucket"
)

// WaitingOffer is a bucket that its policy would let the member into.
type WaitingOffer struct {
	Offer bucket.Offer `json:"offer"`
	Write bool         `json:"write"`
}

// previewWait keeps a bucket whose laptops sleep from holding the other offers up.
const previewWait = 5 * time.Second

// WaitingOffers lists those that the device has received, and that the member could accept and has not.
func (g *Gateway) WaitingOffers(ctx context.Context) []WaitingOffer {
	received := g.Offers.Received()
	ctx, cancel := context.WithTimeout(ctx, previewWait)
	defer cancel()
	waiting := make([]WaitingOffer, len(received))
	var previews sync.WaitGroup
	for i, offer := range received {
		previews.Go(func() {
			write, err := g.Objects.Preview(ctx, offer)
			if err == nil {
				waiting[i] = WaitingOffer{Offer: offer, Write: write}
			}
		})
	}
	previews.Wait()
	return slices.DeleteFunc(waiting, func(w WaitingOffer) bool { return w == WaitingOffer{} })
}
