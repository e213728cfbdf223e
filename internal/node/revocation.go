package node

// A seat refuses a revoked device only once it has heard of the revocation. Until then the device is as good as any
// other of its member's. So a revocation holds for a bucket once the seats that have not heard are too few to be a
// quorum.

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// informWait allows each laptop that is awake to fetch the roster and save it.
const informWait = 20 * time.Second

var errMostUninformed = errors.New("most of its seats have not heard")

// Exposure is where a device that this node knows to be revoked may still be served.
type Exposure struct {
	Buckets []string `json:"buckets,omitempty"`
	// Unlisted says that the same goes for the list of buckets, so that there may be more.
	Unlisted bool `json:"unlisted,omitempty"`
}

// SpreadRevocations tells every laptop that is awake of this member's revocations, and not only today's seats, since
// any of them may be given a seat next.
func (n *Node) SpreadRevocations(ctx context.Context) Exposure {
	view := n.Roster.Current()
	var awake []identity.Key
	laptops := slices.Concat(view.Hosts(), view.Removed())
	for _, laptop := range laptops {
		if !n.Presence.Asleep(laptop.Key) {
			awake = append(awake, laptop.Key)
		}
	}
	telling, cancel := context.WithTimeout(ctx, informWait)
	defer cancel()
	informed := n.gossip.Inform(telling, awake)
	if len(informed) == len(laptops) {
		return Exposure{}
	}
	if n.Gateway == nil {
		return Exposure{Unlisted: true}
	}
	isBlocked := func(ctx context.Context, successor roster.Hash, bucket index.Bucket) error {
		epoch, err := n.Index.For(successor).EpochOf(ctx, bucket)
		if err != nil {
			return err
		}
		uninformed := slices.DeleteFunc(epoch.Keys(), func(seat identity.Key) bool { return informed[seat] })
		if len(uninformed) >= epoch.Majority() {
			return errMostUninformed
		}
		return nil
	}
	buckets, err := n.Gateway.Objects.Failing(ctx, isBlocked)
	return Exposure{Buckets: buckets, Unlisted: err != nil}
}
