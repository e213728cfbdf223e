package pace

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const ms = time.Millisecond

// The pacer's behaviour on shaped lines is tested with the transport, in internal/rpc.

func TestGaugeSurvivesThePeersClock(t *testing.T) {
	for name, tc := range map[string]struct {
		skew func(elapsed time.Duration) time.Duration
		back time.Duration // a queue on the way back
	}{
		"wraps":         {skew: func(time.Duration) time.Duration { return math.MaxUint32*time.Microsecond - time.Minute }},
		"runs fast":     {skew: func(e time.Duration) time.Duration { return e / 5000 }},
		"runs slow":     {skew: func(e time.Duration) time.Duration { return -e / 5000 }},
		"jumps ahead":   {skew: func(e time.Duration) time.Duration { return e / (100 * time.Second) * 10 * time.Minute }},
		"stood still":   {skew: func(e time.Duration) time.Duration { return -e / (100 * time.Second) * 10 * time.Minute }},
		"queue on back": {skew: func(time.Duration) time.Duration { return 0 }, back: 200 * ms},
	} {
		var g gauge
		start := time.Unix(1e9, 0)
		for i := range 6000 {
			elapsed := time.Duration(i) * 50 * ms
			queue := time.Duration(i%20) * 3 * ms
			arrival := uint32((elapsed + 20*ms + queue + tc.skew(elapsed)).Microseconds())
			got := g.measure(start.Add(elapsed), arrival, 40*ms+queue+tc.back*time.Duration(min(i, 1)), 0)
			if (got - queue).Abs() > ms {
				t.Fatalf("%s: after %v a queue of %v measured %v", name, elapsed, queue, got)
			}
		}
	}
}

func TestALimitIsKept(t *testing.T) {
	p, start := New(4e6), time.Unix(1e9, 0)
	reference := p.NewReference()
	now := start
	for now.Sub(start) < 10*time.Second {
		reference.Observe(now, p.ProbeState(now), uint32(now.Sub(start).Microseconds())) // never any queue
		size := p.Train(now, Live)
		p.Begin(now, Live, size)
		p.Charge(now, Live, size)
		now = now.Add(max(0, p.Delay(now, Live)))
	}
	if mbit := float64(p.Sent(Live)) * 8 / 10e6; mbit < 3.9 || mbit > 4.02 || p.Load(now) < 0.95 || p.Load(now.Add(5*time.Second)) > 0.01 {
		t.Fatalf("%.2f Mbit/s at a load of %.2f", mbit, p.Load(now))
	}
}

// Receipts and answers to probes are a peer's word. No series of them may wedge the pacer.
func TestAnyAnswersLeaveThePacerUsable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, now := New(0), time.Unix(1e9, 0)
		reference, flow := p.NewReference(), p.NewFlow(Direct, 0)
		span := rapid.Map(rapid.Int64Range(0, 4000), func(v int64) time.Duration { return time.Duration(v) * ms })
		bytes := rapid.IntRange(0, maxTrain)
		for range rapid.IntRange(1, 200).Draw(t, "steps") {
			probe, size := p.ProbeState(now), bytes.Draw(t, "size")
			p.Begin(now, Class(size%Classes), size)
			p.Charge(now, Live, size)
			now = now.Add(span.Draw(t, "rtt"))
			reference.Observe(now, probe, rapid.Uint32().Draw(t, "arrival"))
			flow.Observe(now, Receipt{probe.At, rapid.Uint32().Draw(t, "arrival"), span.Draw(t, "held"), size, size, bytes.Draw(t, "lost")})
			drain, window := p.Drain(now, Live, 100_000), flow.Window(now, 1)
			if !(p.Rate() >= leastRate) || math.IsInf(p.Rate(), 0) || p.Delay(now, Live) > 15*time.Second || drain < 0 || drain > time.Minute || window < minWindow {
				t.Fatalf("rate %v, delay %v, drain %v, window %d", p.Rate(), p.Delay(now, Live), drain, window)
			}
		}
	})
}
