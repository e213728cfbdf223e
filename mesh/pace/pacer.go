package pace

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// WireShare is the size of bulk data on the wire, headers included, as a multiple of its own.
const WireShare = 1.065

const (
	// trainTime is how much of the line one batch of packets takes. Longer trains save wake-ups and
	// acknowledgements, and add their length to the queue.
	trainTime = 8 * time.Millisecond
	// Up to fullTrains siblings each send trains of that length. More would queue too long when theirs coincide.
	fullTrains = 3
	// minTrain keeps acknowledgements below 2% of a slow transfer.
	minTrain = 4 * packet
	// maxTrain is what one segmented send holds.
	maxTrain = 42 * packet
	packet   = 1400
	// catchUp is how late a sender may wake and still make up for it. The standing queue has kept
	// the line busy for that long.
	catchUp = 10 * time.Millisecond
	// maxDebt bounds how long unpaced traffic can hold back paced traffic after it has ended.
	maxDebt = 250 * time.Millisecond
	// leastTurn is the part of the rate that the device's own transfers keep however much it relays.
	leastTurn = 0.25
	// loadTime is the memory of Load.
	loadTime = time.Second
)

// Pacer accounts for everything a device sends to its uplink, and tells bulk senders when to send.
// It is safe for concurrent use.
//
// A bulk sender waits out Delay, calls Begin, sends at most Train bytes, and passes the receiver's
// answer to the peer's Flow. Meanwhile it probes its References. Everything else is sent at once and only charged.
type Pacer struct {
	sent     [Classes]atomic.Uint64
	onPassed atomic.Pointer[func(bytes int)]

	mu       sync.Mutex
	limit    float64 // bytes a second
	total    uint64
	idle     time.Duration // all the time for which the allowance went unused
	free     time.Time     // when everything charged will have left
	turn     time.Time     // when a transfer may send even so
	repair   time.Time     // when repair may send
	all      meter
	paced    meter
	uplink   uplink
	survey   survey
	yielder  yielder
	siblings siblings
	sample   sample // the latest, unfiltered
}

// New makes a pacer that never exceeds limit bits a second. Zero means no fixed limit.
func New(limit int64) *Pacer {
	p := &Pacer{limit: math.Inf(1)}
	if limit > 0 {
		p.limit = float64(limit) / 8
	}
	p.uplink = newUplink(min(firstGuess, p.limit))
	p.yielder.rate = p.uplink.line / 4
	return p
}

// Recall starts from the rate, in bytes a second, that an earlier run measured. Zero is none. A line over twice
// the first guess is not believed, since the device may have left it, and too fast a start overflows a buffer.
func (p *Pacer) Recall(rate float64) {
	if rate >= leastRate {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.uplink = newUplink(min(rate, 2*firstGuess, p.limit))
	}
}

// Charge records bytes, IP and UDP headers included, that have just left for the uplink.
func (p *Pacer) Charge(now time.Time, class Class, bytes int) {
	p.sent[min(class, Repair)].Add(uint64(bytes))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.total += uint64(bytes)
	p.all.add(now, bytes)
	p.settle(now)
	if p.free.Sub(now) < maxDebt {
		p.free = p.free.Add(timeFor(bytes, p.rate(now, Live)))
	}
}

// settle forfeits the allowance that went unused before now.
func (p *Pacer) settle(now time.Time) {
	if p.free.IsZero() {
		p.free = now
	}
	if unused := now.Sub(p.free); unused > 2*catchUp {
		p.idle += unused
		p.free = now
	} else if unused > catchUp {
		p.idle += unused - catchUp
		p.free = now.Add(-catchUp)
	}
}

// rate is what a class may use now, in bytes a second.
func (p *Pacer) rate(now time.Time, class Class) float64 {
	rate := min(max(p.uplink.rate(now)/p.siblings.crowd(now), leastRate), p.limit)
	if class >= Repair {
		return min(rate, p.yielder.rate)
	}
	return rate
}

// Delay is how long a train of the class must wait. It is not positive if the train may leave now.
func (p *Pacer) Delay(now time.Time, class Class) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if class >= Repair {
		return max(until(now, p.free), until(now, p.repair), until(now, p.siblings.last))
	}
	return min(until(now, p.free), until(now, p.turn))
}

// Behind is how long what has been charged will take to leave.
func (p *Pacer) Behind(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(0, until(now, p.free))
}

// Train is how many bytes of the class to send in one batch.
func (p *Pacer) Train(now time.Time, class Class) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	length := p.trainGap(now)
	if class >= Repair {
		length = trainTime / 2 // the household waits behind it
	}
	return int(min(max(p.rate(now, class)*length.Seconds(), minTrain), maxTrain))
}

// ProbeGap is the least time between two probes of the queue. It gives every second train a probe, for a quarter of
// a percent of the line.
func (p *Pacer) ProbeGap(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.trainGap(now) * 7 / 4
}

// trainGap is the time from one train of live data to the next. Each train costs several processes a wake-up, so
// siblings that share the line send fewer trains rather than shorter ones.
func (p *Pacer) trainGap(now time.Time) time.Duration {
	return time.Duration(float64(trainTime) * min(p.siblings.crowd(now), fullTrains))
}

// ProbeState is the state of the uplink when a probe left.
type ProbeState struct {
	At      time.Time
	total   uint64
	idle    time.Duration
	crowd   float64
	changes int
}

// ProbeState notes the state of the uplink for a probe that is about to leave.
func (p *Pacer) ProbeState(now time.Time) ProbeState {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.settle(now)
	crowd := p.siblings.crowd(now)
	return ProbeState{At: now, total: p.total, idle: p.idle, crowd: crowd, changes: p.siblings.changes}
}

// Begin announces a train that is about to leave. The mesh charges its bytes.
func (p *Pacer) Begin(now time.Time, class Class, bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.settle(now)
	p.paced.add(now, bytes)
	length := timeFor(bytes, p.rate(now, class))
	if class >= Repair {
		if until(now, p.repair) < -trainTime/2 {
			p.repair = now
		}
		p.repair = p.repair.Add(length)
		p.yielder.used = now
		return
	}
	pause := p.uplink.pause(now)
	p.free, p.idle = p.free.Add(pause), p.idle+pause
	p.turn = now.Add(time.Duration(float64(length)/leastTurn) + pause)
}

// OnPassed sets a function to call as the mesh passes bulk data on for others. It should probe the references as it
// does ahead of a train of its own. The mesh paces such data only if there is one, since nothing else measures the
// line.
func (p *Pacer) OnPassed(f func(bytes int)) { p.onPassed.Store(&f) }

// Measured reports whether OnPassed has been called.
func (p *Pacer) Measured() bool { return p.onPassed.Load() != nil }

// Passed calls the function of OnPassed.
func (p *Pacer) Passed(bytes int) {
	if f := p.onPassed.Load(); f != nil {
		(*f)(bytes)
	}
}

// Time is how long the device takes to send bytes of live data at its present rate.
func (p *Pacer) Time(now time.Time, bytes int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return timeFor(int(float64(bytes)*WireShare), p.rate(now, Live))
}

// Drain estimates how long bytes of a class would take to leave the home: through the queue on the
// line, at the share of it that this device has lately had, less what it relays.
func (p *Pacer) Drain(now time.Time, class Class, bytes int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	rate := min(max(p.uplink.expected(now)/p.siblings.crowd(now), leastRate), p.limit)
	rate = max(rate*leastTurn, rate-max(0, p.all.rate(now)-p.paced.rate(now)))
	if class >= Repair {
		rate = min(rate, p.yielder.rate)
	}
	return p.uplink.queueAt(now) + timeFor(bytes, rate)
}

// report takes in what a receipt says of the line, and returns the queue on the uplink.
func (p *Pacer) report(now time.Time, r Receipt, f *Flow) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.uplink.spread(now, r.Spread, r.Held)
	if u := &p.uplink; u.line > firstGuess && r.Lost > max(r.Delivered/2, minTrain) {
		// Trains that are cut short have no spread to measure. If the line is that fast, probing shows it again.
		u.line = max(firstGuess, u.line*0.7)
		u.share = min(u.share, u.line)
	}
	if u := &p.uplink; f.route == Direct {
		if line := p.survey.add(f, r.Spread, r.Held, u.line); line < u.line {
			u.line, u.share, u.floor = line, min(u.share, line), min(u.floor, line*rivalShare)
		}
		p.uplink.delivered += r.Delivered
		p.uplink.held = p.uplink.held || f.round.full
		p.uplink.lost += r.Lost
	}
	return p.uplink.queueAt(now)
}

// Sent is the total charged to a class.
func (p *Pacer) Sent(class Class) uint64 { return p.sent[class].Load() }

// Rate is the present estimate of the uplink, in bytes a second.
func (p *Pacer) Rate() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(p.uplink.line, p.limit)
}

// Load is the share of Rate used in the last second or so, from 0 to 1.
func (p *Pacer) Load(now time.Time) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(1, p.all.rate(now)/min(p.uplink.line, p.limit))
}

// meter is a rate that forgets over loadTime.
type meter struct {
	bytes float64
	at    time.Time
}

func (m *meter) add(now time.Time, bytes int) {
	if now.Sub(m.at) > loadTime/64 {
		m.bytes, m.at = m.rate(now)*loadTime.Seconds(), now
	}
	m.bytes += float64(bytes)
}

func (m *meter) rate(now time.Time) float64 {
	return m.bytes * math.Exp(-max(0, now.Sub(m.at).Seconds())/loadTime.Seconds()) / loadTime.Seconds()
}

func timeFor(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// until is t.Sub(now), but safe to do sums with when t was never set.
func until(now, t time.Time) time.Duration { return max(t.Sub(now), -time.Hour) }
