package object

import (
	"context"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	policyFormat = 1
	// Besides the wrapped keys, a policy's record takes at most grantSize for each grant and policySize in all.
	grantSize, policySize = 170, 1 << 10
)

// policy says whether a bucket exists, who else may use it and which key seals new records. Every
// index reply names the newest policy, so a gateway never acts on an outdated one.
type policy struct {
	version index.Version
	exists  bool
	grants  []index.Grant
	keyIDs  []seal.KeyID // every key that a record may be sealed under; the last seals new ones
	due     *seal.KeyID  // one of keyIDs that is to seal new records, once this policy is final
	edits   []uint64     // the latest that made it
	keys    *seal.Bucket // nil if this member may not read the bucket
}

// policyDetail is the Detail of the policy record. It is signed but not secret.
type policyDetail struct {
	Format  int                     `cbor:"1,keyasint"`
	KeyIDs  []seal.KeyID            `cbor:"2,keyasint,omitempty"`
	Wrapped map[identity.Key][]byte `cbor:"3,keyasint,omitempty"`
	Due     *seal.KeyID             `cbor:"4,keyasint,omitempty"`
	Edits   []uint64                `cbor:"5,keyasint,omitempty"`
	Ring    *seal.Ring              `cbor:"6,keyasint,omitempty"` // in place of Wrapped, where that would not fit
}

func (p *policy) keyID() seal.KeyID {
	if len(p.keyIDs) == 0 {
		return seal.KeyID{}
	}
	return p.keyIDs[len(p.keyIDs)-1]
}

// rotate draws a key that no former grantee has. It seals nothing yet: another device's policy may still
// replace this one, and grantees could then never open what the key had sealed.
func (p *policy) rotate() {
	id := seal.NewKeyID()
	p.keyIDs, p.due = slices.Concat(p.keyIDs[:max(0, len(p.keyIDs)-1)], []seal.KeyID{id, p.keyID()}), &id
}

// promote has the key that is due seal new records.
func (p *policy) promote() {
	due := *p.due
	others := slices.DeleteFunc(slices.Clone(p.keyIDs), func(id seal.KeyID) bool { return id == due || id == seal.KeyID{} })
	p.keyIDs, p.due = append(others, due), nil
}

// keys returns keys that open every record written under policies up to version.
func (b *bucket) keys(ctx context.Context, version index.Version) (*seal.Bucket, error) {
	if b.ownKeys != nil {
		return b.ownKeys, nil
	}
	p, err := b.existing(ctx, version)
	if err != nil {
		return nil, err
	}
	return p.keys, nil
}

// existing is current for a bucket that must exist and be readable.
func (b *bucket) existing(ctx context.Context, version index.Version) (*policy, error) {
	p, err := b.current(ctx, version)
	switch {
	case err != nil:
		return nil, err
	case !p.exists:
		return nil, ErrNoBucket
	case p.keys == nil:
		return nil, explain(index.ErrDenied)
	}
	return p, nil
}

// current returns a policy no older than version.
func (b *bucket) current(ctx context.Context, version index.Version) (*policy, error) {
	if b.always {
		return &policy{exists: true, keys: b.ownKeys}, nil
	}
	if p := b.policy.Load(); p != nil && p.exists && p.keys != nil && p.version.Compare(version) >= 0 {
		return p, nil
	}
	p, _, err := b.fetchPolicy(ctx)
	return p, err
}

func (b *bucket) fetchPolicy(ctx context.Context) (*policy, index.Lookup, error) {
	lookup, err := b.g.Index.Get(ctx, b.id, index.PolicyName)
	if err != nil {
		return nil, lookup, explain(err)
	}
	p, err := b.decodePolicy(lookup.Record)
	if err != nil {
		return nil, lookup, explain(err)
	}
	b.remember(p)
	return p, lookup, nil
}

func (b *bucket) remember(p *policy) {
	for {
		old := b.policy.Load()
		if old != nil && old.version.Compare(p.version) >= 0 || b.policy.CompareAndSwap(old, p) {
			return
		}
	}
}

func (b *bucket) decodePolicy(record index.Record) (*policy, error) {
	p := &policy{version: record.Entry.Version, grants: record.Grants, keys: b.ownKeys}
	if p.version == (index.Version{}) {
		return p, nil
	}
	var d policyDetail
	if err := codec.Unmarshal(record.Detail, &d); err != nil {
		return nil, fmt.Errorf("malformed bucket policy: %w", err)
	}
	if d.Format != policyFormat {
		return nil, fmt.Errorf("the bucket's policy has format %d, which needs a newer keyroute", d.Format)
	}
	p.exists, p.keyIDs, p.due, p.edits = !record.Entry.Deleted, d.KeyIDs, d.Due, d.Edits
	var err error
	if wrapped, ok := d.Wrapped[b.g.member.Key()]; ok && p.keys == nil {
		p.keys, err = b.g.member.Unwrap(b.id.ID(), wrapped)
	} else if d.Ring != nil && p.keys == nil {
		p.keys, err = b.g.member.OpenRing(b.id.ID(), d.Ring)
	}
	return p, err
}

func (b *bucket) encodePolicy(p *policy) (index.Record, error) {
	d := policyDetail{Format: policyFormat, KeyIDs: p.keyIDs, Due: p.due, Edits: p.edits, Wrapped: map[identity.Key][]byte{}}
	if err := b.shareKeys(&d, p.grants); err != nil {
		return index.Record{}, err
	}
	entry := index.Entry{Name: index.PolicyName, Version: p.version, Deleted: !p.exists}
	return index.Record{Entry: entry, Detail: codec.Marshal(d), Grants: p.grants}, nil
}

// shareKeys gives the grantees every key. It makes a ring only if it must, as the first release reads none.
func (b *bucket) shareKeys(d *policyDetail, grants []index.Grant) (err error) {
	ids, members := append([]seal.KeyID{{}}, d.KeyIDs...), make([]identity.Key, len(grants))
	for i, grant := range grants {
		members[i] = grant.Member
	}
	if len(members)*(len(ids)*seal.WrappedKeySize+grantSize)+len(codec.Marshal(ids))+policySize > index.MaxRecord {
		d.Ring, err = b.ownKeys.NewRing(members, b.id.ID(), ids)
		return err
	}
	for _, member := range members {
		if d.Wrapped[member], err = b.ownKeys.Wrap(member, b.id.ID(), ids); err != nil {
			return err
		}
	}
	return nil
}

// writable is existing for a bucket that this member must be allowed to write.
func (b *bucket) writable(ctx context.Context, version index.Version) (*policy, error) {
	p, err := b.existing(ctx, version)
	if err == nil && b.ownKeys == nil && !slices.Contains(p.grants, index.Grant{Member: b.g.member.Key(), Write: true}) {
		return nil, explain(index.ErrDenied)
	}
	return p, err
}
