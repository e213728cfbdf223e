package object

import (
	"context"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

var errOldComplete = fmt.Errorf("%w: an earlier release may have completed this upload, and the object has been "+
	"written since: abort the upload, and store the object again if it is wanted", ErrUnavailable)

// storedPlainly returns the object that a Complete of an earlier release has stored, or nil if there was none. That was a
// plain write, which only its contents tell from others. current is the object's record.
func (upload *found) storedPlainly(
	ctx context.Context, current *bucket.Record, made format.Content,
) (stored *format.Summary, _ error) {
	b, newest, began := upload.in, current.Lookup.Record, upload.Stamp().EpochStart()
	if current.Live && current.HasContentsOf(made) {
		return &current.Summary, nil
	}
	if !upload.mayHidePlainWrite(newest) {
		return nil, nil
	}
	var line index.Line
	query := index.HistoryQuery{First: newest.Entry.Name, Last: &newest.Entry.Name}
	err := b.Index().History(ctx, b.ID, query, func(versions []index.Version) error {
		for _, v := range versions {
			if line.PassedOver(v.Record) || v.Record.Entry.Deleted || v.Record.Entry.Stamp.Compare(began) < 0 {
				continue
			}
			lookup := index.Lookup{Record: v.Record, Guest: v.Writer != b.ID.Owner}
			_, err := b.Unseal(ctx, lookup, func(keys *seal.Bucket) error {
				c, err := format.Open(keys, v.Record)
				if err == nil && c.HasContentsOf(made) {
					stored = &c.Summary
				}
				return err
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, index.ErrDenied) { // a guest may not read the history
		return nil, errOldComplete
	}
	if err != nil || stored != nil {
		return stored, bucket.Explain(err)
	}
	forgotten, err := b.Index().Dropped(ctx, b.ID)
	if err == nil && forgotten.Epoch >= began.Epoch() {
		return nil, errOldComplete
	}
	return nil, bucket.Explain(err)
}

// mayHidePlainWrite reports whether the key may have had a plain write since the upload began.
func (upload *found) mayHidePlainWrite(newest index.Record) bool {
	began := upload.Stamp().EpochStart()
	// Without versioning, a conditional record too can be such a write, which a barrier has stopped once.
	versioned := upload.in.VersioningAtHand().Status != Unversioned
	return newest.Entry.Stamp.Compare(began) > 0 && (!versioned || !newest.Recalls(began))
}
