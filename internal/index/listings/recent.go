package listings

// Every listing of a busy bucket asks each seat about the same changes. So a seat reads those once after each commit, and
// each change's entry only once.

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

const (
	// A seat remembers recentBuckets, and for each the last recentEntries that have a summary of up to largestRecent bytes. They
	// are asked for even after a snapshot has taken their changes in.
	recentBuckets, recentEntries, largestRecent = 4, 2 * snapshot.MaxChanges, 512
	// checkGap spaces the checks that a bucket's marks are undamaged, while it has over fewChanges. A check hashes
	// each of them twice, and a gateway makes its own.
	checkGap, fewChanges = 2 * time.Second, 64
)

// recent is how a bucket stood when it was last listed.
type recent struct {
	mu      sync.Mutex
	epoch   uint64
	account wire.SinceReply // with all the changes, or none if it is zero
	hash    snapshot.Hash   // of those
	checked time.Time
	stamps  map[record.Name]record.Stamp // of the changes
	entries *simplelru.LRU[record.Name, printed]
}

// printed is an entry with its fingerprint.
type printed struct {
	record.Entry
	print snapshot.Hash
}

// recall passes read how the bucket stands, under its lock. A read of tx panics if the file is damaged or has been closed,
// and that must not leave the lock held.
func (k *Server) recall(tx *store.Tx, id record.BucketID, read func(*recent)) *recent {
	r, known := k.recent.Get(id)
	if !known {
		r = &recent{}
		k.recent.Add(id, r)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	k.refresh(tx, id, r)
	read(r)
	return r
}

// refresh reads the changes again, unless the bucket is as it was. Any read of tx may be cut off, and a new account beside an
// old hash would hide a write. So r takes the account only after the last read.
func (k *Server) refresh(tx *store.Tx, id record.BucketID, r *recent) {
	epoch, s, sum := tx.State().Config.Epoch, tx.Snapshot(id), tx.RangeSum(record.Range{Bucket: id})
	if epoch != r.epoch || r.entries == nil { // a record may since have been replaced by another of its stamp
		r.entries, _ = simplelru.NewLRU[record.Name, printed](recentEntries, nil) // fails only for a size below one
	} else if r.account.Sum == sum && r.account.Rank == s.Rank {
		return
	}
	account := k.account(tx, id, false)
	if len(account.Changes) <= fewChanges || time.Since(r.checked) >= checkGap {
		account, r.checked = k.checked(tx, id, account), time.Now()
	}
	r.epoch, r.account = epoch, account
	r.hash = snapshot.HashChanges(r.account.Changes)
	r.stamps = make(map[record.Name]record.Stamp, len(r.account.Changes))
	for _, c := range r.account.Changes {
		r.stamps[c.Was.Name] = c.Now
	}
}

// eachEntry passes visit the place and the entry of each name that has a record, until it returns false.
func (k *Server) eachEntry(tx *store.Tx, id record.BucketID, names []record.Name, visit func(int, printed) bool) {
	known, current := make([]printed, len(names)), make([]bool, len(names))
	r := k.recall(tx, id, func(r *recent) {
		for i, name := range names {
			known[i], _ = r.entries.Peek(name)
			current[i] = known[i].Stamp == r.stamps[name]
		}
	})
	for i, e := range known {
		key := record.Key{Bucket: id, Name: names[i]}
		if e.Stamp.IsZero() || !current[i] && tx.Stamp(key) != e.Stamp {
			signed, err := record.Decode(tx.Get(key).Body)
			if err != nil {
				continue
			}
			e = printed{signed.Record.Entry, snapshot.Fingerprint(signed.Record.Entry)}
			r.keep(tx.State().Config.Epoch, e)
		}
		if !visit(i, e) {
			return
		}
	}
}

func (r *recent) keep(epoch uint64, e printed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.epoch == epoch && len(e.Summary) <= largestRecent {
		r.entries.Add(e.Name, e)
	}
}
