package local

import (
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/index/seat"
)

// Inherit notes that the will's executor has granted it.
func (h *Host) Inherit(will lineage.Will) { h.inherited.Store(&will) }

// Lineage lists the earlier runs of which this one is shown to have lost nothing, in some epoch.
func (h *Host) Lineage() seat.Lineage {
	if will := h.inherited.Load(); will != nil {
		return h.Store.Lineage().Join(will.Runs)
	}
	return h.Store.Lineage()
}

// LineageIn lists those that count in the epoch.
func (h *Host) LineageIn(c seat.Config) seat.Lineage {
	if will := h.inherited.Load(); will != nil && c.Has(will.Executor) {
		return h.Lineage()
	}
	return h.Store.Lineage()
}
