package rpc

import (
	"slices"
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// references is how many neighbours are pinged in turn, so that one busy or sleeping does no harm.
	references = 3
	// Pings at rest find the base delay while the line is quiet. They start soon and thin out.
	firstIdlePing = time.Second
	idlePingEvery = 30 * time.Second
	// A reference is replaced after so many pings in a row, over so long, have had no answer.
	referenceMisses  = 4
	referenceSilence = 2 * time.Second
	// searchEvery bounds how often the mesh is asked for neighbours while there are too few.
	searchEvery = time.Second
)

// sounder measures the queue on the uplink for the pacer, by pinging a few standing neighbours.
type sounder struct {
	references []*reference
	turn       int
	pinged     time.Time
	searched   time.Time
	searches   int
	timer      *time.Timer
	idleWait   time.Duration

	serial  uint64
	pending [128]ping // by serial; two seconds of them
}

type reference struct {
	*pace.Reference
	key    identity.Key
	misses int
	since  time.Time // of the first miss
}

type ping struct {
	serial uint64
	to     *reference
	mark   pace.ProbeState
}

// sound pings a reference, if it is time to, ahead of a train. If there is none, the train's receiver will do if it is
// fit.
func (n *Node) sound(now time.Time, receiver identity.Key, fit bool) {
	s := &n.sounder
	if now.Sub(s.pinged) < n.pacer.ProbeGap(now) {
		return
	}
	n.findReferences(now)
	if len(s.references) == 0 && fit {
		n.addReference(now, receiver)
	}
	if len(s.references) > 0 && s.pinged.Before(now) {
		s.turn = (s.turn + 1) % len(s.references)
		n.ping(now, s.references[s.turn])
	}
}

// passed measures the line, and tells the siblings, while the mesh relays for others.
func (n *Node) passed(bytes int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now := time.Now(); !n.closed {
		n.announce(now, 4*bytes) // more is nearly always on its way
		n.sound(now, identity.Key{}, false)
	}
}

func (n *Node) soundIdle(now time.Time) {
	s := &n.sounder
	n.findReferences(now)
	if now.Sub(s.pinged) > s.idleWait {
		for _, r := range s.references {
			n.ping(now, r)
		}
	}
	s.idleWait = min(2*s.idleWait+firstIdlePing, idlePingEvery)
	s.timer.Reset(s.idleWait)
}

func (n *Node) findReferences(now time.Time) {
	s := &n.sounder
	s.references = slices.DeleteFunc(s.references, func(r *reference) bool {
		return r.misses >= referenceMisses && s.pinged.Sub(r.since) > referenceSilence
	})
	if len(s.references) == references || now.Sub(s.searched) < searchEvery {
		return
	}
	s.searched = now
	links := n.network.Links()
	s.searches++
	for i := range links {
		// The choice differs from node to node, and from one search to the next.
		link := links[(i+int(n.self[0])+s.searches*references)%len(links)]
		known := slices.ContainsFunc(s.references, func(r *reference) bool { return r.key == link.Key })
		if len(s.references) < references && !known && link.Kind == mesh.Direct && !foreign(link.Protocol) &&
			!n.stranger(link.Key) {
			n.addReference(now, link.Key)
		}
	}
}

// addReference pings at once: the train that follows may be the start of a long queue.
func (n *Node) addReference(now time.Time, key identity.Key) {
	r := &reference{Reference: n.pacer.NewReference(), key: key}
	n.sounder.references = append(n.sounder.references, r)
	n.ping(now, r)
}

func (n *Node) ping(now time.Time, r *reference) {
	s := &n.sounder
	r.misses++
	if r.misses == 1 {
		r.since = now
	}
	s.serial++
	s.pinged = now
	s.pending[s.serial%uint64(len(s.pending))] = ping{s.serial, r, n.pacer.ProbeState(now)}
	if n.network.Path(r.key).Kind == mesh.Direct { // any other path would measure other homes' queues
		n.send(r.key, urgent, &packet{kind: kindPing, id: s.serial})
	}
}

func (n *Node) onPing(d mesh.Datagram, p *packet) {
	if !n.stranger(d.From) {
		n.send(d.From, urgent, &packet{kind: kindPong, id: p.id, arrival: n.clock(d.Arrived)})
	}
}

func (n *Node) onPong(now time.Time, d mesh.Datagram, p *packet) {
	sent := &n.sounder.pending[p.id%uint64(len(n.sounder.pending))]
	if sent.to != nil && sent.serial == p.id && sent.to.key == d.From {
		sent.to.misses = 0
		sent.to.Observe(now, sent.mark, p.arrival)
		*sent = ping{}
	}
}
