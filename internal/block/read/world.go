package read

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block/read/plan"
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

	hostHome bool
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
		Relays:  relays,
		Doubted: health.Doubted(time.Now()), Asleep: health.Asleep,
	}
}

// inHostHome reports whether this gateway shares its line with a host.
func (w *world) inHostHome() bool {
	if time.Since(w.lookedAt) > homeMemory {
		w.lookedAt = time.Now()
		w.hostHome = slices.ContainsFunc(w.Roster().Hosts(), func(host roster.Device) bool { return w.endpoint.Path(host.Key).Kind == mesh.LAN })
	}
	return w.hostHome
}
