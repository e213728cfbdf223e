package status

import (
	"context"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

var errUnseen = errors.New("the laptop cannot see all of its disk")

// askHolds has a laptop look for each block on its disk. serve.ListedMethod is quicker, but goes by the catalogue
// alone. That is enough to begin a download, and not to tell a member that their data is safe.
func askHolds(ctx context.Context, endpoint rpc.Endpoint, laptop identity.Key, refs []block.Ref) ([]Copy, error) {
	held, err := holdsMethod.Call(ctx, endpoint, rpc.Call{To: laptop, Class: pace.Index}, refs)
	if err == nil && len(held) != len(refs) {
		err = errors.New("the answer does not fit the question")
	}
	return held, err
}

// Lacking returns those of the blocks that a laptop does not have.
func Lacking(ctx context.Context, endpoint rpc.Endpoint, laptop identity.Key, refs []block.Ref) ([]block.Ref, error) {
	var lacking []block.Ref
	for batch := range slices.Chunk(refs, maxRefs) {
		held, err := askHolds(ctx, endpoint, laptop, batch)
		if err != nil {
			return nil, err
		}
		if slices.Contains(held, UnseenCopy) {
			return nil, errUnseen
		}
		for i, ref := range batch {
			if held[i] == NoCopy {
				lacking = append(lacking, ref)
			}
		}
	}
	return lacking, nil
}
