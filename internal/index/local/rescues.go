package local

import (
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
)

// Rescues counts the rescues that this host holds.
func (h *Host) Rescues() wire.Rescues {
	rescues := wire.Rescues{}
	for _, p := range h.Store.Partitions(func(state *seat.State) bool { return state.Config.Rescued() }) {
		rescues[p] = h.Store.Status(p).Config.Rescues()
	}
	return rescues
}
