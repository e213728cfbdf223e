package block

import (
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// What a member may have on a host through copies, in multiples of what it may upload there. An upload starts
// only if two of its three holders have some of the member's part left, and goes on while one has some overdraft
// left. So on the average host, honest copies come to at most 1.5 parts and 3 overdrafts.
const copyParts, copyOverdrafts = 2, 4

// limit is the bytes that blocks may take now. It needs s.mu.
func (s *Store) limit() int64 {
	if s.beside == nil {
		return s.capacity
	}
	return max(s.capacity-s.beside(), 0)
}

// Failing reports whether the disk has just failed a write, as when it is fuller than the space that it offers.
func (s *Store) Failing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.failedAt) <= failedWriteMemory
}

// quotaPart is the part of a quota that falls to a host of some weight.
func quotaPart(view roster.View, quota, weight int64) float64 {
	return float64(quota) * min(1, layout.Copies*float64(weight)/float64(layout.Of(view).Weight()))
}

// acceptsCopy refuses more of a member than honest uploads could have brought to the average host.
//
// It goes by the member's largest quota, because quotas shrink as others join, and older blocks must still
// be repaired. The refusal is ErrFull, on which senders turn to the next host.
func (s *Server) acceptsCopy(view roster.View, self roster.Device, member identity.Key, b Block) error {
	// A small host may hold a copy of whatever a larger one took.
	average := layout.Of(view).Weight() / int64(len(view.Hosts()))
	_, taken := s.cfg.Store.room(member)
	over := float64(taken - copyOverdrafts*(max(self.Capacity, average)/overdraftShare))
	if over < 0 || over < copyParts*quotaPart(view, view.PeakQuota(member), max(self.Weight, average)) || s.cfg.Store.has(b.Ref, 0) {
		return nil
	}
	return fmt.Errorf("%w: the block's writer is far past its quota", ErrFull)
}
