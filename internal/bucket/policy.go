package bucket

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

const policyFormat = 1

var errSharedAnew = fmt.Errorf("%w: the bucket has been shared anew; ask its owner for the present code", ErrDenied)

// policy says whether a bucket exists, who else may use it and which key seals new records. Every
// Index reply names the newest policy, so a gateway never acts on an outdated one.
type policy struct {
	stamp   index.Stamp
	exists  bool
	grants  []index.Grant
	keyIDs  []seal.KeyID   // every key that a record may be sealed under; the last seals new ones
	due     *seal.KeyID    // one of keyIDs that is to seal new records, once this policy is final
	floor   uint64         // see index.Record
	closing *index.Closing // likewise; exists and floor then follow its verdict
	link    *seal.KeyID    // names the key in the code, while the bucket is shared with everyone
	gate    *gate          // likewise, from level 4
	keys    *seal.Bucket   // nil if this member may not read the bucket
	// restorer names the restore that is filling the bucket, or that found nothing of it. It is zero for an open
	// bucket.
	restorer   uint64
	versioning Versioning // which stays when the bucket is deleted, for an undo
	fenced     bool       // it changes the versioning of a bucket that is in use; see fence.go
	rules      RulesMark
	hashed     bool      // see Bucket.DemandsHashes; it stays when the bucket is deleted
	bound      bool      // see Bucket.NoteBound
	configured written   // see Bucket.configure
	reserved   time.Time // in an edit: when its stamp was, by the seats' clocks
	policyEras
}

// policyDetail is the Detail of the policy record. It is signed but not secret. Releases up to 0.4 also wrote the keys
// 5 and 7.
type policyDetail struct {
	Format  int                     `cbor:"1,keyasint"`
	KeyIDs  []seal.KeyID            `cbor:"2,keyasint,omitempty"`
	Wrapped map[identity.Key][]byte `cbor:"3,keyasint,omitempty"` // what the first releases wrote in place of Ring
	Due     *seal.KeyID             `cbor:"4,keyasint,omitempty"`
	Ring    *seal.Ring              `cbor:"6,keyasint,omitempty"` // the keys, for members who are named
	Link    *seal.KeyID             `cbor:"8,keyasint,omitempty"`
	Posted  []byte                  `cbor:"9,keyasint,omitempty"`  // the keys, for whoever has the code
	Era     int                     `cbor:"10,keyasint,omitempty"` // the owner's; after era 0, its signature follows the detail
	excluded
	// Name is the bucket's, sealed, so that the owner's catalog can be made again from the policies.
	Name     []byte `cbor:"12,keyasint,omitempty"`
	Restorer uint64 `cbor:"13,keyasint,omitempty"`

	Versioning Versioning `cbor:"20,keyasint,omitzero"`
	Fenced     bool       `cbor:"21,keyasint,omitzero"`
	Rules      RulesMark  `cbor:"25,keyasint,omitzero"`
	Hashed     bool       `cbor:"30,keyasint,omitzero"`
	Bound      bool       `cbor:"31,keyasint,omitzero"`
	Configured int64      `cbor:"41,keyasint,omitzero"` // in Unix milliseconds
	Ahead      int64      `cbor:"42,keyasint,omitzero"`
	Gate       *gate      `cbor:"51,keyasint,omitempty"`
	Spent      bool       `cbor:"52,keyasint,omitzero"`
}

func (p *policy) keyID() seal.KeyID {
	if len(p.keyIDs) == 0 {
		return seal.KeyID{}
	}
	return p.keyIDs[len(p.keyIDs)-1]
}

// rotate draws a key that no former grantee has. It seals nothing yet: another device's policy may still
// replace this one, and grantees could then never open what the key had sealed.
func (p *policy) rotate() { p.rotateTo(seal.NewKeyID(p.era)) }

func (p *policy) rotateTo(id seal.KeyID) {
	p.addKeys(id)
	p.due = &id
}

// addKeys lists more keys, and leaves the one that seals new records as it is.
func (p *policy) addKeys(ids ...seal.KeyID) {
	p.keyIDs = slices.Concat(p.keyIDs[:max(0, len(p.keyIDs)-1)], ids, []seal.KeyID{p.keyID()})
}

// promote has the key that is due seal new records.
func (p *policy) promote() {
	due := *p.due
	others := slices.DeleteFunc(slices.Clone(p.keyIDs), func(id seal.KeyID) bool {
		return id == due || id == seal.KeyID{}
	})
	p.keyIDs, p.due, p.spent = append(others, due), nil, false
}

// keys returns keys that open every record written under policies up to version.
func (b *Bucket) keys(ctx context.Context, stamp index.Stamp) (*seal.Bucket, error) {
	if b.ownKeys != nil {
		return b.ownKeys, nil
	}
	p, err := b.existing(ctx, stamp)
	if err != nil {
		return nil, err
	}
	return p.keys, nil
}

// existing is current for a bucket that must exist and be readable.
func (b *Bucket) existing(ctx context.Context, stamp index.Stamp) (*policy, error) {
	p, err := b.current(ctx, stamp)
	if err == nil {
		err = p.usable()
	}
	return p, err
}

// named is existing for the version that a quorum has just named. If that is none, a policy in memory is of a bucket
// whose records the seats have dropped.
func (b *Bucket) named(ctx context.Context, stamp index.Stamp) (*policy, error) {
	if !b.always && stamp.IsZero() {
		return nil, ErrNoBucket
	}
	return b.existing(ctx, stamp)
}

func (p *policy) usable() error {
	switch {
	case !p.exists:
		return ErrNoBucket
	case p.restorer != 0:
		return ErrUnrestored
	case p.lacking != nil:
		return Explain(p.lacking)
	case p.keys == nil && p.link != nil:
		return errSharedAnew
	case p.keys == nil:
		return Explain(index.ErrDenied)
	}
	return nil
}

// prefetchPolicy fetches the policy beside a bucket's first request, which would otherwise take a second round.
func (b *Bucket) prefetchPolicy(ctx context.Context) (wait func()) {
	if b.always || b.policy.Load() != nil {
		return func() {}
	}
	var fetching sync.WaitGroup
	fetching.Go(func() { _, _, _ = b.fetchPolicy(ctx) }) // whoever needs it tries again
	return fetching.Wait
}

// current returns a policy no older than the version that a quorum has named.
func (b *Bucket) current(ctx context.Context, stamp index.Stamp) (*policy, error) {
	if b.always && b.unrestored {
		return nil, ErrUnrestored
	}
	if b.always {
		return b.catalogPolicy(), nil
	}
	if p := b.policy.Load(); p != nil && p.exists && p.keys != nil && p.stamp.Compare(stamp) >= 0 {
		return p, nil
	}
	p, _, err := b.fetchPolicy(ctx)
	return p, err
}

func (b *Bucket) fetchPolicy(ctx context.Context) (*policy, index.Lookup, error) {
	lookup, err := b.Index().Get(ctx, b.ID, index.PolicyName)
	if err != nil {
		return nil, lookup, b.explainRefusal(ctx, err)
	}
	b.noteGeneration(lookup.Generation)
	p, err := b.decodePolicy(lookup.Record)
	if err == nil && b.shareMayHaveChanged(p) {
		if err = b.loadShare(ctx); err != nil {
			return nil, lookup, err
		}
		b.refused.Store(false)
		p, err = b.decodePolicy(lookup.Record)
	}
	if err == nil && p.keys == nil && b.wantsGateKey(p) {
		if err = b.fetchGateKey(ctx, p); err != nil {
			return nil, lookup, err
		}
		p, err = b.decodePolicy(lookup.Record)
	}
	if err != nil {
		return nil, lookup, Explain(err)
	}
	if err := b.passFence(ctx, p, lookup.Epoch); err != nil {
		return nil, lookup, err
	}
	b.remember(p)
	return p, lookup, nil
}

// shareMayHaveChanged reports whether another device may have accepted a new code, or forgotten the bucket.
func (b *Bucket) shareMayHaveChanged(p *policy) bool {
	known := b.policy.Load()
	return b.sharedAs != "" && (p.keys == nil && p.link != nil || b.refused.Load() ||
		known != nil && known.stamp != p.stamp)
}

// remember never takes a lower stamp.
func (b *Bucket) remember(p *policy) {
	for {
		old := b.policy.Load()
		if old != nil && old.stamp.Compare(p.stamp) > 0 || b.policy.CompareAndSwap(old, p) {
			return
		}
	}
}

func (b *Bucket) decodePolicy(record index.Record) (*policy, error) {
	p := &policy{
		stamp: record.Entry.Stamp, grants: record.Grants, floor: record.Floor, closing: record.Closing, keys: b.ownKeys,
	}
	if p.stamp == (index.Stamp{}) {
		return p, nil
	}
	var d policyDetail
	signature, err := codec.UnmarshalFirst(record.Detail, &d)
	switch era, _ := b.set.Eras.Of(b.ID.Owner); {
	case err == nil && d.Format == policyFormat:
	case era > 0 && b.ownKeys != nil: // a revoked device's work, which the owner's next change replaces as it does any other
		d, signature, err = policyDetail{}, nil, nil
	case err != nil:
		return nil, fmt.Errorf("malformed bucket policy: %w", err)
	default:
		return nil, fmt.Errorf("the bucket's policy has format %d, which needs a newer keyroute", d.Format)
	}
	p.exists, p.keyIDs, p.due = !record.Entry.Deleted, d.KeyIDs, d.Due
	p.link, p.gate = d.Link, d.Gate
	p.versioning, p.fenced = d.Versioning, d.Fenced
	p.rules, p.hashed, p.bound = d.Rules, d.Hashed, d.Bound
	if d.Configured != 0 {
		p.configured = written{time.UnixMilli(d.Configured), d.Ahead}
	}
	if b.successor != (roster.Hash{}) { // elsewhere only a thief can have set it, and no restore would clear it
		p.restorer = d.Restorer
	}
	p.policyEras = policyEras{era: d.Era, out: d.excluded, spent: d.Spent, proof: b.proofOf(record, signature)}
	if p.closing != nil && !p.exists {
		p.end()
	}
	if p.keys == nil {
		p.keys, err = b.receiveKeys(p, d)
	} else if _, p.lacking = b.set.member.InEra(p.era); p.lacking != nil {
		p.keys = nil
	}
	return p, err
}

// receiveKeys returns the keys that a policy gives this member, or nil.
func (b *Bucket) receiveKeys(p *policy, d policyDetail) (*seal.Bucket, error) {
	if wrapped, ok := d.Wrapped[b.set.member.Key()]; ok {
		return b.set.member.Unwrap(b.ID.ID(), wrapped)
	}
	if d.Ring != nil {
		if keys, err := b.set.member.OpenRing(b.ID.ID(), d.Ring, d.Eras[b.set.member.Key()]); keys != nil ||
			err != nil {
			return keys, err
		}
	}
	return b.openPosted(p, d.Posted), nil
}

// openPosted returns the keys that a policy gives to holders of this member's code, or nil.
func (b *Bucket) openPosted(p *policy, posted []byte) *seal.Bucket {
	s := b.share.Load()
	if s == nil || s.Link == nil || p.link == nil {
		return nil
	}
	key := *s.Link
	if p.gate != nil {
		gateKey := b.gateKeyAtHand(p)
		if gateKey == nil {
			return nil
		}
		key = key.Behind(*gateKey)
	}
	keys, _ := seal.OpenPosted(key, b.ID.ID(), posted) // an earlier code opens nothing
	return keys
}

func (b *Bucket) encodePolicy(p *policy) (index.Record, error) {
	d := policyDetail{Format: policyFormat, KeyIDs: p.keyIDs, Due: p.due, Link: p.link, Era: p.era}
	d.excluded, d.Spent = p.out, p.spent
	name, err := b.ownKeys.Seal(seal.FirstKeyID(p.era), namePlace, []byte(b.name))
	if err != nil {
		return index.Record{}, err
	}
	d.Name, d.Restorer, d.Versioning = name, p.restorer, p.versioning
	d.Rules, d.Fenced, d.Hashed, d.Bound = p.rules, p.fenced, p.hashed, p.bound
	if !p.configured.taken.IsZero() {
		d.Configured, d.Ahead = p.configured.taken.UnixMilli(), p.configured.ahead
	}
	if err := b.shareKeys(&d, p); err != nil {
		return index.Record{}, err
	}
	entry := index.Entry{Name: index.PolicyName, Stamp: p.stamp, Deleted: !p.exists}
	return b.signPolicy(p, index.Record{
		Entry: entry, Detail: codec.Marshal(d), Grants: p.grants, Floor: p.floor, Closing: p.closing,
	})
}

// shareKeys gives the grantees every key.
func (b *Bucket) shareKeys(d *policyDetail, p *policy) (err error) {
	// A policy that the owner has not confirmed may be a thief's, and must not bring out keys of later eras.
	ids := slices.DeleteFunc(append([]seal.KeyID{{}}, d.KeyIDs...), func(id seal.KeyID) bool {
		return id.Era() > d.Era
	})
	if len(p.wrapTo) > 0 {
		d.Ring, err = b.ownKeys.NewRing(p.wrapTo, b.ID.ID(), ids)
	}
	if err != nil || p.link == nil {
		return err
	}
	key, err := b.ownKeys.Link(*p.link)
	if err == nil && p.gate != nil {
		var gateKey seal.Key
		d.Gate, gateKey, err = b.closeGate(p)
		key = key.Behind(gateKey)
	}
	if err == nil {
		d.Posted, err = b.ownKeys.Post(key, b.ID.ID(), ids)
	}
	return err
}

// writable is named for a bucket that this member must be allowed to write.
func (b *Bucket) writable(ctx context.Context, stamp index.Stamp) (*policy, error) {
	p, err := b.named(ctx, stamp)
	if err == nil && !b.writes(p) {
		return nil, Explain(index.ErrDenied)
	}
	return p, err
}

// writes reports whether the policy lets this member write.
func (b *Bucket) writes(p *policy) bool {
	return p.usable() == nil && (b.ID.Owner == b.set.member.Key() || index.Allows(p.grants, b.set.member.Key(), true))
}
