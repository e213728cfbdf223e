package host

// record/endorsement.go says why records are endorsed.

import (
	"context"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// endorse makes the checks of a put, but for barriers and room. Each seat minds those by itself when it copies a record.
func (r *request) endorse(ctx context.Context, q wire.PutRequest) (none identity.Signature, err error) {
	if r.awaitsChange() {
		return none, errUnready
	}
	terms := record.Terms{Successor: r.Index().ID, Bucket: q.Bucket.ID()}
	w := write{PutRequest: q}
	if err = codec.UnmarshalReceived(q.Body, &terms.Outline); err == nil {
		w.signed, err = terms.Outline.Decode()
	}
	entry := w.signed.Record.Entry
	if err != nil || q.Holder != nil || entry.Stamp.IsZero() || w.signed.Understood() != nil {
		return none, refusal(wire.Rejected)
	}
	w.item = record.Item{Key: record.Key{Bucket: terms.Bucket, Name: entry.Name}, Stamp: entry.Stamp}
	var config seat.Config
	r.onPolicy = w.item.Key.Name == record.PolicyName
	err = r.view(ctx, q.Bucket, w.needsGrant(), func(tx *store.Tx, _ record.BucketID) error {
		config = tx.State().Config
		if err := r.checkWriter(config, &w); err != nil {
			return err
		}
		return r.checkRecord(tx, config, w)
	})
	if err != nil {
		return none, err
	}
	terms.Epoch = config.Epoch
	return terms.Sign(r.Secret), nil
}

// endorseBatch gives no reason for a record that it does not endorse. Its writer then sends that one by itself.
func (r *request) endorseBatch(ctx context.Context, q wire.PutBatchRequest) ([]identity.Signature, error) {
	if r.awaitsChange() {
		return nil, errUnready
	}
	signatures := make([]identity.Signature, len(q.Bodies))
	err := r.eachPart(ctx, q, func(forked *request, i int, one wire.PutRequest) { signatures[i], _ = forked.endorse(ctx, one) })
	return signatures, err
}
