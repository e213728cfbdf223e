// Package peers is the state that the parts of a router share: who this node is, what it knows of each other node,
// its clock and its budgets. It sends packets only straight to an endpoint.
package peers

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/locate"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/trust"
	"keyroute.example/keyroute/mesh/wire"
)

// Table is one node's shared state. Like the router, it does no I/O and is not safe for concurrent use.
type Table struct {
	Config   Config
	Env      Environment
	Key      identity.Key
	ID       wire.ID
	Random   *rand.Rand
	View     *trust.View
	Standing trust.Standing
	Away     bool // about to sleep
	Self     SelfLocator
	NAT      nat.Detector
	// StreamsReach is nil unless packets leave only by TCP. It then says which endpoints may take that.
	StreamsReach func(netip.AddrPort) bool
	Life         nat.Life
	Line         Line
	Limits       Limits
	Counters     Counters

	Peers     map[identity.Key]*Peer
	ByID      map[wire.ID]*Peer
	Guests    []*Peer // unadmitted peers, oldest first
	Links     []*Peer // standing links, and attempts at them
	Directory *locate.Directory
	// Forget ends everything that concerns a peer, and takes it out of the table.
	Forget func(*Peer)
	// Rouse puts a dormant peer back in the table. Peers and ByID lack those.
	Rouse func(identity.Key)

	Now, NextTick   time.Duration
	Lag             time.Duration // how late ticks and packets have lately been
	WokeAt, HeardAt time.Duration
	Timers          Timers

	renewals Timers
	ports    ports
	queued   []*Peer // with frames to flush
	// A packet is sealed in Inner, and sealed again in Outer if it goes by way of another node.
	Inner, Outer [wire.MaxPacket]byte
}

// New makes a table that knows nobody. Call InitLimits before using it.
func New(now time.Duration, cfg Config, env Environment, random *rand.Rand) *Table {
	tb := &Table{
		Config: cfg, Env: env, Key: cfg.Secret.Key(), ID: wire.IDOf(cfg.Secret.Key()), Random: random,
		View: trust.NewView(cfg.Trust, cfg.Trees), Directory: locate.NewDirectory(random),
		Peers: map[identity.Key]*Peer{}, ByID: map[wire.ID]*Peer{},
		Now: now, NextTick: now, WokeAt: now,
		ports: ports{sentTo: map[netip.AddrPort]time.Duration{}},
	}
	tb.Standing, tb.Self.Floor = tb.View.Standing(tb.Key), cfg.Sequence
	tb.NAT.Recall(cfg.NAT)
	return tb
}

// RandomLink picks a usable neighbour that meets a condition; nil if there is none.
func (tb *Table) RandomLink(ok func(*Peer) bool) (chosen *Peer) {
	seen := 0
	for _, p := range tb.Links {
		if p.Link.Usable() && ok(p) {
			seen++
			if tb.Random.IntN(seen) == 0 {
				chosen = p
			}
		}
	}
	return chosen
}

// LocatorOf is the newest locator known of a node, or nil.
func (tb *Table) LocatorOf(id wire.ID) *wire.Locator {
	if id == tb.ID {
		return tb.Self.Locator
	}
	if p := tb.ByID[id]; p != nil && p.Locator != nil {
		return p.Locator
	}
	l, _ := tb.Directory.Get(id)
	return l
}

// Known finds a peer, even a dormant one, or returns nil.
func (tb *Table) Known(key identity.Key) *Peer {
	if p := tb.Peers[key]; p != nil {
		return p
	}
	tb.Rouse(key)
	return tb.Peers[key]
}

// PeerFor finds or makes a peer. It returns nil if there is no room, and forgets nobody to make any.
func (tb *Table) PeerFor(key identity.Key) *Peer {
	if p := tb.Known(key); p != nil {
		return p
	}
	p := &Peer{Key: key, ID: wire.IDOf(key), Standing: tb.View.Standing(key), Used: tb.Now}
	if p.ID == tb.ID || tb.ByID[p.ID] != nil || len(tb.Peers) >= MaxPeers {
		return nil
	}
	if !p.Standing.Admitted {
		tb.Guests = append(tb.Guests, p)
	}
	p.Locator, _ = tb.Directory.Get(p.ID)
	tb.Peers[key], tb.ByID[p.ID] = p, p
	return p
}

// EvictGuests forgets the strangers that are too many, each time the longest idle of the oldest few.
// It is for the start of a call into the router, when no part holds a peer.
func (tb *Table) EvictGuests() {
	const candidates = 8
	for len(tb.Guests) > maxGuests {
		victim := 0
		for i, p := range tb.Guests[:candidates] {
			if p.Used < tb.Guests[victim].Used {
				victim = i
			}
		}
		p := tb.Guests[victim]
		tb.Guests = slices.Delete(tb.Guests, victim, victim+1)
		if !p.Standing.Admitted && tb.Peers[p.Key] == p {
			tb.Forget(p)
		}
	}
}

// RemoteHost reports a host that is not reached over the LAN.
func (tb *Table) RemoteHost(p *Peer) bool { return p.Standing.Host && !nat.Private(p.Addr) }

// Parse decodes a message, and counts a failure.
func Parse[T any, M interface {
	*T
	wire.Message
}](r *Table, b []byte) (M, bool) {
	m := M(new(T))
	if wire.Parse(b, m) != nil {
		r.Drop(DropMalformed)
		return nil, false
	}
	return m, true
}

// Clock is the present, for the budgets.
func (tb *Table) Clock() time.Time { return time.Time{}.Add(tb.Now) }

// Starved reports that the node is short of CPU.
func (tb *Table) Starved() bool { return tb.Lag > starvedLag }
