package node

// A revocation that only this device knows of has no effect. So the node notes each one that a laptop is known to have.
// One without a note counts as pending, which errs on the safe side.

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	heardFile = "revocations-heard.cbor"
	// heardRetry is the pause between two tries to reach a laptop, while a revocation is pending.
	heardRetry = 2 * time.Second
)

// HeardRevocations lists the member's revoked devices whose revocation has reached a laptop.
func HeardRevocations(dir string) (devices []identity.Key) {
	_, _ = statefile.Load(filepath.Join(dir, heardFile), &devices) // or the node asks again
	return devices
}

func (n *Node) noteHeardRevocations(ctx context.Context) error {
	if n.Gateway == nil {
		return nil
	}
	changed := make(chan struct{}, 1)
	n.Roster.Watch(func(roster.View) { wake.Signal(changed) })
	heard := HeardRevocations(n.Dir)
	for ctx.Err() == nil {
		revoked := n.revokedDevices()
		isPending := func(device identity.Key) bool { return !slices.Contains(heard, device) }
		switch {
		case !slices.ContainsFunc(revoked, isPending):
			wake.AfterOr(ctx, time.Hour, changed)
		case !n.RosterHasSpread(ctx):
			wake.After(ctx, heardRetry)
		default:
			heard = revoked
			if err := statefile.Save(filepath.Join(n.Dir, heardFile), heard); err != nil {
				n.Log.Warn("could not note that a laptop has heard of a revocation", "error", err)
			}
		}
	}
	return nil
}

func (n *Node) revokedDevices() (devices []identity.Key) {
	for _, device := range n.Roster.State().DevicesOf(n.member.Key()) {
		if device.Revoked {
			devices = append(devices, device.Key)
		}
	}
	return devices
}
