package local

import (
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// FollowVerdicts says how to find the laptops that are judged gone.
func (h *Host) FollowVerdicts(gone func() map[identity.Key]bool) { h.gone.Store(&gone) }

// Lost reports whether a laptop is away, and has been removed or judged gone. It may yet return, so no quorum rests on this.
func (h *Host) Lost(key identity.Key) bool {
	view := h.Roster.Current()
	if _, callable := roster.Laptop(view, key); !callable {
		_, known := view.Owner(key) // otherwise this host's roster is behind
		return known
	}
	if !h.Peers.Belief(key).Absent() {
		return false
	}
	gone := h.gone.Load()
	return !h.Ranking.Admitted(key) || gone != nil && (*gone)()[key]
}
