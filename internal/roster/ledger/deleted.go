package ledger

// SaveIfDeleted writes the roster again if its file is gone, as after a restore that deletes what its backup lacks.
func (s *Store) SaveIfDeleted() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	if !s.file.Deleted() {
		return nil
	}
	s.saved = nil
	return s.write(s.State(), true)
}
