package rpc

import (
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/health"
	"keyroute.example/keyroute/mesh/identity"
)

// Protocol numbers the calls of this program: their packets, their methods and what their bodies mean. A node
// states it in every handshake and every packet, and nodes of different numbers exchange no calls. Raising it
// makes everybody upgrade at once, so a release adds a level instead: see package level.
//
// To a node of another number this one is silent, like a sleeping laptop, which every part already treats safely.
// It must not answer with an error instead: nodes of protocol 1 take some errors for consent to delete.
//
//	1: positional CBOR. These nodes state no number.
//	2: keyed CBOR, and signatures over the stored bytes.
//	3: stricter rules for seats, rescues and the roster, which a node of protocol 2 would not keep.
//	4: no rescues, and records that are kept for undo.
const Protocol = 4

// ProtocolError ends a call to a node that speaks another protocol. It is an ErrUnreachable.
type ProtocolError struct{ Theirs uint8 }

func (e *ProtocolError) Error() string {
	return fmt.Sprintf("peer speaks protocol %d and this node %d: upgrade the lower one", e.Theirs, Protocol)
}

func (e *ProtocolError) Unwrap() error { return ErrUnreachable }

// foreign reports a stated protocol that is not this node's. Zero is a peer that has not been met.
func foreign(protocol uint8) bool { return protocol != 0 && protocol != Protocol }

const (
	// leastMiss is the least silence for which a peer is doubted. Less may be one lost packet or a full buffer.
	leastMiss = 700 * time.Millisecond
	// heardGap spaces the news of one peer's packets, so that a train costs the table one update.
	heardGap = 10 * time.Millisecond
)

// Health implements Endpoint.
func (n *Node) Health() *health.Table { return &n.health }

// hear notes a packet of an exchange.
func (n *Node) hear(now time.Time, x *exchange) {
	p := x.peer
	if now.Sub(p.reported) >= heardGap {
		p.reported = now
		if p.called || !n.resident(p.key) { // a host never chooses among the thousands of devices that call it
			n.health.Heard(p.key)
		}
	}
	p.heard, x.silence = now, 0
}

// asleep reports that presence says a peer sleeps, and that nothing lately heard from it says otherwise.
func (n *Node) asleep(now time.Time, key identity.Key) bool {
	known := n.health.Of(key)
	return known.Asleep && known.Doubted(now)
}

// missed doubts a peer that has said nothing at all while a question of this node's has long been open.
func (n *Node) missed(now time.Time, x *exchange) {
	patience := max(leastMiss, 4*n.retries.usual[x.peer.path.Kind].mean)
	if x.unanswered >= patience && now.Sub(x.peer.heard) >= patience {
		n.health.Missed(x.peer.key)
	}
}
