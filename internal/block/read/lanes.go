package read

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// laneDepth is how many pieces a gateway has on order from one source. That keeps the source's line
	// busy, yet leaves the other pieces to whichever source turns out faster, and keeps one download
	// from making a queue for everybody else.
	laneDepth = 3
)

// lanes shares each source between a gateway's large reads, oldest read first.
type lanes struct {
	mu   sync.Mutex
	open map[identity.Key]*lane // only those in use
}

type lane struct {
	pulls, bytes int
	busySince    time.Time // of the piece that is being served
	byteTime     time.Duration
	waiting      []*waiter // by ticket
}

// waiter is a read's place in line.
type waiter struct {
	ticket uint64
	bytes  int // that it has yet to order
	wake   chan struct{}
	queued []identity.Key
}

// load is how long the pieces on order from a source will take, and how long size bytes more would.
func (l *lanes) load(key identity.Key, size int) (ahead, own time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if open := l.open[key]; open != nil {
		return time.Duration(open.bytes) * open.byteTime, time.Duration(size) * open.byteTime
	}
	return 0, time.Duration(size) * l.untriedByteTime()
}

// line is how long the older reads that wait for a source will keep it busy. Counting them sends the
// later blocks of a long download to sources that are not worth a lone read, such as relayed ones.
func (l *lanes) line(key identity.Key, w *waiter) (wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if open := l.open[key]; open != nil {
		for _, other := range open.waiting {
			if other.ticket < w.ticket {
				wait += time.Duration(other.bytes) * open.byteTime
			}
		}
	}
	return wait
}

// untriedByteTime is hopeful, or on fast lines the first source to be measured would get all the work.
func (l *lanes) untriedByteTime() time.Duration {
	fastest := block.UsualByteTime
	for _, open := range l.open {
		fastest = min(fastest, open.byteTime)
	}
	return fastest
}

// acquire takes a place in a lane, or else queues w, which has so many bytes to order, to be woken when it might get one.
func (l *lanes) acquire(key identity.Key, size, unordered int, w *waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	open := l.open[key]
	if open == nil {
		open = &lane{byteTime: l.untriedByteTime()}
		l.open[key] = open
	}
	at, queued := slices.BinarySearchFunc(open.waiting, w.ticket, func(o *waiter, t uint64) int { return cmp.Compare(o.ticket, t) })
	if at > 0 || open.pulls >= laneDepth {
		if w.bytes = unordered; !queued {
			open.waiting, w.queued = slices.Insert(open.waiting, at, w), append(w.queued, key)
		}
		return false
	}
	if open.pulls == 0 {
		open.busySince = time.Now()
	}
	open.pulls, open.bytes = open.pulls+1, open.bytes+size
	return true
}

// release gives a place back. served says that the piece arrived, so that its timing means something.
func (l *lanes) release(key identity.Key, size int, served bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	open := l.open[key]
	open.pulls, open.bytes = open.pulls-1, open.bytes-size
	if served {
		now := time.Now()
		open.byteTime += (now.Sub(open.busySince)/time.Duration(size) - open.byteTime) / 4
		open.busySince = now
	}
	for _, other := range l.open { // this source may now be better than the one that a read waits for
		other.wake()
	}
	l.advance(key, open)
}

// leave takes w out of every line but that of keep.
func (l *lanes) leave(w *waiter, keep identity.Key) {
	if len(w.queued) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	w.queued = slices.DeleteFunc(w.queued, func(key identity.Key) bool {
		if key == keep {
			return false
		}
		open := l.open[key]
		open.waiting = slices.DeleteFunc(open.waiting, func(o *waiter) bool { return o == w })
		l.advance(key, open)
		return true
	})
}

func (l *lanes) advance(key identity.Key, open *lane) {
	switch {
	case len(open.waiting) > 0 && open.pulls < laneDepth:
		open.wake()
	case len(open.waiting) == 0 && open.pulls == 0:
		delete(l.open, key)
	}
}

// wake has the first in line look again. If it leaves, the next is woken in turn.
func (l *lane) wake() {
	if len(l.waiting) == 0 {
		return
	}
	select {
	case l.waiting[0].wake <- struct{}{}:
	default:
	}
}
