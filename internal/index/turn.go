package index

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// claimAgain is how long a device that has part of a turn gives its rivals to hand theirs back.
const claimAgain = 20 * time.Millisecond

// TakeTurn implements Listings. Each seat gives the turn to whoever asks first, so devices that ask at once may all
// get a minority. The one with the lowest key then keeps its seats and asks again, and the others hand theirs back.
func (c *Client) TakeTurn(ctx context.Context, bucket Bucket, write bool) (end func(), err error) {
	ask := func(ctx context.Context, end bool) (quorum.Result[identity.Key], error) {
		return quorum.Round[wire.TurnRequest, identity.Key]{
			Method: wire.Turn, Partition: bucket.Partition(), Everyone: true, Body: wire.TurnRequest{Bucket: bucket, Write: write, End: end},
			Enough: unlessStraggling(func(answers []quorum.Answer[identity.Key], majority int) bool {
				_, won := frontRunner(answers, majority)
				return won
			}),
		}.Run(ctx, c.directory)
	}
	// A turn that is not given back, or not renewed, lapses by itself.
	giveBack := func() { _, _ = ask(ctx, true) }
	for began := time.Now(); ; {
		result, err := ask(ctx, false)
		if err != nil {
			return nil, err
		}
		first, won := frontRunner(result.Answers, result.Config.Majority())
		if first == c.device && won {
			break
		}
		if first != c.device || time.Since(began) >= snapshot.TurnLife || !wake.After(ctx, claimAgain) {
			giveBack()
			return nil, nil
		}
	}
	renewing, stop := context.WithCancel(ctx)
	go func() {
		for wake.After(renewing, snapshot.TurnLife/3) {
			_, _ = ask(renewing, false)
		}
	}()
	return func() { stop(); giveBack() }, nil
}

// frontRunner is the device that a majority of the seats name, or else the lowest that any names.
func frontRunner(answers []quorum.Answer[identity.Key], majority int) (device identity.Key, won bool) {
	votes := map[identity.Key]int{}
	for _, a := range answers {
		if votes[a.Body]++; votes[a.Body] >= majority {
			return a.Body, true
		}
		if device.IsZero() || !a.Body.IsZero() && a.Body.Compare(device) < 0 {
			device = a.Body
		}
	}
	return device, false
}
