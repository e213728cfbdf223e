package host

// Nobody can delete from a bucket whose owner has left or been expelled, so its guests' uploads must not fill their
// quotas for the year that it is kept. A seat therefore leaves those out when a holder asks which uploads are named.
// The holder counts them with the member's garbage, which takes no quota. Collection asks another question, so nothing
// is erased early.
//
// A record can name any upload, and one that is left out loses its spare copies. So an upload is left out
// only if no other bucket names it.

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
)

const (
	// ownerlessLife is how long a partition's findings are used before its buckets' owners are looked at again.
	ownerlessLife = 15 * time.Second
	// ownerlessPage records are read in one transaction.
	ownerlessPage = 1000
)

// ownerless is what one partition's buckets without an owner name.
type ownerless struct {
	mu      sync.Mutex
	checked time.Time
	buckets map[record.BucketID]namedIn
}

// namedIn is the uploads that a bucket names, for as long as it has the digest.
type namedIn struct {
	sum     record.Sum
	uploads [][16]byte // sorted, each as often as it is named
}

func byID(a, b [16]byte) int { return bytes.Compare(a[:], b[:]) }

// charged makes the answer to wire.Named.
func charged() func(*request, context.Context, [][16]byte) ([][16]byte, error) {
	var partitions [record.Partitions]ownerless
	allNamed := naming((*store.Tx).Names)
	return func(r *request, ctx context.Context, uploads [][16]byte) ([][16]byte, error) {
		named, err := allNamed(r, ctx, uploads)
		if err != nil || len(named) == 0 {
			return named, err
		}
		o := &partitions[r.partition]
		o.mu.Lock()
		defer o.mu.Unlock()
		if ctx.Err() != nil { // it has waited for a large bucket to be read
			return nil, refusal(wire.Unready)
		}
		if err := o.refresh(r); err != nil {
			return nil, err
		}
		if len(o.buckets) == 0 {
			return named, nil
		}
		err = r.Store.View(r.partition, func(tx *store.Tx) error {
			named = slices.DeleteFunc(named, func(upload [16]byte) bool { return o.timesNamed(upload) >= tx.TimesNamed(upload) })
			return nil
		})
		return named, err
	}
}

func (o *ownerless) timesNamed(upload [16]byte) (times int64) {
	for _, bucket := range o.buckets {
		i, _ := slices.BinarySearchFunc(bucket.uploads, upload, byID)
		for ; i < len(bucket.uploads) && bucket.uploads[i] == upload; i++ {
			times++
		}
	}
	return times
}

// refresh reads a bucket's records only once, as nobody can write to it.
func (o *ownerless) refresh(r *request) error {
	if time.Since(o.checked) < ownerlessLife {
		return nil
	}
	now := map[record.BucketID]namedIn{}
	view := r.Roster.Current()
	err := r.Store.View(r.partition, func(tx *store.Tx) error {
		for bucket := range tx.Buckets(record.BucketID{}) {
			if hasGuestsButNoOwner(tx, view, bucket.Range.Bucket) {
				now[bucket.Range.Bucket] = namedIn{sum: bucket.Sum}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for id, bucket := range now {
		if known, found := o.buckets[id]; found && known.sum == bucket.sum {
			now[id] = known
			continue
		}
		bucket.uploads, err = r.uploadsIn(id)
		if err != nil {
			return err
		}
		now[id] = bucket
	}
	o.buckets, o.checked = now, time.Now()
	return nil
}

// hasGuestsButNoOwner counts former guests too, if any has written to a bucket of that owner's.
func hasGuestsButNoOwner(tx *store.Tx, view roster.View, id record.BucketID) bool {
	item := tx.Get(record.Key{Bucket: id, Name: record.PolicyName})
	if len(item.Body) == 0 || item.Key.IsKept() {
		return false
	}
	policy, err := record.Decode(item.Body)
	if err != nil { // its guests go on paying, which loses nothing
		return false
	}
	owner := policy.Owner()
	hasGone := view.WasMember(owner) && !view.IsMember(owner)
	return hasGone && (len(policy.Record.Grants) > 0 || tx.Usage(store.Guests(owner)) > 0)
}

func (r *request) uploadsIn(id record.BucketID) (uploads [][16]byte, _ error) {
	rest := record.Range{Bucket: id}
	for more := true; more; {
		more = false
		err := r.Store.View(r.partition, func(tx *store.Tx) error {
			read := 0
			for item := range tx.Items(rest) {
				if read == ownerlessPage {
					rest.First, more = item.Key.Name, true
					break
				}
				read++
				signed, _ := record.Decode(item.Body) // one that has rotted stays charged
				uploads = append(uploads, signed.Record.Uploads...)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(uploads, byID)
	return slices.Clip(uploads), nil
}
