package listing

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/google/btree"
	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/object/format"
	"keyroute.example/keyroute/internal/object/sorted"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// backgroundLimit ends work that is getting nowhere. Work outlives the request that began it, so that
	// a client that times out on a huge bucket finds it done when it tries again.
	backgroundLimit = time.Hour
	treeDegree      = 32
)

// replica is a sorted copy of all a bucket's records. A gateway makes one only for a large bucket with no snapshot
// that it can use: to make the snapshot, or to list the bucket until its owner does.
type replica struct {
	bucket *Bucket
	rounds wake.Rounds
	// These are used only inside a round. The index passes each entry once, so they outlive one that fails.
	cursor   index.Cursor
	news     []*listed
	unopened []index.Name

	mu    sync.Mutex
	names map[index.Name]*listed
	live  *btree.BTreeG[*listed]
	sum   record.Sum
	floor uint64                       // the bucket's
	since map[index.Name]snapshot.Mark // while frozen: how each name that has changed stood
}

// listed is one record in a replica. Only a live one has an Entry.
type listed struct {
	sorted.Entry
	hash    index.Name
	stamp   index.Stamp
	checked bool // against the floor
}

// replicate returns the bucket's replica, which may be empty.
func (b *Bucket) replicate() *replica {
	byName := func(a, b *listed) bool { return a.Name < b.Name }
	r := &replica{bucket: b, names: map[index.Name]*listed{}, live: btree.NewG(treeDegree, byName)}
	for !b.replica.CompareAndSwap(nil, r) {
		if earlier := b.replica.Load(); earlier != nil {
			return earlier
		}
	}
	b.keepCopies()
	return r
}

// copyInTurn fills a replica in the background, unless another gateway is doing so. If all did at once, none would finish.
func (b *Bucket) copyInTurn() {
	if !b.copying.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer b.copying.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), backgroundLimit)
		defer cancel()
		end, err := b.shared.index.TakeTurn(ctx, b.id, false)
		if end != nil {
			defer end()
			err = b.replicate().follow(ctx)
		}
		if err != nil {
			b.shared.log.Debug("could not read a bucket's records", "error", err)
		}
	}()
}

// follow brings the replica up to date.
func (r *replica) follow(ctx context.Context) error {
	return r.rounds.Join(ctx, func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), backgroundLimit)
		defer cancel()
		return r.fetchChanges(ctx)
	})
}

// fetchChanges applies changes only once the index has returned: until then they may not be on a
// majority, and a concurrent listing must not show them.
func (r *replica) fetchChanges(ctx context.Context) error {
	b := r.bucket
	last := b.last.Load()
	access, err := b.source.Access(ctx, last.Policy)
	if err != nil {
		return err
	}
	var policy index.Stamp
	r.cursor, policy, err = b.shared.index.Changes(ctx, b.id, r.cursor, func(entries []index.Entry) error {
		for _, entry := range entries {
			r.open(access.Keys, entry)
		}
		return nil
	})
	if err != nil {
		return err
	}
	opened, err := r.read(ctx, r.unopened)
	if err != nil {
		return err
	}
	r.news, r.unopened = append(r.news, opened...), nil
	if access, err = b.source.Access(ctx, policy); err != nil {
		return err
	}
	checked, err := r.read(ctx, r.belowFloor(access.Floor))
	if err != nil {
		return err
	}
	for _, l := range checked {
		l.checked = true
	}
	r.apply(append(r.news, checked...), access.Floor)
	r.news = nil
	return nil
}

// belowFloor names the objects that may have outlasted the floor, and that have yet to be checked against it.
func (r *replica) belowFloor(floor uint64) (names []index.Name) {
	r.mu.Lock()
	defer r.mu.Unlock()
	unchecked := r.news
	if floor > r.floor {
		unchecked = slices.AppendSeq(slices.Clone(unchecked), maps.Values(r.names))
	}
	for _, l := range unchecked {
		if mayOutlast(l.Entry, l.stamp, floor) {
			names = append(names, l.hash)
		}
	}
	return names
}

func (r *replica) open(keys *seal.Bucket, entry index.Entry) {
	if entry.Name.Guarded() || entry.Stamp.IsZero() {
		r.news = append(r.news, listedOf(entry, format.Summary{}, false))
	} else if s, err := format.OpenSummary(keys, entry); err == nil {
		r.news = append(r.news, listedOf(entry, s, !entry.Deleted))
	} else {
		r.unopened = append(r.unopened, entry.Name)
	}
}

func listedOf(entry index.Entry, s format.Summary, live bool) *listed {
	l := &listed{hash: entry.Name, stamp: entry.Stamp}
	if live {
		l.Entry = entryOf(s, false)
	}
	return l
}

// read fetches signed records. An entry is one seat's word, so leaving out one that does not open would let that seat hide
// an object.
func (r *replica) read(ctx context.Context, names []index.Name) ([]*listed, error) {
	results := make([]*listed, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	for i, name := range names {
		group.Go(func() error {
			read, err := r.bucket.source.Read(ctx, name)
			if err == nil {
				results[i] = listedOf(index.Entry{Name: name, Stamp: read.Stamp}, read.Summary, read.Live)
			}
			return err
		})
	}
	return results, group.Wait()
}

// apply keeps the highest stamp of each name. The zero stamp means that the seats no longer have the name.
// Records below the floor ended when the bucket was deleted, unless a read has found otherwise.
func (r *replica) apply(changes []*listed, floor uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if floor > r.floor {
		r.floor = floor
		for hash, old := range r.names {
			if old.Name != "" && old.stamp.Counter < floor {
				r.live.Delete(old)
				r.names[hash] = &listed{hash: hash, stamp: old.stamp}
			}
		}
	}
	id := r.bucket.id.ID()
	for _, now := range changes {
		if now.stamp.Counter < r.floor && !now.checked {
			now.Entry = sorted.Entry{}
		}
		old := r.names[now.hash]
		if old == nil {
			old = &listed{}
		}
		if order := now.stamp.Compare(old.stamp); !now.stamp.IsZero() && (order < 0 || order == 0 && !now.checked) {
			continue
		}
		if _, marked := r.since[now.hash]; r.since != nil && !marked {
			r.since[now.hash] = snapshot.Mark{Name: now.hash, Stamp: old.stamp, Live: old.Name != ""}
		}
		r.sum = r.sum.Add(record.Change(record.Key{Bucket: id, Name: now.hash}, old.stamp, now.stamp))
		if r.names[now.hash] = now; now.stamp.IsZero() {
			delete(r.names, now.hash)
		}
		if now.Name != "" {
			r.live.ReplaceOrInsert(now)
		} else {
			r.live.Delete(old)
		}
	}
}

// next is a seeker.
func (r *replica) next(ctx context.Context, from string) (format.Summary, bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e, found, err := frozen{live: r.live}.entry(ctx, from)
	if !found {
		return format.Summary{}, false, err
	}
	s, err := summaryOf(e)
	return s, err == nil, err
}

// frozen is a replica as it was at one time.
type frozen struct {
	live  *btree.BTreeG[*listed]
	sum   record.Sum
	floor uint64
}

// entry is a sorted.Source.
func (f frozen) entry(_ context.Context, from string) (e sorted.Entry, found bool, err error) {
	f.live.AscendGreaterOrEqual(&listed{Entry: sorted.Entry{Name: from}}, func(l *listed) bool {
		e, found = l.Entry, true
		return false
	})
	return e, found, nil
}

// freeze returns the replica as it is. Until thaw, marks says how that differs from the replica.
func (r *replica) freeze() frozen {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.since = map[index.Name]snapshot.Mark{}
	return frozen{live: r.live.Clone(), sum: r.sum, floor: r.floor}
}

func (r *replica) marks() []snapshot.Mark {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Values(r.since))
}

func (r *replica) thaw() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.since = nil
}
