package listing

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/bucket/sorted"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// backgroundLimit ends work that is getting nowhere. Work outlives the request that began it, so that
	// a client that times out on a huge bucket finds it done when it tries again.
	backgroundLimit = time.Hour
	// A replica sorts about unsortedBytes of entries in memory. Each takes entryCost beside its own bytes.
	unsortedBytes, entryCost = 6 << 20, 100
	// replicaCache is for the pages of its pile.
	replicaCache = 1 << 20
)

// replica is a sorted copy, in temporary files, of what a listing cannot get from the seats' snapshot in one answer.
// That is the changes since, if they are many, or else all the records, if there is no snapshot that it can use.
type replica struct {
	bucket *Bucket
	since  snapshot.Rank // zero for all the records
	floor  uint64        // the bucket's
	rounds wake.Rounds
	shown  atomic.Pointer[copied] // by the last round that succeeded

	// busy is held to use the rest. The index passes each entry once, so they outlive a round that fails.
	busy     chan struct{}
	cursor   index.Cursor
	cache    *sorted.Cache
	copied   copied
	unsorted map[string][]byte // by name; an empty value marks a deletion
	size     int               // of that
}

// copied is a replica's entries at one time.
type copied struct {
	pile   sorted.Pile
	hidden map[index.Name]bool // as in a manifest
}

// replicate returns the bucket's replica of all records, which may be empty.
func (v *view) replicate() *replica { return v.replicateSince(snapshot.Rank{}, nil) }

func (v *view) replicateSince(since snapshot.Rank, hidden []index.Name) *replica {
	b := v.bucket
	b.keepReplica()
	b.mu.Lock()
	defer b.mu.Unlock()
	if r := b.replica.Load(); r != nil && r.since == since && r.floor == v.access.Floor {
		return r
	}
	r := &replica{
		bucket: b, since: since, floor: v.access.Floor, busy: make(chan struct{}, 1),
		cursor: index.Cursor{Since: since, Dir: b.shared.scratch}, cache: sorted.NewCache(replicaCache),
		copied: copied{hidden: map[index.Name]bool{}}, unsorted: map[string][]byte{},
	}
	for _, name := range hidden {
		r.copied.hidden[name] = true
	}
	b.replica.Store(r)
	return r
}

// replica returns the one that makes up for what the view lacks, or nil if that takes a turn to read all the records.
func (v *view) replica() *replica {
	if r := v.bucket.replica.Load(); r != nil && r.isWhole() && r.floor == v.access.Floor {
		v.bucket.keepReplica()
		return r
	}
	if v.sound {
		return v.replicateSince(v.Snapshot.Rank, v.Hidden)
	}
	return nil
}

func (r *replica) isWhole() bool { return r.since == snapshot.Rank{} }

// copyInTurn fills a replica in the background, unless another gateway is doing so. If all did at once, none would
// finish.
func (v *view) copyInTurn() {
	b := v.bucket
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
			err = v.replicate().follow(ctx)
		}
		if err != nil {
			b.shared.log.Debug("could not read a bucket's records", "error", err)
		}
	}()
}

// follow brings the replica up to date. It fails with index.ErrReplaced if the replica is of no more use.
func (r *replica) follow(ctx context.Context) error {
	return r.rounds.Join(ctx, func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), backgroundLimit)
		defer cancel()
		return r.followThen(ctx, func() {})
	})
}

// followThen runs one round, and if that succeeds calls then before any other begins.
func (r *replica) followThen(ctx context.Context, then func()) error {
	r.busy <- struct{}{}
	defer func() { <-r.busy }()
	b := r.bucket
	access, err := b.source.Access(ctx, b.last.Load().Policy)
	if err != nil {
		return err
	}
	policy, err := b.shared.index.Changes(ctx, b.id, &r.cursor, func(entries []index.Entry) error {
		return r.take(ctx, access, entries)
	})
	if err != nil {
		return err
	}
	access, err = b.source.Access(ctx, policy)
	if err != nil {
		return err
	}
	if access.Floor != r.floor { // a deletion of the bucket has ended records without changing them
		return index.ErrReplaced
	}
	if err := r.sort(ctx, access); err != nil {
		return err
	}
	r.shown.Store(&copied{pile: r.copied.pile, hidden: maps.Clone(r.copied.hidden)})
	then()
	return nil
}

// take opens entries. Leaving out one that does not open could hide an object, so its signed record is read.
func (r *replica) take(ctx context.Context, access Access, entries []index.Entry) error {
	var unclear []index.Name
	for _, entry := range entries {
		if entry.Name.Guarded() { // it is about the bucket itself
			continue
		}
		if entry.Stamp.IsZero() {
			r.add(entry.Name, sorted.Entry{})
			continue
		}
		s, err := format.OpenSummary(access.Keys, entry)
		opened := entryOf(s, entry.Deleted)
		switch {
		case err != nil || mayOutlast(opened, entry.Stamp, r.floor):
			unclear = append(unclear, entry.Name)
		case entry.Stamp.Counter < r.floor: // it ended when the bucket was deleted
			r.add(entry.Name, sorted.Entry{Name: opened.Name})
		default:
			r.add(entry.Name, opened)
		}
	}
	records, err := r.bucket.readAll(ctx, unclear)
	if err != nil {
		return err
	}
	for i, read := range records {
		r.add(unclear[i], entryOf(read.Summary, !read.Live))
	}
	if r.size < unsortedBytes {
		return nil
	}
	return r.sort(ctx, access)
}

// add hides a record that has no name, as it is absent or void.
func (r *replica) add(hash index.Name, e sorted.Entry) {
	if e.Name == "" {
		r.copied.hidden[hash] = true
		return
	}
	delete(r.copied.hidden, hash)
	r.unsorted[e.Name] = e.Value
	r.size += len(e.Name) + len(e.Value) + entryCost
}

// sort moves the unsorted entries to the pile.
func (r *replica) sort(ctx context.Context, access Access) error {
	entries := make([]sorted.Entry, 0, len(r.unsorted))
	for _, name := range slices.Sorted(maps.Keys(r.unsorted)) {
		entries = append(entries, sorted.Entry{Name: name, Value: r.unsorted[name]})
	}
	like := sorted.Pages{Bucket: r.bucket.id.ID(), Keys: access.Keys, KeyID: access.KeyID, Cache: r.cache}
	pile, err := r.copied.pile.Add(ctx, like, r.bucket.shared.scratch, entries)
	if err != nil {
		return err
	}
	r.copied.pile = pile
	r.unsorted, r.size = map[string][]byte{}, 0
	return nil
}

// readAll fetches signed records.
func (b *Bucket) readAll(ctx context.Context, names []index.Name) ([]Record, error) {
	records := make([]Record, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	for i, name := range names {
		group.Go(func() (err error) {
			records[i], err = b.source.Read(ctx, name)
			return err
		})
	}
	return records, group.Wait()
}

// seeker brings the replica up to date, and walks it, over the view's snapshot unless it is whole.
func (r *replica) seeker(ctx context.Context, v *view, kind string, q Query) (seeker, error) {
	if err := r.follow(ctx); err != nil {
		return nil, err
	}
	scan := &sorted.Scan{}
	if !r.isWhole() {
		scan = v.pages.Scan(v.set.Runs(), planOf(kind, q))
	}
	next := r.shown.Load().over(scan, v.access, kind+q.Prefix)
	return func(ctx context.Context, from string) (format.Summary, bool, error) {
		e, found, err := next(ctx, from)
		if !found {
			return format.Summary{}, false, err
		}
		s, err := summaryOf(e)
		return s, err == nil, err
	}, nil
}

// over walks the live entries that have a prefix, with these in place of the scan's.
func (c *copied) over(scan *sorted.Scan, access Access, prefix string) sorted.Source {
	scan.CoverWith(c.pile)
	return func(ctx context.Context, from string) (sorted.Entry, bool, error) {
		for {
			e, found, err := scan.Next(ctx, from)
			if err != nil || !found || !strings.HasPrefix(e.Name, prefix) {
				return sorted.Entry{}, false, err
			}
			if access.shows(e, c.hidden) {
				return e, true, nil
			}
			from = e.Name + "\x00"
		}
	}
}

// freeze brings a whole replica up to date, and returns it with the digest of its stamps.
func (r *replica) freeze(ctx context.Context) (frozen *copied, sum record.Sum, err error) {
	err = r.followThen(ctx, func() { frozen, sum = r.shown.Load(), r.cursor.Freeze() })
	return frozen, sum, err
}

// marks says how what was frozen differs from the bucket as it is now.
func (r *replica) marks(ctx context.Context) (marks []snapshot.Entry, err error) {
	err = r.followThen(ctx, func() { marks = r.cursor.Marks() })
	return marks, err
}

func (r *replica) thaw() {
	r.busy <- struct{}{}
	defer func() { <-r.busy }()
	r.cursor.Thaw()
}
