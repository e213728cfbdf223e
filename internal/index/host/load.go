package host

// Gateways hold their requests back once a crowded seat is slow: see quorum/window.go. That cannot tame thousands that
// send one request each. So a seat that is far behind also refuses to begin new work, and finishes what it has begun.

import (
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// A partition is crowded from crowdedCalls calls a second, and hot from hotPartition, which take up to half of a slow
	// processor. The calls of so many partitions are counted.
	crowdedCalls, hotPartition, countedPartitions = 100, 500, 64
	// Short of being hot, it takes calls from crowdDevices. Fewer bound their own requests well enough, and to hold those back
	// whenever a fault makes rounds slow would only starve the requests that take many rounds.
	crowdDevices, deviceLife = 8, 5 * time.Second
	// All partitions are crowded while the host works on crowdedWork requests, or some wait long for its disk.
	crowdedWork = 64
	// It begins no more than mostWork reads, or writes, while those take over slowWork.
	mostWork, slowWork = 128, time.Second
)

// heat counts a partition's calls.
type heat struct {
	crowded, hot *rate.Limiter
	callers      *lru.Cache[identity.Key, time.Time] // the latest, with their last calls
}

// countCall says in a reply's head how fast the partition's calls are coming.
func (s *Server) countCall(p uint16, from identity.Key, header *wire.ReplyHeader) {
	h, known := s.heat.Get(p)
	if !known {
		h = heat{crowded: rate.NewLimiter(crowdedCalls, crowdedCalls), hot: rate.NewLimiter(hotPartition, hotPartition)}
		h.callers, _ = lru.New[identity.Key, time.Time](crowdDevices) // fails only for a size below one
		s.heat.Add(p, h)
	}
	h.callers.Add(from, time.Now())
	_, oldest, _ := h.callers.GetOldest()
	many := h.callers.Len() == crowdDevices && time.Since(oldest) < deviceLife
	header.Hot = !h.hot.Allow()
	header.Crowded = !h.crowded.Allow() && many || header.Hot || s.reading.count()+s.writing.count() >= crowdedWork || s.Store.Queued()
}

// work is the requests of one kind that a host is carrying out. It leaves out those that wait for an epoch.
type work struct {
	mu     sync.Mutex
	open   int
	lately time.Duration // about how long the last few took
}

// workOf returns the kind of work that a method is, and whether it carries on a write that the seats have begun.
func (s *Server) workOf(method rpc.Method) (_ *work, goesOn bool) {
	switch method.ID {
	case wire.Reserve.ID, wire.ReserveBatch.ID:
		return &s.writing, false
	case wire.Endorse.ID, wire.EndorseBatch.ID, wire.Put.ID, wire.PutBatch.ID, wire.Lift.ID:
		return &s.writing, true
	}
	return &s.reading, false
}

func (w *work) count() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.open
}

// begin reports whether there is room. If so, end must follow.
func (w *work) begin(goesOn bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !goesOn && w.open >= mostWork && w.lately > slowWork {
		return false
	}
	w.open++
	return true
}

func (w *work) end(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open--
	w.lately += (took - w.lately) / 16
}
