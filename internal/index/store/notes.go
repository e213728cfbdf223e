package store

import "keyroute.example/keyroute/internal/codec"

// Recall decodes a note without touching the disk, and reports whether it could.
func (s *Store) Recall(name string, into any) bool {
	s.mu.Lock()
	note := s.notes[name]
	s.mu.Unlock()
	return codec.Unmarshal(note, into) == nil
}

// Remember stores a note.
func (s *Store) Remember(name string, value any) error {
	note := codec.Marshal(value)
	return s.Update(0, func(t *Tx) error { t.SetNote(name, note); return nil })
}
