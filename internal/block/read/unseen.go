package read

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// listPatience is how long a download's first byte waits for holders to say which of its blocks they have.
const listPatience = time.Second

// Unseen implements block.Blocks.
func (r *Reader) Unseen(ctx context.Context, refs []block.Ref) []block.Ref {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	byVolume := map[block.Volume][]block.ID{}
	for _, ref := range refs {
		byVolume[ref.Volume] = append(byVolume[ref.Volume], ref.ID)
	}
	var seen sync.Map
	var asking sync.WaitGroup
	for volume, ids := range byVolume {
		asking.Go(func() { r.askHolders(ctx, volume, ids, &seen) })
	}
	asking.Wait()
	return slices.DeleteFunc(slices.Clone(refs), func(ref block.Ref) bool {
		_, isSeen := seen.Load(ref)
		return isSeen
	})
}

// askHolders returns as soon as one holder has shown all the blocks, as another may just have closed its lid.
func (r *Reader) askHolders(ctx context.Context, volume block.Volume, ids []block.ID, seen *sync.Map) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asking sync.WaitGroup
	for _, host := range placement.Holders(r.cfg.Roster.Current(), uint16(volume), nil) {
		if r.cfg.Endpoint.Health().Doubted(host.Key) {
			continue
		}
		asking.Go(func() {
			if r.askHolder(ctx, host.Key, volume, ids, seen) {
				cancel()
			}
		})
	}
	asking.Wait()
}

// askHolder reports whether the host has all the blocks.
func (r *Reader) askHolder(ctx context.Context, host identity.Key, volume block.Volume, ids []block.ID,
	seen *sync.Map) bool {
	hasAll := true
	for some := range slices.Chunk(ids, serve.MaxListed) {
		question := serve.ListedQuery{Volume: volume, Blocks: some}
		has, err := serve.ListedMethod.Call(ctx, r.cfg.Endpoint, rpc.Call{To: host, Class: pace.Index}, question)
		if err != nil || len(has) != len(some) {
			return false
		}
		for i, id := range some {
			hasAll = hasAll && has[i]
			if has[i] {
				seen.Store(block.Ref{ID: id, Volume: volume}, true)
			}
		}
	}
	return hasAll
}
