package node

// A seat refuses a revoked device only once it has heard of the revocation. Until then the device is as good as any
// other of its member's. So a revocation holds once every laptop has heard, or else where a partition's epoch shuts the
// device out. The device may know of shared buckets that this node does not, so every partition is asked.

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// informWait allows each laptop that is awake to fetch the roster and save it.
const informWait = 20 * time.Second

// The partitions have sweepWait in all to shut a device out, and so many are asked at once.
const (
	sweepWait        = time.Minute
	partitionsAtOnce = 64
)

var errMostUninformed = errors.New("most of its seats have not heard")

// Exposure is where a device that this node knows to be revoked may still be served.
type Exposure struct {
	Buckets []string `json:"buckets,omitempty"`
	// Unlisted says that the same goes for the list of buckets, so that there may be more.
	Unlisted bool `json:"unlisted,omitempty"`
	// Elsewhere says that it also goes for a part of the index, which may have a bucket that others have shared with the member.
	Elsewhere bool `json:"elsewhere,omitempty"`
}

// SpreadRevocation tells every laptop that is awake of this member's revocations. Unless that is all of them, it then has
// the index shut the device out.
func (n *Node) SpreadRevocation(ctx context.Context, device identity.Key) Exposure {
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
	isBlocked := func(ctx context.Context, id roster.Hash, bucket index.Bucket) error {
		if view.Level() >= level.Fourth {
			return n.Index.For(id).ShutOut(ctx, bucket.Partition(), device)
		}
		epoch, err := n.Index.For(id).EpochOf(ctx, bucket)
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
	exposure := Exposure{Buckets: buckets, Unlisted: err != nil}
	if len(buckets) == 0 && err == nil && view.Level() >= level.Fourth {
		exposure.Elsewhere = n.shutOutEverywhere(ctx, view, device) != nil
	}
	return exposure
}

// shutOutEverywhere asks each partition in the last index that has it. It stops at the first that fails.
func (n *Node) shutOutEverywhere(ctx context.Context, view roster.View, device identity.Key) error {
	ctx, cancel := context.WithTimeout(ctx, sweepWait)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partitionsAtOnce)
	for partition := range uint16(index.Partitions) {
		chain := successor.Chain(view, partition)
		group.Go(func() error { return n.Index.For(chain[len(chain)-1].ID).ShutOut(ctx, partition, device) })
	}
	return group.Wait()
}
