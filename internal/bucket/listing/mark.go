package listing

import (
	"context"
	"crypto/sha256"
	"fmt"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/snapshot"
)

// ChangeMark changes when the bucket's records or its policy do, and costs only a listing's first round. It is a hint for
// whoever would otherwise list again and again: it can change for nothing, and misses an overwrite while the snapshot is
// thousands of changes behind.
func (b *Bucket) ChangeMark(ctx context.Context) (string, error) {
	v, err := b.look(ctx, false)
	if err != nil {
		return "", err
	}
	changes := make([]snapshot.Change, len(v.Changes))
	for i, c := range v.Changes {
		changes[i] = c.Change
	}
	state := codec.Marshal([]any{v.Policy, v.Records, v.After(changes)})
	return fmt.Sprintf("%.16x", sha256.Sum256(state)), nil
}
