package control

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// probeWait bounds one ping or trace, the search for its target included.
const probeWait = 5 * time.Second

// Step is a node that answered a ping, or is on a traced route.
type Step struct {
	Key  identity.Key  `json:"key"`
	Name string        `json:"name"` // empty for a stranger
	RTT  time.Duration `json:"rtt_ns"`
	Path string        `json:"path,omitempty"`
	Hops int           `json:"hops,omitempty"`
}

// ReportQuery says how much of the member's data a report looks for.
type ReportQuery struct {
	Data status.Depth `json:"data"`
}

var (
	// Report is what `keyroute status` and the page show.
	Report = get("/v1/status", Files, func(ctx context.Context, n *node.Node, q ReportQuery) (status.Report, error) {
		return n.Status.Report(ctx, q.Data)
	})
	// Releases asks every laptop which version it runs.
	Releases = get("/v1/releases", Everything,
		func(ctx context.Context, n *node.Node, _ None) ([]status.Release, error) {
			return n.Status.Releases(ctx)
		})
	// Self is what a node knows of itself. Client.Self bounds the wait for it.
	Self = get("/v1/self", Everything, func(_ context.Context, n *node.Node, _ None) (status.Self, error) {
		return n.Status.Self(), nil
	})
	// Ping takes a device's name, an address or a key, and replies with one step.
	Ping = post("/v1/ping", Everything, probe(ping))
	// Trace takes the same, and replies with the way there.
	Trace = post("/v1/trace", Everything, probe(trace))
)

func ping(ctx context.Context, m *mesh.Node, to identity.Key) ([]Step, error) {
	pong, err := m.Ping(ctx, to)
	return []Step{{Key: to, RTT: pong.RTT, Path: pong.Via.String(), Hops: pong.Hops}}, err
}

func trace(ctx context.Context, m *mesh.Node, to identity.Key) (steps []Step, _ error) {
	hops, err := m.Trace(ctx, to)
	for _, hop := range hops {
		steps = append(steps, Step{Key: hop.Key, RTT: hop.RTT})
	}
	return steps, err
}

// probe finds the node that a request names, and names the nodes in the answer.
func probe(send func(context.Context, *mesh.Node, identity.Key) ([]Step, error)) nodeAnswer[string, []Step] {
	return func(ctx context.Context, n *node.Node, target string) ([]Step, error) {
		ctx, cancel := context.WithTimeout(ctx, probeWait)
		defer cancel()
		names := status.Names(n.Roster.State())
		key, err := status.Find(ctx, target, names, n.Mesh.Resolve)
		if err != nil {
			return nil, err
		}
		steps, err := send(ctx, n.Mesh, key)
		if errors.Is(err, context.DeadlineExceeded) {
			return nil, fmt.Errorf("no answer from %s in %v: it may be asleep", key.Address(), probeWait)
		}
		for i := range steps {
			steps[i].Name = names[steps[i].Key]
		}
		return steps, err
	}
}
