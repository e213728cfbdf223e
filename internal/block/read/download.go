package read

import (
	"context"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// narrowWindow is how many blocks of an upload a gateway seeks at once until it knows that there is
	// no crowd. Fewer than a small cache holds, so that a follower finds what its leader has just read.
	narrowWindow = 2
	// nearBlocks is more than one request reads at once.
	nearBlocks = 16
	// A gateway follows the last maxLeaders gateways that served it part of an upload.
	maxLeaders = 3
	// crowdMemory is how long an upload counts as hot after the last sign of it.
	crowdMemory = 10 * time.Second
	// downloadMemory is how many uploads a gateway keeps track of.
	downloadMemory = 256
)

// download is what a gateway's large reads of one upload share.
//
// When a crowd fetches one object, its gateways fall into line: whoever had one block first will
// probably have the next first too, so its followers ask it and leave the holders alone. Each seeks
// only a few blocks at a time, or the questions alone would fill the holders' uplinks.
type download struct {
	mu      sync.Mutex
	reading []uint32      // the sequence numbers of reads, begun or waiting, in order
	changed chan struct{} // closed and replaced when a waiting read should look again
	heard   bool          // a source has answered
	hotAt   time.Time
	leaders []identity.Key

	volume   block.Volume // that last served a piece
	servedAt time.Time
}

func downloadOf(known *lru.Cache[block.UploadID, *download], id block.UploadID) *download {
	return getOrAdd(known, id, func() *download { return &download{changed: make(chan struct{})} })
}

// enter waits until a block's turn has come. The caller must leave, whatever the result.
func (d *download) enter(ctx context.Context, seq uint32) error {
	d.mu.Lock()
	at, _ := slices.BinarySearch(d.reading, seq)
	d.reading = slices.Insert(d.reading, at, seq)
	for {
		changed, open := d.changed, d.rank(seq) < narrowWindow || d.heard && !d.isHot()
		d.mu.Unlock()
		if open {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		}
		d.mu.Lock()
	}
}

// rank is how many reads come before a block's. Those far before it are another request's, which must
// not hold this one up for as long as it lasts.
func (d *download) rank(seq uint32) int {
	from, _ := slices.BinarySearch(d.reading, seq-min(seq, nearBlocks))
	return slices.Index(d.reading[from:], seq)
}

func (d *download) leave(seq uint32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	at := slices.Index(d.reading, seq)
	d.reading = slices.Delete(d.reading, at, at+1)
	d.signal()
}

func (d *download) signal() {
	close(d.changed)
	d.changed = make(chan struct{})
}

func (d *download) isHot() bool { return time.Since(d.hotAt) < crowdMemory }

// answered records a source's word on whether there is a crowd.
func (d *download) answered(hot bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if hot {
		d.hotAt = time.Now()
	}
	if !d.heard {
		d.heard = true
		d.signal()
	}
}

func (d *download) served(v block.Volume) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.volume, d.servedAt = v, time.Now()
}

// lastServed is when a piece last came, if it came from this volume.
func (d *download) lastServed(v block.Volume) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if v != d.volume {
		return time.Time{}
	}
	return d.servedAt
}

func (d *download) follow(leader identity.Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	others := slices.DeleteFunc(slices.Clone(d.leaders), func(k identity.Key) bool { return k == leader })
	d.leaders, d.hotAt = append(others[max(0, len(others)+1-maxLeaders):], leader), time.Now()
}

// crowd reports whether the upload is hot, and if so whom this gateway follows.
func (d *download) crowd() (leaders []identity.Key, hot bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.isHot() {
		return nil, false
	}
	return d.leaders, true
}
