package node

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/smart"
	"keyroute.example/keyroute/internal/wake"
)

// UDisks reads the disks every smartEvery itself.
const smartEvery, smartWait = 10 * time.Minute, time.Minute

// WatchDisks is a service that notes, on a donated laptop, whether a disk expects to fail. That is only shown: the laptop
// goes on for as long as the disk works.
func WatchDisks(ctx context.Context, n *Node) error {
	for n.Gateway == nil {
		asking, cancel := context.WithTimeout(ctx, smartWait)
		failing, err := smart.Failing(asking)
		cancel()
		if err == nil {
			n.diskIsWorn.Store(failing)
		} else {
			n.Log.Debug("the system does not say how its disks are", "error", err)
		}
		if !wake.After(ctx, smartEvery) {
			break
		}
	}
	return nil
}
