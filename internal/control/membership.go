package control

import (
	"context"
	"net/netip"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// Reach is how to reach a node, and whom it has reached.
type Reach struct {
	Cooperative roster.Hash  `json:"cooperative"`
	Member      identity.Key `json:"member"` // zero unless the node is admitted
	Ticket      mesh.Ticket  `json:"ticket"`
	Port        uint16       `json:"port"` // of its UDP socket
	Links       []mesh.Link  `json:"links"`
	Founded     level.Level  `json:"founding_level"`
}

var (
	// FindReach is what a ticket is made from.
	FindReach = get("/v1/reach", Everything, findReach)
	// DialPeers makes the node try some addresses, and does not wait for them.
	DialPeers = post("/v1/dial", Everything, dialPeers)
	// Publish adds a list of statements, in CBOR, to the roster.
	Publish = post("/v1/roster/add", Everything, publish)
	// HasSpread reports whether a laptop has this node's news, or gets it within a few seconds.
	HasSpread = get("/v1/roster/spread", Everything, hasSpread)

	_ = post("/v1/devices/seen", Everything, func(ctx context.Context, n *node.Node, _ None) (map[identity.Key]node.Sighting, error) {
		return n.LookForOwnDevices(ctx), nil
	})
	_ = post("/v1/roster/heard", Everything, func(_ context.Context, n *node.Node, _ None) ([]identity.Key, error) {
		return node.HeardRevocations(n.Dir), nil
	})
)

func findReach(_ context.Context, n *node.Node, _ None) (Reach, error) {
	view := n.Roster.Current()
	self, _ := view.Device(n.Mesh.Self())
	return Reach{
		Cooperative: view.Cooperative(), Member: self.Member, Founded: n.Roster.State().FoundingLevel(),
		Ticket: n.Mesh.Ticket(), Port: n.Mesh.Stats().Local.Port(), Links: n.Mesh.Links(),
	}, nil
}

func dialPeers(_ context.Context, n *node.Node, peers []netip.AddrPort) (None, error) {
	n.Mesh.Dial(peers...)
	return None{}, nil
}

func publish(_ context.Context, n *node.Node, encoded []byte) (None, error) {
	var statements []statement.Statement
	if err := codec.Unmarshal(encoded, &statements); err != nil {
		return None{}, err
	}
	return None{}, n.Publish(statements)
}

func hasSpread(ctx context.Context, n *node.Node, _ None) (bool, error) {
	return n.RosterHasSpread(ctx), nil
}
