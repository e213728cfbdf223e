package bucket

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/seal"
)

var (
	// ErrOpen means that a restore has nothing to do, as the bucket is its owner's to use.
	ErrOpen = errors.New("the bucket has been restored already")

	errOtherRestore = fmt.Errorf("%w: another of your devices has taken the restore over", ErrUnavailable)
	errOtherSite    = fmt.Errorf("%w: another of your devices has begun a later restore", ErrUnavailable)
)

// ByRestore stands for the S3 key in the history of what a restore writes. No request can name a key with a slash.
const ByRestore = "/restore"

// namePlace is where a policy's sealed name lies. A bucket has only one name, so the nonce seals nothing else.
var namePlace = []byte("the bucket's name")

// FoundPolicy is what a restore needs of a policy that no quorum has named.
type FoundPolicy struct {
	Name       string // empty in those of release 0.4 and before
	Restoring  bool   // a restore had begun on the bucket, and had not opened it
	Versioning Versioning
}

// OpenPolicy reads one of the member's own policies.
func OpenPolicy(keys *seal.Bucket, policy index.Record) (p FoundPolicy) {
	var d policyDetail
	if _, err := codec.UnmarshalFirst(policy.Detail, &d); err != nil {
		return p
	}
	name, _ := keys.Open(namePlace, d.Name) // one that is absent or spoilt says nothing
	p.Name = strings.TrimRight(string(name), "\x00")
	p.Restoring, p.Versioning = d.Restorer != 0, d.Versioning
	return p
}

// Restore fills one of the member's buckets in a successor. The bucket answers 503 until Open.
type Restore struct {
	bucket *Bucket
	token  uint64
}

// BeginRestore makes the bucket, or takes over from an earlier restore of it that has not opened it.
func (set *Set) BeginRestore(ctx context.Context, name string, successor roster.Hash) (*Restore, error) {
	b := set.ownBucket(name)
	if b.successor != successor {
		return nil, errOtherSite
	}
	r := &Restore{bucket: b, token: rand.Uint64() | 1}
	_, err := b.changePolicy(ctx, func(p *policy) error {
		unfinished := p.exists && p.restorer != 0
		unbegun := p.stamp.IsZero() && b.unrestored
		if !unfinished && !unbegun {
			return ErrOpen
		}
		p.exists, p.restorer = true, r.token
		return nil
	})
	return r, err
}

// Hidden reports whether no client can read what has been written so far.
func (r *Restore) Hidden() bool { return r.bucket.unrestored }

// Current returns what the bucket has under a record's name, which is a deletion if there is nothing.
func (r *Restore) Current(ctx context.Context, name string) (format.Content, error) {
	f, err := r.bucket.fetch(ctx, format.Hash(r.bucket.ownKeys.NameKey(), name), nil)
	if err != nil {
		return format.Content{}, err
	}
	f.Content.Deleted = !f.Live
	return f.Content, nil
}

// Write stores a found version, with its date and its blocks. The caller has checked that those exist.
//
// The policy is read after the stamp has been reserved. If it still names this restore, then whoever takes over or
// uses the opened bucket reserves later, and so outranks this write. A slow restore therefore undoes nothing.
func (r *Restore) Write(ctx context.Context, c format.Content) error {
	b := r.bucket
	s, err := b.promise(ctx, c.Summary.Name, format.Hash(b.ownKeys.NameKey(), c.Summary.Name))
	if err != nil {
		return err
	}
	if s.policy, err = r.ownPolicy(ctx); err != nil {
		return err
	}
	if err := b.sealsSafely(s.policy); err != nil {
		return err
	}
	// An overwrite counts as an undo's, or the key's history would look like an attack.
	s.bucket = b.set.As(Caller{AccessKey: ByRestore, Undoes: len(s.Held) > 0}).use(b.state)
	_, err = s.bucket.Commit(ctx, s.Bound(c, s.Generation, nil))
	return err
}

// ownPolicy fails unless the bucket's policy still names this restore.
func (r *Restore) ownPolicy(ctx context.Context) (*policy, error) {
	p, _, err := r.bucket.fetchPolicy(ctx)
	if err == nil && (!p.exists || p.restorer != r.token) {
		return nil, errOtherRestore
	}
	return p, err
}

// noteEnd writes the bucket's entry in the catalog again, so that an undo can tell when the restore ended. Policies have
// no history. As in Write, a slow restore is outranked.
func (r *Restore) noteEnd(ctx context.Context) error {
	catalog := r.bucket.set.As(Caller{AccessKey: ByRestore}).ownBucket(catalogName)
	catalog.unrestored = false // no client is given this copy
	name := r.bucket.Life(0).Entry()
	s, err := catalog.Reserve(ctx, name)
	if err != nil {
		return err
	}
	if _, err := r.ownPolicy(ctx); err != nil {
		return err
	}
	entry, err := catalog.Read(ctx, name)
	if err != nil || !entry.Live {
		return err
	}
	_, err = catalog.Commit(ctx, s.Bound(entry.Content, s.Generation, nil))
	return err
}

// Open gives the bucket to its owner.
func (r *Restore) Open(ctx context.Context, versioning Versioning) error {
	if err := r.noteEnd(ctx); err != nil {
		return err
	}
	_, err := r.bucket.changePolicy(ctx, func(p *policy) error {
		if !p.exists || p.restorer != r.token {
			return errOtherRestore
		}
		p.restorer, p.versioning = 0, versioning
		return nil
	})
	return err
}

// Relist adds an entry to the member's catalog, even one that is not yet restored, unless it has a record of that name.
func (set *Set) Relist(ctx context.Context, entry format.Content) error {
	catalog := set.ownBucket(catalogName)
	catalog.unrestored = false // no client is given this copy
	unwritten := Still(index.Stamp{}, false)
	_, err := catalog.Commit(ctx, Write{Name: entry.Summary.Name, Expect: unwritten, Edit: AsItIs(entry)})
	if errors.Is(err, ErrChanged) {
		return nil
	}
	return err
}
