package copies

// Each host drops spent records by itself, once in each generation. Until all have, their digests differ, so a
// copy leaves out the spent records that the host lacks. To hold one for longer is always safe.

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// A host notices a new generation within sweepEvery, and within a sweepShare of its length. The next one brings
	// back the records that only some seats have dropped, so all must have had their turn by then.
	sweepEvery, sweepShare = 5 * time.Second, 8
	// sweepBatch is how many records one transaction looks at.
	sweepBatch = 1024
	// sweepRest is how many times as long as each batch a sweep rests. Every start is followed by a sweep of the whole
	// file, just when the host has most to catch up with.
	sweepRest = 9
)

// judge tells spent records from the rest, within one transaction.
type judge struct {
	tx       *store.Tx
	view     roster.View
	returned func(index roster.Hash, partition uint16) bool // see local.Config
	bucket   record.BucketID                                // whose floor and closing are known
	floor    uint64
	closing  *record.Closing
	// forgotten is how far the owner of each bucket has let its past go.
	forgotten map[record.BucketID]record.Since
}

// spent reports whether an item is an old tombstone, an old leftover of a deleted bucket, a kept item whose time is up,
// or the record of an owner who has forfeited it. A policy stays as long as its owner,
// as it holds the bucket's floor and keys.
func (j *judge) spent(item record.Item) bool {
	signed, err := record.Decode(item.Body)
	config := j.tx.State().Config
	switch {
	case err != nil || config.Salvaging():
		return false
	case j.givenUp(item, signed):
		return true
	case j.awaitsOwner(item, signed):
		return false
	case item.Key.IsKept():
		due := !config.Retains(item.Since()) || item.Since().Compare(j.forgottenIn(signed)) <= 0
		return due && !j.staysLocked(item, signed)
	case item.Key.Name == record.PolicyName:
		return false
	case !config.Forgets(signed.Generation) && !isPart(signed.Record):
		return false
	}
	j.readPolicy(item.Key.Bucket)
	if j.closing != nil && item.Key.Name == j.closing.OutcomeName() {
		return false // without it, the closing would be decided a second time
	}
	if signed.Record.Entry.Deleted {
		// Without it, an undo to a time after the deletion would bring the object back.
		return !j.tx.HasPast(item.Key) && !j.coversKin(item.Key, signed.Record)
	}
	return signed.Record.Ended(j.floor)
}

func (j *judge) readPolicy(bucket record.BucketID) {
	if j.bucket != bucket {
		policy, _ := record.Decode(j.tx.Get(record.Key{Bucket: bucket, Name: record.PolicyName}).Body)
		j.bucket, j.floor, j.closing = bucket, policy.Record.Floor, policy.Record.Closing
	}
}

// surelyStays reports whether a current record's row shows that it is not spent, unless its owner has given it up. So a sweep
// reads few bodies.
func (j *judge) surelyStays(row store.Row) bool {
	if row.IsTombstone() {
		return j.tx.HasPast(row.Key)
	}
	j.readPolicy(row.Key.Bucket)
	return row.Stamp.Counter >= j.floor
}

// isPart reports whether a record is of a multipart upload that has not ended. It need not outlast its bucket: no undo
// brings it back, and whatever it may have replaced lies below the floor too.
func isPart(r record.Record) bool { return r.Fleeting && !r.Entry.Deleted }

// forgottenIn returns how far the past of a record's bucket may be dropped early. Leave for an epoch that has not
// ended counts for nothing: it could only come from another index, and would cover what is yet to be deleted.
func (j *judge) forgottenIn(signed record.Signed) record.Since {
	id := signed.BucketID()
	if through, known := j.forgotten[id]; known {
		return through
	}
	leave, _ := record.Decode(j.tx.Get(record.Key{Bucket: id, Name: record.ForgetName}).Body) // there may be none
	through := record.Forgotten(leave.Record, j.view.Recovery(signed.Owner()), id)
	if through.Compare(j.tx.State().Config.Now()) >= 0 {
		through = record.Since{}
	}
	if j.forgotten == nil {
		j.forgotten = map[record.BucketID]record.Since{}
	}
	j.forgotten[id] = through
	return through
}

// Stored tells the copier of a record that a commit has stored. Leave to drop the past is acted on at once. So is
// a bucket's deletion, as its parts take quota.
func (s *Copier) Stored(item record.Item) {
	switch item.Key.Name {
	case record.ForgetName:
		s.swept[item.Key.Bucket.Partition()].Store(0)
	case record.PolicyName:
		policy, _ := record.Decode(item.Body) // a note of a release has no body
		if policy.Record.Floor > 0 {
			s.deleted.Store(item.Key.Bucket, nil)
		}
	}
}

// keepsLosers reports whether this host's records are the present epoch's. Only then does it see for itself when
// a record is replaced.
func (s *Copier) keepsLosers(state seat.State) bool {
	return state.Holds(s.host.Self) && !state.Diverged
}

// skips reports whether a copy leaves an item out. A seat change needs equal digests, so it takes everything.
func (pl *puller) skips(j *judge, item record.Item) bool {
	if !j.spent(item) {
		return false
	}
	if pl.mode == Merge && !j.tx.State().Frozen() && j.tx.Stamp(item.Key).IsZero() {
		return true
	}
	pl.swept[pl.source.Partition].Store(0)
	return false
}

func (s *Copier) keepSweeping(ctx context.Context) {
	for wake.After(ctx, min(sweepEvery, s.host.Generation()/sweepShare)) {
		for _, p := range s.host.Store.Partitions((*seat.State).Known) {
			st := s.host.Store.Status(p)
			if st.Sum.Count == 0 || !s.maySweep(st.State, st.Sum) || s.isRelic(st.Config) {
				continue
			}
			if s.swept[p].Swap(st.Config.Generation) == st.Config.Generation {
				continue
			}
			if err := s.sweep(ctx, p, nil); err != nil {
				s.swept[p].Store(0)
			}
		}
		s.sweepDeleted(ctx)
	}
}

func (s *Copier) sweepDeleted(ctx context.Context) {
	for key := range s.deleted.Range {
		bucket := key.(record.BucketID)
		s.deleted.Delete(bucket)
		if err := s.sweep(ctx, bucket.Partition(), &bucket); err != nil {
			s.swept[bucket.Partition()].Store(0)
		}
	}
}

// maySweep leaves alone a copy that is part of a seat change, or of a parked epoch.
func (s *Copier) maySweep(state seat.State, sum record.Sum) bool {
	return state.Writable(s.host.Self) || !state.Config.Has(s.host.Self.Key) && !state.Config.Parked() && !state.Pinned(sum)
}

// sweep drops a partition's spent records. If only is set, it stops soon after that bucket's.
func (s *Copier) sweep(ctx context.Context, p uint16, only *record.BucketID) error {
	from := new(record.Key)
	if only != nil {
		from.Bucket = *only
	}
	for from != nil && (only == nil || from.Bucket == *only) && ctx.Err() == nil {
		var spent []record.Item
		began := time.Now()
		err := s.host.Store.View(p, func(tx *store.Tx) error {
			spent, from = findSpent(&judge{tx: tx, view: s.host.Roster.Current(), returned: s.host.Returned}, *from)
			return nil
		})
		rest := sweepRest * time.Since(began)
		for err == nil && len(spent) > 0 {
			err = s.host.Store.Update(p, func(tx *store.Tx) error {
				if !s.maySweep(tx.State(), tx.Sum()) {
					return local.ErrSuperseded
				}
				for full := false; len(spent) > 0 && !full; spent, full = spent[1:], tx.Full() {
					s.dropSpent(tx, spent[0])
				}
				return nil
			})
		}
		if err != nil {
			return err
		}
		wake.After(ctx, rest)
	}
	return ctx.Err()
}

// dropSpent drops an item, unless it has changed since it was judged.
//
// A live record is kept if it goes only because it lies below its bucket's floor. Seats cannot tell that a bucket was
// empty, so a stolen device can raise the floor over anything.
func (s *Copier) dropSpent(tx *store.Tx, judged record.Item) {
	item := tx.Get(judged.Key)
	if item.Stamp != judged.Stamp {
		return
	}
	signed, _ := record.Decode(item.Body) // the judge could
	givenUp := (&judge{tx: tx, view: s.host.Roster.Current()}).givenUp(item, signed)
	if s.keepsLosers(tx.State()) && !signed.Record.Entry.Deleted && !givenUp {
		tx.Keep(item)
	}
	tx.Replace(record.Item{Key: item.Key})
}

// findSpent looks at one batch of records, and returns where the next begins, or nil.
func findSpent(j *judge, from record.Key) (spent []record.Item, next *record.Key) {
	seen := 0
	for bucket := range j.tx.Buckets(from.Bucket) {
		if bucket.Range.Bucket == from.Bucket {
			bucket.Range.First = from.Name
		}
		ownerStays := false // as one of the bucket's records has shown
		for row := range j.tx.Rows(bucket.Range) {
			if seen++; seen > sweepBatch {
				return spent, &row.Key
			}
			if ownerStays && j.surelyStays(row) {
				continue
			}
			item := j.tx.Item(row)
			if j.spent(item) {
				spent = append(spent, record.Item{Key: item.Key, Stamp: item.Stamp})
			} else if signed, err := record.Decode(item.Body); err == nil && !ownerStays {
				ownerStays = !item.Key.IsKept() && !j.givenUp(item, signed)
			}
		}
	}
	return spent, nil
}
