package rpc

import (
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// ErrNotYet ends a call whose method is of a level that the cooperative has not reached. Nothing was sent.
var ErrNotYet = errors.New("the cooperative's laptops must be upgraded first, and this works a week or two after that")

// errCallerTooOld is all that a program is told once the level has passed it.
var errCallerTooOld = errors.New("this device's Keyroute is too old for the cooperative: " +
	"run `keyroute upgrade install`, or install a newer one by hand")

// errPeerTooOld ends a call that such a program has answered. Like a sleeper's silence, that counts for nothing.
var errPeerTooOld = fmt.Errorf("%w: its Keyroute is too old for the cooperative", ErrUnreachable)

// The three bits of levelMask count from the level of 0.6, which leaves them zero as earlier releases do.
const (
	levelShift   = 4
	lowestStated = level.Checks
	// highestStated stands for every level from there on.
	highestStated = lowestStated + levelMask>>levelShift
)

// levelFlags states which level a program supports. Every request, reply and notification has them, so nobody has to
// remember who runs what, and a program that is taken back is known by its first packet.
func levelFlags(supported level.Level) uint8 {
	return uint8(min(max(supported, lowestStated), highestStated)-lowestStated) << levelShift
}

// shutsOut reports whether a packet about a method comes from a program that may no longer take part in it.
// A level's rules bind every node. One that does not know them could break them, or misread what others have written.
func (n *Node) shutsOut(m Method, p *packet) bool {
	return !m.AnyProgram && p.flags&levelMask < levelFlags(level.Level(n.level.Load()))
}

// refuseTooOld tells a member's device why it is not served. A laptop's call gets no answer, since laptops take some
// errors for a peer's opinion, and silence only for sleep. It bows out as soon as it has the roster.
func (n *Node) refuseTooOld(key jobKey, m Method) {
	n.refusals.WithLabelValues("too_old").Inc()
	if m.Access != Hosts {
		n.sendWhole(key, pace.Control, 0, statusError, []byte(errCallerTooOld.Error()))
	}
}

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
