package rpc

import (
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// peerMemory is how long what was learned of an idle peer's path is kept.
	peerMemory = 3 * time.Minute
	// callerMemory takes its place for one that has only asked for small replies. A host has thousands of those.
	callerMemory = 20 * time.Second
	// maxPeers is above the size of a large cooperative. Past it, idle peers are forgotten early.
	maxPeers = 8192
	// pathLife is how old an answer of Path may be. A busy gateway asks about the same hosts for every waiting read.
	pathLife = 50 * time.Millisecond
	// bulkPathWait is how long a large message waits for a punched or relayed path. A routed byte costs
	// about three uplinks, and punching takes a routed round trip and a direct one.
	bulkPathWait = 350 * time.Millisecond
	// bulkPathRetry is how often a peer that stays routed is worth that wait.
	bulkPathRetry = 15 * time.Second
)

// peer is what a node knows of another.
type peer struct {
	key       identity.Key
	exchanges int
	called    bool // by this node
	used      time.Time
	heard     time.Time
	reported  time.Time // to the health table, as heard
	suspected time.Time
	connected time.Time // when a bulk path was last asked for and waited on

	path     mesh.Path
	located  time.Time // when path was last fetched for Node.Path
	rtt      roundTrip
	flow     *pace.Flow // made with the first train on this path
	latest   *pace.Flow // on any path
	inFlight int
	credit   int

	expected int // exchanges on which bulk data is due from it
	load     load
}

func (n *Node) peer(now time.Time, key identity.Key) *peer {
	p := n.peers[key]
	if p == nil {
		if full := len(n.peers) >= maxPeers; full || now.Sub(n.swept) > callerMemory {
			n.swept = now
			for k, old := range n.peers {
				if old.exchanges == 0 && old.load.jobs == 0 && (full || now.Sub(old.used) > old.memory()) {
					delete(n.peers, k)
				}
			}
		}
		p = &peer{key: key, credit: leastBudget}
		n.peers[key] = p
	}
	p.used = now
	return p
}

func (p *peer) memory() time.Duration {
	if !p.called && p.latest == nil {
		return callerMemory
	}
	return peerMemory
}

// locate asks the mesh for the peer's path. What was measured on another path is dropped.
func (n *Node) locate(p *peer) {
	path := n.network.Path(p.key)
	if path.Kind != p.path.Kind {
		p.rtt, p.flow = roundTrip{}, nil
	} else if path.Way != p.path.Way {
		p.rtt.spread, p.flow = max(p.rtt.spread, p.rtt.mean/6), nil
	}
	p.path = path
}

func (n *Node) flow(p *peer) *pace.Flow {
	if p.flow == nil {
		route := pace.Routed
		switch p.path.Kind {
		case mesh.LAN:
			route = pace.Local
		case mesh.Direct:
			route = pace.Direct
		case mesh.Relayed:
			route = pace.Relayed
		default:
		}
		p.flow = n.pacer.NewFlow(route, max(p.rtt.mean, p.path.RTT))
		if p.latest != nil {
			p.flow.Follow(p.latest)
		}
		p.latest = p.flow
	}
	return p.flow
}

// segment is how many bytes of a message fit in a packet.
func (p *peer) segment() int {
	if p.path.Kind > mesh.Routed {
		return mesh.MaxBulkPayload - dataHeader
	}
	return mesh.MaxPayload - dataHeader
}

// Refer implements Endpoint.
func (n *Node) Refer(to, third identity.Key) { n.network.Refer(n.nodeOf(to), n.nodeOf(third)) }
