// Package health is a node's one table of which peers answer. Calls and presence feed it, and everything that
// chooses whom to ask first reads it. It holds hints, which may be wrong either way: nothing's safety may rest
// on them, and no peer may be given up without being asked.
package health

import (
	"maps"
	"sync"
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

const (
	// silenceMemory is how long a peer that failed to answer is doubted. Presence knows by then.
	silenceMemory = 15 * time.Second
	// heardOutweighs is how long an answer counts for more than presence, whose news is about this late.
	heardOutweighs = time.Second
	// peerMemory is how long anything but presence's word is kept.
	peerMemory = 5 * time.Minute
)

// Peer is what is known of another node. The zero value is a node that has not been called lately.
type Peer struct {
	Heard    time.Time // when it last sent a part of any call
	Missed   time.Time // when it last left a question unanswered for long
	Asleep   bool      // says presence
	Protocol uint8     // not zero if it speaks another protocol than this node
}

// Silent reports that the last news of the peer, which is recent, was that it did not answer.
func (p Peer) Silent(now time.Time) bool {
	return p.Missed.After(p.Heard) && now.Sub(p.Missed) < silenceMemory
}

// Doubted reports that the peer is unlikely to answer.
func (p Peer) Doubted(now time.Time) bool {
	return p.Protocol != 0 || p.Silent(now) || p.Asleep && now.Sub(p.Heard) >= heardOutweighs
}

// Table is safe for concurrent use. The zero value is an empty table.
type Table struct {
	mu    sync.RWMutex
	peers map[identity.Key]Peer
	swept time.Time
}

// Of returns what is known of a peer.
func (t *Table) Of(key identity.Key) Peer {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.peers[key]
}

// Doubted reports that a peer is unlikely to answer, so that it should be asked last.
func (t *Table) Doubted(key identity.Key) bool { return t.Of(key).Doubted(time.Now()) }

// Heard records a packet from a peer.
func (t *Table) Heard(key identity.Key) {
	t.update(key, func(p *Peer, now time.Time) { p.Heard, p.Protocol = now, 0 })
}

// Missed records that a peer's answer is overdue. Calls do that by themselves after 0.7 s or more. A caller
// that has found out sooner may do it too.
func (t *Table) Missed(key identity.Key) {
	t.update(key, func(p *Peer, now time.Time) { p.Missed = now })
}

// Speaks records that a peer is awake but speaks another protocol.
func (t *Table) Speaks(key identity.Key, protocol uint8) {
	t.update(key, func(p *Peer, now time.Time) { p.Missed, p.Protocol = now, protocol })
}

// Hint records presence's word. News that a peer has woken ends the doubt that its silence raised.
func (t *Table) Hint(key identity.Key, asleep bool) {
	t.update(key, func(p *Peer, _ time.Time) {
		p.Asleep = asleep
		if !asleep {
			p.Missed = time.Time{}
		}
	})
}

func (t *Table) update(key identity.Key, change func(*Peer, time.Time)) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.peers == nil {
		t.peers = map[identity.Key]Peer{}
	}
	if now.Sub(t.swept) > peerMemory/4 {
		t.swept = now
		maps.DeleteFunc(t.peers, func(_ identity.Key, p Peer) bool {
			return !p.Asleep && now.Sub(p.Heard) > peerMemory && now.Sub(p.Missed) > peerMemory
		})
	}
	p := t.peers[key]
	change(&p, now)
	t.peers[key] = p
}
