package undo

import (
	"context"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

// Forgetting is what would be lost if a bucket's owner let its past go now.
type Forgetting struct {
	// The owner must sign these two with the recovery phrase. They cover nothing that is replaced from now on.
	ID      index.BucketID `json:"id"`
	Through index.Since    `json:"through"`

	Records  int64 `json:"records"` // with deletions and settings
	Versions int64 `json:"versions"`
	Bytes    int64 `json:"bytes"`
	// OldBucket says that the bucket which a restore has replaced keeps its own records, and their blocks.
	// Nothing can be forgotten until the owner has let go of it.
	OldBucket bool `json:"old_bucket,omitempty"`
}

// PlanForgetting spares what was replaced in the present generation and so many before it, unless days is zero.
func PlanForgetting(ctx context.Context, objects *object.Gateway, bucket string, days uint64) (Forgetting, error) {
	past, err := objects.Past(ctx, bucket)
	if err != nil {
		return Forgetting{}, err
	}
	f := Forgetting{ID: past.ID(), OldBucket: past.HasOldBucket()}
	if f.Through, err = past.Cut(ctx); err != nil {
		return f, err
	}
	if days > 0 {
		f.Through.Generation -= min(days+1, f.Through.Generation)
	}
	var newer object.Version
	err = past.Walk(ctx, index.HistoryQuery{}, func(versions []object.Version) error {
		for _, v := range versions {
			spared := newer.Record.Entry.Name == v.Record.Entry.Name && newer.Spares(v)
			newer = v
			if v.Since == (index.Since{}) || v.Since.Compare(f.Through) > 0 {
				continue
			}
			f.Records++
			if !v.Deleted() && !v.Setting && !spared {
				f.Versions++
				f.Bytes += v.Size
			}
		}
		return nil
	})
	return f, err
}
