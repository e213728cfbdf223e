package object

// A member's catalog lists the member's buckets. It lies in another partition than they do, so it cannot change
// in one step with them. Instead a bucket's entry is written before the bucket is made and removed after it is
// deleted, and ListBuckets checks each entry against the bucket's policy. Each life of a bucket has an entry of
// its own, so a removal that comes late cannot hide the next one.

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/format"
	"keyroute.example/keyroute/internal/roster"
)

// catalogName is the bucket that lists a member's buckets. S3 cannot name it.
const catalogName = ""

var errNewLife = errors.New("the bucket has been made and deleted meanwhile")

// Life is one life of a bucket, from its making to its deletion.
type Life struct {
	Bucket    string
	Floor     uint64
	Successor roster.Hash // whose floors start again from zero
}

func (b *bucket) life(floor uint64) Life { return Life{b.name, floor, b.successor} }

// Entry is the name of the life's record in the catalog.
func (l Life) Entry() string {
	switch {
	case l.Successor != roster.Hash{}:
		return fmt.Sprintf("%s%s/%016x/%s", format.KindBucket, l.Bucket, l.Floor, l.Successor)
	case l.Floor != 0:
		return fmt.Sprintf("%s%s/%016x", format.KindBucket, l.Bucket, l.Floor)
	}
	return format.KindBucket + l.Bucket
}

// LifeOf undoes Entry. A part that is absent reads as zero.
func LifeOf(entry string) (l Life) {
	name, rest, _ := strings.Cut(strings.TrimPrefix(entry, format.KindBucket), "/")
	floor, successor, _ := strings.Cut(rest, "/")
	id, _ := hex.DecodeString(successor)
	copy(l.Successor[:], id)
	l.Floor, _ = strconv.ParseUint(floor, 16, 64)
	l.Bucket = name
	return l
}

func bucketOf(entry string) string { return LifeOf(entry).Bucket }

// UncheckedBucket is why Buckets failed. Its text may be logged, and so leaves the name out.
type UncheckedBucket struct {
	Name  string
	cause error
}

func (e *UncheckedBucket) Error() string { return "one of the buckets: " + e.cause.Error() }
func (e *UncheckedBucket) Unwrap() error { return e.cause }

// Buckets lists the member's own buckets, and those accepted from others.
func (g *Gateway) Buckets(ctx context.Context) ([]Bucket, error) {
	entries, err := g.catalog().under(ctx, format.KindBucket)
	if err != nil {
		return nil, err
	}
	buckets := make([]Bucket, len(entries))
	latest := map[string]int{} // a bucket's live entries come last, in the order of its lives
	for i, entry := range entries {
		latest[bucketOf(entry.Name)] = i
	}
	group, checking := g.newCalls(ctx)
	for name, i := range latest {
		entry := entries[i]
		group.Go(func() error {
			present, err := g.isPresent(checking, name)
			if err != nil {
				return &UncheckedBucket{Name: name, cause: err}
			} else if present {
				buckets[i] = Bucket{Name: name, Created: entry.Time(), Shared: isSharedName(name)}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	buckets = slices.DeleteFunc(buckets, func(b Bucket) bool { return b.Name == "" })
	slices.SortFunc(buckets, func(a, b Bucket) int { return strings.Compare(a.Name, b.Name) })
	return buckets, nil
}

// isPresent checks a listed bucket, which may have been deleted or never made. A shared one counts even if
// access has ended: a program that mirrors all buckets would delete its copy of one that is missing.
func (g *Gateway) isPresent(ctx context.Context, name string) (bool, error) {
	if !isSharedName(name) {
		b := g.ownBucket(name)
		lookup, err := b.index().Get(ctx, b.id, index.PolicyName)
		policy := lookup.Record // its detail may be spoilt, which must not hide the other buckets
		if err == nil && b.unrestored && policy.Entry.Stamp.IsZero() {
			return false, errUnrestored
		}
		return !policy.Entry.Stamp.IsZero() && !policy.Entry.Deleted, explain(err)
	}
	if g.isLeftBehind(ctx, name) {
		return true, nil
	}
	b, p, err := g.openExisting(ctx, name)
	ended, ungranted := errors.AsType[index.Ungranted](err)
	switch {
	case err == nil:
		b.noteLife(ctx, p.floor)
	case ungranted:
		seen := b.share.Load().Floor
		return !ended.Gone && (seen == nil || *seen >= ended.Floor), nil
	case errors.Is(err, ErrNoBucket):
		return false, nil
	case errors.Is(err, index.ErrNoQuorum), ctx.Err() != nil:
		return false, err
	}
	return true, nil
}

// CreateBucket lists the bucket, and then writes the policy that makes it exist.
func (g *Gateway) CreateBucket(ctx context.Context, name string) error {
	if isSharedName(name) {
		if err := g.StatBucket(ctx, name); !errors.Is(err, ErrNoBucket) && !errors.Is(err, ErrDenied) {
			return cmp.Or(err, ErrBucketExists) // which is what rclone expects before it writes
		}
		return fmt.Errorf("%w: names of this form are kept for buckets that others share with you", ErrDenied)
	}
	b, err := g.open(ctx, name)
	if err != nil {
		return err
	}
	for err = errNewLife; errors.Is(err, errNewLife); {
		err = b.create(ctx)
	}
	return err
}

func (b *bucket) create(ctx context.Context) error {
	seen, _, err := b.fetchPolicy(ctx)
	if err != nil {
		return err
	}
	entry := b.life(seen.floor).Entry()
	if seen.exists { // the first releases listed a bucket last, and may have been cut off before that
		listed, err := b.g.catalog().read(ctx, entry)
		if err == nil && !listed.live {
			err = b.g.catalog().store(ctx, entry, format.Content{})
		}
		return cmp.Or(err, ErrBucketExists)
	}
	if err := b.g.catalog().store(ctx, entry, format.Content{}); err != nil {
		return err
	}
	_, err = b.changePolicy(ctx, func(p *policy) error {
		switch {
		case p.floor != seen.floor:
			return errNewLife
		case p.exists:
			return ErrBucketExists
		}
		p.begin()
		return nil
	})
	return err
}

// StatBucket reports whether the bucket exists and may be read.
func (g *Gateway) StatBucket(ctx context.Context, name string) error {
	_, _, err := g.openExisting(ctx, name)
	return err
}

func (g *Gateway) openExisting(ctx context.Context, name string) (*bucket, *policy, error) {
	b, err := g.open(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	p, _, err := b.fetchPolicy(ctx)
	if err == nil {
		err = p.usable()
	}
	return b, p, err
}
