package store

// A frozen seat that takes records from others no longer has what it held at the freeze, and so may not answer for the
// partition. But those records are few. The store remembers their keys, so that reads of all the others can go on.

import "keyroute.example/keyroute/internal/index/record"

// mostThawed bounds the keys that are remembered for a partition.
const mostThawed = 8192

// thawed is the keys that have changed since an epoch was frozen. It may have some more, of commits that failed.
type thawed struct {
	epoch uint64
	keys  map[record.Key]bool // nil if they are not all known
}

// noteThaw must come before the state says that it has merged, and before the key changes.
func (t *Tx) noteThaw(key record.Key) {
	t.store.mu.Lock()
	defer t.store.mu.Unlock()
	p, epoch := t.store.partition(t.number), t.state.Config.Epoch
	if !t.state.Merged && p.thawed.epoch != epoch {
		p.thawed = thawed{epoch: epoch, keys: map[record.Key]bool{}}
	}
	if len(p.thawed.keys) >= mostThawed {
		p.thawed.keys = nil
	}
	if p.thawed.keys != nil {
		p.thawed.keys[key] = true
	}
}

// AsFrozen reports whether a bucket's policy and the names are known to be as they were when the epoch was frozen.
func (t *Tx) AsFrozen(bucket record.BucketID, names []record.Name) bool {
	t.store.mu.Lock()
	defer t.store.mu.Unlock()
	changed := t.store.partition(t.number).thawed
	if changed.epoch != t.state.Config.Epoch || changed.keys == nil {
		return false
	}
	for _, name := range names {
		if changed.keys[record.Key{Bucket: bucket, Name: name}] {
			return false
		}
	}
	return !changed.keys[record.Key{Bucket: bucket, Name: record.PolicyName}]
}
