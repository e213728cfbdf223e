package mesh

import (
	"bytes"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// Bulk data is passed on at once while the line is less than transitAhead behind.
	transitAhead = 6 * time.Millisecond
	// Past maxTransit of queue, or maxTransitPackets, it is dropped. Packets that overtake it must stay within a
	// session's replay window.
	maxTransit        = 400 * time.Millisecond
	maxTransitPackets = 768
	// A queue of fullTransit is stated as a full line.
	fullTransit = 100 * time.Millisecond
	// The pacer is told of each reportPassed bytes.
	reportPassed = 5 << 10
)

// transit is the bulk data that waits to be passed on for others.
//
// Several senders that each fill a line like this one soon overflow its modem's buffer, and small calls wait there
// too. So the data waits here instead, and leaves at the pacer's rate like the device's own.
type transit struct {
	queue   []passing
	bytes   int
	waiting map[netip.AddrPort]int // packets, by destination
	timer   *time.Timer
	dropped uint64
}

type passing struct {
	to     netip.AddrPort
	class  pace.Class
	packet []byte
}

// holds queues a packet that is being passed on, unless it may leave at once.
func (o *outbox) holds(to netip.AddrPort, class pace.Class, packet []byte) bool {
	t := &o.transit
	// A request need not wait, but the short end of a train must not overtake the rest.
	if class < pace.Live || nat.Private(to) || len(packet) < MaxPayload/2 && t.waiting[to] == 0 || !o.pacer.Measured() {
		return o.holdsCall(to, class, packet)
	}
	if len(t.queue) == 0 && o.pacer.Behind(o.now) < transitAhead {
		o.passed += len(packet)
		return false
	}
	if len(t.queue) >= maxTransitPackets || o.pacer.Time(o.now, t.bytes) > maxTransit {
		t.dropped++
		return true
	}
	if len(t.queue) == 0 {
		t.timer.Reset(o.pacer.Behind(o.now))
	}
	t.queue, t.bytes = append(t.queue, passing{to, class, bytes.Clone(packet)}), t.bytes+len(packet)
	t.waiting[to]++
	return true
}

// passTrain sends the next train of what waits. It does not wait for the pacer again: the device's own transfers take
// their turns in between.
func (o *outbox) passTrain() {
	t, size := &o.transit, 0
	for train := o.pacer.Train(o.now, pace.Live); len(t.queue) > 0 && size < train; t.queue = t.queue[1:] {
		next := t.queue[0]
		t.waiting[next.to]--
		if t.waiting[next.to] == 0 {
			delete(t.waiting, next.to)
		}
		o.add(next.to, next.class, next.packet)
		size, t.queue[0] = size+len(next.packet), passing{}
	}
	o.flush()
	t.bytes, o.passed = t.bytes-size, o.passed+size
	if len(t.queue) > 0 {
		t.timer.Reset(o.pacer.Behind(o.now))
	}
}

// load is the share of the uplink in use, or more if data waits for it.
func (o *outbox) load() float64 {
	return max(o.pacer.Load(o.now), float64(o.pacer.Time(o.now, o.transit.bytes))/float64(fullTransit))
}
