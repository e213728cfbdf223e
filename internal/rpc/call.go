package rpc

import (
	"bytes"
	"context"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// onePacket is the largest message that fits one packet on any path.
	onePacket = mesh.MaxPayload - dataHeader
	// earlyFactor is how many times its size a request that may be a replay can earn.
	earlyFactor = 3
	// earlyPadding is the size of a first request that earns any reply of one packet.
	earlyPadding = (mesh.MaxPayload + earlyFactor - 1) / earlyFactor
	// maxRestarts bounds how often a call begins again with a server that keeps losing it.
	maxRestarts = 3
)

// call is the caller's end of an exchange.
type call struct {
	exchange
	Call
	began     time.Time
	noticed   bool          // the server has answered something, so run is set
	delivered bool          // the server holds the whole request
	copies    []time.Time   // when a request of one packet was sent; the reply says which copy it answers
	via       mesh.PathKind // the path that the first took
	restarts  int
	status    status
	stall     stall

	wake           chan struct{} // the call has ended or made progress
	sent, received int
	reply          []byte
	err            error
}

// Call implements Endpoint. Progress runs on the calling goroutine.
func (n *Node) Call(ctx context.Context, request Call) ([]byte, error) {
	switch {
	case request.Size() > request.Method.RequestLimit():
		return nil, ErrTooLarge
	case !n.mayUse(request.Method):
		return nil, ErrNotYet
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case n.nodeOf(request.To) != request.To:
		return n.callEnclosed(ctx, n.self, request)
	case request.To == n.self:
		return n.callSelf(ctx, request)
	}
	c := &call{Call: request, stall: stall{limit: request.Patience(ctx)}, wake: make(chan struct{}, 1)}
	if !n.startCall(c) {
		return nil, ErrClosed
	}
	for {
		select {
		case <-c.wake:
		case <-ctx.Done():
		}
		n.mu.Lock()
		if !c.ended && ctx.Err() != nil {
			n.cancelCall(c, ctx.Err())
		}
		ended, sent, received := c.ended, c.sent, c.received
		n.mu.Unlock()
		if c.Progress != nil && (!ended || c.err == nil) {
			c.Progress(sent, received)
		}
		if ended {
			return c.reply, c.err
		}
	}
}

func (n *Node) startCall(c *call) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		return false
	}
	now := time.Now()
	n.nextID++
	c.id, c.peer, c.class, c.began = n.nextID, n.peer(now, c.To), min(c.Class, pace.Repair), now
	c.stall.looked = now
	c.peer.exchanges++
	c.peer.called = true
	c.alarms, c.onDeadline = &n.alarms, func(now time.Time) { n.callTimeout(now, c) }
	n.calls[c.id] = c
	n.locate(c.peer)
	n.downlink.expect(&c.exchange, c.class >= pace.Live && c.Method.ReadOnly)
	n.sendRequest(now, c)
	return true
}

// sendRequest sends the request from its start.
func (n *Node) sendRequest(now time.Time, c *call) {
	p := packet{kind: kindRequest, flags: uint8(c.class) | n.stated, id: c.id, method: c.Method.ID}
	cold := c.peer.path.Kind == mesh.NoPath
	if c.Size() > onePacket {
		if c.Punch {
			n.network.Connect(c.To)
		}
		c.arm(now, n.timeout(&c.exchange))
		if cold && c.Size() > heldByMesh {
			n.poll(now, c) // opens the session
		}
		n.enqueue(now, &c.exchange, p, message{c.Body, c.Tail})
		return
	}
	p.total, p.data, p.credit = c.Size(), message{c.Body, c.Tail}.cut(0, c.Size()), n.downlink.credit(c.peer)
	c.copies = append(c.copies, now)
	if len(c.copies) == 1 {
		c.via = min(c.peer.path.Kind, mesh.LAN)
	}
	p.train = uint16(len(c.copies))
	padding := 0
	if cold && c.Method.ReadOnly {
		padding = earlyPadding
	}
	n.sendPadded(c.To, mesh.SendOptions{
		Class: c.class, Early: c.Method.ReadOnly, Punch: c.Punch, Unlikely: n.asleep(now, c.To),
	}, &p, padding)
	n.ask(now, &c.exchange)
}

func (n *Node) poll(now time.Time, c *call) {
	p := packet{kind: kindPoll, id: c.id}
	if c.noticed {
		p.flags = flagKnown
	}
	n.send(c.To, mesh.SendOptions{Class: pace.Control, Punch: c.Punch}, &p)
	n.ask(now, &c.exchange)
}

func (n *Node) callTimeout(now time.Time, c *call) {
	act := n.expired(now, &c.exchange)
	switch theirs := c.peer.path.Protocol; {
	case !c.ended && foreign(theirs):
		// The request has been sent all the same. If the peer has upgraded since, that renews the session.
		n.health.Speaks(c.To, theirs)
		n.cancelCall(c, &ProtocolError{theirs})
	case !c.ended && c.silence < silenceLimit && c.stalled(now):
		n.cancelCall(c, ErrStalled)
	case !act:
	case c.silence >= silenceLimit:
		n.health.Missed(c.To)
		n.cancelCall(c, ErrUnreachable)
	case c.mayBeForgotten(now):
		n.cancelCall(c, ErrUnreachable)
	case c.out != nil && len(c.out.flights) > 0:
		n.probe(now, &c.exchange)
	case c.out == nil && !c.delivered:
		n.sendRequest(now, c)
	default:
		n.poll(now, c)
	}
}

// mayBeForgotten reports a write that left so long ago, unanswered, that the server may have run it and forgotten that.
// Repeating it could run it twice. This happens only if the process was stopped, and the monotonic clock does not
// count a suspend, so the wall clock is read too. Once the server has answered, its run tells a second attempt apart.
func (c *call) mayBeForgotten(now time.Time) bool {
	var left time.Time
	switch {
	case c.Method.ReadOnly || c.noticed:
		return false
	case len(c.copies) > 0:
		left = c.copies[0]
	case c.out != nil && len(c.out.flights) > 0:
		left = c.out.flights[0].sent
	default:
		return false
	}
	return clock.Between(left, now) > finishedMemory/2
}

// cancelCall ends a call early. A small call of which nothing has been heard is not worth a packet:
// hedged index reads end like that all the time, and the server stops when nobody polls.
func (n *Node) cancelCall(c *call, err error) {
	if c.noticed || c.class >= pace.Live || c.out != nil {
		n.send(c.To, urgent, &packet{kind: kindCancel, id: c.id})
	}
	n.finishCall(c, mesh.NoPath, nil, err)
	n.pump(time.Now())
}

func (n *Node) finishCall(c *call, via mesh.PathKind, reply []byte, err error) {
	n.end(&c.exchange)
	delete(n.calls, c.id)
	n.callsByPath[min(via, mesh.LAN)].Inc()
	c.reply, c.err, c.sent, c.received = reply, err, c.Size(), len(reply)
	c.signal()
}

func (c *call) signal() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *call) progress(sent, received int) {
	if c.Progress != nil && (sent > c.sent || received > c.received) {
		c.sent, c.received = max(c.sent, sent), max(c.received, received)
		c.signal()
	}
}

// onServerPacket handles what a server sends to a caller.
func (n *Node) onServerPacket(now time.Time, d mesh.Datagram, p *packet) {
	c := n.calls[p.id]
	if c == nil || c.To != d.From {
		if p.kind == kindRequestAck || p.kind == kindReply && p.flags&flagAck != 0 {
			n.send(d.From, urgent, &packet{kind: kindCancel, id: p.id})
		}
		return
	}
	sending := c.out != nil
	switch p.kind {
	case kindReply:
		n.onReply(now, c, d, p)
	case kindRequestAck:
		n.onRequestAck(now, c, p)
	default:
		n.onUnknown(now, c, p)
	}
	if !c.ended && c.stalled(now) { // a server that talks on keeps the call's timer from firing
		n.cancelCall(c, ErrStalled)
	}
	if sending {
		n.pump(now)
	}
}

func (n *Node) onReply(now time.Time, c *call, d mesh.Datagram, p *packet) {
	via := d.Via
	if n.shutsOut(c.Method, p) {
		n.cancelCall(c, errPeerTooOld)
		return
	}
	if p.total > c.Method.ReplyLimit() && (p.status() == statusOK || !p.whole()) {
		n.cancelCall(c, ErrLongReply)
		return
	}
	if p.whole() && p.flags&flagAck == 0 {
		n.hear(now, &c.exchange)
		if i := int(p.train) - 1; i >= 0 && i < len(c.copies) && c.class <= pace.Index && c.Method.ReadOnly {
			rtt := now.Sub(c.copies[i]) // other handlers wait for disks
			n.retries.usual[c.via].measure(rtt)
			if c.via == c.peer.path.Kind && via == c.via {
				c.peer.rtt.measure(rtt)
			}
		}
		n.deliver(c, via, p.status(), bytes.Clone(p.data))
		return
	}
	first := c.in == nil
	if first {
		n.dequeue(&c.exchange)
		n.downlink.expect(&c.exchange, p.total > smallMessage)
		c.in = &inbound{body: make([]byte, p.total)}
		c.run, c.status, c.noticed, c.delivered = p.run, p.status(), true, true
	} else if p.run != c.run {
		return // another run of the handler may have given other bytes
	}
	n.hear(now, &c.exchange)
	n.take(d.Arrived, &c.exchange, p)
	if p.flags&flagAck != 0 || c.in.complete() {
		n.acknowledge(&c.exchange, kindReplyAck, c.in.have)
	} else if !first {
		return
	}
	if c.in.complete() {
		n.deliver(c, via, c.status, c.in.body)
		return
	}
	c.answered()
	c.arm(now, pollEvery/2)
	c.progress(c.Size(), c.in.have.size())
}

func (n *Node) deliver(c *call, via mesh.PathKind, code status, body []byte) {
	n.retries.earn()
	n.answered.WithLabelValues(c.Method.Name).Observe(time.Since(c.began).Seconds())
	if code != statusOK {
		n.finishCall(c, via, nil, code.err(body))
		return
	}
	n.finishCall(c, via, body, nil)
}

func (n *Node) onRequestAck(now time.Time, c *call, p *packet) {
	if c.noticed && p.run != c.run {
		n.restart(now, c)
		return
	}
	n.hear(now, &c.exchange)
	c.run, c.noticed = p.run, true
	if c.out != nil && !n.acknowledged(now, &c.exchange, p) {
		c.progress(c.out.received, 0)
		c.idle(now)
		return
	}
	n.dequeue(&c.exchange)
	c.delivered = true
	c.progress(c.Size(), 0)
	c.answered()
	if p.flags&flagProve != 0 {
		n.poll(now, c)
		return
	}
	// A lost reply is found by the next poll, so polls start soon and thin out as the wait grows.
	n.locate(c.peer)
	c.arm(now, min(pollEvery, max(n.timeout(&c.exchange), now.Sub(c.began)/2)))
}

// idle sets the timer of a request that waits its turn with nothing in flight.
func (c *call) idle(now time.Time) {
	if len(c.out.flights) == 0 {
		c.answered()
		c.arm(now, pollEvery)
	}
}

func (n *Node) onUnknown(now time.Time, c *call, p *packet) {
	if p.flags&flagKnown != 0 {
		n.restart(now, c)
	} else if c.out != nil { // a poll that went ahead of the request
		n.hear(now, &c.exchange)
		c.idle(now)
	}
}

// restart begins again with a server that has lost the call, most likely by restarting itself. It takes
// a new id, so that nothing still on its way about the old attempt is mistaken for the new.
func (n *Node) restart(now time.Time, c *call) {
	if !c.Method.ReadOnly && (c.out == nil || c.out.allSent) || c.restarts == maxRestarts {
		n.cancelCall(c, ErrUnreachable) // the handler may have run
		return
	}
	c.restarts++
	n.dequeue(&c.exchange)
	delete(n.calls, c.id)
	n.nextID++
	c.id, c.in, c.noticed, c.delivered = n.nextID, nil, false, false
	n.calls[c.id] = c
	n.hear(now, &c.exchange)
	c.answered()
	n.sendRequest(now, c)
}
