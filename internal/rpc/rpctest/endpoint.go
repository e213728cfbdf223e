package rpctest

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/health"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// Endpoint is one life of one node.
type Endpoint struct {
	net    *Network
	key    identity.Key
	gate   rpc.Gate
	ctx    context.Context // ends when the node dies
	cancel context.CancelFunc
	health health.Table

	mu       sync.Mutex
	handlers map[uint8]registration
	backlog  time.Duration
	paths    map[identity.Key]mesh.Path
	calls    [256]int
	sent     [pace.Classes]int
}

var _ rpc.Endpoint = (*Endpoint)(nil)

type registration struct {
	method rpc.Method
	handle rpc.Handler
}

type result struct {
	body []byte
	err  error
}

// Self implements rpc.Endpoint.
func (e *Endpoint) Self() identity.Key { return e.key }

// Health implements rpc.Endpoint.
func (e *Endpoint) Health() *health.Table { return &e.health }

// Handle implements rpc.Endpoint.
func (e *Endpoint) Handle(m rpc.Method, h rpc.Handler) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.handlers[m.ID] = registration{m, h}
}

// Call implements rpc.Endpoint. A request that has left still runs if the caller gives up.
func (e *Endpoint) Call(parent context.Context, call rpc.Call) ([]byte, error) {
	if call.Size() > call.Method.RequestLimit() {
		return nil, rpc.ErrTooLarge
	}
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	e.count(call.Class, call.Size(), &e.calls[call.Method.ID])
	var (
		server  *Endpoint
		reply   *result
		replies = make(chan result, 1)
		arrived = make(chan struct{}, 1)
		silence <-chan time.Time
		expiry  = call.Expiry(ctx)
	)
	for ctx.Err() == nil && e.ctx.Err() == nil {
		out, back := e.net.link(e.key, call.To), e.net.link(call.To, e.key)
		if server == nil && out.peer != nil {
			server = out.peer
			body := slices.Concat(call.Body, call.Tail)
			go func() { replies <- server.exchange(ctx, e.key, call, body, arrived) }()
		}
		alive := server != nil && server.ctx.Err() == nil && back.peer == e
		if reply != nil && alive {
			e.health.Heard(call.To)
			if len(reply.body) > call.Method.ReplyLimit() {
				return nil, rpc.ErrLongReply
			}
			if call.Progress != nil && reply.err == nil {
				call.Progress(call.Size(), len(reply.body))
			}
			return reply.body, reply.err
		}
		if out.frozen || alive && out.peer == server {
			silence = nil
		} else if silence == nil {
			silence = time.After(Silence)
		}
		select {
		case r := <-replies:
			reply = &r
		case <-arrived:
			// A request of several packets is acknowledged before it is answered.
			if alive && call.Progress != nil && call.Size() > mesh.MaxPayload {
				call.Progress(call.Size(), 0)
			}
		case <-silence:
			e.health.Missed(call.To)
			return nil, rpc.ErrUnreachable
		case <-expiry:
			if !out.frozen {
				return nil, rpc.ErrStalled
			}
			expiry = call.Expiry(ctx)
		case <-out.changed[0]:
		case <-out.changed[1]:
		case <-ctx.Done():
		case <-e.ctx.Done():
		}
	}
	if err := parent.Err(); err != nil {
		return nil, err
	}
	return nil, rpc.ErrClosed
}

// exchange carries a request to e, serves it and waits out the reply's way back.
func (e *Endpoint) exchange(
	ctx context.Context, from identity.Key, call rpc.Call, body []byte, arrived chan<- struct{},
) result {
	delay, _ := e.net.draw(from, e.key)
	if !sleep(e.ctx, delay) {
		return result{}
	}
	arrived <- struct{}{}
	r := e.serve(ctx, from, call.Method.ID, body)
	e.count(call.Class, len(r.body), new(int))
	delay, _ = e.net.draw(e.key, from)
	sleep(ctx, delay)
	return r
}

func (e *Endpoint) serve(ctx context.Context, from identity.Key, id uint8, body []byte) result {
	e.mu.Lock()
	reg, ok := e.handlers[id]
	e.mu.Unlock()
	switch {
	case !ok:
		return result{err: rpc.ErrNoMethod}
	case !e.gate.Allows(from, reg.method):
		return result{err: rpc.ErrDenied}
	case len(body) > reg.method.RequestLimit():
		return result{err: rpc.ErrTooLarge}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.ctx, cancel)()
	reply, err := reg.handle(ctx, from, body)
	if err == nil && len(reply) > rpc.MaxMessage {
		err = rpc.ErrTooLarge
	}
	if err != nil {
		return result{err: rpc.AsRemote(err)}
	}
	return result{body: bytes.Clone(reply)}
}

// Notify implements rpc.Endpoint.
func (e *Endpoint) Notify(to identity.Key, m rpc.Method, body []byte) {
	peer := e.net.link(e.key, to).peer
	delay, lost := e.net.draw(e.key, to)
	if peer == nil || lost || len(body) > rpc.MaxNotify || e.ctx.Err() != nil {
		return
	}
	e.count(pace.Control, len(body), &e.calls[m.ID])
	body = bytes.Clone(body)
	go func() {
		if sleep(peer.ctx, delay) {
			peer.serve(peer.ctx, e.key, m.ID, body)
		}
	}()
}

// Path implements rpc.Endpoint. It is Direct unless SetPath says otherwise.
func (e *Endpoint) Path(to identity.Key) mesh.Path {
	e.mu.Lock()
	defer e.mu.Unlock()
	if p, ok := e.paths[to]; ok {
		return p
	}
	return mesh.Path{Kind: mesh.Direct, Best: mesh.Direct}
}

// SetPath sets what Path reports for a peer.
func (e *Endpoint) SetPath(to identity.Key, p mesh.Path) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.paths == nil {
		e.paths = map[identity.Key]mesh.Path{}
	}
	e.paths[to] = p
}

// Backlog implements rpc.Endpoint. It is what SetBacklog set, plus size at 20 Mbit/s.
func (e *Endpoint) Backlog(_ pace.Class, size int) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.backlog + time.Duration(size)*400*time.Nanosecond
}

// Refer implements rpc.Endpoint.
func (e *Endpoint) Refer(_, _ identity.Key) {}

// SiblingBacklog implements rpc.Endpoint.
func (e *Endpoint) SiblingBacklog() time.Duration { return 0 }

// SetBacklog sets the queue that Backlog reports.
func (e *Endpoint) SetBacklog(d time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.backlog = d
}

// Calls counts the calls and notifications of a method that this endpoint has made.
func (e *Endpoint) Calls(m rpc.Method) int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.calls[m.ID]
}

// Sent counts the bytes of the requests and replies that this endpoint has sent in a class.
func (e *Endpoint) Sent(class pace.Class) int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.sent[class]
}

func (e *Endpoint) count(class pace.Class, size int, calls *int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.sent[min(class, pace.Repair)] += size
	*calls++
}
