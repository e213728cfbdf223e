package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/lid"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// lidRetry spaces the requests to a logind that has refused, as it does while a sleep is already under way.
	lidRetry = time.Minute
	// successorWait lets the first 31 candidates for a root have their turn. They may all be asleep.
	successorWait = 5 * time.Second
)

// WatchLid is a service that hands the node's duties over before each sleep. The node runs without it too.
func WatchLid(ctx context.Context, n *Node) error {
	closing := func(ctx context.Context) {
		if n.Gateway != nil {
			n.Gateway.Lender.Withdraw(ctx)
		}
		if n.Host() == nil {
			return
		}
		ctx, cancel := whileRouted(ctx, n.Mesh.Links())
		defer cancel()
		began, seats := time.Now(), len(n.Host().Index.Seats())
		if err := n.Handover(ctx); err != nil {
			// Empty seats go last, and a small cooperative's laptop has hundreds.
			stocked := slices.DeleteFunc(n.Host().Index.Seats(),
				func(s indexhost.SeatStatus) bool { return s.Records == 0 })
			n.Log.Warn("the lid closed before everything was handed over",
				"seats", seats, "seats_with_records", len(stocked), "error", cmp.Or(context.Cause(ctx), err))
		} else {
			n.Log.Info("handed over before sleep or shutdown", "seats", seats, "ms", time.Since(began).Milliseconds())
		}
	}
	for level := slog.LevelInfo; ; level = slog.LevelDebug {
		err := lid.Watch(ctx, lid.Hooks{Closing: closing, Opened: n.Resume})
		if err == nil || errors.Is(err, errors.ErrUnsupported) {
			return nil
		}
		n.Log.Log(ctx, level, "no notice of sleep, so nothing is handed over first", "error", err)
		if !wake.After(ctx, lidRetry) {
			return nil
		}
	}
}
