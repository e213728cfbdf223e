package rpc

// A node can have further keys, its delegates, which the mesh does not know. A call from or to one travels between the two
// nodes' own keys, inside a call that names the delegates. Its handler sees only those.

import (
	"context"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh/identity"
)

// Delegates says which node a key is a delegate of, if it is or was one.
type Delegates func(identity.Key) (node identity.Key, ok bool)

// envelopeSize is what goes in front of such a call's body: its sender, its receiver and its method.
const envelopeSize = 2*len(identity.Key{}) + 1

// There is one envelope for each kind of method, so that replays are guarded against as for the method itself.
var (
	envelope     = Method{ID: 207, Name: "delegate.call", Access: Members, Level: level.Fourth, MaxRequest: MaxMessage}
	readEnvelope = Method{ID: 208, Name: "delegate.read", Access: Members, Level: level.Fourth, ReadOnly: true, MaxRequest: 4 << 20}
)

var errNoDelegate = errors.New("this device does not act for that group, or does not serve that method for it")

// route names a delegate's handler.
type route struct {
	delegate identity.Key
	method   uint8
}

// delegate is the Endpoint of one.
type delegate struct {
	*Node
	key identity.Key
}

// As returns the Endpoint of one of this node's delegates.
func (n *Node) As(key identity.Key) Endpoint { return delegate{n, key} }

func (d delegate) Self() identity.Key { return d.key }

func (d delegate) Handle(m Method, h Handler) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.routes[route{d.key, m.ID}] = &registration{m, h}
}

func (d delegate) Call(ctx context.Context, c Call) ([]byte, error) {
	return d.callEnclosed(ctx, d.key, c)
}

func (d delegate) Notify(to identity.Key, m Method, body []byte) {
	d.notifyEnclosed(d.key, to, m, body)
}

// nodeOf is the key by which the mesh knows a node or a delegate.
func (n *Node) nodeOf(key identity.Key) identity.Key {
	if n.delegates != nil {
		if node, ok := n.delegates(key); ok {
			return node
		}
	}
	return key
}

func enclose(from, to identity.Key, m Method, body []byte) (Method, []byte) {
	outer := envelope
	if m.ReadOnly {
		outer = readEnvelope
	}
	outer.Level, outer.MaxReply, outer.Patience = max(outer.Level, m.Level), m.MaxReply, m.Patience
	return outer, slices.Concat(from[:], to[:], []byte{m.ID}, body)
}

func (n *Node) callEnclosed(ctx context.Context, from identity.Key, c Call) ([]byte, error) {
	if c.Size() > c.Method.RequestLimit() {
		return nil, ErrTooLarge
	}
	c.Method, c.Body = enclose(from, c.To, c.Method, c.Body)
	c.To = n.nodeOf(c.To)
	if progress := c.Progress; progress != nil {
		c.Progress = func(sent, received int) { progress(max(sent-envelopeSize, 0), received) }
	}
	return n.Call(ctx, c)
}

func (n *Node) notifyEnclosed(from, to identity.Key, m Method, body []byte) {
	m, body = enclose(from, to, m, body)
	n.Notify(n.nodeOf(to), m, body)
}

// serveEnvelopes registers their handlers.
func (n *Node) serveEnvelopes() {
	for _, outer := range []Method{envelope, readEnvelope} {
		n.Handle(outer, func(ctx context.Context, caller identity.Key, body []byte) ([]byte, error) {
			return n.openEnvelope(ctx, outer, caller, body)
		})
	}
}

func (n *Node) openEnvelope(ctx context.Context, outer Method, caller identity.Key, body []byte) ([]byte, error) {
	if len(body) < envelopeSize {
		return nil, errNoDelegate
	}
	from, to := identity.Key(body), identity.Key(body[len(identity.Key{}):])
	method, request := body[envelopeSize-1], body[envelopeSize:]
	n.mu.Lock()
	reg := n.routes[route{to, method}]
	if to == n.self {
		reg = n.handlers[method]
	}
	n.mu.Unlock()
	switch {
	case reg == nil, method == envelope.ID, method == readEnvelope.ID:
		return nil, errNoDelegate
	case n.nodeOf(from) != caller, n.stranger(from), !n.gate.Allows(from, reg.method), reg.method.ReadOnly != outer.ReadOnly:
		return nil, ErrDenied
	case len(request) > reg.method.RequestLimit():
		return nil, ErrTooLarge
	}
	return reg.handle(ctx, from, request)
}
