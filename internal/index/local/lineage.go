package local

import "keyroute.example/keyroute/internal/index/seat"

// Inherit notes that a will's executor has granted it.
func (h *Host) Inherit(bequest seat.Bequest) { h.inherited.Store(&bequest) }

// Inherited is zero unless this run has.
func (h *Host) Inherited() seat.Bequest {
	if bequest := h.inherited.Load(); bequest != nil {
		return *bequest
	}
	return seat.Bequest{}
}
