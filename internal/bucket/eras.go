package bucket

// A revocation begins a new era of a member's keys, and the revoked device keeps the member's old secret. With a
// host's help it can read any record and plant any policy. So nothing new is sealed under a policy unless the
// owner's present era has signed it and its key is of that era. Reading needs neither.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

const policyPurpose = "keyroute bucket policy v1"

// renewWait bounds the renewal of one bucket, as the homes that keep it may be asleep.
const renewWait = time.Minute

// These say why nothing new may be sealed for a bucket.
var (
	errBehind = fmt.Errorf("%w: somebody's keys have just changed, and this device has not heard of it yet",
		ErrUnavailable)
	ErrUnconfirmed = fmt.Errorf("%w: the owner's keys have changed, and they have not confirmed whom this bucket is "+
		"shared with. `keyroute device rekey` does that", ErrUnavailable)
	ErrLeaked = fmt.Errorf("%w: a revoked device of yours, or of the bucket's owner, holds the present keys. "+
		"`keyroute device rekey` changes them", ErrUnavailable)
	errNoRoomForKey = fmt.Errorf("%w: a former member or a revoked device may hold this bucket's keys, and it "+
		"has no room for more. Its owner must stop sharing it with them, or copy it to a new bucket", ErrUnavailable)
	ErrGuestMovedOn = fmt.Errorf("%w: a former member or a revoked device may hold this bucket's keys. "+
		"They change when a device of its owner's next runs", ErrUnavailable)
)

// policyEras is what a policy says about eras.
type policyEras struct {
	era     int    // the owner's, as the policy claims
	proof   *proof // of that claim
	lacking error  // set if this device of the owner's does not hold era
	out     excluded
	// spent says that one of those could hold the key that still seals. It ends when the next key takes over.
	spent bool
	// In a policy that is being made: the public keys of the named guests, and of the gate's holders.
	wrapTo, gateTo map[identity.Key]identity.Key
	// confirmed is set by an edit in which the owner has seen the grants.
	confirmed bool
}

// proof is an era's signature on a policy.
type proof struct {
	digest    [32]byte
	signature identity.Signature
	signer    atomic.Pointer[identity.Key] // once checked
}

// proofOf takes a record whose Detail ends with signature.
func (b *Bucket) proofOf(r index.Record, signature []byte) *proof {
	if len(signature) != len(identity.Signature{}) {
		return nil
	}
	r.Detail = r.Detail[:len(r.Detail)-len(signature)]
	return &proof{digest: b.digest(r), signature: identity.Signature(signature)}
}

func (b *Bucket) digest(r index.Record) [32]byte {
	signed := []any{b.ID.ID(), r.Entry.Stamp, r.Detail}
	for _, grant := range r.Grants {
		signed = append(signed, grant.Member, grant.Write)
	}
	return sha256.Sum256(codec.Marshal(signed))
}

func (p *proof) by(key identity.Key) bool {
	if p == nil {
		return false
	}
	if known := p.signer.Load(); known != nil && *known == key {
		return true
	}
	if !key.Verify(policyPurpose, p.digest[:], p.signature) {
		return false
	}
	p.signer.Store(&key)
	return true
}

// signPolicy adds the signature of p's era to its record.
func (b *Bucket) signPolicy(p *policy, r index.Record) (index.Record, error) {
	p.proof = nil
	if p.era == 0 {
		return r, nil
	}
	secret, err := b.set.Eras.Secret(p.era)
	if err != nil {
		return r, err
	}
	p.proof = &proof{digest: b.digest(r)}
	p.proof.signature = secret.Sign(policyPurpose, p.proof.digest[:])
	r.Detail = append(r.Detail, p.proof.signature[:]...)
	return r, nil
}

// catalogPolicy stands in for the policy that the catalog does not have.
func (b *Bucket) catalogPolicy() *policy {
	era, _ := b.set.Eras.Of(b.ID.Owner)
	return &policy{exists: true, keys: b.ownKeys, keyIDs: []seal.KeyID{seal.FirstKeyID(era)}}
}

// trusts reports whether no revoked device can have made p. It also returns the owner's present era.
func (b *Bucket) trusts(p *policy) (era int, trusted bool) {
	era, key := b.set.Eras.Of(b.ID.Owner)
	return era, b.always || p.era == era && (era == 0 || p.proof.by(key))
}

// sealsSafely says why nothing new may be sealed under p, if so.
func (b *Bucket) sealsSafely(p *policy) error {
	switch era, trusted := b.trusts(p); {
	case p.era > era:
		return errBehind
	case b.set.Eras.Leaked(b.ID.Owner), b.set.Eras.Leaked(b.set.member.Key()):
		return ErrLeaked
	case !trusted || p.keyID().Era() < era:
		return ErrUnconfirmed
	case !b.isExposed(p):
		return nil
	case p.hasRoomForKey() || p.due != nil:
		return ErrGuestMovedOn
	}
	return errNoRoomForKey
}

// wantsRenewal reports whether the owner's device can and should give p new keys, without asking.
func (b *Bucket) wantsRenewal(p *policy) bool {
	era, trusted := b.trusts(p)
	if b.always {
		return false
	}
	if !trusted {
		return p.era <= era && len(b.keptGrants(p)) == 0
	}
	wantsKey := p.hasRoomForKey() && (b.isExposed(p) || b.lacksGate(p))
	return p.keyID().Era() < era || p.due != nil && (p.spent || len(p.out.Eras) > 0) || wantsKey || b.owesKeys(p)
}

func (p *policy) hasRoomForKey() bool { return len(p.grants)+len(p.keyIDs) < p.keyLimit() }

// rewritable copies p to be written again. Unless p is trusted, the copy is of an earlier era than the present one.
func (b *Bucket) rewritable(p *policy) (policy, error) {
	era, trusted := b.trusts(p)
	if p.era > era {
		return policy{}, errBehind
	}
	again := *p
	again.confirmed = false
	if !trusted && p.era > 0 {
		// The copy gives its grantees the keys of its era. So it keeps p's only if p's writer held that era too.
		secret, err := b.set.Eras.Secret(p.era)
		if err != nil {
			return policy{}, Explain(err)
		}
		if p.era == era || !p.proof.by(secret.Key()) {
			again.era = 0
		}
	}
	if !trusted {
		// A manager may be a guest of their own group's bucket, and would then read on after their removal.
		again.grants = slices.DeleteFunc(slices.Clone(p.grants), func(grant index.Grant) bool {
			return b.set.Eras.Dismissed(b.ID.Owner, grant.Member, again.era)
		})
	}
	return again, nil
}

// keptGrants are those that the next policy after p starts with.
func (b *Bucket) keptGrants(p *policy) []index.Grant {
	if again, err := b.rewritable(p); err == nil {
		return again.grants
	}
	return p.grants // no policy can follow it here
}

// renewing applies a change to p, and brings the result into everyone's present era. A policy of an earlier era
// stays there while it has grants that the owner has not confirmed, and can only lose some.
func (b *Bucket) renewing(p *policy, apply func(*policy) (*policy, error)) (*policy, error) {
	base, err := b.rewritable(p)
	if err != nil {
		return nil, err
	}
	era, trusted := b.trusts(p)
	trusted = trusted && base.era == era // the roster may have changed in between
	if _, err := b.set.member.InEra(era); err != nil {
		return nil, Explain(err)
	}
	if !trusted && !p.exists {
		base.grants, base.link = nil, nil
	}
	next, err := apply(&base)
	if err != nil {
		return nil, err
	}
	if !trusted {
		next.out = excluded{}
	}
	// The holders are chosen first. If the roster changes in between, the check of p then knows more, and not less.
	if err := b.chooseHolders(next, next.out); err != nil {
		return nil, err
	}
	isLost := trusted && (b.hasLostHolder(p) || b.lacksGate(p))
	switch {
	case isLost || trusted && p.spent && p.due == nil:
		next.spent = true
		if p.hasRoomForKey() {
			next.rotate()
		}
	case trusted:
	case next.confirmed || len(base.grants) == 0 || len(next.grants) == 0:
		next.era = era
		next.rotate()
		if next.link != nil {
			next.link = new(seal.NewKeyID(era))
		}
	case slices.ContainsFunc(next.grants, func(grant index.Grant) bool {
		return !index.Allows(base.grants, grant.Member, grant.Write)
	}):
		return nil, ErrUnconfirmed
	}
	if next.gateTo != nil && (next.gate == nil || isLost || !trusted) {
		next.gate = &gate{ID: seal.NewKeyID(next.era)}
	}
	return next, nil
}

// mended returns what can be kept of a policy that a thief has made so that no change can follow it, or nil for any
// other. A later era's policy looks the same to a device that is behind. So only a command that has just begun an era
// acts on this.
func (b *Bucket) mended(p *policy) *policy {
	era, trusted := b.trusts(p)
	if trusted || era == 0 {
		return nil
	}
	kept := *p
	kept.policyEras, kept.keys = policyEras{}, b.ownKeys
	kept.grants = slices.DeleteFunc(slices.Clone(p.grants), func(grant index.Grant) bool {
		_, err := seal.WrapTo(grant.Member, policyPurpose, nil)
		return grant.Member != index.Everyone && err != nil
	})
	if len(kept.grants) > MaxGrants {
		kept.grants = nil
	}
	if len(p.keyIDs)+len(kept.grants) > p.keyLimit()+spareKeys {
		kept.keyIDs, kept.due = nil, nil
	}
	if p.era <= era && len(kept.grants) == len(p.grants) && len(kept.keyIDs) == len(p.keyIDs) {
		return nil
	}
	return &kept
}

// Sharing is one of the member's buckets, and who else may use it.
type Sharing struct {
	Bucket string        `json:"bucket"`
	Grants []index.Grant `json:"grants"`
	Spoilt bool          `json:"spoilt,omitempty"` // unless this device is behind, a thief has made its policy unusable
}

// Unconfirmed renews the keys of the member's own buckets as far as it can without asking. It lists those
// that take no writes until the owner has seen their grants and called Confirm. A bucket that fails holds up no other,
// so the list counts with an error too.
//
// A write would renew its bucket too. But a device or a guest that has not heard of the revocation may write first.
func (set *Set) Unconfirmed(ctx context.Context) ([]Sharing, error) {
	entries, err := set.Catalog().Under(ctx, format.KindBucket)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if name := bucketOf(entry.Name); !IsShared(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	list, failures := make([]Sharing, len(names)), make([]error, len(names))
	group, renewing := set.newCalls(ctx)
	for i, name := range names {
		group.Go(func() error {
			list[i], failures[i] = set.ownBucket(name).renew(renewing)
			list[i].Bucket = name
			return nil
		})
	}
	_ = group.Wait() // no call returns an error
	return slices.DeleteFunc(list, func(s Sharing) bool { return len(s.Grants) == 0 && !s.Spoilt }), cmp.Or(failures...)
}

// renew gives the bucket new keys if it wants them, or returns the grants that its owner must see first.
func (b *Bucket) renew(ctx context.Context) (unconfirmed Sharing, err error) {
	ctx, cancel := context.WithTimeout(ctx, renewWait)
	defer cancel()
	p, _, err := b.fetchPolicy(ctx)
	if err != nil || p.restorer != 0 {
		return unconfirmed, err
	}
	if mended := b.mended(p); mended != nil {
		return Sharing{Grants: b.keptGrants(mended), Spoilt: true}, nil // even if it is deleted, as nobody could make it again
	}
	if !p.exists {
		return unconfirmed, nil
	}
	if b.wantsRenewal(p) && !b.mayRenewLater(p) {
		_, err = b.changePolicy(ctx, (*policy).usable)
	} else if _, trusted := b.trusts(p); !trusted {
		unconfirmed.Grants = b.keptGrants(p)
	}
	return unconfirmed, err
}

// mayRenewLater reports whether a bucket with a gate can keep its key until its owner's next write, which renews it.
// Every removal in the cooperative would otherwise make all of its readers fetch a key that seals nothing.
func (b *Bucket) mayRenewLater(p *policy) bool {
	_, trusted := b.trusts(p)
	writes := func(grant index.Grant) bool { return grant.Write }
	return trusted && p.gate != nil && p.due == nil && !slices.ContainsFunc(p.grants, writes) && !b.owesKeys(p)
}

// RenewInUse renews the own buckets that have been used lately, and makes no call for those that seem to need nothing.
func (set *Set) RenewInUse(ctx context.Context) (failure error) {
	for _, b := range set.InMemory() {
		if p := b.policy.Load(); b.IsOwn() && p != nil && len(p.grants) > 0 && b.wantsRenewal(p) && !b.mayRenewLater(p) {
			_, err := b.renew(ctx)
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}

// Confirm gives a bucket keys of the owner's present era, and shares those as the owner has seen. A bucket that is
// shared with everyone gets a new code.
func (set *Set) Confirm(ctx context.Context, seen Sharing) error {
	b, err := set.OpenBucket(ctx, seen.Bucket)
	if err != nil {
		return err
	}
	start := func(current *policy) *policy {
		if seen.Spoilt {
			return cmp.Or(b.mended(current), current)
		}
		return current
	}
	_, err = b.changePolicyFrom(ctx, nil, start, func(p *policy) error {
		p.confirmed = true
		if !slices.Equal(p.grants, seen.Grants) {
			return ErrChangedMeanwhile
		}
		if seen.Spoilt && !p.exists {
			return nil
		}
		return p.usable()
	})
	return err
}

// RenewShared is Unconfirmed for a device with nobody to ask.
func (set *Set) RenewShared(ctx context.Context) error {
	_, err := set.Unconfirmed(ctx)
	return err
}
