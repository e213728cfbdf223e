package rescue

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/object"
)

// parallelTransfers is how many objects are copied back at once.
const parallelTransfers = 4

// Transfer counts found objects that were to be stored anew.
type Transfer struct {
	Copied     int64 `json:"copied"`
	Unreadable int64 `json:"unreadable"` // no laptop that answers has their contents
	Unshown    int64 `json:"unshown"`    // were left alone, as they or the bucket had changed since the plan was shown
}

// relation is what a bucket is to the one whose records have been found.
type relation int

const (
	itself   relation = iota // so their stamps can be compared
	restored                 // it has taken that one's name
	renamed                  // it is a copy under another name
	// madeUp is renamed, for records whose bucket's name is lost. The bucket is not read until they are copied.
	madeUp
)

// transfer stores found objects anew, as a client's copy would.
type transfer struct {
	objects    *object.Gateway
	from       *judge
	into       string
	relation   relation
	versioning object.Versioning // of that bucket, before the transfer
	// since is the epoch in which the bucket began to be a copy. Earlier deletions were of other objects.
	since uint64

	turns chan struct{}
	made  atomic.Bool

	mu sync.Mutex
	Transfer
}

func (s *Service) newTransfer(ctx context.Context, from *judge, into string, r relation) (_ *transfer, err error) {
	t := &transfer{objects: s.Objects, from: from, into: into, relation: r}
	t.turns = make(chan struct{}, parallelTransfers)
	if r == madeUp {
		return t, nil
	}
	if t.versioning, err = s.Objects.Versioning(ctx, into); errors.Is(err, object.ErrNoBucket) {
		err = nil
	}
	return t, err
}

func (t *transfer) count(which *int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	*which++
}

// makeBucket makes the bucket unless it exists.
func (t *transfer) makeBucket(ctx context.Context, versioning object.Versioning) error {
	if t.made.Load() {
		return nil
	}
	err := t.objects.CreateBucketWith(ctx, t.into, versioning)
	if err != nil && !errors.Is(err, object.ErrBucketExists) {
		return err
	}
	t.made.Store(true)
	return nil
}

// copy reports whether it has stored all that is lacking, and counts the outcome.
func (t *transfer) copy(ctx context.Context, n need) (copied bool, _ error) {
	t.turns <- struct{}{}
	defer func() { <-t.turns }()
	if err := t.makeBucket(ctx, object.Versioning{}); err != nil {
		return false, err
	}
	err := t.store(ctx, n)
	switch {
	case err == nil:
		t.count(&t.Copied)
	case errors.Is(err, block.ErrMissing), errors.Is(err, block.ErrAsleep):
		t.count(&t.Unreadable)
	case errors.Is(err, object.ErrChanged):
		t.count(&t.Unshown)
	default:
		return false, err
	}
	return err == nil, nil
}

func (t *transfer) store(ctx context.Context, n need) (err error) {
	if n.held == nil {
		if n, err = t.compare(ctx, n.history); err != nil {
			return err
		}
		if n.overruled {
			return object.ErrChanged
		}
	}
	if n.whole {
		return n.held.CopyOver(ctx, t.from.bucket, n.Content)
	}
	for _, r := range n.versions {
		if r.Over.Deleted {
			err = errors.Join(err, n.held.CopyVersion(ctx, t.from.bucket, r, n.mayCover))
		} else {
			err = errors.Join(err, n.held.Relabel(ctx, r))
		}
	}
	return err
}
