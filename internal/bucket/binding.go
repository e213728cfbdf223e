package bucket

// An upload from below level.Fourth has no hashes, so a guest who made it can still change its bytes. Only the owner's
// device may end that, by binding the object: it adds the hashes to the record, or its word that no guest made it.
// This file says which buckets need that. Package object does it.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

var errAwaitsBinding = fmt.Errorf("%w: this object is from an earlier release, and its bucket's owner has yet to check "+
	"it. A device of theirs does that when it next runs", ErrUnavailable)

var errPledged = Explain(errors.New("a laptop or a device has sent other bytes than this object had at first"))

// kindPledge begins the names of the catalog's records that Pledge makes.
const kindPledge = format.KindSetting + "pledge "

// Unhashed is what a reader does with an object that has no hashes, and that a guest may have uploaded.
type Unhashed int

// The ways to treat such an object.
const (
	// TrustSigners is for a bucket to which no guest has ever written, and for any below level.Fourth.
	TrustSigners Unhashed = iota
	// BindFirst has nobody read it until the owner's device has bound it.
	BindFirst
	// CheckETag is for a bucket whose owner has gone, as nobody can write there.
	CheckETag
	// Refuse is for a bucket that DemandsHashes.
	Refuse
)

// bindings is what a device knows of the guests who wait for one.
type bindings struct {
	due       chan struct{}
	tellOwner func(index.Bucket) // nil if this device has no way to

	mu    sync.Mutex
	asked map[identity.Key]index.Bucket // the latest that each member has named
}

func (s *bindings) ask(guest identity.Key, id index.Bucket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.asked == nil {
		s.asked = map[identity.Key]index.Bucket{}
	}
	s.asked[guest] = id
	wake.Signal(s.due)
}

// BindsUploads reports whether the cooperative has the level from which objects are bound.
func (set *Set) BindsUploads() bool { return set.Roster != nil && set.HasLevel(level.Fourth) }

// BindingDue is signalled when Unbound may have more to list.
func (set *Set) BindingDue() <-chan struct{} { return set.bindings.due }

// UnhashedAt returns the rule under the policy that came with a record.
func (b *Bucket) UnhashedAt(ctx context.Context, read *Record) (Unhashed, error) {
	p, err := b.current(ctx, read.Lookup.Policy)
	switch {
	case err != nil:
		return Refuse, err
	case p.hashed:
		return Refuse, nil
	case !b.set.BindsUploads() || !b.mayHaveHadWriters(p):
		return TrustSigners, nil
	case b.ownerHasGone():
		return CheckETag, nil
	}
	return BindFirst, nil
}

// mayHaveHadWriters is false only if no guest can have written to the bucket. The end of a grant to write draws a key,
// and a policy lists every key for good. A restored bucket has the objects of another policy.
func (b *Bucket) mayHaveHadWriters(p *policy) bool {
	writes := func(grant index.Grant) bool { return grant.Write }
	return slices.ContainsFunc(p.grants, writes) || len(p.keyIDs) > 0 || b.successor != roster.Hash{}
}

// AwaitBinding tells the owner's devices that this guest waits for them, and returns the error for its request.
func (b *Bucket) AwaitBinding() error {
	if tell := b.set.bindings.tellOwner; tell != nil {
		tell(b.ID)
	}
	return errAwaitsBinding
}

// ForBinding returns the same bucket for the write that binds an object. That is no part of the request which has
// prompted it, and must not fail for a full quota.
func (b *Bucket) ForBinding() *Bucket { return b.set.itself.use(b.state).Tidying() }

// Pledge fails if the member's catalog has other hashes for an object's bytes. With keep, it notes these for good.
// That is for a binding that no record keeps safe: a guest can take it off a locked version, and the history takes none.
// Other bytes with the same MD5 could then be offered for the next.
func (b *Bucket) Pledge(ctx context.Context, of format.Content, hashes [][]format.Digest, keep bool) error {
	upload := codec.Marshal([]any{b.ID, of.Summary.MD5, format.WithBinding(of.Detail.Segments, nil)})
	name := fmt.Sprintf("%s%x", kindPledge, sha256.Sum256(upload))
	pledge := format.Attributes{kindPledge: fmt.Sprintf("%x", sha256.Sum256(codec.Marshal(hashes)))}
	earlier, err := b.set.Catalog().Read(ctx, name)
	switch {
	case err != nil:
		return err
	case earlier.Live && !maps.Equal(earlier.Detail.Attributes, pledge):
		return errPledged
	case earlier.Live, !keep:
		return nil
	}
	first := AsItIs(format.Content{Detail: format.Detail{Attributes: pledge}})
	_, err = b.set.Catalog().Commit(ctx, Write{Name: name, Expect: Still(earlier.Stamp(), false), Edit: first, Exclusive: true})
	return err
}

// keepsGuestsWaiting reports whether a guest can be told to wait for a binding under p.
func (b *Bucket) keepsGuestsWaiting(p *policy) bool {
	return p.usable() == nil && !p.hashed && len(p.grants) > 0 && b.mayHaveHadWriters(p)
}

// bindSoon follows a change of the policy, as a new grant or a new key can make guests wait.
func (b *Bucket) bindSoon(p *policy) {
	if b.keepsGuestsWaiting(p) && !p.bound {
		wake.Signal(b.set.bindings.due)
	}
}

// Unbound lists the member's own buckets in which guests may meet objects that are not bound: those that have not been
// gone through yet, and those that a guest has named since the last call. The list counts with an error too.
func (set *Set) Unbound(ctx context.Context) (names []string, _ error) {
	entries, err := set.Catalog().Under(ctx, format.KindBucket)
	if err != nil {
		return nil, err
	}
	set.bindings.mu.Lock()
	asked := maps.Clone(set.bindings.asked)
	clear(set.bindings.asked)
	set.bindings.mu.Unlock()
	var failures []error
	for _, entry := range entries {
		name := bucketOf(entry.Name)
		if IsShared(name) || slices.Contains(names, name) {
			continue
		}
		b := set.ownBucket(name)
		p, _, err := b.fetchPolicy(ctx)
		failures = append(failures, err)
		if err != nil || !b.keepsGuestsWaiting(p) {
			continue
		}
		isAwaited := false
		for guest, id := range asked {
			isAwaited = isAwaited || id == b.ID && index.Allows(p.grants, guest, false)
		}
		if !p.bound || isAwaited {
			names = append(names, name)
		}
	}
	return names, errors.Join(failures...)
}

// NoteBound spares the member's devices another walk through the bucket. No reader relies on it, as an undo can bring
// back an object that is not bound.
func (b *Bucket) NoteBound(ctx context.Context) error {
	if p := b.policy.Load(); p != nil && p.bound {
		return nil
	}
	_, err := b.changePolicy(ctx, func(p *policy) error {
		p.bound = true
		return p.usable()
	})
	return err
}
