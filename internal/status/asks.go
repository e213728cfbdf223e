package status

// What a member's own device asks of them, although nothing is wrong.

import (
	"context"
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/roster/ledger"
)

// offersEvery is how often a device looks for offers by itself. Each look asks 16 laptops.
const offersEvery = 30 * time.Minute

func (s *Service) askForOffers(ctx context.Context, data Freshness) {
	switch {
	case s.cfg.AskForOffers == nil:
	case data == Afresh:
		s.cfg.AskForOffers(ctx, 0)
	default:
		s.cfg.AskForOffers(ctx, offersEvery)
	}
}

func (n *Needs) addOffers(offers []bucket.Offer, state *ledger.State) {
	if len(offers) == 0 {
		return
	}
	var ids []string
	for _, offer := range offers {
		ids = append(ids, fmt.Sprintf("%.8x", offer.Bucket.ID()))
	}
	text := fmt.Sprintf("%s shares %s with you", state.Name(offers[0].Bucket.Owner), offers[0].Name)
	if len(offers) > 1 {
		text += fmt.Sprintf(", and there is word of %s", plural(len(offers)-1, "other bucket"))
	}
	n.add(NewOffer, "Something has been shared with you", Answer{Notice, text + ". See Files on your page."}, ids...)
}

func (n *Needs) addPaperCheck() {
	const text = "It is a year since this device last saw your recovery phrase. Find your paper, and choose Check my paper " +
		"on your page, or run `keyroute phrase check`."
	n.add(PaperCheck, "Do you still have your recovery phrase?", Answer{Notice, text})
}
