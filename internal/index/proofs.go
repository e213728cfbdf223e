package index

// Marks are not signed, so seats go by them only if the device may write. Old disks may have forgotten that it may, and a guest may
// only read. So a guest keeps what it cannot have made up: each bucket's policy, and the signed record behind each mark.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// A guest keeps the policies of provenBuckets. Its other proofs take up to proofBytes, which is a kilobyte for each mark.
const provenBuckets, proofBytes = 256, keptMarks << 10

// proofs is safe for concurrent use.
type proofs struct {
	adding   sync.Mutex
	policies *lru.Cache[record.Key, proof] // apart, so that no reads push them out
	records  *lru.Cache[record.Key, proof]
	bytes    atomic.Int64 // of the records
}

type proof struct {
	record.Item
	owner identity.Key
}

func newProofs() *proofs {
	p := &proofs{}
	p.policies, _ = lru.New[record.Key, proof](provenBuckets) // fails only for a size below one
	p.records, _ = lru.NewWithEvict(keptMarks, func(_ record.Key, old proof) { p.bytes.Add(-int64(len(old.Body))) })
	return p
}

// keepProof takes a record that a majority has.
func (c *Client) keepProof(item record.Item, signed record.Signed) {
	isGuest := c.member != nil && signed.Owner() != c.member.Key()
	if isGuest && c.proofs.add(proof{item, signed.Owner()}) {
		c.family.proved.Store(true)
	}
}

// add reports whether the proof is new.
func (p *proofs) add(next proof) bool {
	p.adding.Lock()
	defer p.adding.Unlock()
	cache := p.records
	if next.Key.Name == PolicyName {
		cache = p.policies
	}
	if kept, _ := cache.Get(next.Key); kept.Stamp.Compare(next.Stamp) >= 0 {
		return false
	}
	cache.Remove(next.Key)
	if cache.Add(next.Key, next); cache == p.records {
		p.bytes.Add(int64(len(next.Body)))
	}
	for p.bytes.Load() > proofBytes && p.records.Len() > 0 {
		p.records.RemoveOldest()
	}
	return true
}

// keepOwners forgets the buckets of all others.
func (p *proofs) keepOwners(stays func(identity.Key) bool) {
	for _, cache := range []*lru.Cache[record.Key, proof]{p.policies, p.records} {
		for _, kept := range cache.Values() {
			if !stays(kept.owner) {
				cache.Remove(kept.Key)
			}
		}
	}
}

// items lists them all, the least recently used first.
func (p *proofs) items() (items []record.Item) {
	for _, kept := range slices.Concat(p.policies.Values(), p.records.Values()) {
		items = append(items, kept.Item)
	}
	return items
}

// tellProofs answers a host that lacks one of this device's marks.
func (f *family) tellProofs(_ context.Context, _ identity.Key, q wire.MarksRequest) (told []record.Item, _ error) {
	c := f.client(q.Successor)
	if c == nil {
		return nil, nil
	}
	if policy, kept := c.proofs.policies.Peek(record.Key{Bucket: q.After.Bucket, Name: PolicyName}); kept {
		told = append(told, policy.Item)
	}
	if marked, kept := c.proofs.records.Peek(q.After); kept {
		told = append(told, marked.Item)
	}
	return told, nil
}
