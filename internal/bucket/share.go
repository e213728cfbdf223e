package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	maxBucketName = 63
	// MaxGrants keeps a policy, which holds wrapped keys for each grant, within one record.
	MaxGrants = 1000
	// maxKeys bounds a policy's keys and grants together, so that it has room for the key that each revocation draws.
	// A bucket that is also shared with everyone holds each key twice, and may have half as many.
	maxKeys = 30_000
	// spareKeys is more than the revocations that a member can make.
	spareKeys = 2048
)

// sharedName matches the names of other members' buckets. Such a name ends in part of the bucket's id
// and can never be a member's own, so a gateway may remember what it means.
var sharedName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]*-shared-[0-9a-f]{8}$`)

// IsShared reports whether a name has the form that is kept for other members' buckets.
func IsShared(name string) bool { return sharedName.MatchString(name) }

// Offer is what the owner of a bucket hands to those who have been granted access.
type Offer struct {
	Bucket    index.Bucket `cbor:"1,keyasint"`
	Name      string       `cbor:"2,keyasint"`
	Link      *seal.Key    `cbor:"3,keyasint,omitempty"` // if the bucket is shared with everyone
	Successor roster.Hash  `cbor:"4,keyasint,omitzero"`  // in which the bucket lies
}

// UnmarshalCBOR also reads the codes that the first releases printed, which people may have kept.
func (o *Offer) UnmarshalCBOR(data []byte) error {
	var first struct {
		_      struct{} `cbor:",toarray"`
		Bucket index.Bucket
		Name   string
	}
	if codec.Unmarshal(data, &first) == nil {
		*o = Offer{Bucket: first.Bucket, Name: first.Name}
		return nil
	}
	type keyed Offer
	return codec.Unmarshal(data, (*keyed)(o))
}

// Share lets a member read a bucket, or also write to it. With index.Everyone, it lets in whoever is a member
// at the time of a request and has the offer.
func (set *Set) Share(ctx context.Context, name string, with identity.Key, write bool) (Offer, error) {
	b, err := set.OpenBucket(ctx, name)
	if err != nil {
		return Offer{}, err
	}
	p, err := b.changePolicy(ctx, func(p *policy) error { return p.grant(index.Grant{Member: with, Write: write}) })
	if err != nil {
		return Offer{}, err
	}
	offer := Offer{Bucket: b.ID, Name: name, Successor: b.successor}
	if with == index.Everyone && p.link != nil {
		offer.Link = new(seal.Key)
		*offer.Link, err = b.ownKeys.Link(*p.link)
	}
	return offer, Explain(err)
}

// ShareWithMany is Share for several members by name, in one change of the policy. It takes nobody's right to write away.
func (set *Set) ShareWithMany(ctx context.Context, name string, members []identity.Key, write bool) (Offer, error) {
	b, err := set.OpenBucket(ctx, name)
	if err != nil {
		return Offer{}, err
	}
	_, err = b.changePolicy(ctx, func(p *policy) error {
		for _, member := range members {
			writes := write || slices.Contains(p.grants, index.Grant{Member: member, Write: true})
			if err := p.grant(index.Grant{Member: member, Write: writes}); err != nil {
				return err
			}
		}
		return nil
	})
	return Offer{Bucket: b.ID, Name: name, Successor: b.successor}, err
}

func (p *policy) grant(grant index.Grant) error {
	if !p.exists {
		return ErrNoBucket
	}
	if p.out.hasGone(grant.Member) { // by the owner's word they are back, unless the roster says otherwise
		p.out.Gone = maps.Clone(p.out.Gone)
		delete(p.out.Gone, grant.Member)
	}
	if slices.Contains(p.grants, grant) {
		return nil
	}
	if !grant.Write && index.Allows(p.grants, grant.Member, true) {
		p.rotate() // the key of a record then shows whether the member could still write
	}
	if grant.Member == index.Everyone && p.link == nil {
		p.link = new(seal.NewKeyID(p.era))
	}
	p.grants = append(without(p.grants, grant.Member), grant)
	if len(p.grants) > MaxGrants {
		return fmt.Errorf("a bucket can be shared with at most %d members by name; `--all` shares it with everyone",
			MaxGrants)
	}
	if limit := p.keyLimit(); len(p.grants)+len(p.keyIDs) > limit {
		return fmt.Errorf("a bucket can be shared %d times in all: copy its objects to a bucket with a new name", limit)
	}
	return nil
}

func (p *policy) keyLimit() int {
	if p.link != nil {
		return maxKeys / 2
	}
	return maxKeys
}

// Unshare ends a grant, and seals later records under a key that it never gave.
func (set *Set) Unshare(ctx context.Context, name string, with identity.Key) error {
	b, err := set.OpenBucket(ctx, name)
	if err != nil {
		return err
	}
	_, err = b.changePolicy(ctx, func(p *policy) error {
		if !p.exists {
			return ErrNoBucket
		}
		before := len(p.grants)
		p.grants = without(p.grants, with)
		if len(p.grants) < before {
			p.rotate()
		}
		if with == index.Everyone {
			p.link = nil
		}
		return nil
	})
	return err
}

// Grants lists who else may use a bucket. For its owner, it first settles any change that was cut off, so
// that a member who is not listed has been revoked in full.
func (set *Set) Grants(ctx context.Context, name string) ([]index.Grant, error) {
	b, p, err := set.openExisting(ctx, name)
	if err == nil && b.ownKeys != nil {
		p, err = b.changePolicy(ctx, (*policy).usable)
	}
	if err != nil {
		return nil, err
	}
	return p.grants, nil
}

// Accept adds another member's bucket to this member's list, and returns the name it has there. An own bucket keeps its
// name: to a client a second one would be another bucket, and a move between the two would delete every object.
func (set *Set) Accept(ctx context.Context, offer Offer) (string, error) {
	if offer.Bucket.Owner == set.member.Key() {
		if set.ownBucket(offer.Name).ID != offer.Bucket {
			return "", ErrNoBucket
		}
		return offer.Name, set.StatBucket(ctx, offer.Name)
	}
	name, earlier, err := set.guestsName(ctx, offer)
	if err != nil {
		return "", err
	}
	if earlier.Live && (earlier.Detail.Shared == nil || *earlier.Detail.Shared != offer.Bucket) {
		return "", ErrBucketExists
	}
	b := set.use(new(state))
	b.identify(offer.Bucket, offer.Successor)
	p, link, err := b.bestLink(ctx, offer.Link, earlier.Detail.Link)
	if err != nil {
		return "", err
	}
	s := format.Share{Shared: &offer.Bucket, Link: link, Names: new(p.keys.NameKey()), Floor: &p.floor}
	s.Successor = offer.Successor
	if p.gate != nil && link != nil {
		s.Gate = b.gateKeyAtHand(p)
	}
	b.share.Store(&s)
	if err := set.Catalog().Store(ctx, format.KindBucket+name,
		format.Content{Detail: format.Detail{Share: s}}); err != nil {
		return "", err
	}
	b.sharedAs = name
	set.buckets.ContainsOrAdd(name, b.state)
	return name, nil
}

// guestsName returns the name of another member's bucket, and what the catalog holds under it. Clients refuse a dot
// before the suffix, but a name that an earlier release cut there stays: a bucket must not have two.
func (set *Set) guestsName(ctx context.Context, offer Offer) (string, *Record, error) {
	id := offer.Bucket.ID()
	suffix := fmt.Sprintf("-shared-%x", id[:4])
	stem := offer.Name[:min(len(offer.Name), maxBucketName-len(suffix))]
	name := stem + suffix
	if !IsShared(name) {
		return "", nil, fmt.Errorf("%q is not a bucket name", offer.Name)
	}
	entry, err := set.Catalog().Read(ctx, format.KindBucket+name)
	if err == nil && !entry.Live && strings.HasSuffix(stem, ".") {
		name = strings.TrimRight(stem, ".") + suffix
		entry, err = set.Catalog().Read(ctx, format.KindBucket+name)
	}
	return name, entry, err
}

// bestLink returns a policy that lets this member in, and the link to keep. An offer's replaces the one that is kept
// only if it opens the bucket, which a grant by name would hide.
func (b *Bucket) bestLink(ctx context.Context, offered, kept *seal.Key) (*policy, *seal.Key, error) {
	b.share.Store(&format.Share{Link: cmp.Or(offered, kept)})
	p, lookup, err := b.fetchPolicy(ctx)
	if err == nil {
		err = p.usable()
	}
	if err != nil || offered == nil {
		return p, kept, err
	}
	if b.wantsGateKey(p) {
		if err := b.fetchGateKey(ctx, p); err != nil {
			return nil, nil, err
		}
	}
	var d policyDetail
	if _, err := codec.UnmarshalFirst(lookup.Record.Detail, &d); err == nil && b.openPosted(p, d.Posted) != nil {
		return p, offered, nil
	}
	return p, kept, nil
}

// noteLife has the catalog say that this member has seen a life of another member's bucket, if it names an earlier one
// or none, or has it dismissed.
func (b *Bucket) noteLife(ctx context.Context, floor uint64) {
	if s := b.share.Load(); s.Floor == nil || *s.Floor < floor || s.Dismissed {
		b.amendShare(ctx, func(s *format.Share) {
			if s.Floor == nil || *s.Floor < floor {
				s.Floor = &floor
			}
			s.Dismissed = false
		})
	}
}

// amendShare edits what the catalog says of another member's bucket. If that fails, a later request tries again.
func (b *Bucket) amendShare(ctx context.Context, edit func(*format.Share)) {
	f, err := b.set.Catalog().Read(ctx, format.KindBucket+b.sharedAs)
	if err != nil || !f.Live {
		return
	}
	before := f.Detail.Share
	if edit(&f.Detail.Share); f.Detail.Share != before {
		w := Write{Name: f.Summary.Name, Expect: Still(f.Stamp(), true), Edit: AsItIs(f.Content)}
		if _, err := b.set.Catalog().Commit(ctx, w); err != nil {
			return
		}
	}
	b.share.Store(&f.Detail.Share)
}

// forget takes another member's bucket off this member's list, once its policy has ended the access. To get in again
// takes a new policy, at which the member's other gateways look at the list again. They would miss the return of an
// owner who is out of the cooperative, so that one's bucket is only dismissed.
func (set *Set) forget(ctx context.Context, name string) error {
	switch err := set.StatBucket(ctx, name); {
	case err == nil:
		return errNotOwner
	case errors.Is(err, index.ErrNoQuorum) && set.isSucceeded(ctx, name),
		errors.As(err, new(index.Ungranted)), errors.Is(err, errSharedAnew):
		defer set.buckets.Remove(name)
		return set.Catalog().Erase(ctx, format.KindBucket+name)
	case errors.Is(err, ErrDenied):
		return set.dismiss(ctx, name)
	default:
		return err
	}
}

func (set *Set) dismiss(ctx context.Context, name string) error {
	f, err := set.Catalog().Read(ctx, format.KindBucket+name)
	if err != nil || !f.Live {
		return err
	}
	f.Detail.Dismissed = true
	if err := set.Catalog().Store(ctx, format.KindBucket+name, format.Content{Detail: f.Detail}); err != nil {
		return err
	}
	if err := set.StatBucket(ctx, name); !errors.Is(err, ErrNoBucket) { // the seats let this member in after all
		return cmp.Or(err, errNotOwner)
	}
	return nil
}

func (set *Set) sharedBucket(ctx context.Context, name string) (*Bucket, error) {
	b := set.use(&state{sharedAs: name})
	if err := b.loadShare(ctx); err != nil {
		return nil, err
	}
	b.identify(*b.share.Load().Shared, b.share.Load().Successor)
	return b, nil
}

func (b *Bucket) loadShare(ctx context.Context) error {
	f, err := b.set.Catalog().Read(ctx, format.KindBucket+b.sharedAs)
	if err != nil {
		return err
	}
	if !f.Live || f.Detail.Shared == nil || f.Detail.Shared.Owner == b.set.member.Key() { // earlier releases accepted own buckets
		return ErrNoBucket
	}
	b.share.Store(&f.Detail.Share)
	return nil
}

func without(grants []index.Grant, member identity.Key) []index.Grant {
	return slices.DeleteFunc(grants, func(grant index.Grant) bool { return grant.Member == member })
}
