package store

import "time"

// limit is the bytes that blocks may take now. It needs s.mu.
func (s *Store) limit() int64 {
	if s.beside == nil {
		return s.capacity
	}
	return max(s.capacity-s.beside(), 0)
}

// Failing reports whether the disk is sick or has just failed a write, as when it is fuller than the space that it offers.
func (s *Store) Failing() bool {
	if s.health.Fault() != nil {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.failedAt) <= failedWriteMemory
}
