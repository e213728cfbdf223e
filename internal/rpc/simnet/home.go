package simnet

import "time"

// Line is one direction of a home's connection: a first-in first-out queue with tail drop.
type Line struct {
	Mbit          float64
	Buffer, Delay time.Duration
	Jitter        time.Duration // beyond a seventh of the delay
	Loss          float64

	Bytes, Dropped int             // carried, and packets that found the buffer full
	Waits          []time.Duration // of each packet in the queue

	free, last time.Time
}

// Home is the lines that its devices share.
type Home struct {
	Up, Down, LAN Line

	devices []*Device
}

// NewHome makes a typical home, 20/100 Mbit/s and 45 ms from another like it, and applies the changes.
func NewHome(changes ...func(*Home)) *Home {
	l := Line{Mbit: 20, Buffer: 150 * time.Millisecond, Delay: 11 * time.Millisecond}
	h := &Home{Up: l, Down: l, LAN: Line{Mbit: 300, Buffer: l.Buffer, Delay: time.Millisecond}}
	h.Down.Mbit = 100
	for _, change := range changes {
		change(h)
	}
	return h
}

// trip is the home's part of a round trip.
func (h *Home) trip() time.Duration { return h.Up.Delay + h.Down.Delay }

// Cross takes a packet through lines, and runs arrive at the end unless it is dropped. Call it inside Locked.
func (n *Network) Cross(size int, lines []*Line, arrive func()) {
	l, now := lines[0], time.Now()
	wait := max(0, l.free.Sub(now))
	if wait > l.Buffer {
		l.Dropped++
		return
	}
	l.free = now.Add(wait + time.Duration(float64(size)*8e3/l.Mbit))
	l.Bytes, l.Waits = l.Bytes+size, append(l.Waits, wait)
	if n.Random.Float64() < l.Loss {
		return
	}
	l.last = l.last.Add(1)
	if at := l.free.Add(l.Delay + time.Duration(n.Random.Int64N(int64(l.Delay/7+l.Jitter)+1))); at.After(l.last) {
		l.last = at
	}
	n.At(l.last, func() {
		if len(lines) == 1 {
			arrive()
			return
		}
		n.Locked(func() { n.Cross(size, lines[1:], arrive) })
	})
}
