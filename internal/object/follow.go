package object

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

// followLimit ends a round that is getting nowhere. A round outlives the request that began it, so that
// a client that times out on a huge bucket finds the work done when it tries again.
const followLimit = 30 * time.Minute

// List returns a page that reflects every write acknowledged before the call.
func (g *Gateway) List(ctx context.Context, name string, query Query) (Page, error) {
	b, err := g.open(ctx, name)
	if err == nil {
		err = b.sync(ctx)
	}
	if err != nil {
		return Page{}, err
	}
	return b.listing.page(query), nil
}

// under returns all live records whose names have a prefix.
func (b *bucket) under(ctx context.Context, prefix string) ([]summary, error) {
	if err := b.sync(ctx); err != nil {
		return nil, err
	}
	return b.listing.all(prefix), nil
}

// sync brings the listing of a bucket that must exist up to date.
func (b *bucket) sync(ctx context.Context) error {
	policy, err := b.follow(ctx)
	switch {
	case err != nil || b.always || b.listing.exists(policy):
		return err
	case policy == index.Version{}:
		return ErrNoBucket
	}
	_, err = b.existing(ctx, policy)
	return err
}

// follow brings the listing up to date and returns the policy's version.
func (b *bucket) follow(ctx context.Context) (index.Version, error) {
	return b.listing.rounds.join(ctx, func() (index.Version, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), followLimit)
		defer cancel()
		return b.fetchChanges(ctx)
	})
}

// news is what the index has passed on and the listing does not show yet. The index passes each entry
// once, so news outlives a round that fails.
type news struct {
	changes  []*listed
	policy   index.Entry
	unopened []index.Entry
	void     map[index.Name]index.Version // records of guests that do not open
}

func (n *news) open(keys *seal.Bucket, entry index.Entry) bool {
	s, err := openSummary(keys, entry)
	if err == nil {
		n.changes = append(n.changes, &listed{summary: s, version: entry.Version, deleted: entry.Deleted})
	}
	return err == nil
}

// fetchChanges applies changes only once the index has returned: until then they may not be on a
// majority, and a concurrent listing must not show them.
func (b *bucket) fetchChanges(ctx context.Context) (policy index.Version, err error) {
	l, n := &b.listing, &b.listing.news
	l.cursor, policy, err = b.g.Index.Changes(ctx, b.id, l.cursor, func(entries []index.Entry) error {
		for _, entry := range entries {
			switch {
			case entry.Name == index.PolicyName:
				if entry.Version.Compare(n.policy.Version) > 0 {
					n.policy = entry
				}
			case b.ownKeys == nil || !n.open(b.ownKeys, entry): // a guest's keys come with the policy
				n.unopened = append(n.unopened, entry)
			}
		}
		return nil
	})
	if err != nil {
		return policy, explain(err)
	}
	keys, err := b.keys(ctx, policy)
	if err != nil {
		return policy, err
	}
	n.unopened = slices.DeleteFunc(n.unopened, func(entry index.Entry) bool { return n.open(keys, entry) })
	if err := b.reread(ctx, n); err != nil {
		return policy, err
	}
	l.apply(n.changes, n.policy)
	l.drop(keys, n.void)
	if *n = (news{}); l.any(kindUpload) || l.any(kindPart) {
		b.hasUploads.Store(true)
	}
	return policy, nil
}

// reread fetches the signed records of entries that do not open. An entry is one seat's word, so leaving
// it out would let that seat hide an object.
func (b *bucket) reread(ctx context.Context, n *news) error {
	results := make([]*found, len(n.unopened))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCalls)
	for i, entry := range n.unopened {
		group.Go(func() (err error) {
			results[i], err = b.fetch(ctx, entry.Name, nil)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	n.unopened, n.void = nil, map[index.Name]index.Version{}
	for _, f := range results {
		if entry := f.lookup.Record.Entry; f.void {
			n.void[entry.Name] = entry.Version
		} else {
			n.changes = append(n.changes, &listed{summary: f.summary, version: entry.Version, deleted: entry.Deleted})
		}
	}
	return nil
}

// rounds runs one piece of work at a time, and lets callers share it. A caller never shares a round
// that began before it arrived, as that could have missed a write.
type rounds struct {
	running sync.Mutex
	mu      sync.Mutex
	next    *round
}

type round struct {
	done   chan struct{}
	policy index.Version
	err    error
}

func (r *rounds) join(ctx context.Context, work func() (index.Version, error)) (index.Version, error) {
	r.mu.Lock()
	if r.next == nil {
		r.next = &round{done: make(chan struct{})}
		go r.run(r.next, work)
	}
	mine := r.next
	r.mu.Unlock()
	select {
	case <-mine.done:
		return mine.policy, mine.err
	case <-ctx.Done():
		return index.Version{}, explain(ctx.Err())
	}
}

func (r *rounds) run(this *round, work func() (index.Version, error)) {
	r.running.Lock()
	defer r.running.Unlock()
	r.mu.Lock()
	r.next = nil
	r.mu.Unlock()
	this.policy, this.err = work()
	close(this.done)
}
