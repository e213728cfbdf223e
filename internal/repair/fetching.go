package repair

// Fetching lists the volumes of which this host knows that it lacks blocks, be they on their way or waiting.
func (s *Service) Fetching() (volumes []uint16) {
	s.fetcher.mu.Lock()
	defer s.fetcher.mu.Unlock()
	for volume, j := range s.fetcher.jobs {
		if j.left.blocks > 0 {
			volumes = append(volumes, uint16(volume))
		}
	}
	for volume := range s.fetcher.waits {
		volumes = append(volumes, uint16(volume))
	}
	return volumes
}
