package bucket

// A member's bucket lies in the original index, until one of the member's devices leaves its partition for a
// successor. The name then means another bucket, with its own salt and keys. Nothing is ever compared between the two.

import (
	"context"
	"fmt"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	// ErrUnrestored lasts until the owner acts.
	ErrUnrestored = fmt.Errorf("%w: the laptops that kept this are lost, and `keyroute rescue restore` "+
		"has not finished, or ran on a device that is now revoked",
		ErrUnavailable)
	errLeft = fmt.Errorf("%w: a restore began during the write, and may lack it", ErrUnavailable)
)

// site is where one of the member's own buckets lies.
type site struct {
	successor roster.Hash // zero for the original index
	// unrestored is set until the member's restore has ended. Till then a bucket that is absent may be yet to come.
	unrestored bool
}

// siteOf is where the member's buckets in a partition lie now.
func (set *Set) siteOf(partition uint16) site {
	id := set.indexOf(set.member.Key(), partition).ID
	if id == (roster.Hash{}) {
		return site{}
	}
	return site{successor: id, unrestored: !roster.HasRestored(set.Roster.Current(), set.member.Key(), id)}
}

func (set *Set) indexOf(member identity.Key, partition uint16) roster.Successor {
	if set.Roster == nil {
		return roster.Successor{}
	}
	return roster.IndexOf(set.Roster.Current(), member, partition)
}

// BucketIn is what one of a member's names means in a successor, or in the original index if that is zero.
//
// The salt is the first of a fixed series that lands in the name's own partition. Blocks belong to a partition's
// number, so a restored record can name them where they are. Yet no record of another index is valid in the bucket.
func BucketIn(member seal.Member, name string, successor roster.Hash) index.Bucket {
	original := index.Bucket{Owner: member.Key(), Salt: member.Salt(name)}
	if successor == (roster.Hash{}) {
		return original
	}
	partition := original.Partition()
	for try := uint64(0); ; try++ {
		bucket := index.Bucket{Owner: member.Key(), Salt: member.SaltIn(successor, name, try)}
		if bucket.Partition() == partition {
			return bucket
		}
	}
}

// ownBucket is what one of the member's own names means now.
func (set *Set) ownBucket(name string) *Bucket {
	at := set.siteOf(BucketIn(set.member, name, roster.Hash{}).Partition())
	id := BucketIn(set.member, name, at.successor)
	b := set.use(&state{name: name, site: at, ownKeys: set.member.Own(id.Salt), always: name == catalogName})
	b.identify(id, at.successor)
	return b
}

// identify says which bucket b is, and in which index.
func (b *Bucket) identify(id index.Bucket, successor roster.Hash) {
	b.ID, b.successor = id, successor
	lists := b.set.lists
	if successor != (roster.Hash{}) {
		lists = lists.In(b.set.Successor(successor))
	}
	b.listing = lists.Bucket(id, source{b.set.itself.use(b.state)}) // which outlives the request
}

// Index is the one in which the bucket lies.
func (b *Bucket) Index() index.Index {
	in := b.set.Index
	if b.successor != (roster.Hash{}) {
		in = b.set.Successor(b.successor)
	}
	if b.ownKeys == nil {
		return in
	}
	return leavable{Index: in, bucket: b}
}

// outdated reports whether the member has left the bucket's site, or has finished restoring it, since b was made.
// A shared bucket never moves: its name comes from its id.
func (b *Bucket) outdated() bool { return b.ownKeys != nil && b.site != b.set.siteOf(b.ID.Partition()) }

// leftBehind reports whether the owner's name for the bucket now means another.
func (b *Bucket) leftBehind() bool {
	now := b.set.indexOf(b.ID.Owner, b.ID.Partition())
	if now.ID == b.successor || now.Number == 0 {
		return false
	}
	own, known := roster.FindSuccessor(b.set.Roster.Current(), b.successor) // a guest may not have heard of it yet
	return b.successor == roster.Hash{} || known && now.Compare(own) > 0
}

// Catalog is the bucket that lists the member's others.
func (set *Set) Catalog() *Bucket {
	b := set.use(set.lastCatalog.Load())
	if b.state == nil || b.outdated() {
		b = set.ownBucket(catalogName)
		set.lastCatalog.Store(b.state)
	}
	return b
}

// IsRestored reports whether the bucket lies in a successor.
func (b *Bucket) IsRestored() bool { return b.successor != roster.Hash{} }

// checkOpen fails unless a restore has opened the bucket. Without that, a client would take what has been copied so
// far for all that there is, and a sync would delete the rest from the member's own disk.
func (b *Bucket) checkOpen(ctx context.Context) error {
	opened := func(p *policy) bool { return p != nil && !p.stamp.IsZero() && p.restorer == 0 }
	if !b.unrestored || opened(b.policy.Load()) {
		return nil
	}
	p, _, err := b.fetchPolicy(ctx)
	if err == nil && !opened(p) {
		return ErrUnrestored
	}
	return err
}

// leavable is the index of one of the member's own buckets. It acknowledges no write after this device has left.
//
// The device signs that it has left only once its roster says so, and the restore waits for that signature. So a
// write that passes the check was stored before the restore began to look for records.
type leavable struct {
	index.Index
	bucket *Bucket
}

func (l leavable) Put(ctx context.Context, in index.Bucket, r index.Record, generation uint64) (index.Result, error) {
	return l.check(l.Index.Put(ctx, in, r, generation))
}

func (l leavable) Update(ctx context.Context, in index.Bucket, name index.Name, edit index.Edit) (index.Result, error) {
	return l.check(l.Index.Update(ctx, in, name, edit))
}

func (l leavable) check(result index.Result, err error) (index.Result, error) {
	if err == nil && l.bucket.leftBehind() {
		return index.Result{Outcome: index.Unknown}, errLeft
	}
	return result, err
}

// isLeftBehind reports whether a shared bucket's owner has left it for a successor. Its seats may never answer again,
// and that must not hide the guest's other buckets.
func (set *Set) isLeftBehind(ctx context.Context, name string) bool {
	b, err := set.OpenBucket(ctx, name)
	return err == nil && b.leftBehind()
}

// isSucceeded reports whether members have given up waiting for the seats of a shared bucket.
func (set *Set) isSucceeded(ctx context.Context, name string) bool {
	b, err := set.OpenBucket(ctx, name)
	if err != nil || set.Roster == nil {
		return false
	}
	chain := successor.Chain(set.Roster.Current(), b.ID.Partition())
	return chain[len(chain)-1].ID != b.successor
}
