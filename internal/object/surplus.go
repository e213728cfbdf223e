package object

import (
	"sync"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/fade"
)

const (
	// For each block a second beyond usualPace, perBlock more may be on their way, up to mostSurplus.
	// On a slow line more would only take a client's bytes long before they can be sent.
	usualPace, perBlock, mostSurplus = 3, 3, 22
	// fastPace is a little more than a line of 100 Mbit/s carries.
	fastPace = 13
	// paceMemory makes the pace a count for each second.
	paceMemory = time.Second
	// widestBand bounds one read of a stripe, and allBands the first reads of all requests.
	widestBand, allBands = 4 * format.PlainBlock, 32 * format.PlainBlock
)

// surplus is the further transfers that a fast line needs to stay busy in one direction. All requests share it.
type surplus struct {
	mu       sync.Mutex
	taken    int
	underWay int // all transfers in its direction, and one more block for each request
	requests int
	pace     fade.Sum
}

// crowded reports whether all requests together hold as many blocks as a lone one may, which has so many of its own.
// That keeps the line busy, and bounds the memory.
func (s *surplus) crowded(own int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.underWay > own+mostSurplus
}

// take reports whether there was room for one more transfer, which must then be given back.
func (s *surplus) take() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	earned := int(perBlock * (s.pace.Value(paceMemory) - usualPace))
	if s.taken >= min(earned, mostSurplus) {
		return false
	}
	s.taken++
	return true
}

func (s *surplus) giveBack(transfers int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken -= transfers
}

// count adds to the transfers that are under way.
func (s *surplus) count(transfers int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.underWay += transfers
}

// join counts a request, and the block that it is delivering, until it leaves.
func (s *surplus) join()  { s.addRequests(1) }
func (s *surplus) leave() { s.addRequests(-1) }

func (s *surplus) addRequests(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests, s.underWay = s.requests+n, s.underWay+n
}

// band is how many bytes of a stripe to read at once. Each read takes 16 calls, so a wide one saves the processor. But
// every request may have one, so they narrow as requests grow many.
func (s *surplus) band() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	band := int64(widestBand)
	for band > format.PlainBlock && band*int64(s.requests) > allBands {
		band /= 2
	}
	return band
}

// weigh is what a read of so many blocks counts for. A band waits for the slowest of 16 lines, which takes about a second.
// So a line that moves more than the whole window in that time needs twice the bytes on their way.
func (s *surplus) weigh(blocks int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pace.Value(paceMemory) > fastPace {
		return (blocks + 1) / 2
	}
	return blocks
}

// moved counts blocks towards the pace.
func (s *surplus) moved(blocks int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pace.Add(float64(blocks), paceMemory)
}
