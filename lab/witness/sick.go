package witness

// sickDisk has one busy host's disk first spoil all its blocks, and then go away, while the host keeps running.
func (s *storm) sickDisk() {
	victim := s.take(s.busiest(), 1, s.from, s.to)
	s.during("rotting-disk", Rot, Mend, victim, s.part(0.05), s.part(0.3))
	s.during("unplugged-disk", Unplug, Replug, victim, s.part(0.35), s.to)
	s.rage(4, pauses)
}
