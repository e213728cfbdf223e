package host

import (
	"context"
	"errors"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

var errOldPolicy = errors.New("the seat lacks the policy that the request names")

// contents names a bucket's live records, for a device that wants to delete it. The seat must first have the
// policy that closes the bucket, so that it mentions that policy with every record that it stores afterwards.
func (r *request) contents(ctx context.Context, q wire.ContentsRequest) (live []record.Name, err error) {
	if device, _ := r.Roster.Current().Device(r.from); device.Member != q.Bucket.Owner {
		return nil, refusal(wire.Denied)
	}
	search := func(tx *store.Tx, id record.BucketID) error {
		p := r.policyOf(tx, id)
		if p.version.Compare(q.Policy) < 0 {
			return errOldPolicy
		}
		for item := range tx.Items(record.Range{Bucket: id, First: q.After}) {
			if item.Key.Name == q.After || item.Version.Counter < p.floor {
				continue
			}
			if signed, err := record.Decode(item.Body); err != nil || !signed.Record.Entry.Deleted {
				if live = append(live, item.Key.Name); len(live) == wire.MaxLive {
					break
				}
			}
		}
		return nil
	}
	if err = r.view(ctx, q.Bucket, true, search); errors.Is(err, errOldPolicy) {
		if err = r.refreshPolicy(ctx, q.Bucket.ID()); err == nil {
			err = r.view(ctx, q.Bucket, true, search)
		}
	}
	if errors.Is(err, errOldPolicy) {
		err = errUnready
	}
	return live, err
}
