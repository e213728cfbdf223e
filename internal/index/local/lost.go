package local

import (
	"slices"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// FollowVerdicts says how to find the laptops that are judged gone.
func (h *Host) FollowVerdicts(gone func() map[identity.Key]bool) { h.gone.Store(&gone) }

// Roll says which voters can end an epoch, as far as this host knows.
func (h *Host) Roll(c seat.Config) seat.Roll {
	return seat.Roll{Config: c, Lost: slices.DeleteFunc(c.Keys(), func(key identity.Key) bool { return key == h.Self.Key || !h.lost(key) })}
}

func (h *Host) lost(key identity.Key) bool {
	view := h.Roster.Current()
	if _, callable := roster.Laptop(view, key); !callable {
		_, known := view.Owner(key) // otherwise this host's roster is behind
		return known
	}
	if !h.Peers.longSilent(key) {
		return false
	}
	gone := h.gone.Load()
	return !h.Ranking.Admitted(key) || gone != nil && (*gone)()[key]
}
