// Package router is a mesh node as a state machine without I/O: packets, calls and ticks go in, and
// packets, datagrams and events come out. Time is a duration since any fixed moment. A Router is not
// safe for concurrent use, and given the same seed and inputs it gives the same outputs.
package router

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/internal/courier"
	"keyroute.example/keyroute/mesh/internal/overlay"
	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/internal/traverse"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

// Router is one node. It only joins the parts, and keeps their time.
type Router struct {
	table     *peers.Table
	paths     *traverse.Paths
	overlay   *overlay.Overlay
	courier   *courier.Courier
	nextSweep time.Duration
}

// New makes a router that knows nobody.
func New(now time.Duration, cfg Config, env Environment) (*Router, error) {
	cfg.Degree = cmp.Or(max(cfg.Degree, 0), DefaultDegree)
	cfg.Trees = min(cmp.Or(max(cfg.Trees, 0), wire.MaxTrees), wire.MaxTrees)
	cfg.Protocol = cmp.Or(cfg.Protocol, wire.FirstProtocol)
	if cfg.Verify == nil {
		cfg.Verify = identity.Key.Verify
	}
	source := rand.NewChaCha8(cfg.Seed)
	local, err := session.NewLocal(cfg.Secret, source)
	if err != nil {
		return nil, err
	}
	r := &Router{table: peers.New(now, cfg, env, rand.New(source))}
	r.paths = traverse.New(r.table)
	r.overlay = overlay.New(r.table, r.paths, source)
	r.courier = courier.New(r.table, r.paths, r.overlay, local)
	r.table.Forget, r.table.Rouse = r.courier.Forget, r.courier.Rouse
	r.paths.Join(r.courier, r.overlay)
	r.overlay.Join(r.courier)
	r.overlay.CountSiblings()
	r.table.InitLimits()
	r.overlay.RefreshSelf()
	return r, nil
}

// Deadline is when Tick must next be called. Any other call may bring it forward.
func (r *Router) Deadline() time.Duration { return r.table.NextWake() }

// Tick does whatever is due.
func (r *Router) Tick(now time.Duration) {
	r.begin(now)
	r.courier.RunTimers()
	if now >= r.table.NextTick {
		r.table.Lag, r.table.NextTick = max(now-r.table.NextTick, r.table.Lag-r.table.Lag/8), now+peers.TickInterval
		if r.table.View.Stale() {
			r.overlay.ApplyRoster()
		}
		r.paths.EndRollCall()
		r.table.FitLeeway()
		r.table.FitUsualTrip()
		r.overlay.TendLinks()
		r.overlay.TendTrees()
		r.paths.TendNAT()
		r.paths.TendHoles()
		r.paths.RenewHoles()
		r.table.TendLine()
		r.overlay.TendShedding()
		r.overlay.TendContacts()
		r.overlay.SeekLinks()
		r.overlay.TendSelf()
		r.paths.TellMoved()
		r.overlay.Warm()
	}
	if now >= r.nextSweep {
		r.nextSweep = now + peers.SweepInterval
		r.courier.Sweep()
		r.overlay.Sweep()
	}
	r.table.Flush()
}

// begin starts every call from outside.
func (r *Router) begin(now time.Duration) {
	r.table.EvictGuests()
	last := r.table.Now
	r.table.Now = max(r.table.Now, now)
	if r.table.Now <= max(last, r.table.NextTick)+peers.SleepGap {
		return
	}
	// Neighbours have given this node up, mappings have lapsed, and it may be on another network.
	r.overlay.Forest.Woke(r.table.Now)
	r.overlay.Unsettle()
}

// Unsettle has the router test its links and greet its contacts at once, as after a change of network.
func (r *Router) Unsettle(now time.Duration) {
	r.begin(now)
	r.overlay.Unsettle()
}

// GreetContacts has a router that lacks links try all its contacts at once.
func (r *Router) GreetContacts(now time.Duration) {
	r.begin(now)
	r.overlay.HurryContacts()
}

// SetStreamed says that packets leave only by streams, which reach no more than some open ports. Nil ends that.
// The node then passes for one behind a symmetric NAT, as each peer sees another port, and it makes no holes.
func (r *Router) SetStreamed(now time.Duration, mayReach func(netip.AddrPort) bool) {
	r.begin(now)
	r.table.StreamsReach = mayReach
	r.table.NAT.SetStreamed(mayReach != nil)
	r.overlay.Unsettle()
}

// AwaitsSuccessor reports whether a root that SetAway gave up has yet to be taken over.
func (r *Router) AwaitsSuccessor() bool { return r.overlay.Forest.AwaitsSuccessor() }
