package read

import (
	"time"

	"keyroute.example/keyroute/internal/block/read/plan"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// homeMemory is how long a gateway trusts what it found out about its own home.
const homeMemory = 30 * time.Second

// world is the roster, the mesh and the peers' health, as the planner sees them.
type world struct {
	endpoint rpc.Endpoint
	roster   roster.Source

	cost     serve.Cost
	lookedAt time.Time
}

func (w *world) Roster() roster.View { return w.roster.Current() }

func (w *world) Way(to identity.Key) plan.Way {
	path, health := w.endpoint.Path(to), w.endpoint.Health().Of(to)
	kind, relays := path.Kind, 0
	if kind <= mesh.Routed { // bulk data waits for a better path
		kind = path.Best
	}
	switch kind {
	case mesh.Relayed:
		relays = 1
	case mesh.Routed:
		relays = 3 // a usual way over the trees
	default:
	}
	return plan.Way{
		Delay: path.Delay, LAN: path.Kind == mesh.LAN,
		Relays: relays, RelayLoad: path.Load,
		Doubted: health.Doubted(time.Now()), Asleep: health.Asleep,
	}
}

// Cost judges this gateway's line by how it reaches the hosts. Other members' homes are much like theirs.
func (w *world) Cost() serve.Cost {
	if time.Since(w.lookedAt) <= homeMemory {
		return w.cost
	}
	lan, known, relayed := false, 0, 0
	for _, host := range w.Roster().Hosts() {
		path := w.endpoint.Path(host.Key)
		if lan = lan || path.Kind == mesh.LAN; path.Best != mesh.NoPath {
			known++
		}
		if path.Best == mesh.Relayed {
			relayed++
		}
	}
	switch w.lookedAt = time.Now(); {
	case lan:
		w.cost = serve.HostLine
	case 3*relayed > 2*known:
		w.cost = serve.RelayedLine
	case 20*relayed <= known: // a few holes fail behind any NAT
		w.cost = serve.PublicRelayLine
	default:
		w.cost = serve.IdleLine
	}
	return w.cost
}
