package rpc

import (
	"math"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/pace"
)

// overtaking is how much later a train may leave on a new path and still arrive before one on the old.
const overtaking = 150 * time.Millisecond

// message is bytes to send, in two parts.
type message struct{ head, tail []byte }

func (m message) size() int { return len(m.head) + len(m.tail) }

// cut returns a range of the bytes, which is a copy only if it lies in both parts.
func (m message) cut(start, end int) []byte {
	switch seam := len(m.head); {
	case end <= seam:
		return m.head[start:end]
	case start >= seam:
		return m.tail[start-seam : end-seam]
	default:
		return slices.Concat(m.head[start:], m.tail[:end-seam])
	}
}

// outbound is a message of several packets that is leaving. It goes in trains: runs of packets sent
// in one batch, the last of which asks for an acknowledgement.
type outbound struct {
	header   packet
	body     message
	queued   time.Time
	unsent   spans // never sent, or lost
	left     int   // the size of unsent
	flights  []flight
	train    uint16
	allSent  bool // every byte has left at least once
	received int
}

// flight is a train that has not been answered.
type flight struct {
	train uint16
	span  span
	sent  time.Time
	flow  *pace.Flow
}

// sendTrain sends a part of x's message that fits one batch.
func (n *Node) sendTrain(now time.Time, x *exchange, s span) {
	o, p := x.out, x.peer
	o.train++
	f := flight{train: o.train, span: s, flow: n.flow(p), sent: now}
	if p.path.Kind != mesh.LAN {
		if x.class < pace.Repair && o.body.size() > smallMessage {
			n.announce(now, s.size())
		}
		n.sound(now, p.key, p.path.Kind == mesh.Direct && !x.stranger)
		n.pacer.Begin(now, x.class, s.size())
	}
	o.flights = append(o.flights, f)
	p.inFlight += s.size()
	f.flow.Sent(now, s.size())

	h := o.header
	h.train, h.total, h.credit = o.train, o.body.size(), n.downlink.credit(p)
	buf, batch := n.scratch[:0], n.batch[:0]
	for segment := p.segment(); s.start < s.end; s.start += segment {
		h.offset, h.data = s.start, o.body.cut(s.start, min(s.start+segment, s.end))
		if s.size() <= segment {
			h.flags |= flagAck
		}
		from := len(buf)
		buf = h.append(buf)
		batch = append(batch, buf[from:])
	}
	n.scratch, n.batch = buf, batch
	n.transmit(p.key, x.id, mesh.SendOptions{Class: x.class}, batch)
	if len(o.flights) == 1 {
		n.ask(now, x)
	}
}

// sendNext sends up to size bytes, lost ones first.
func (n *Node) sendNext(now time.Time, x *exchange, size int) {
	o, segment := x.out, x.peer.segment()
	s := o.unsent[0]
	size = max(1, size/segment) * segment
	if s.size() > size+2*segment { // a short tail rides along
		s.end = s.start + size
		o.unsent[0].start = s.end
	} else {
		o.unsent = slices.Delete(o.unsent, 0, 1)
	}
	o.left -= s.size()
	o.allSent = o.allSent || s.end == o.body.size()
	n.sendTrain(now, x, s)
}

// probe repeats the last packet in flight, whose answer will show what became of all before it.
func (n *Node) probe(now time.Time, x *exchange) {
	if x.tries > 1 {
		n.flow(x.peer).Silent(now)
	}
	s := x.out.flights[len(x.out.flights)-1].span
	s.start = max(s.start, s.end-x.peer.segment())
	n.sendTrain(now, x, s)
	n.ask(now, x)
}

// acknowledged applies an acknowledgement, and reports whether the whole message has arrived.
// A path keeps packets in order, so whatever is missing from the answered train and those before it on
// the same path is lost.
func (n *Node) acknowledged(now time.Time, x *exchange, ack *packet) bool {
	o, p := x.out, x.peer
	p.credit = max(ack.credit, leastCredit)
	o.received = max(o.received, min(ack.spans.size(), o.body.size()))
	last := slices.IndexFunc(o.flights, func(f flight) bool { return f.train == ack.train })
	if ack.flags&flagTimed == 0 || last < 0 {
		return ack.spans.covers(o.body.size())
	}
	answered := o.flights[last]
	receipt := pace.Receipt{Sent: answered.sent, Arrival: ack.arrival, Held: time.Duration(ack.held) * time.Microsecond}
	kept := o.flights[:0]
	for i, f := range o.flights {
		lost := 0
		ack.spans.missing(f.span, func(s span) { lost += s.size() })
		if i > last || lost > 0 && f.flow != answered.flow && answered.sent.Sub(f.sent) < overtaking {
			kept = append(kept, f)
			continue
		}
		ack.spans.missing(f.span, func(s span) { o.unsent.add(s, math.MaxInt) })
		p.inFlight -= f.span.size()
		if f.flow == answered.flow {
			receipt.Delivered += f.span.size() - lost
			receipt.Lost += lost
		}
		if i == last && lost == 0 {
			receipt.Spread = max(0, f.span.size()-p.segment())
		}
	}
	o.flights, o.left = kept, o.unsent.size()
	if answered.flow == p.flow {
		p.rtt.measure(now.Sub(answered.sent))
		p.flow.Observe(now, receipt)
	}
	x.answered()
	if len(o.flights) > 0 {
		x.asked = o.flights[0].sent
		x.arm(now, max(leastMargin, n.timeout(x)-now.Sub(x.asked)))
	} else {
		x.arm(now, pollEvery)
	}
	return ack.spans.covers(o.body.size())
}
