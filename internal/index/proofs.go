package index

// Marks are not signed, so seats go by them only if the device may write. Old disks may have forgotten that it may, and a guest may
// only read. So a guest keeps what it cannot have made up: each bucket's policy, and the latest writes that it has read there.
// A disk that goes back in time loses the latest first.

import (
	"cmp"
	"context"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// A guest keeps proofs for provenBuckets. For each, it keeps the policy and the latestProofs, in record.MaxSize. Old disks may have
// taken new writes before the guest hears of them, so it also keeps the last record of each of earlierEpochs.
const provenBuckets, latestProofs, earlierEpochs = 256, 24, 8

// proofs is safe for concurrent use.
type proofs struct {
	mu sync.Mutex
	of *lru.Cache[BucketID, bucketProofs]
}

type bucketProofs struct {
	owner   identity.Key
	policy  record.Item // may be zero
	records []proof     // the latest first; never changed in place
}

type proof struct {
	record.Item
	epoch uint64 // in which it was endorsed
	taken int64
}

func latestFirst(a, b proof) int {
	return cmp.Or(cmp.Compare(b.epoch, a.epoch), cmp.Compare(b.taken, a.taken))
}

// keepProof takes a record that a majority has.
func (c *Client) keepProof(item record.Item, signed record.Signed) {
	if c.member == nil || signed.Owner() == c.member.Key() {
		return
	}
	c.proofs.mu.Lock()
	defer c.proofs.mu.Unlock()
	kept, _ := c.proofs.of.Get(item.Key.Bucket)
	kept.owner = signed.Owner()
	if kept.add(item, signed) {
		c.proofs.of.Add(item.Key.Bucket, kept)
		c.family.proved.Store(true)
	}
}

// add reports whether it has kept the record.
func (b *bucketProofs) add(item record.Item, signed record.Signed) bool {
	if item.Key.Name == PolicyName {
		isNew := b.policy.Stamp != item.Stamp
		b.policy = item
		return isNew
	}
	isKept := func(p proof) bool { return p.Key == item.Key && p.Stamp.Compare(item.Stamp) >= 0 }
	if signed.Endorsement == nil || slices.ContainsFunc(b.records, isKept) {
		return false
	}
	all := slices.DeleteFunc(slices.Clone(b.records), func(p proof) bool { return p.Key == item.Key })
	all = append(all, proof{item, signed.Endorsement.Epoch, signed.Record.Taken})
	slices.SortStableFunc(all, latestFirst)
	kept, room := make([]proof, 0, len(all)), record.MaxSize
	for _, p := range all {
		n := len(kept)
		isWanted := n < latestProofs || n < latestProofs+earlierEpochs && p.epoch != kept[n-1].epoch
		if isWanted && len(p.Body) <= room {
			kept, room = append(kept, p), room-len(p.Body)
		}
	}
	b.records = kept
	return slices.ContainsFunc(kept, isKept)
}

// items lists them all, and each bucket's policy before its records.
func (p *proofs) items() (items []record.Item) {
	for _, kept := range p.of.Values() {
		if len(kept.policy.Body) > 0 {
			items = append(items, kept.policy)
		}
		for _, r := range kept.records {
			items = append(items, r.Item)
		}
	}
	return items
}

// tellProofs answers a host that lacks one of this device's marks.
func (f *family) tellProofs(_ context.Context, _ identity.Key, q wire.MarksRequest) (told []record.Item, _ error) {
	c, room := f.client(q.Successor), record.MaxSize*3/2
	if c == nil {
		return nil, nil
	}
	for _, item := range c.proofs.items() {
		if item.Key.Bucket.Partition() == q.Partition && len(item.Body) <= room {
			told, room = append(told, item), room-len(item.Body)
		}
	}
	return told, nil
}
