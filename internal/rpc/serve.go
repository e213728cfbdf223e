package rpc

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/stack"
)

type jobKey struct {
	from identity.Key
	id   uint64
}

// job is the server's end of an exchange.
type job struct {
	exchange
	reg     *registration
	source  uint64 // see mesh.Datagram
	began   time.Time
	size    int                // of the request
	copy    uint16             // which copy of a request of one packet started the job
	charged int                // bytes counted by admission
	cancel  context.CancelFunc // set once the handler has started
	running bool
	earned  int // the size of reply allowed while the request may be a replay; zero once it is not

	ready  bool
	status status
	reply  []byte
}

// lookUp finds the handler of a request, or the reason to refuse it.
func (n *Node) lookUp(from identity.Key, method uint8, size int) (*registration, status) {
	reg := n.handlers[method]
	switch {
	case reg == nil:
		return nil, statusNoMethod
	case !n.gate.Allows(from, reg.method):
		return nil, statusDenied
	case size > reg.method.RequestLimit():
		return nil, statusTooLarge
	}
	return reg, statusOK
}

func (n *Node) onRequest(now time.Time, d mesh.Datagram, p *packet) {
	if reg := n.handlers[p.method]; d.Early && (!p.whole() || reg != nil && !reg.method.ReadOnly) {
		return
	}
	key := jobKey{d.From, p.id}
	j := n.jobs[key]
	if j == nil {
		j = n.accept(now, d, p)
		if j == nil {
			return
		}
	}
	if !d.Early {
		n.hear(now, &j.exchange)
		n.prove(now, j)
	}
	switch {
	case j.ended:
	case j.cancel != nil:
		if p.whole() || p.flags&flagAck != 0 {
			n.report(j)
		}
	case j.in == nil:
		if p.whole() {
			n.runHandler(j, bytes.Clone(p.data))
		}
	default:
		n.take(d.Arrived, &j.exchange, p)
		if p.flags&flagAck != 0 || j.in.complete() {
			n.acknowledge(&j.exchange, kindRequestAck, j.in.have)
		}
		if j.in.complete() {
			n.runHandler(j, j.in.body)
		}
	}
}

// accept makes a job of a request's first packet, or else answers it.
func (n *Node) accept(now time.Time, d mesh.Datagram, p *packet) *job {
	key := jobKey{d.From, p.id}
	answer := p.whole() || p.flags&flagAck != 0 // once a train is enough
	reg, refusal := n.lookUp(d.From, p.method, p.total)
	if old, ok := n.finished.get(key); ok && refusal == statusOK {
		if answer && !d.Early {
			n.sendWhole(key, pace.Control, 0, old.status, old.reply)
		}
		return nil
	}
	if refusal == statusOK && n.shutsOut(reg.method, p) {
		// A request that may be a replay earns only so many bytes.
		if answer && (!d.Early || dataHeader+len(errCallerTooOld.Error()) <= earlyFactor*len(d.Payload)) {
			n.refuseTooOld(key, reg.method)
		}
		return nil
	}
	j := &job{reg: reg, source: d.Source, began: now, size: p.total}
	if refusal == statusOK {
		j.class = p.class()
		if !n.admit(now, j, d.From) {
			refusal = statusBusy
		}
	}
	if refusal != statusOK {
		if answer {
			n.refusals.WithLabelValues(refusal.String()).Inc()
			n.sendWhole(key, pace.Control, 0, refusal, nil)
		}
		return nil
	}
	j.id, j.run = p.id, rand.Uint32()&runMask // it only has to differ from another run's
	j.copy = p.train
	if d.Early && !d.Opened {
		j.earned = earlyFactor * len(d.Payload)
	}
	j.peer.credit = max(p.credit, leastCredit)
	if !p.whole() || p.flags&flagAck != 0 && !d.Early {
		j.in = &inbound{body: make([]byte, p.total)}
		n.downlink.expect(&j.exchange, p.total > smallMessage)
	}
	j.peer.exchanges++
	j.alarms, j.onDeadline = &n.alarms, func(now time.Time) { n.jobTimeout(now, j) }
	j.arm(now, pollEvery)
	n.jobs[key] = j
	return j
}

func (n *Node) runHandler(j *job, body []byte) {
	ctx, cancel := context.WithCancel(context.Background())
	j.cancel, j.running, j.in = cancel, true, nil
	n.downlink.expect(&j.exchange, false)
	go func() {
		stack.Grow()
		code, reply := statusDenied, []byte(nil)
		// A long request may outlast its sender's admission.
		if j.size <= onePacket || n.gate.Allows(j.peer.key, j.reg.method) {
			began := time.Now()
			code, reply = outcome(j.reg.handle(ctx, j.peer.key, body))
			n.handled.WithLabelValues(j.reg.method.Name).Observe(time.Since(began).Seconds())
		}
		cancel()
		n.mu.Lock()
		defer n.mu.Unlock()
		j.running = false
		if j.ended {
			n.release(j)
			return
		}
		if !n.recharge(j, len(reply)) {
			code, reply = statusBusy, nil
		}
		j.ready, j.status, j.reply = true, code, reply
		n.sendReply(time.Now(), j)
	}()
}

func (n *Node) sendReply(now time.Time, j *job) {
	switch {
	case j.earned > 0 && (dataHeader+len(j.reply) > j.earned || len(j.reply) > onePacket):
		n.report(j)
	case len(j.reply) > onePacket:
		n.enqueue(now, &j.exchange, packet{kind: kindReply, flags: uint8(j.status) | n.stated, id: j.id, run: j.run},
			message{head: j.reply})
		if len(j.out.flights) == 0 {
			n.report(j) // the reply waits its turn, and the caller would take that for a loss
		}
	default:
		n.sendWhole(j.key(), j.class, j.copy, j.status, j.reply)
		n.remember(now, j, j.status, j.reply)
		n.endJob(j)
	}
}

// sendWhole sends a reply of one packet, which is not acknowledged: a caller who misses it asks again.
func (n *Node) sendWhole(key jobKey, class pace.Class, answers uint16, code status, reply []byte) {
	n.send(key.from, mesh.SendOptions{Class: class}, &packet{
		kind: kindReply, flags: uint8(code) | n.stated, id: key.id, train: answers, total: len(reply), data: reply,
	})
}

// report tells the caller that its call is in hand.
func (n *Node) report(j *job) {
	p := packet{kind: kindRequestAck, id: j.id, run: j.run, credit: n.downlink.credit(j.peer)}
	if j.in != nil {
		p.spans = j.in.have
	} else if j.size > 0 {
		p.spans = spans{{0, j.size}}
	}
	if j.earned > 0 {
		p.flags = flagProve
	}
	n.send(j.peer.key, urgent, &p)
}

// prove records that the caller has sent something about the job that cannot be a replay.
func (n *Node) prove(now time.Time, j *job) (replied bool) {
	held := j.earned > 0 && j.ready
	j.earned = 0
	if held {
		n.sendReply(now, j)
	}
	return held && (j.ended || len(j.out.flights) > 0)
}

// onCallerPacket handles what a caller sends after its request.
func (n *Node) onCallerPacket(now time.Time, d mesh.Datagram, p *packet) {
	key := jobKey{d.From, p.id}
	j := n.jobs[key]
	if j == nil {
		if old, ok := n.finished.get(key); ok && p.kind == kindPoll {
			n.sendWhole(key, pace.Control, 0, old.status, old.reply)
		} else if p.kind == kindPoll {
			n.send(d.From, urgent, &packet{kind: kindUnknown, flags: p.flags & flagKnown, id: p.id})
		}
		return
	}
	n.hear(now, &j.exchange)
	switch {
	case p.kind == kindPoll:
		if !n.prove(now, j) {
			n.report(j)
		}
		return
	case p.kind == kindCancel, j.out != nil && p.run == j.run && n.acknowledged(now, &j.exchange, p):
		n.remember(now, j, statusAbandoned, nil)
		n.endJob(j)
	}
	n.pump(now)
}

func (n *Node) jobTimeout(now time.Time, j *job) {
	switch {
	case !n.expired(now, &j.exchange):
	case j.silence >= abandonAfter, j.stranger && now.Sub(j.began) > strangerTime:
		n.remember(now, j, statusAbandoned, nil)
		n.endJob(j)
		n.pump(now)
	case j.out != nil && len(j.out.flights) > 0:
		n.probe(now, &j.exchange)
	default:
		j.arm(now, pollEvery)
	}
}

// remember keeps the outcome of a call that must not run twice, or whose request is costly to repeat.
func (n *Node) remember(now time.Time, j *job, code status, reply []byte) {
	if j.cancel != nil && (!j.reg.method.ReadOnly || j.size > onePacket && code != statusAbandoned) {
		n.finished.put(now, j.key(), code, reply)
	}
}

func (n *Node) endJob(j *job) {
	n.end(&j.exchange)
	delete(n.jobs, j.key())
	if j.running {
		j.cancel() // its memory counts until it returns
	} else {
		n.release(j)
	}
}

func (j *job) key() jobKey { return jobKey{j.peer.key, j.id} }

func (n *Node) onNotify(now time.Time, d mesh.Datagram, p *packet) {
	reg, refusal := n.lookUp(d.From, p.method, len(p.data))
	if refusal != statusOK || d.Early && !reg.method.ReadOnly || n.shutsOut(reg.method, p) {
		return
	}
	j, body := &job{source: d.Source, size: len(p.data)}, bytes.Clone(p.data)
	if !n.admit(now, j, d.From) {
		return
	}
	go func() {
		stack.Grow()
		_, _ = reg.handle(n.ctx, d.From, body) // nobody is waiting to hear
		n.mu.Lock()
		defer n.mu.Unlock()
		n.release(j)
	}()
}
