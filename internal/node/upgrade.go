package node

import (
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/upgrade"
	"keyroute.example/keyroute/internal/upgrade/turn"
	"keyroute.example/keyroute/mesh/identity"
)

func (n *Node) openUpgrade() error {
	n.Upgrade = upgrade.New(upgrade.Config{
		Dir: n.Dir, Trial: time.Duration(n.Config.Timers.Trial), Metered: n.Config.Metered, Secret: n.Secret,
		Endpoint: n.RPC, Roster: n.Roster, Asleep: n.Presence.Asleep, Log: n.Log,
		RefreshRoster: func(ctx context.Context) bool { return n.gossip.Refresh(ctx) },
		SpreadRoster:  n.RosterHasSpread,
		IsIdle:        func() bool { return n.Gateway == nil || n.Gateway.IsIdle() },
		Laptop: func() upgrade.Laptop {
			if n.Host() == nil || n.tooOld(n.Roster.Current()) != nil {
				return nil
			}
			return duties{n}
		},
	})
	return nil
}

// FollowReleases is a service that ends the node with upgrade.ErrRestart when it has a new program to try.
func FollowReleases(ctx context.Context, n *Node) error {
	err := n.Upgrade.Run(ctx)
	if err != nil {
		context.AfterFunc(ctx, n.Stop) // once Run has taken this error for its own
	}
	return err
}

// RefuseLowLevel is a service that ends the node if it runs beside laptops of 0.6 too early.
func RefuseLowLevel(ctx context.Context, n *Node) error {
	err := n.Upgrade.RefuseLowLevel(ctx)
	if err != nil {
		context.AfterFunc(ctx, n.Stop) // once Run has taken this error for its own
	}
	return err
}

// Well says whether a program that is on trial does its work.
func (n *Node) Well(ctx context.Context) error {
	if err := n.tooOld(n.Roster.Current()); err != nil {
		return err
	}
	return n.Upgrade.Well(ctx)
}

// duties implements upgrade.Laptop.
type duties struct{ *Node }

func (d duties) Fault() error { return d.Host().DiskFault() }

func (d duties) Answer() turn.Answer {
	h := d.Host()
	if h.Store.Health().Fault() != nil { // the rest takes locks that a stalled disk may be holding
		return turn.Answer{Sick: true}
	}
	serving := map[uint16][]uint16{}
	for _, seat := range h.Index.Seats() {
		if seat.Serving {
			serving[seat.Successor] = append(serving[seat.Successor], seat.Partition)
		}
	}
	answer := turn.Answer{Lacks: h.Repair.Fetching(), Serves: map[uint16]roster.PartitionSet{}}
	for index, partitions := range serving {
		answer.Serves[index] = roster.PartitionsOf(partitions...)
	}
	return answer
}

func (d duties) ReadBack(ctx context.Context, other identity.Key, volumes []uint16) error {
	return readBack(ctx, d.RPC, d.Host().Store, other, volumes)
}

func (d duties) Gone() map[identity.Key]bool {
	gone := placement.Gone{}
	for _, key := range d.Host().Repair.Progress().Gone {
		gone[key] = true
	}
	return gone
}

// Epochs leaves out those that serve nothing with this laptop either: parked ones, and those whose majority is lost.
func (d duties) Epochs() (epochs []turn.Epoch) {
	view, gone := d.Roster.Current(), d.Gone()
	isLost := func(key identity.Key) bool {
		_, admitted := view.Device(key)
		return !admitted || gone[key]
	}
	for _, seat := range d.Host().Index.Seats() {
		left := slices.DeleteFunc(slices.Clone(seat.Seats), isLost)
		if seat.Records > 0 && !seat.Parked && 2*len(left) > len(seat.Seats) {
			epochs = append(epochs, turn.Epoch{Index: seat.Successor, Partition: seat.Partition, Seats: seat.Seats})
		}
	}
	return epochs
}

func (d duties) Volumes() map[uint16][]identity.Key {
	view, gone := d.Roster.Current(), d.Gone()
	holders := map[uint16][]identity.Key{}
	for info, err := range d.Host().Store.All() {
		volume := uint16(info.Volume)
		if err != nil || holders[volume] != nil { // nobody relies on a block that cannot be listed
			continue
		}
		for _, holder := range placement.Holders(view, volume, gone) {
			holders[volume] = append(holders[volume], holder.Key)
		}
	}
	return holders
}
