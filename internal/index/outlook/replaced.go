package outlook

import "keyroute.example/keyroute/internal/index/successor"

// Succeeded reports whether members have started a successor beside the partition. That is all that can be done for one
// which has stopped, so it is not reported again.
func (s *Observer) Succeeded(p uint16) bool { return successor.Succeeded(s.host.Roster.Current(), p) }

// Replaced reports whether a partition has a successor, and would have no quorum even if every seat that is not lost were
// awake. Its seats cannot move, so a laptop that leaves does not wait for them. A successor alone is not enough, as it
// may be needless.
func (s *Observer) Replaced(p uint16) bool {
	st := s.host.Store.Status(p)
	if !st.Known() || !s.Succeeded(p) {
		return false
	}
	prospect := st.Config.Prospect(s.Standing(st), s.host.Lost)
	return !prospect.Able && len(prospect.Silent)+len(prospect.Ailing) == 0
}
