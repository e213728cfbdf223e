package object

import (
	"context"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket"
)

// Grounds are what a decision to erase versions rests on.
type Grounds struct {
	Latest Summary   // the key's newest version
	Others []string  // the ids of versions that must still exist
	Each   Condition // what each erased version must meet, or nil
}

// Prune implements Versions. Every change to a key's versions replaces its head, so what is checked within the edit
// of that head still holds when the edit takes effect.
func (g *Gateway) Prune(ctx context.Context, bucketName, key string, on Grounds, ids []string) ([]Deleted, error) {
	if on.Each != nil {
		g = g.onlyIf(on.Each)
	}
	return g.deleteVersions(ctx, bucketName, key, ids, func(d *draft, batch []string) error {
		if err := d.checkGrounds(ctx, on); err != nil {
			return err
		}
		latest := d.Current.ID()
		err := d.delete(ctx, batch, false)
		if uncovered := !d.Current.Deleted && !d.IsCurrent(latest); uncovered {
			return ErrChanged
		}
		return err
	})
}

func (d *draft) checkGrounds(ctx context.Context, on Grounds) error {
	now := public(d.record.Summary, d.Key)
	sameID := orNull(now.VersionID) == orNull(on.Latest.VersionID)
	sameContents := now.Marker || now.ETag == on.Latest.ETag
	if !d.record.Live || !sameID || !sameContents || !now.Modified.Equal(on.Latest.Modified) {
		return ErrChanged
	}
	var finding errgroup.Group
	finding.SetLimit(bucket.ParallelCalls)
	for _, other := range on.Others {
		finding.Go(func() error {
			id, err := parseID(other, d.Head)
			if err != nil {
				return err
			}
			version, err := d.find(ctx, id)
			if err == nil && version.Deleted {
				return ErrChanged
			}
			return err
		})
	}
	return finding.Wait()
}
