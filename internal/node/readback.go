package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// blocksReadBack is how many blocks one laptop is asked for.
	blocksReadBack = 8
	// bytesReadBack is the most that is asked of each.
	bytesReadBack = 4 * block.ChunkSize
	// readBackPatience is the longest queue that they may join.
	readBackPatience block.Millis = 5000
)

var errGaveNothing = errors.New("it gave none of the blocks that it should hold")

// shelvedBlocks is a laptop's own store.
type shelvedBlocks interface {
	List(block.Volume) ([]store.Info, error)
	Get(block.Ref) (block.Block, error)
}

// readBack asks another laptop for the newest block of some volumes, as a member's device would, and compares what it
// gives with this laptop's copy. It may lack a block that was stored while it slept, but not all of a full sample.
func readBack(ctx context.Context, e rpc.Endpoint, own shelvedBlocks, other identity.Key, volumes []uint16) error {
	asked, given := 0, 0
	for _, volume := range volumes {
		b, held := newestIn(own, block.Volume(volume))
		if !held {
			continue
		}
		want := b.Data[:min(len(b.Data), bytesReadBack)]
		query := serve.Query{Ref: b.Ref, Length: uint32(len(want)), Within: readBackPatience}
		call := rpc.Call{To: other, Method: serve.PullMethod, Class: pace.Copy, Body: codec.Marshal(query)}
		reply, err := e.Call(ctx, call)
		if err != nil {
			return err
		}
		var offer serve.Offer
		got, err := codec.UnmarshalReceivedFirst(reply, &offer)
		if err != nil {
			return err
		}
		if offer.Status == block.StatusOK {
			if !bytes.Equal(got, want) {
				return fmt.Errorf("it gave wrong bytes for a block of volume %d", volume)
			}
			given++
		}
		if asked++; asked == blocksReadBack {
			break
		}
	}
	if asked == blocksReadBack && given == 0 {
		return errGaveNothing
	}
	return nil
}

func newestIn(own shelvedBlocks, volume block.Volume) (b block.Block, held bool) {
	infos, err := own.List(volume)
	if err != nil || len(infos) == 0 {
		return b, false
	}
	newest := slices.MaxFunc(infos, func(a, b store.Info) int { return a.Stored.Compare(b.Stored) })
	b, err = own.Get(newest.Ref)
	return b, err == nil
}
