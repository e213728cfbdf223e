package object

import (
	"sync"
	"time"

	"keyroute.example/keyroute/internal/fade"
)

const (
	// For each block a second beyond usualPace, perBlock more may be on their way, up to mostSurplus.
	// On a slow line more would only take a client's bytes long before they can be sent.
	usualPace, perBlock, mostSurplus = 3, 3, 22
	// paceMemory makes the pace a count for each second.
	paceMemory = time.Second
)

// surplus is the further transfers that a fast line needs to stay busy in one direction. All requests share it.
type surplus struct {
	mu       sync.Mutex
	taken    int
	underWay int // all transfers in its direction, and one more block for each request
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

// moved counts a block towards the pace.
func (s *surplus) moved() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pace.Add(1, paceMemory)
}
