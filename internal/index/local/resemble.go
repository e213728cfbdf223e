package local

// Resemble gives an index that starts while the laptop runs all that an older one knows of that laptop.
func (h *Host) Resemble(older *Host) {
	h.Crowded.Store(older.Crowded.Load())
	h.Sick.Store(older.Sick.Load())
	h.leaveUntil.Store(older.leaveUntil.Load())
	h.gone.Store(older.gone.Load())
}
