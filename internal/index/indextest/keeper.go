package indextest

// AskKeeper puts the host's question to a keeper who answers it truly, and reports whether the host took their word.
func (h *Host) AskKeeper() bool {
	word, err := h.Server.Word()
	if err != nil || !h.restored.IsZero() && !h.restored.Before(word.Since) {
		return false
	}
	word, err = h.Server.Resume()
	return err == nil && word.Seats > 0
}
