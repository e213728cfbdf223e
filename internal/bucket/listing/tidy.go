package listing

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/bucket/sorted"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/snapshot"
)

// Hosts cannot sort what they cannot read, so the devices of a bucket's owner keep its snapshot, one at a time.
const (
	// foldAt is how many changes are worth a new snapshot. Every listing fetches the changes, and they then cost
	// about as much as a page.
	foldAt = 32
	// One write in lookEvery makes its gateway look at the bucket, lookAfter later so that a burst is folded at once.
	lookEvery, lookAfter = 16, 500 * time.Millisecond
	// maxHidden bounds a manifest. A snapshot that is made afresh hides nothing.
	maxHidden = 256
	// splitPatience is how long seats get to agree on a snapshot, before a new one is made from the records.
	splitPatience = 10 * time.Second
	// After a failure a gateway leaves the work to others for restAfter, and for as long again as it had worked.
	restAfter = 2 * time.Second
	// sendAbove is the size of a pack that goes ahead of its snapshot. Smaller ones go with it, in one call.
	sendAbove = 256 << 10
	// publishAttempts bounds how often a snapshot made from the records is offered to seats that keep being written to.
	publishAttempts = 5
)

var errTooFarBehind = errors.New("the bucket changed too much while its snapshot was being made")

// Wrote notes that this gateway has stored a record.
func (b *Bucket) Wrote() {
	if rand.N(lookEvery) == 0 {
		b.Tidy()
	}
}

// Tidy has the gateway look at the bucket soon, and bring its snapshot up to date.
func (b *Bucket) Tidy() { b.tidyAfter(lookAfter) }

// untidy reports whether the owner should make the next snapshot, or a guest should ask for it.
func (v *view) untidy() bool {
	if !v.access.Owner {
		return v.needsOwner()
	}
	if !v.complete() {
		return true
	}
	if v.Snapshot.Signed == nil {
		return len(v.Changes) >= snapshot.MinRecords
	}
	settled := len(v.settled())
	return settled >= foldAt || settled > 0 && v.GainsHash() || v.set.Merging()
}

func (v *view) settled() []index.Change {
	return slices.DeleteFunc(slices.Clone(v.Changes), func(c index.Change) bool { return !c.Settled })
}

// tidyAfter runs tidy in the background, unless it is running. So the work outlives the request that caused it.
func (b *Bucket) tidyAfter(delay time.Duration) {
	if !b.tidying.CompareAndSwap(false, true) {
		return
	}
	time.AfterFunc(b.tidyDelay(delay), func() {
		ctx, cancel := context.WithTimeout(context.Background(), backgroundLimit)
		defer cancel()
		began := time.Now()
		if err := b.tidy(ctx); err != nil {
			b.shared.log.Debug("could not bring a bucket's snapshot up to date", "error", err)
			time.AfterFunc(restAfter+time.Since(began), func() { b.tidying.Store(false) })
		} else {
			b.tidying.Store(false)
		}
	})
}

// done reports whether this gateway has no snapshot to make. It then drops its replica, unless listings need that.
func (v *view) done() bool {
	done := !v.access.Keeper || !v.untidy()
	if done && v.complete() {
		v.bucket.replica.Store(nil)
	}
	return done
}

// tidy makes snapshots until the bucket needs none, unless another gateway has the turn.
func (b *Bucket) tidy(ctx context.Context) error {
	// While a bucket is being filled its changes are many, so it is cheaper to ask for the turn than to look.
	if !b.contested {
		v, err := b.look(ctx, false)
		if err == nil && !v.access.Owner && v.untidy() {
			v.askOwner()
		}
		if err != nil || v.done() {
			return err
		}
	}
	end, err := b.shared.index.TakeTurn(ctx, b.id, true)
	b.contested = end == nil && err == nil
	if end == nil {
		return err
	}
	defer end()
	merges := &merger{}
	for agreed, polls := time.Now(), 0; ; {
		v, err := b.look(ctx, true) // the last holder may have done the work
		switch {
		case err != nil || v.done():
			return err
		case v.Standing == index.Split && time.Since(agreed) < splitPatience+v.perRecord(patiencePerRecord):
			polls++
			pause(ctx, polls)
			continue
		case !v.sound || len(v.Hidden) > maxHidden:
			err = b.rebuild(ctx, v.replicate())
		default:
			err = v.fold(ctx, merges)
		}
		if isLoss(err) {
			b.lose(v.Series)
		} else if err != nil {
			return err
		}
		agreed, polls = time.Now(), 0
	}
}

// outbox holds the packs that have not been sent yet.
type outbox struct {
	*view
	packs [][]byte
}

func (o *outbox) store(ctx context.Context, pack []byte) error {
	if len(pack) <= sendAbove {
		o.packs = append(o.packs, pack)
		return nil
	}
	return o.bucket.shared.index.Publish(ctx, o.Delta, [][]byte{pack}, nil, nil)
}

var errNoProgress = errors.New("none of the bucket's changes has settled")

// fold makes the next snapshot, of this one, the changes that are on a majority, and any progress of its merges.
func (v *view) fold(ctx context.Context, merges *merger) error {
	var patience time.Duration
	if v.complete() && len(v.settled()) < foldAt && v.set.Merging() {
		patience = lookAfter
	}
	progress, err := merges.step(ctx, v, patience)
	if err != nil || (progress == nil && patience > 0) {
		return err
	}
	set := v.set
	if progress != nil {
		set = set.With(*progress)
	}
	updates, err := v.open(ctx, v.settled())
	if err != nil {
		return err
	}
	// A stamp that was written after the view may be under a newer key, and must not be sealed under the view's.
	updates = slices.DeleteFunc(updates, func(u *update) bool {
		return !u.certain || u.overtaken || u.Now == u.Was.Stamp
	})
	entries, hidden := v.cover(updates)
	if len(updates) == 0 && progress == nil {
		return errNoProgress
	}
	folded, marks := make([]snapshot.Change, len(updates)), make([]snapshot.Entry, len(updates))
	for i, u := range updates {
		folded[i], marks[i] = u.Change.Change, snapshot.Entry{Name: u.Was.Name, Stamp: u.Now, Live: len(u.Value) > 0}
	}
	out := &outbox{view: v}
	v.pages.Store = out.store
	set, err = v.pages.Add(ctx, set, entries)
	if err != nil {
		return err
	}
	root, err := v.root(manifest{Series: v.Series, Floor: v.access.Floor, Hidden: slices.Collect(maps.Keys(hidden))},
		set)
	if err != nil {
		return err
	}
	root.Sum = v.After(folded)
	return v.bucket.shared.index.Publish(ctx, v.Delta, out.packs, &root, marks)
}

// rebuild makes a snapshot from all the bucket's records. Meanwhile this gateway's listings use those records.
func (b *Bucket) rebuild(ctx context.Context, r *replica) error {
	frozen, sum, err := r.freeze(ctx)
	if err != nil {
		return err
	}
	defer r.thaw()
	v, err := b.look(ctx, false) // for a key no older than any of those records'
	if err != nil || !v.access.Keeper {
		return err
	}
	out := &outbox{view: v}
	v.pages.Store = out.store
	set, err := v.pages.Write(ctx, frozen.over(&sorted.Scan{}, v.access, ""))
	if err != nil {
		return err
	}
	for range publishAttempts {
		var now *view // the seats may have moved since
		if now, err = b.look(ctx, false); err != nil {
			return err
		}
		var root snapshot.Root
		if root, err = now.root(manifest{Series: rand.Uint64(), Floor: r.floor}, set); err != nil {
			return err
		}
		root.Sum = sum
		var marks []snapshot.Entry
		if marks, err = r.marks(ctx); err != nil {
			return err
		}
		if len(marks) > snapshot.MaxMarks {
			return errTooFarBehind
		}
		if err = b.shared.index.Publish(ctx, now.Delta, out.packs, &root, marks); !errors.Is(err, index.ErrRefused) {
			break
		}
	}
	return err
}
