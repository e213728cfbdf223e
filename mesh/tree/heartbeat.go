package tree

import (
	"crypto/sha256"
	"time"

	"keyroute.example/keyroute/mesh/wire"
)

const (
	// BeatInterval is how often a root reveals the next value of its hash chain.
	BeatInterval = 2 * time.Second
	// ChainLength beats last over two hours. The root then claims again, in a new epoch.
	ChainLength = 4096
	// rootTimeout is four keepalives from a parent. Being slow to give a root up costs little,
	// since the other trees route meanwhile, while each new root moves every node.
	rootTimeout = 12 * time.Second
)

// Chain is a root's heartbeat: each value is the hash of the next, so only the root can advance it,
// and anyone can check it without a signature.
type Chain []wire.ChainValue

// NewChain derives a chain from a secret seed. Its first value is the anchor.
func NewChain(seed wire.ChainValue) Chain {
	c := make(Chain, ChainLength)
	for i := range c {
		seed = step(seed)
		c[len(c)-1-i] = seed
	}
	return c
}

func step(v wire.ChainValue) wire.ChainValue {
	sum := sha256.Sum256(v[:])
	return wire.ChainValue(sum[:])
}

// root is a claim that has been verified, and the newest beat seen of it from any neighbour.
type root struct {
	claim    wire.Claim
	id       wire.ID
	count    uint16
	value    wire.ChainValue
	advanced time.Duration
}

// alive reports whether the heartbeat still advances. A dead root is remembered, so that an old
// announcement cannot revive it.
func (r *root) alive(now time.Duration) bool { return now-r.advanced < rootTimeout }

// hear checks a beat against the newest one known.
func (r *root) hear(now time.Duration, b wire.Beat) bool {
	if b.Count >= ChainLength {
		return false
	}
	later, earlier, gap := b.Value, r.value, int(b.Count)-int(r.count)
	if gap < 0 {
		later, earlier, gap = earlier, later, -gap
	}
	for range gap {
		later = step(later)
	}
	if later != earlier {
		return false
	}
	if b.Count > r.count {
		r.count, r.value, r.advanced = b.Count, b.Value, now
	}
	return true
}
