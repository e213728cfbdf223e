package successor

import (
	"context"
	"errors"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// headSize is what goes in front of a call's body: the successor's ID, and the method's.
const headSize = len(roster.Hash{}) + 1

// tunnels carry the calls of all successors. There is one for each kind of method, so that package rpc checks the caller
// and guards against replays as it would for the method itself.
var tunnels = []rpc.Method{
	{ID: 174, Name: "successor.hosts", Access: rpc.Hosts, MaxRequest: rpc.MaxMessage},
	{ID: 175, Name: "successor.hosts.read", Access: rpc.Hosts, ReadOnly: true, MaxRequest: maxRead},
	{ID: 176, Name: "successor.members", Access: rpc.Members, MaxRequest: rpc.MaxMessage},
	{ID: 177, Name: "successor.members.read", Access: rpc.Members, ReadOnly: true, MaxRequest: maxRead},
}

// maxRead is more than any request of the index that may be replayed, such as the put of the largest record.
const maxRead = 3 << 20

// knows asks whether a host has heard that the caller's member has left for a successor.
var knows = rpc.Typed[roster.Hash, bool]{Method: rpc.Method{
	ID: 178, Name: "successor.knows", Access: rpc.Members, ReadOnly: true, MaxRequest: 64, MaxReply: 64,
}}

var errNotRun = errors.New("this laptop does not run that successor, or not that method of it")

// tunnelOf is the method that carries m.
func tunnelOf(m rpc.Method) rpc.Method {
	access := min(m.Access, rpc.Members)
	tunnel := tunnels[slices.IndexFunc(tunnels, func(t rpc.Method) bool {
		return t.Access == access && t.ReadOnly == m.ReadOnly
	})]
	tunnel.MaxReply, tunnel.Patience = m.MaxReply, m.Patience
	return tunnel
}

// endpoint is one successor's end of every call.
type endpoint struct {
	rpc.Endpoint
	id     roster.Hash
	router *Router // nil on a node that only calls
}

// Endpoint makes calls to one successor, or to the original index if id is zero. It takes no handlers.
func Endpoint(real rpc.Endpoint, id roster.Hash) rpc.Endpoint {
	if id == (roster.Hash{}) {
		return real
	}
	return endpoint{Endpoint: real, id: id}
}

// Real is the node's own endpoint, under that of any index.
func Real(of rpc.Endpoint) rpc.Endpoint {
	if tunnelled, ok := of.(endpoint); ok {
		return tunnelled.Endpoint
	}
	return of
}

func (e endpoint) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	if call.Size() > call.Method.RequestLimit() {
		return nil, rpc.ErrTooLarge
	}
	call.Body = e.wrap(call.Method, call.Body)
	call.Method = tunnelOf(call.Method)
	return e.Endpoint.Call(ctx, call)
}

func (e endpoint) Notify(to identity.Key, method rpc.Method, body []byte) {
	e.Endpoint.Notify(to, tunnelOf(method), e.wrap(method, body))
}

func (e endpoint) wrap(method rpc.Method, body []byte) []byte {
	return slices.Concat(e.id[:], []byte{method.ID}, body)
}

func (e endpoint) Handle(method rpc.Method, handle rpc.Handler) {
	e.router.mu.Lock()
	defer e.router.mu.Unlock()
	e.router.routes[address{e.id, method.ID}] = route{method, handle}
}

// Router hands a host's incoming calls to its successors. It is safe for concurrent use.
type Router struct {
	real   rpc.Endpoint
	mu     sync.RWMutex
	routes map[address]route
}

type address struct {
	successor roster.Hash
	method    uint8
}

type route struct {
	method rpc.Method
	handle rpc.Handler
}

// NewRouter registers the tunnels.
func NewRouter(real rpc.Endpoint, source roster.Source) *Router {
	r := &Router{real: real, routes: map[address]route{}}
	for _, tunnel := range tunnels {
		real.Handle(tunnel, func(ctx context.Context, from identity.Key, body []byte) ([]byte, error) {
			return r.deliver(ctx, tunnel, from, body)
		})
	}
	knows.Handle(real, func(_ context.Context, from identity.Key, id roster.Hash) (bool, error) {
		view := source.Current()
		member, _ := view.Owner(from)
		return roster.Uses(view, member, id), nil
	})
	return r
}

// Endpoint is that of a successor which this host runs.
func (r *Router) Endpoint(id roster.Hash) rpc.Endpoint {
	return endpoint{Endpoint: r.real, id: id, router: r}
}

func (r *Router) deliver(ctx context.Context, tunnel rpc.Method, from identity.Key, body []byte) ([]byte, error) {
	if len(body) < headSize {
		return nil, errNotRun
	}
	to, request := address{roster.Hash(body), body[headSize-1]}, body[headSize:]
	r.mu.RLock()
	route, found := r.routes[to]
	r.mu.RUnlock()
	switch {
	case !found:
		return nil, errNotRun
	case tunnelOf(route.method).ID != tunnel.ID: // or a member could make a host's call, and anybody replay a write
		return nil, rpc.ErrDenied
	case len(request) > route.method.RequestLimit():
		return nil, rpc.ErrTooLarge
	}
	return route.handle(ctx, from, request)
}

// Knows reports whether a host answers, and has heard that this device's member has left for a successor. From then on it
// frees none of that member's blocks without the successor's word, so a restore may count on the blocks that it has.
func Knows(ctx context.Context, real rpc.Endpoint, host identity.Key, id roster.Hash) bool {
	known, err := knows.Call(ctx, real, rpc.Call{To: host, Class: pace.Index}, id)
	return err == nil && known
}
