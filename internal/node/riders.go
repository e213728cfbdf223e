package node

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
)

// riderPause lets the rest of a change arrive, which may settle the motion already.
const riderPause = 2 * time.Second

// repeatRiders keeps a small cooperative's decisions final when they overlap. See ledger.State.RideAgain.
func (n *Node) repeatRiders(ctx context.Context) error {
	changed := make(chan struct{}, 1)
	n.Roster.Watch(func(roster.View) { wake.Signal(changed) })
	for ; wake.After(ctx, riderPause); wake.AfterOr(ctx, time.Hour, changed) {
		if again := n.Roster.State().RideAgain(n.Secret); len(again) > 0 {
			if err := n.Roster.Add(again...); err != nil {
				n.Log.Warn("could not repeat the settlement that came with this member's vote", "error", err)
			}
		}
	}
	return nil
}
