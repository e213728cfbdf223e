package index

import (
	"context"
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
func (c *Client) unused(ctx context.Context, partition uint16, uploads []Upload) ([][16]byte, error) {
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
		if unused, err = c.unneeded(ctx, result.Config, result.Chain, unused); err != nil {
			return nil, err
		}
		garbage = append(garbage, unused...)
	}
	if len(future) == 0 {
		return garbage, nil
	}
	// No honest writer has read such a generation, and it would never expire. It counts as the oldest.
	unnamed, err := c.unused(ctx, partition, future)
	return append(garbage, unnamed...), err
}

// unneeded takes what all of an epoch's seats call garbage, and returns that of it which no other ranked
// host has a record for. Four homes that keep a copy must answer, so a bare majority of seats can delete nothing.
func (c *Client) unneeded(ctx context.Context, epoch seat.Config, chain seat.Chain, garbage [][16]byte) ([][16]byte, error) {
	if len(garbage) == 0 {
		return nil, nil
	}
	judge := c.directory.Jury()
	panel := judge.Open(epoch.Partition).Panel
	request := wire.NeededRequest{News: wire.News{Partition: epoch.Partition, Epoch: epoch.Epoch, Chain: chain}, Uploads: garbage}
	ctx, cancel := context.WithTimeout(ctx, vetoPatience)
	defer cancel()
	var mu sync.Mutex
	var group sync.WaitGroup
	var answered []identity.Key
	needed := map[[16]byte]bool{}
	others := slices.DeleteFunc(panel.WithBench(panel.Homes), func(key identity.Key) bool {
		return epoch.Has(key) || judge.Asleep(key)
	})
	// The seats are asked again, for the records that they have set aside.
	for _, key := range append(epoch.Keys(), others...) {
		group.Go(func() {
			named, err := wire.Needed.Call(ctx, judge.Endpoint, rpc.Call{To: key, Class: pace.Index}, request)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				answered = append(answered, key)
			}
			for _, id := range named {
				needed[id] = true
			}
		})
	}
	group.Wait()
	if !keepersAmong(panel, answered) {
		return nil, fmt.Errorf("%w to agree on a collection", ErrNoQuorum)
	}
	return slices.DeleteFunc(garbage, func(id [16]byte) bool { return needed[id] }), nil
}

// keepersAmong reports whether the hosts speak for enough of the homes that keep a copy.
func keepersAmong(panel jury.Panel, hosts []identity.Key) bool {
	return panel.Count(hosts, keepers) >= jury.Backers || panel.Most(hosts, keepers)
}
