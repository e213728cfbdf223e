package pace

import (
	"math"
	"time"
)

const (
	// firstGuess is the uplink of a typical home, in bytes a second.
	firstGuess = 20e6 / 8
	// leastRate keeps measurements coming on any line.
	leastRate = 24e3
	// epoch is the shortest span over which a rate is measured: ten times the jitter of a home line.
	epoch = 30 * time.Millisecond
	// emptyQueue is the delay that jitter alone explains.
	emptyQueue = 4 * time.Millisecond
	// A measurement holds for freshFor, and then fades into the line's rate over fadeOver. Siblings'
	// bursts are about that long.
	freshFor = 200 * time.Millisecond
	fadeOver = 250 * time.Millisecond
	// spreadSample is how many bytes of trains it takes to average out jitter.
	spreadSample = 96 << 10
	// pauseEvery is how often a busy sender lets the queue run dry, so that it and its siblings
	// see the true base delay of their references.
	pauseEvery = 10 * time.Second
	// longQueue is above any target.
	longQueue = 40 * time.Millisecond
	// A queue above the target that has not shrunk for rivalAfter is held by a flow that ignores delay.
	// Siblings would have drained it.
	rivalAfter = 400 * time.Millisecond
	// rivalShare is the part of the line claimed against such a flow, and rivalRamp the time to claim it.
	rivalShare = 0.45
	rivalRamp  = 1500 * time.Millisecond
)

// sample is what one answered probe says about the uplink.
type sample struct {
	probe ProbeState
	queue time.Duration
}

// uplink finds the device's share of its home's line.
//
// Between two probes the device sent so many bytes, and the queue grew by so much: that gives the rate
// at which the line served this device, whoever else was using it. Sending at that rate holds the
// queue still, and a gain around 1 steers it to the target. Siblings do the same, so together they
// scale to the line without knowing of each other.
type uplink struct {
	line  float64 // the rate with nobody else sending, at which a burst starts
	share float64 // the rate at which the line serves this device now
	usual float64 // share, averaged over recent transfers
	gain  float64
	floor float64 // the rate claimed against a rival

	queue time.Duration
	lag   time.Duration // from sending to hearing of it
	heard time.Time

	start           sample // of this epoch
	delivered, lost int    // in this epoch
	held            bool   // a window held back a train in this epoch
	empties         int    // epochs in a row at full rate with no queue
	dry             time.Time
	paused          time.Time

	spreadAt    time.Time
	spreadBytes int
	spreadBest  float64
	spreadTime  time.Duration

	low   time.Duration // the queue when it last shrank
	lowAt time.Time
	doubt time.Duration // added to rivalAfter each time that the floor overflowed the buffer

	rivalAt time.Time // when the floor was last raised
}

func newUplink(rate float64) uplink { return uplink{line: rate, share: rate, usual: rate, gain: 1} }

// least is the rate that the device keeps whatever the delay. Many siblings at this rate still fit.
func (u *uplink) least() float64 { return max(leastRate, u.line/24) }

// stale goes from 0 to 1 as the last measurement ages.
func (u *uplink) stale(now time.Time) float64 {
	return min(1, max(0, (-until(now, u.heard)-freshFor-u.queue).Seconds()/fadeOver.Seconds()))
}

func (u *uplink) rate(now time.Time) float64 {
	return max(u.least(), blend(max(u.share*u.gain, u.floor), u.line, u.stale(now)))
}

// expected is the rate that a transfer would get.
func (u *uplink) expected(now time.Time) float64 {
	return max(u.least(), blend(max(u.share, u.floor), min(u.usual, u.line), u.stale(now)))
}

func (u *uplink) queueAt(now time.Time) time.Duration {
	return time.Duration(float64(u.queue) * (1 - u.stale(now)))
}

// target is the queue to aim for. It is longer for a smaller share, so that of two siblings behind
// the same queue the slower speeds up and the faster slows down.
func (u *uplink) target() time.Duration {
	const unit = 5 * time.Millisecond
	return unit + time.Duration(float64(unit)*min(math.Sqrt(firstGuess/u.share), 6))
}

// pause returns how long to leave the line alone after the next train.
func (u *uplink) pause(now time.Time) time.Duration {
	if u.stale(now) > 0 || u.floor > 0 {
		u.dry = now
	}
	if now.Sub(u.dry) < pauseEvery {
		return 0
	}
	u.dry, u.paused = now, now
	return min(u.queue, longQueue) + 2*emptyQueue
}

func (u *uplink) observe(now time.Time, s sample) {
	if stale := u.stale(now); stale > 0 {
		u.share = blend(max(u.share, u.floor), u.line, stale)
		u.floor, u.lowAt, u.low, u.empties = u.floor*(1-stale), now, s.queue, 0
	}
	u.heard, u.queue = now, s.queue
	u.lag += (now.Sub(s.probe.At) - u.lag) / 4
	if span := s.probe.At.Sub(u.start.probe.At); span >= epoch {
		if span < time.Second {
			u.endEpoch(now, s, span)
		}
		u.start, u.delivered, u.lost, u.held = s, 0, 0, false
	}
	// Correcting the queue over more than twice the feedback's lag does not overshoot.
	steer := max(100*time.Millisecond, 5*(u.lag-s.queue/2)/2)
	u.gain = max(0.4, 1+(u.target()-s.queue).Seconds()/steer.Seconds())
}

func (u *uplink) endEpoch(now time.Time, s sample, span time.Duration) {
	offered := s.probe.crowd * float64(s.probe.total-u.start.probe.total) / span.Seconds()
	served := offered * span.Seconds() / max(span+s.queue-u.start.queue, span/2).Seconds()
	overflow := s.queue >= emptyQueue && overflowed(u.delivered, u.lost)
	if overflow {
		served *= float64(u.delivered) / float64(u.delivered+u.lost)
	}
	u.watchRival(now, span, overflow)
	idle := s.probe.idle-u.start.probe.idle > span/8 && (!u.held || s.queue < longQueue)
	if idle && u.line > firstGuess && served > firstGuess/2 && min(s.queue, u.start.queue) > longQueue/2 {
		// The line is full, though the device sent less than it might. A relay gets no receipts, so this is how it
		// finds that it has left a faster line.
		u.line = max(firstGuess, min(u.line, served))
		u.share = min(u.share, u.line)
	}
	if idle || s.probe.changes != u.start.probe.changes {
		// The device had too little to send, or for too short a time, to learn its share. But
		// an empty line is all its own.
		if s.queue < emptyQueue {
			u.share = max(u.share, blend(u.share, u.line, min(1, 2*span.Seconds()/fadeOver.Seconds())))
		}
		return
	}
	if s.queue < emptyQueue && now.Sub(u.paused) < 2*freshFor {
		return // it emptied the queue itself
	}
	if s.queue < emptyQueue {
		u.empties++
		if u.empties > 2 && s.probe.crowd == 1 { // the start of a burst proves nothing: its queue shows late
			u.line = max(u.line, blend(u.line, offered, 0.5))
		}
		u.share = max(u.share, min(u.line, offered*min(1.7, 0.85+0.25*float64(u.empties))), offered*u.probe())
	} else {
		u.empties = 0
		u.share = max(u.least(), blend(u.share, served, 0.5))
	}
	u.usual = blend(u.usual, u.share, min(1, span.Seconds()))
}

// spread takes in how long the packets of a train, which left together, took to arrive. That is the
// rate of the narrowest line on their way, whoever shares it. It corrects within one photo an estimate
// made on a much faster line, as when a laptop comes home from an office. The narrowest line may be the
// peer's, so only a queue on the uplink takes the estimate below the first guess.
func (u *uplink) spread(now time.Time, bytes int, took time.Duration) {
	if bytes < 2*minTrain && took < 3*trainTime/2 { // so short a train measures only jitter
		return
	}
	if u.empties > 1 && u.stale(now) == 0 { // the line plainly carries this rate
		return
	}
	if now.Sub(u.spreadAt) > freshFor {
		u.spreadBytes, u.spreadTime, u.spreadBest = 0, 0, 0
	}
	u.spreadBest = max(u.spreadBest, float64(bytes)/took.Seconds()) // a busy receiver is late with some trains, not all
	u.spreadAt, u.spreadBytes, u.spreadTime = now, u.spreadBytes+bytes, u.spreadTime+took
	if u.spreadBytes < spreadSample {
		return
	}
	rate := max(WireShare*float64(u.spreadBytes)/u.spreadTime.Seconds(), min(firstGuess, u.share))
	if max(rate, u.spreadBest) < 0.6*u.line {
		u.line, u.share, u.floor = rate, min(u.share, rate), 0
	} else {
		u.line = blend(u.line, min(rate, max(u.line, u.share)), 0.25)
	}
	u.spreadBytes, u.spreadTime, u.spreadBest = 0, 0, 0
}

// probe is how far beyond the known line to try. It waits for the gain alone to fail to build a queue.
func (u *uplink) probe() float64 {
	switch waited := time.Duration(u.empties) * epoch; {
	case waited > 2*u.lag+2*epoch:
		return 1.6
	case waited > u.lag+epoch:
		return 1.2
	}
	return 1
}

// watchRival raises a floor under the rate while yielding does not shorten the queue. The rivals may be
// only siblings doing the same, or the line may be slower than was thought. Then the buffer overflows,
// and all drop their floors for long enough to drain it.
func (u *uplink) watchRival(now time.Time, span time.Duration, overflow bool) {
	u.doubt = max(0, u.doubt-span/8)
	switch {
	case u.queue < max(u.target(), 4*emptyQueue):
		u.floor, u.low, u.lowAt = 0, u.queue, now
	case overflow && u.floor > 0:
		u.floor, u.low, u.lowAt = 0, u.queue, now
		u.doubt = min(2*u.doubt+rivalAfter, 10*rivalAfter)
	case u.floor == 0 && u.queue < u.low-max(u.low/8, 2*emptyQueue):
		u.low, u.lowAt = u.queue, now
	case now.Sub(u.lowAt) > rivalAfter+u.lag+u.doubt:
		u.floor = min(u.floor+u.line*rivalShare*span.Seconds()/rivalRamp.Seconds(), u.line*rivalShare)
		u.rivalAt = now
	default:
		u.low = max(u.low, u.queue)
	}
}

// overflowed tells a full buffer from a line that loses the odd packet.
func overflowed(delivered, lost int) bool { return lost > 2*packet && lost*16 > delivered }

func blend(from, to, part float64) float64 { return from + (to-from)*part }
