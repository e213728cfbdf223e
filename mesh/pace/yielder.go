package pace

import "time"

const (
	// yieldQueue is the queue at which repair backs off. It is below any target of live traffic, so repair
	// gives way to siblings as it does to the household.
	yieldQueue = 6 * time.Millisecond
	// maxYieldQueue is as far as jitter may raise that. On poor Wi-Fi repair would otherwise never run.
	maxYieldQueue = 22 * time.Millisecond
	jitterStep    = 60 * time.Microsecond
)

// yielder is the rate of repair: it climbs while the line has no queue, and falls as soon as it has one.
type yielder struct {
	rate   float64
	used   time.Time // when repair last sent
	heard  time.Time
	cutAt  time.Time
	jitter time.Duration // the lower quartile of the change from one sample to the next
}

// vary takes in such a change. Queues make large ones now and then; only jitter makes them always.
func (y *yielder) vary(change time.Duration) {
	if change.Abs() > y.jitter {
		y.jitter = min(y.jitter+jitterStep, maxYieldQueue/4)
	} else {
		y.jitter -= 3 * jitterStep
	}
}

func (y *yielder) observe(now time.Time, s sample, line, ceiling float64) {
	elapsed := min(-until(now, y.heard), 100*time.Millisecond)
	y.heard = now
	switch {
	case now.Sub(y.used) > time.Second:
		y.rate = min(y.rate, line/4) // what it earned long ago says nothing about the household now
	case s.queue < min(max(yieldQueue, 8*y.jitter), maxYieldQueue):
		y.rate = min(y.rate+(0.4*y.rate+0.18*line)*elapsed.Seconds(), ceiling)
	case s.probe.At.After(y.cutAt): // probes sent before the last cut cannot show its effect
		y.rate = max(leastRate, y.rate*min(0.85, max(0.4, 1-s.queue.Seconds()/0.08)))
		y.cutAt = now
	}
}
