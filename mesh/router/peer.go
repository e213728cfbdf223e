package router

import (
	"container/heap"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/trust"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// An idle session costs 2 KB and no traffic, while a new one costs a handshake.
	idleLife = 30 * time.Minute
	// restAfter is when an idle session gives up its expanded keys, which take a microsecond to make again.
	restAfter = 15 * time.Second
	// sessionLife is how long one pair of keys is used before the next send replaces it.
	sessionLife = 2 * time.Hour
	maxGuests   = 512
	// maxPeers bounds a mesh in which everyone counts as admitted.
	maxPeers = 16384
)

// peer is all that is known of another node.
type peer struct {
	key      identity.Key
	id       wire.ID
	standing trust.Standing
	locator  *wire.Locator
	used     time.Duration // last sent to on behalf of the layer above, or heard from
	heard    time.Duration

	current, previous *session.Session
	protocol          wire.Protocol  // as stated in the handshake of current
	keyed             time.Duration  // when current was made
	previousUsed      time.Duration  // after handshakes that crossed, the peer may go on sending in previous
	opening           *opening       // a handshake that this node has begun
	lapsed            *opening       // one that has had all its tries; never set along with opening
	offers            []*offer       // handshakes that the peer has begun and not confirmed
	confirmed         session.InitID // the last of those that it did confirm
	held              []held         // payloads that wait for a session
	frames            []byte         // control frames that wait for the end of this call
	introduced        uint64         // the newest of its locators that it has put in an Init
	told              uint64         // the newest of this node's locators that it has been sent

	path
	link *standingLink

	lookupAfter   time.Duration
	lookups       int // since it was last heard
	sought        int // tries that the budget for seeking has paid for since then
	soughtAt      time.Duration
	unlikelyUntil time.Duration // the layer above thinks that it sleeps
	linkAfter     time.Duration // no link before this, since one was refused or failed
	expelledUntil time.Duration // nor one that it asks for
	wakeAt        time.Duration // its earliest timer; zero if none
}

// peerFor finds or makes a peer. It returns nil if there is no room.
func (r *Router) peerFor(key identity.Key) *peer {
	if p := r.peers[key]; p != nil {
		return p
	}
	p := &peer{key: key, id: wire.IDOf(key), standing: r.view.Standing(key), used: r.now}
	if p.id == r.id || r.byID[p.id] != nil || len(r.peers) >= maxPeers {
		return nil
	}
	if !p.standing.Admitted {
		r.evictGuest()
		r.guests = append(r.guests, p)
	}
	p.locator, _ = r.directory.Get(p.id)
	r.peers[key], r.byID[p.id] = p, p
	return p
}

// evictGuest makes room for one more stranger, at the cost of the longest idle of the oldest few.
func (r *Router) evictGuest() {
	const candidates = 8
	for len(r.guests) >= maxGuests {
		victim := 0
		for i, p := range r.guests[:candidates] {
			if p.used < r.guests[victim].used {
				victim = i
			}
		}
		p := r.guests[victim]
		r.guests = slices.Delete(r.guests, victim, victim+1)
		if !p.standing.Admitted && r.peers[p.key] == p {
			r.forget(p)
		}
	}
}

func (r *Router) forget(p *peer) {
	if p.link != nil {
		r.dropLink(p)
	}
	if p.spray != nil {
		r.endSpray(p)
	}
	if p.hole.IsValid() {
		r.closeHole(p)
	}
	r.endOpening(p)
	r.expireOffers(p, 0)
	r.expireLapsed(p, 0)
	delete(r.byInit, p.confirmed)
	r.retire(p, p.current)
	r.retire(p, p.previous)
	p.current, p.previous, p.held, p.frames = nil, nil, nil, nil
	delete(r.peers, p.key)
	delete(r.byID, p.id)
}

func (r *Router) retire(p *peer, s *session.Session) {
	if s == nil {
		return
	}
	delete(r.byIndex, s.Local)
	if r.byRemote[s.Remote] == p {
		delete(r.byRemote, s.Remote)
	}
}

func (r *Router) newIndex(p *peer) uint32 {
	for {
		if index := r.random.Uint32(); r.byIndex[index] == nil {
			r.byIndex[index] = p
			return index
		}
	}
}

func (r *Router) sweep() {
	for _, p := range r.peers {
		r.expireOffers(p, offerLife)
		r.expireLapsed(p, attemptLife)
		if r.now-p.used > uncheckedLife {
			p.unchecked = nil
		}
		if p.previous != nil && r.now-p.keyed > offerLife && p.heard-p.previousUsed > offerLife {
			r.retire(p, p.previous)
			p.previous = nil
		}
		if p.current != nil && r.now-p.used > restAfter {
			p.current.Rest()
		}
		life := idleLife
		if p.current == nil || len(r.peers) > maxPeers*3/4 {
			life = offerLife
		}
		if p.link == nil && r.now-p.used > life {
			r.forget(p)
		}
	}
	r.guests = slices.DeleteFunc(r.guests, func(p *peer) bool { return p.standing.Admitted || r.peers[p.key] != p })
	r.waiting.Expire(r.now)
	if !r.standing.Host {
		r.countSiblings()
	}
	r.fitLimits()
}

type timer struct {
	at   time.Duration
	peer *peer
}

type timers []timer

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].at < t[j].at }
func (t timers) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *timers) Push(x any)        { *t = append(*t, x.(timer)) }

func (t *timers) Pop() any {
	last := len(*t) - 1
	(*t)[last], *t = timer{}, (*t)[:last]
	return nil
}

// wake has a peer's deadlines looked at no later than at. Each of them then asks again if it must.
func (r *Router) wake(p *peer, at time.Duration) {
	if p.wakeAt == 0 || at < p.wakeAt {
		p.wakeAt = at
		heap.Push(&r.timers, timer{at, p})
	}
}

// due reports whether a deadline has come, and otherwise waits for it. Zero is no deadline.
func (r *Router) due(p *peer, at time.Duration) bool {
	if at > r.now {
		r.wake(p, at)
	}
	return at != 0 && at <= r.now
}

func (r *Router) runTimers() {
	for len(r.timers) > 0 && r.timers[0].at <= r.now {
		t := r.timers[0]
		heap.Pop(&r.timers)
		if p := t.peer; p.wakeAt == t.at && r.peers[p.key] == p {
			p.wakeAt = 0
			r.retryOpening(p)
			r.retryHops(p)
			r.tendPath(p)
		}
	}
}
