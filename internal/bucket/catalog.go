package bucket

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
	"time"

	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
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

// Life names one of the bucket's lives.
func (b *Bucket) Life(floor uint64) Life { return Life{b.name, floor, b.successor} }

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

// Info describes a bucket.
type Info struct {
	Name    string
	Created time.Time
	Shared  bool // by another member, who owns it
	// These are of a shared one, and zero if they cannot be found out.
	Owner  identity.Key
	Rights Rights
	// OwnerGone says that its owner has left or been expelled. It then takes no writes, and none of this member's quota.
	OwnerGone bool
	// Frozen is why this member, who may write, must wait for the owner.
	Frozen error
	// Unseen says that its policy could not be read, so the other fields tell nothing.
	Unseen bool
}

// Rights is what a guest may do in a bucket.
type Rights string

// A guest who may write may also read.
const (
	NoRights Rights = "none"
	MayRead  Rights = "read"
	MayWrite Rights = "write"
)

// Unchecked is why Buckets failed. Its text may be logged, and so leaves the name out.
type Unchecked struct {
	Name  string
	cause error
}

func (e *Unchecked) Error() string { return "one of the buckets: " + e.cause.Error() }
func (e *Unchecked) Unwrap() error { return e.cause }

// Buckets lists the member's own buckets, and those accepted from others.
func (set *Set) Buckets(ctx context.Context) ([]Info, error) {
	entries, err := set.Catalog().Under(ctx, format.KindBucket)
	if err != nil {
		return nil, err
	}
	buckets := make([]Info, len(entries))
	latest := map[string]int{} // a bucket's live entries come last, in the order of its lives
	for i, entry := range entries {
		latest[bucketOf(entry.Name)] = i
	}
	group, checking := set.newCalls(ctx)
	for name, i := range latest {
		entry := entries[i]
		group.Go(func() error {
			info := Info{Name: name, Created: entry.Time(), Shared: IsShared(name)}
			present, err := set.isPresent(checking, &info)
			if err != nil {
				return &Unchecked{Name: name, cause: err}
			} else if present {
				buckets[i] = info
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	buckets = slices.DeleteFunc(buckets, func(b Info) bool { return b.Name == "" })
	slices.SortFunc(buckets, func(a, b Info) int { return strings.Compare(a.Name, b.Name) })
	return buckets, nil
}

// isPresent checks a listed bucket, which may have been deleted or never made. A shared one counts even if
// access has ended: a program that mirrors all buckets would delete its copy of one that is missing.
// It adds to info what it learns of a shared one.
func (set *Set) isPresent(ctx context.Context, info *Info) (bool, error) {
	name := info.Name
	if !IsShared(name) {
		b := set.ownBucket(name)
		lookup, err := b.Index().Get(ctx, b.ID, index.PolicyName)
		policy := lookup.Record // its detail may be spoilt, which must not hide the other buckets
		if err == nil && b.unrestored && policy.Entry.Stamp.IsZero() {
			return false, ErrUnrestored
		}
		return !policy.Entry.Stamp.IsZero() && !policy.Entry.Deleted, Explain(err)
	}
	if set.isLeftBehind(ctx, name) {
		return true, nil
	}
	b, p, err := set.openExisting(ctx, name)
	ended, ungranted := errors.AsType[index.Ungranted](err)
	switch {
	case err == nil:
		b.noteLife(ctx, p.floor)
		info.Owner, info.Rights = b.ID.Owner, MayRead
		info.OwnerGone = b.ownerHasGone()
		if !info.OwnerGone && index.Allows(p.grants, set.member.Key(), true) {
			info.Rights, info.Frozen = MayWrite, b.waitsForOwner(p)
		}
	case ungranted:
		info.Owner, info.Rights, info.OwnerGone = b.ID.Owner, NoRights, b.ownerHasGone()
		seen := b.share.Load().Floor
		return !ended.Gone && (seen == nil || *seen >= ended.Floor), nil
	case errors.Is(err, ErrNoBucket):
		return false, nil
	case errors.Is(err, ErrDenied) && b != nil:
		info.Owner, info.Rights, info.OwnerGone = b.ID.Owner, NoRights, b.ownerHasGone()
	case errors.Is(err, index.ErrNoQuorum), ctx.Err() != nil:
		return false, err
	default:
		info.Unseen = true
	}
	return true, nil
}

// CreateBucket lists the bucket, and then writes the policy that makes it exist.
func (set *Set) CreateBucket(ctx context.Context, name string) error {
	return set.CreateBucketWith(ctx, name, Versioning{})
}

// CreateBucketWith is CreateBucket for a bucket that has versioning from the start.
func (set *Set) CreateBucketWith(ctx context.Context, name string, versioning Versioning) error {
	if IsShared(name) {
		if err := set.StatBucket(ctx, name); !errors.Is(err, ErrNoBucket) && !errors.Is(err, ErrDenied) {
			return cmp.Or(err, ErrBucketExists) // which is what rclone expects before it writes
		}
		return fmt.Errorf("%w: names of this form are kept for buckets that others share with you", ErrDenied)
	}
	b, err := set.OpenBucket(ctx, name)
	if err != nil {
		return err
	}
	id, err := b.policyWrite(fmt.Sprint(versioning))
	if err != nil {
		return err
	}
	if made, err := b.recallPolicy(ctx, id); made || err != nil {
		return err
	}
	for err = errNewLife; errors.Is(err, errNewLife); {
		err = b.create(ctx, id, versioning)
	}
	return err
}

func (b *Bucket) create(ctx context.Context, id *attempt.Write, versioning Versioning) error {
	seen, _, err := b.fetchPolicy(ctx)
	if err != nil {
		return err
	}
	entry := b.Life(seen.floor).Entry()
	if seen.exists { // the first releases listed a bucket last, and may have been cut off before that
		if err := b.set.listAgain(ctx, entry); err != nil {
			return err
		}
		return ErrBucketExists
	}
	if err := b.set.Catalog().Store(ctx, entry, format.Content{}); err != nil {
		return err
	}
	_, err = b.changePolicyOnce(ctx, id, func(p *policy) error {
		switch {
		case p.floor != seen.floor:
			return errNewLife
		case p.exists:
			return ErrBucketExists
		}
		if p.stamp.IsZero() { // an undo may bring back an earlier life's objects
			p.hashed = b.set.Roster != nil && b.StoresHashes()
		}
		p.begin()
		p.versioning = versioning
		return b.configure(p)
	})
	return err
}

// ListAgain enters one of the member's own buckets in the catalog, if it exists and is not there.
func (set *Set) ListAgain(ctx context.Context, name string) error {
	b := set.ownBucket(name)
	seen, _, err := b.fetchPolicy(ctx)
	if err != nil || !seen.exists {
		return err
	}
	return set.listAgain(ctx, b.Life(seen.floor).Entry())
}

func (set *Set) listAgain(ctx context.Context, entry string) error {
	listed, err := set.Catalog().Read(ctx, entry)
	if err != nil || listed.Live {
		return err
	}
	return set.Catalog().Store(ctx, entry, format.Content{})
}

// StatBucket reports whether the bucket exists and may be read.
func (set *Set) StatBucket(ctx context.Context, name string) error {
	_, _, err := set.openExisting(ctx, name)
	return err
}

func (set *Set) openExisting(ctx context.Context, name string) (*Bucket, *policy, error) {
	b, err := set.OpenBucket(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	p, _, err := b.fetchPolicy(ctx)
	if err == nil {
		err = p.usable()
	}
	return b, p, err
}

// Entered is one write of a catalog's entry.
type Entered struct {
	Taken       time.Time
	EndsRestore bool // a restore had written all that it was going to
}

// EachLife passes visit each write, current or kept, of the catalog's entries for the member's own buckets.
func (set *Set) EachLife(ctx context.Context, visit func(Life, Entered)) error {
	catalog := set.Catalog()
	return Explain(catalog.Index().History(ctx, catalog.ID, index.HistoryQuery{}, func(versions []index.Version) error {
		for _, v := range versions {
			entry, err := format.OpenSummary(catalog.ownKeys, v.Record.Entry)
			if err == nil && strings.HasPrefix(entry.Name, format.KindBucket) && !IsShared(bucketOf(entry.Name)) {
				whole, err := format.Open(catalog.ownKeys, v.Record)
				ends := err == nil && whole.Detail.AccessKey == ByRestore
				visit(LifeOf(entry.Name), Entered{Taken: time.UnixMilli(v.Record.Taken), EndsRestore: ends})
			}
		}
		return nil
	}))
}
