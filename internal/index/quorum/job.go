package quorum

// jobWidth is how many writes under way make a job, which waits for the gateway's line and not for any one of them. The
// aws cli's ten at once stay below that: they wait for round trips, and a courier would add one.
const jobWidth = 16

// hasJob reports whether this gateway has a job of writes under way in a partition.
func (d *Directory) hasJob(p uint16) bool {
	w := d.window(p, true)
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.open >= jobWidth
}
