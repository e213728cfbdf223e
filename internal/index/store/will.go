package store

import (
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/lineage"
)

const willNote = "will"

// Will returns the latest that an earlier run has left in the file, or a zero one.
func (s *Store) Will() (will lineage.Will) {
	if !s.Recall(willNote, &will) {
		return lineage.Will{}
	}
	return will
}

// Bequeath has Close commit a will, after every other update.
func (s *Store) Bequeath(will lineage.Will) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.will = codec.Marshal(will)
}

// leaveWill follows the writer's end. If it fails, the next run has only the note in memory.
func (s *Store) leaveWill() {
	s.mu.Lock()
	will, sound := s.will, s.refusal() == nil && s.failure == nil
	s.mu.Unlock()
	if will != nil && sound {
		_, _ = s.commit([]update{{apply: func(t *Tx) error { t.SetNote(willNote, will); return nil }}})
	}
}
