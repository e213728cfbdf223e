package object

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket/format"
)

const (
	// Ranges from leastPlayed to mostPlayed bytes are followed. Shorter ones are too little evidence for
	// fetching a whole block, and longer ones overlap their own blocks' transfers.
	leastPlayed, mostPlayed = 128 << 10, 4 * format.PlainBlock
	// An object is being played after playSteps ranges that each went a little further, at most playGap
	// apart. One such step is often chance. A long run survives one jump.
	playSteps, playGap = 2, 20 * time.Second
	// playAhead is how many more ranges are fetched, each of at most a block.
	playAhead = 2
	// playMemory is how many objects are followed.
	playMemory = 64
)

// players notices objects that are read in ranges from front to back, as by a video player or a mounted
// file system. Fetching their next blocks early hides the holders' queues, and spends no more uplink.
type players struct {
	mu      sync.Mutex
	objects *simplelru.LRU[block.UploadID, *play]
}

type play struct {
	start, end int64 // of the last range
	steps      int
	at         time.Time
}

func newPlayers() *players {
	objects, _ := simplelru.NewLRU[block.UploadID, *play](playMemory, nil) // fails only for a size below one
	return &players{objects: objects}
}

// note records a range as it is asked for.
func (ps *players) note(id block.UploadID, offset, length int64) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p, ok := ps.objects.Get(id)
	switch {
	case !ok || time.Since(p.at) > playGap:
		p = &play{}
		ps.objects.Add(id, p)
	case offset == p.start:
	case offset > p.start && offset <= p.end+playAhead*length:
		p.steps = min(p.steps+1, 2*playSteps)
	default:
		p.steps /= 2
	}
	p.start, p.end, p.at = offset, offset+length, time.Now()
}

// next is the range to fetch ahead, if any. It follows the last range asked for, which may be under way.
func (ps *players) next(id block.UploadID) (offset, length int64) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p, ok := ps.objects.Peek(id); ok && p.steps >= playSteps {
		return p.end, playAhead * min(p.end-p.start, format.PlainBlock)
	}
	return 0, 0
}

// follow notes a range of this version, and returns a function to call once that has been sent.
func (f *found) follow(offset, length int64) (sent func()) {
	if length < leastPlayed || length > mostPlayed || length >= f.Summary.Size || len(f.Detail.Segments) == 0 {
		return func() {}
	}
	g, id := f.in.g, f.Detail.Segments[0].Upload
	g.players.note(id, offset, length)
	return func() {
		for p := range f.pieces(g.players.next(id)) {
			whole := format.ChunksPerBlock * p.read.ChunkSize() // a block, or as much of a stripe
			for at := p.read.Offset / whole * whole; at < p.read.Offset+p.read.Length; at += whole {
				read := p.read
				read.Offset, read.Length = at, min(whole, read.BlockSize-at)
				g.Blocks.Prefetch(read)
			}
		}
	}
}
