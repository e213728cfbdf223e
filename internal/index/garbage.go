package index

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// keepers is how many of the ranking's first homes have a copy of a partition, as seats or standbys.
	keepers = 9
	// vetoPatience lets a host with a stale copy catch up before it answers.
	vetoPatience = 2500 * time.Millisecond
)

// unused returns the uploads that this index has no use for. It needs every seat, not a majority: a record that only one of them
// holds can still become the current stamp. A partition has no garbage while it is salvaging.
// It adds the hosts that it asks to turnout.
func (c *Client) unused(ctx context.Context, partition uint16, uploads []Upload, turnout Turnout) ([][16]byte, error) {
	var (
		garbage [][16]byte
		future  []Upload
	)
	for batch := range slices.Chunk(uploads, wire.MaxUploads) {
		result, err := quorum.Round[[]Upload, [][16]byte]{
			Method: wire.Unused, Partition: partition, Body: batch, Everyone: true, Unanimous: true,
		}.Run(ctx, c.directory)
		if err != nil {
			return nil, err
		}
		if result.Config.Salvaging() {
			return nil, nil
		}
		agree := map[[16]byte]int{}
		for i, a := range result.Answers {
			for _, id := range a.Body {
				if agree[id] == i {
					agree[id]++
				}
			}
		}
		var unused [][16]byte
		for _, upload := range batch {
			if agree[upload.ID] == len(result.Answers) {
				unused = append(unused, upload.ID)
			} else if upload.Generation > result.Config.Generation+1 {
				future = append(future, Upload{ID: upload.ID})
			}
		}
		if unused, err = c.unneeded(ctx, result.Config, result.Chain, unused, turnout); err != nil {
			return nil, err
		}
		garbage = append(garbage, unused...)
	}
	if len(future) == 0 {
		return garbage, nil
	}
	// No honest writer has read such a generation, and it would never expire. It counts as the oldest.
	unnamed, err := c.unused(ctx, partition, future, turnout)
	return append(garbage, unnamed...), err
}

// unneeded takes what all of an epoch's seats call garbage, and returns that of it to which no ranked host objects.
func (c *Client) unneeded(
	ctx context.Context, epoch seat.Config, chain seat.Chain, garbage [][16]byte, turnout Turnout,
) ([][16]byte, error) {
	left, asked, err := c.unopposed(ctx, epoch, chain, garbage)
	if err == nil && len(left) < len(garbage) { // a host that objects to some cannot say that it abstains on the rest
		left, asked, err = c.unopposed(ctx, epoch, chain, left)
	}
	turnout.add(asked)
	return left, err
}

// unopposed asks once. Four homes that keep a copy must vouch, so a bare majority of seats can delete nothing.
func (c *Client) unopposed(
	ctx context.Context, epoch seat.Config, chain seat.Chain, garbage [][16]byte,
) ([][16]byte, Turnout, error) {
	if len(garbage) == 0 {
		return nil, nil, nil
	}
	judge := c.directory.Jury()
	panel := judge.Open(epoch.Partition).Panel
	request := wire.NeededRequest{News: wire.News{Partition: epoch.Partition, Epoch: epoch.Epoch, Chain: chain}, Uploads: garbage}
	// The seats are asked again, for the records that they have set aside. They have just answered, so they are awake.
	hosts := append(epoch.Keys(), slices.DeleteFunc(panel.WithReplicaSet(panel.Homes), epoch.Has)...)
	asleep := func(key identity.Key) bool { return !epoch.Has(key) && judge.Asleep(key) }
	var vouched []identity.Key
	turnout, needed := Turnout{}, map[[16]byte]bool{}
	for key, a := range askEach(ctx, judge.Endpoint, wire.Needed, request, hosts, asleep) {
		turnout[key] = a.err == nil || abstains(a.err)
		if a.err == nil {
			vouched = append(vouched, key)
		}
		for _, id := range a.reply {
			needed[id] = true
		}
	}
	if !keepersAmong(panel, vouched) {
		return nil, nil, fmt.Errorf("%w to agree on a collection", ErrNoQuorum)
	}
	return slices.DeleteFunc(garbage, func(id [16]byte) bool { return needed[id] }), turnout, nil
}

func abstains(err error) bool {
	remote, isRemote := errors.AsType[*rpc.RemoteError](err)
	return isRemote && remote.Message == wire.Abstention
}

// vote is one host's answer to a collector.
type vote[Reply any] struct {
	reply Reply
	err   error
}

// askEach calls the hosts together. One that is asleep fails without a call.
func askEach[Request, Reply any](
	ctx context.Context, endpoint rpc.Endpoint, method rpc.Typed[Request, Reply], request Request,
	hosts []identity.Key, asleep func(identity.Key) bool,
) map[identity.Key]*vote[Reply] {
	ctx, cancel := context.WithTimeout(ctx, vetoPatience)
	defer cancel()
	var group sync.WaitGroup
	votes := map[identity.Key]*vote[Reply]{}
	for _, key := range hosts {
		v := &vote[Reply]{err: rpc.ErrUnreachable}
		votes[key] = v
		if !asleep(key) {
			group.Go(func() { v.reply, v.err = method.Call(ctx, endpoint, rpc.Call{To: key, Class: pace.Index}, request) })
		}
	}
	group.Wait()
	return votes
}

// keepersAmong reports whether the hosts speak for enough of the homes that keep a copy.
func keepersAmong(panel jury.Panel, hosts []identity.Key) bool {
	return panel.Count(hosts, keepers) >= jury.Backers || panel.Most(hosts, keepers)
}
