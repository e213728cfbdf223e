package pace

import (
	"testing"
	"time"
)

func TestARelayThatHasLeftAFastLineFindsTheSlowOne(t *testing.T) {
	const line, step = 20e6 / 8, 15 * time.Millisecond
	p, start := New(0), time.Unix(1000, 0)
	p.uplink = newUplink(10 * line)
	reference, free := p.NewReference(), start
	for now := start; now.Sub(start) < time.Second; now = now.Add(step) {
		free = now.Add(max(free.Sub(now), 0))
		reference.Observe(free.Add(40*time.Millisecond), p.ProbeState(now), uint32(free.Sub(start).Microseconds()))
		passed := int(1.2 * line * step.Seconds())
		p.Charge(now, Live, passed)
		free = free.Add(timeFor(passed, line))
	}
	if rate := p.Rate(); rate > 1.2*line || rate < 0.9*line {
		t.Errorf("the line is taken for %.0f Mbit/s", rate*8e-6)
	}
}
