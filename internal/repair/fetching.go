package repair

// Fetching lists the volumes of which this host knows that it has blocks to fetch.
func (s *Service) Fetching() (volumes []uint16) {
	s.fetcher.mu.Lock()
	defer s.fetcher.mu.Unlock()
	for volume, j := range s.fetcher.jobs {
		if j.left.blocks > 0 {
			volumes = append(volumes, uint16(volume))
		}
	}
	return volumes
}
