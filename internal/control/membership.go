package control

import (
	"context"
	"net/http"
	"net/netip"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// Reach is the reply to GET /v1/reach: how to reach a node, and whom it has reached.
type Reach struct {
	Cooperative roster.Hash  `json:"cooperative"`
	Member      identity.Key `json:"member"` // zero unless the node is admitted
	Ticket      mesh.Ticket  `json:"ticket"`
	Port        uint16       `json:"port"` // of its UDP socket
	Links       []mesh.Link  `json:"links"`
}

func init() {
	handleJSON("GET /v1/reach", func(n *node.Node, _ *http.Request) (Reach, error) {
		view := n.Roster.Current()
		self, _ := view.Device(n.Mesh.Self())
		return Reach{
			Cooperative: view.Cooperative(), Member: self.Member,
			Ticket: n.Mesh.Ticket(), Port: n.Mesh.Stats().Local.Port(), Links: n.Mesh.Links(),
		}, nil
	})
	handleJSON("GET /v1/roster/spread", func(n *node.Node, r *http.Request) (bool, error) { return n.RosterHasSpread(r.Context()), nil })
	handlePost("/v1/dial", func(_ context.Context, n *node.Node, endpoints []netip.AddrPort) (bool, error) {
		n.Mesh.Dial(endpoints...)
		return true, nil
	})
	handlePost("/v1/roster/add", func(_ context.Context, n *node.Node, encoded []byte) (bool, error) {
		var statements []statement.Statement
		if err := codec.Unmarshal(encoded, &statements); err != nil {
			return false, err
		}
		return true, n.Publish(statements)
	})
}
