package rpc

import (
	"errors"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh/identity"
)

// ErrNotYet ends a call whose method is of a level that the cooperative has not reached. Nothing was sent.
var ErrNotYet = errors.New("the cooperative's laptops must be upgraded first, and this works a week or two after that")

// SetLevel tells the node the cooperative's level. Until then it uses every method.
func (n *Node) SetLevel(l level.Level) { n.level.Store(uint32(l)) }

// mayUse reports whether every laptop that takes part knows the method. One that did not would answer "no such
// method", and every caller would need a way round that.
func (n *Node) mayUse(m Method) bool { return uint32(m.Level) <= n.level.Load() }

// Silence has the node send and take no more packets, for good. To the others it is then a sleeping laptop, which every
// part already treats safely. That is what a laptop does whose program is too old for the cooperative. Only its own
// calls of a Lifeline go on, with which it fetches a newer program.
func (n *Node) Silence() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.silent = true
}

func (n *Node) isLifeline(peer identity.Key, id uint64) bool {
	c := n.calls[id]
	return c != nil && c.To == peer && c.Method.Lifeline
}

// answersLifeline also looks at the kind, as a peer chooses the IDs of its own requests.
func (n *Node) answersLifeline(peer identity.Key, p *packet) bool {
	return p.kind != kindRequest && p.kind != kindNotify && n.isLifeline(peer, p.id)
}
