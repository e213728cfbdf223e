package pace

import "time"

// contestMemory is how long a rival is taken to go on. A device sees one only while it sends.
const contestMemory = 15 * time.Second

// Contested reports whether other traffic, which ignores delay, has lately kept the uplink full.
func (p *Pacer) Contested(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return -until(now, p.uplink.rivalAt) < contestMemory
}
