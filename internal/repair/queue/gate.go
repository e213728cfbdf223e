package queue

import "time"

// gateMemory is how long a pull keeps those of worse ranks out. It is longer than a receiver takes to ask again.
const gateMemory = time.Second

// Gate decides whose pulls a host serves. The pacer sets their speed, so the gate only keeps the queue on the line
// short, and lets the blocks with the fewest copies join it first. The zero value is ready.
type Gate struct {
	asked [ranks]time.Time
}

// Admits reports whether to serve a pull that may join a queue of within, and would wait for backlog.
func (g *Gate) Admits(now time.Time, rank Rank, within, backlog time.Duration) bool {
	g.asked[rank] = now
	// Third copies overtake all the rest on the line, so they keep nothing out.
	for better := Last; better < rank; better++ {
		if !better.Optional() && now.Sub(g.asked[better]) < gateMemory {
			return false
		}
	}
	return backlog <= within
}
