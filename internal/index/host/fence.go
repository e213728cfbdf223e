package host

// A bucket may be deleted only while it is empty, and no write may slip in between the look and the deletion.
// So a seat that finds the bucket empty raises a fence, and serves the bucket no more. Once a majority have,
// no write can be acknowledged or read, and the owner's device writes the policy that deletes the bucket.
//
// That device may stop at any point. A seat whose fence holds a request up for long then ends the epoch. The
// deletion's ticket is good only in its own epoch, so the next one either has the deletion or never will.

import (
	"cmp"
	"context"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
)

// fencePatience is how long a deletion has from its fence to its policy, if other requests are waiting.
const fencePatience = 2 * time.Second

// fenced is the error of a request that a fence holds up.
type fenced struct {
	raised time.Time
	lifted <-chan struct{}
}

func (fenced) Error() string { return "the bucket is being deleted" }

func (r *request) fence(ctx context.Context, q wire.FenceRequest) (reply wire.FenceReply, err error) {
	if device, _ := r.Roster.Current().Device(r.from); device.Member != q.Bucket.Owner {
		return reply, refusal(wire.Denied)
	}
	if err := r.makeRoom(); err != nil {
		return reply, err
	}
	// The search can be long, so it must not hold up the store's writer. If the bucket changes meanwhile, it is repeated.
	for changed := true; changed && err == nil; err = cmp.Or(err, ctx.Err()) {
		var searched record.Sum
		whole := record.Range{Bucket: q.Bucket.ID()}
		err = r.view(ctx, q.Bucket, true, func(tx *store.Tx, _ record.BucketID) error {
			if searched = tx.RangeSum(whole); !q.Lift {
				reply.Live = contents(tx, whole, r.head.Floor, q.Excused)
			}
			return nil
		})
		if err != nil || len(reply.Live) > 0 {
			break
		}
		err = r.update(func(tx *store.Tx) (err error) {
			if err := r.enter(tx, tx.State().Readable(r.Self)); err != nil {
				return err
			}
			if changed = !q.Lift && tx.RangeSum(whole) != searched; !changed {
				reply.Outranked, err = r.raise(tx, q)
			}
			return err
		})
	}
	return reply, err
}

// contents names some of a bucket's live records.
func contents(tx *store.Tx, bucket record.Range, floor uint64, excused []record.Stamp) (live []record.Name) {
	upTo := make(map[record.Name]record.Version, len(excused))
	for _, stamp := range excused {
		upTo[stamp.Name] = stamp.Version
	}
	for item := range tx.Items(bucket) {
		if item.Key.Name == record.PolicyName || item.Version.Counter < floor || item.Version.Compare(upTo[item.Key.Name]) <= 0 {
			continue
		}
		if signed, err := record.Decode(item.Body); err != nil || !signed.Record.Entry.Deleted {
			if live = append(live, item.Key.Name); len(live) == wire.MaxLive {
				break
			}
		}
	}
	return live
}

// raise raises the fence, or lifts it. Requests can overtake each other, so a lifted attempt is remembered.
func (r *request) raise(tx *store.Tx, q wire.FenceRequest) (outranked bool, err error) {
	if q.Epoch != r.head.Epoch {
		return true, nil
	}
	key := record.Key{Bucket: q.Bucket.ID(), Name: record.PolicyName}
	stored := tx.Get(key).Version
	err = r.promises.with(r.partition, q.Epoch, func(e *epochPromises) error {
		last, order := e.fences[key.Bucket], 1
		if last != nil {
			order = cmp.Or(q.Version.Compare(last.deletion), cmp.Compare(q.Attempt, last.attempt))
		}
		overtaken := higher(stored, e.reserved[key]).Compare(q.Version) > 0
		if order > 0 && !overtaken {
			last.lift()
			last = &fence{deletion: q.Version, attempt: q.Attempt, raised: time.Now(), lifted: make(chan struct{})}
			e.fences[key.Bucket], e.reserved[key], order = last, q.Version, 0
		}
		if order == 0 && q.Lift {
			last.lift()
		}
		outranked = order != 0 || last.lifted == nil
		return nil
	})
	return outranked, err
}

// passFence fails if the bucket is fenced. The request must have been admitted in the current transaction.
func (r *request) passFence(id record.BucketID) error {
	return r.promises.with(r.partition, r.head.Epoch, func(e *epochPromises) error { return r.heldBy(e.fences[id]) })
}

// passFenceWith lets a policy through, as that is how a deletion arrives.
func (r *request) passFenceWith(w write) error {
	if w.isPolicy() {
		return nil
	}
	return r.passFence(w.item.Key.Bucket)
}

// heldBy needs the lock of the promises.
func (r *request) heldBy(f *fence) error {
	if f == nil || f.lifted == nil || r.head.Policy.Compare(f.deletion) >= 0 {
		return nil
	}
	return fenced{raised: f.raised, lifted: f.lifted}
}

// outwait returns nil once a fence has fallen, and otherwise a refusal.
func (r *request) outwait(ctx context.Context, f fenced) error {
	left := fencePatience - time.Since(f.raised)
	if left <= 0 {
		return r.endEpoch(r.partition, r.head.Epoch)
	}
	wake.AfterOr(ctx, left, f.lifted)
	return ctx.Err()
}
