package serve

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// KeepLease is how long a host believes a gateway's word that it keeps a block.
	KeepLease = 2 * time.Minute
	// Referrals is the most lenders that one offer names.
	Referrals = 3
	// trackedBlocks covers the lease at a host's busiest, and lendersKept a block that fills many uplinks.
	trackedBlocks, lendersKept = 2048, 16
	// A block has a crowd when crowdReaders gateways have asked for it within crowdSpan.
	crowdReaders, crowdSpan = 6, time.Second
	// An object is popular when two gateways ask for parts of it within popularSpan.
	popularSpan = 3 * time.Second
	// Calls from one gateway for one block belong to the same read if they are less than readSpan apart.
	readSpan = 5 * time.Second
)

// tracker remembers who has lately wanted each block, and who keeps it. All of it is hints.
type tracker struct {
	mu      sync.Mutex
	blocks  *simplelru.LRU[block.ID, *interest]
	uploads *simplelru.LRU[block.UploadID, visit] // the last reader of each
}

type interest struct {
	readers []visit // the latest distinct ones, oldest first
	lenders []lease // oldest first
}

type visit struct {
	reader [8]byte // the start of its key
	at     time.Time
}

type lease struct {
	Lender
	until time.Time
}

func newTracker() *tracker {
	blocks, _ := simplelru.NewLRU[block.ID, *interest](trackedBlocks, nil) // fails only for a size below one
	uploads, _ := simplelru.NewLRU[block.UploadID, visit](trackedBlocks/8, nil)
	return &tracker{blocks: blocks, uploads: uploads}
}

func (t *tracker) interest(id block.ID) *interest {
	i, ok := t.blocks.Get(id)
	if !ok {
		i = &interest{}
		t.blocks.Add(id, i)
	}
	return i
}

// asked records a reader, and says what it should know of the others. first is false for a read's further calls.
func (t *tracker) asked(now time.Time, id block.ID, reader identity.Key, wanted Chunks) (o Offer, first bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i, this := t.interest(id), visit{[8]byte(reader[:]), now}
	first = !slices.ContainsFunc(i.readers, func(v visit) bool { return v.reader == this.reader && now.Sub(v.at) < readSpan })
	others := slices.DeleteFunc(i.readers, func(v visit) bool { return v.reader == this.reader || now.Sub(v.at) > KeepLease })
	i.readers = append(slices.Delete(others, 0, max(0, len(others)+1-crowdReaders)), this)
	if gaps := len(i.readers) - 1; gaps > 0 {
		o.Gap = max(1, block.ToMillis(now.Sub(i.readers[0].at)/time.Duration(gaps)))
	}
	o.Crowd = len(i.readers) == crowdReaders && now.Sub(i.readers[0].at) < crowdSpan
	// The readers of one block of a large object speak for its other blocks.
	if last, ok := t.uploads.Get(id.Upload); ok && last.reader != this.reader && now.Sub(last.at) < popularSpan {
		o.Popular = true
	}
	t.uploads.Add(id.Upload, this)
	for _, n := range rand.Perm(len(i.lenders)) {
		k := i.lenders[n]
		if k.Key != reader && k.Has&wanted != 0 && now.Before(k.until) && len(o.Lenders) < Referrals {
			o.Lenders = append(o.Lenders, k.Lender)
		}
	}
	return o, first
}

func (t *tracker) noticed(now time.Time, from identity.Key, n Notice) {
	if n.Lender.Has != 0 && n.Lender.Key != from {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	i := t.interest(n.Block)
	i.lenders = slices.DeleteFunc(i.lenders, func(k lease) bool { return k.Key == n.Lender.Key || now.After(k.until) })
	if n.Lender.Has != 0 {
		i.lenders = append(slices.Delete(i.lenders, 0, max(0, len(i.lenders)+1-lendersKept)), lease{n.Lender, now.Add(KeepLease)})
	}
}
