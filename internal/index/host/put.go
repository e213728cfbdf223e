package host

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// refusalsPerSecond bounds the policy reads that callers without a grant can cause.
const refusalsPerSecond = 50

func (r *request) put(ctx context.Context, q wire.PutRequest) (none struct{}, err error) {
	claimed, err := record.Decode(q.Body)
	if err != nil {
		return none, refusal(wire.Rejected)
	}
	entry := claimed.Record.Entry
	item := record.Item{Key: record.Key{Bucket: q.Bucket.ID(), Name: entry.Name}, Version: entry.Version, Body: q.Body}
	stored, usage := false, int64(0)
	err = r.read(ctx, q.Bucket, func(tx *store.Tx, _ record.BucketID) {
		stored, usage = tx.Get(item.Key).Version == item.Version, tx.Usage(q.Bucket.Owner)
	})
	if err != nil || stored && !item.Version.IsZero() {
		return none, err
	}
	signed, err := record.Verify(item)
	if err != nil {
		r.Log.Debug("record rejected", "from", r.from.Short(), "error", err)
		return none, refusal(wire.Rejected)
	}
	// A seat that had missed a revocation would store the write, and the others would then copy it.
	if signed.Permit != nil {
		if err := r.refreshPolicy(ctx, item.Key.Bucket); err != nil {
			return none, err
		}
	}
	elsewhere := r.usageElsewhere(ctx, q.Bucket.Owner, usage)
	vouched := uint64(0) // the epoch in which a seat is known to hold the item
	write := func(tx *store.Tx) error {
		if err := r.enter(tx, tx.State().Writable(r.Self)); err != nil {
			return err
		}
		config, have := tx.State().Config, tx.Get(item.Key).Version
		// A revoked device still has its member's key, so a new record must come from one that is admitted.
		sender, _ := r.Roster.Current().Device(r.from)
		allowed := r.allows(tx, q.Bucket, item.Key.Bucket, r.from, true) && sender.Member == signed.Writer
		switch {
		case q.Holder != nil && (vouched == config.Epoch || have.Compare(item.Version) >= 0):
		case !allowed:
			return refusal(wire.Denied)
		case len(signed.Record.Uploads) > 0 && config.Expired(signed.Generation):
			return refusal(wire.Expired)
		case signed.Generation > config.Generation || item.Version.Counter > have.Counter+record.MaxJump:
			return refusal(wire.Rejected)
		case !r.fits(tx, item, signed, elsewhere):
			return refusal(wire.OverQuota)
		}
		tx.Merge(item)
		r.head.Policy = tx.Get(record.Key{Bucket: item.Key.Bucket}).Version
		return nil
	}
	defer r.copier.Writing(r.partition)()
	err = r.update(write)
	var refused refusal
	if q.Holder != nil && errors.As(err, &refused) && wire.Status(refused) >= wire.Denied {
		if held, fetchErr := r.fetchOne(ctx, *q.Holder, item.Key); fetchErr == nil && bytes.Equal(held.Body, item.Body) &&
			r.copier.Limit(ctx, *q.Holder, wire.Source{Partition: r.partition, Epoch: r.head.Epoch}, item) == nil {
			vouched = r.head.Epoch
			err = r.update(write)
		}
	}
	return none, err
}

// update hides a refusal that was decided in a commit that then failed.
func (r *request) update(write func(*store.Tx) error) error {
	var refused error
	if err := r.Store.Update(r.partition, func(tx *store.Tx) error { refused = write(tx); return nil }); err != nil {
		return err
	}
	return refused
}

// allows applies the bucket's policy to a device, and notes the policy's version in the reply.
func (r *request) allows(tx *store.Tx, bucket record.Bucket, id record.BucketID, key identity.Key, write bool) bool {
	policy := tx.Get(record.Key{Bucket: id, Name: record.PolicyName})
	r.head.Policy = policy.Version
	device, admitted := r.Roster.Current().Device(key)
	if !admitted || device.Member == bucket.Owner {
		return admitted
	}
	signed, err := record.Decode(policy.Body)
	return err == nil && slices.ContainsFunc(signed.Record.Grants, func(g record.Grant) bool {
		return g.Member == device.Member && (g.Write || !write)
	})
}

// fetchOne reads an item from another seat of the epoch in which the request was last tried.
func (r *request) fetchOne(ctx context.Context, from identity.Key, key record.Key) (record.Item, error) {
	return r.copier.FetchOne(ctx, from, wire.Source{Partition: r.partition, Epoch: r.head.Epoch}, key)
}

// refreshPolicy makes this seat's copy of a policy at least as new as any that has been acknowledged in
// the epoch.
func (r *request) refreshPolicy(ctx context.Context, id record.BucketID) error {
	ctx, cancel := context.WithTimeout(ctx, holdForChange)
	defer cancel()
	s, config := r.Server, r.Store.Status(r.partition).Config
	key := record.Key{Bucket: id, Name: record.PolicyName}
	type held struct {
		record.Item
		by identity.Key
	}
	results := make(chan *held, len(config.Seats))
	for _, other := range config.Seats {
		go func() {
			source := wire.Source{Partition: config.Partition, Epoch: config.Epoch, Boot: other.Boot}
			if item, err := s.copier.FetchOne(ctx, other.Key, source, key); err == nil {
				results <- &held{item, other.Key}
			} else {
				results <- nil
			}
		}()
	}
	var newest held
	answers := 0
	for range config.Seats {
		item := <-results
		if item == nil {
			continue
		}
		if item.Version.Compare(newest.Version) > 0 {
			newest = *item
		}
		if answers++; answers == config.Majority() {
			break
		}
	}
	if answers < config.Majority() {
		return refusal(wire.Unready)
	}
	if newest.Version.Compare(r.head.Policy) <= 0 {
		return nil
	}
	return s.copier.Take(ctx, newest.by, wire.Source{Partition: r.partition, Epoch: config.Epoch}, newest.Item)
}
