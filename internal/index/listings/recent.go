package listings

// Every listing of a busy bucket asks each seat about the same changes. So a seat reads those once after each commit, and
// each change's entry only once.

import (
	"sync"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

// A seat remembers recentBuckets, and for each the entries of up to recentBytes.
const recentBuckets, recentBytes = 4, 512 << 10

// entryOverhead is about what an entry takes in memory beside its summary.
const entryOverhead = 128

// recent is how a bucket stood when it was last listed.
type recent struct {
	mu      sync.Mutex
	epoch   uint64
	account wire.SinceReply // with all the changes, or none if it is zero
	hash    snapshot.Hash   // of those
	entries map[record.Name]*printed
	bytes   int
}

// printed is the entry of a change. It has only a stamp until somebody has asked for it.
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

// refresh reads the changes again, unless the bucket is as it was.
func (k *Server) refresh(tx *store.Tx, id record.BucketID, r *recent) {
	epoch, s, sum := tx.State().Config.Epoch, tx.Snapshot(id), tx.RangeSum(record.Range{Bucket: id})
	if epoch != r.epoch { // a record may since have been replaced by another of its stamp
		r.entries = nil
	} else if r.account.Sum == sum && r.account.Rank == s.Rank {
		return
	}
	r.epoch, r.account = epoch, k.account(tx, id, false)
	r.hash = snapshot.HashChanges(r.account.Changes)
	before := r.entries
	r.entries, r.bytes = make(map[record.Name]*printed, len(r.account.Changes)), 0
	for _, c := range r.account.Changes {
		e := before[c.Was.Name]
		if e == nil || e.Stamp != c.Now {
			e = &printed{Entry: record.Entry{Stamp: c.Now}}
		}
		r.entries[c.Was.Name] = e
		r.bytes += entryOverhead + len(e.Summary)
	}
}

// eachEntry passes visit the place and the entry of each name that has a record, until it returns false.
func (k *Server) eachEntry(tx *store.Tx, id record.BucketID, names []record.Name, visit func(int, printed) bool) {
	known := make([]printed, len(names))
	r := k.recall(tx, id, func(r *recent) {
		for i, name := range names {
			if e := r.entries[name]; e != nil {
				known[i] = *e
			}
		}
	})
	for i, e := range known {
		if e.print == (snapshot.Hash{}) {
			signed, err := record.Decode(tx.Get(record.Key{Bucket: id, Name: names[i]}).Body)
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
	place := r.entries[e.Name]
	if place != nil && place.Stamp == e.Stamp && r.epoch == epoch && r.bytes+len(e.Summary) <= recentBytes {
		*place = e
		r.bytes += len(e.Summary)
	}
}
