package wire

import (
	"encoding/binary"
	"iter"
)

// Limits of a label.
const (
	MaxLabel   = 255 // bytes
	MaxDepth   = 12  // hubs in a chain: a signed path of this many hops fills a packet
	MaxPenalty = 15
)

// Hub is the first 32 bits of an ID. Zero is a hub that has been struck out.
type Hub uint32

// Hub shortens the ID. A collision can cost a detour, and is never taken for the destination.
func (id ID) Hub() Hub { return max(Hub(id>>32), 1) }

// Label holds a node's coordinates: chains of hubs, each leading from one of its neighbours towards
// a root. It stays in wire form, because forwarders read and amend it in place.
type Label []byte

// Chain is one byte, holding a penalty and a count in four bits each, and then that many hubs.
type Chain []byte

// With returns the label with one more chain, or as it was if that does not fit.
func (l Label) With(hubs ...Hub) Label {
	if len(hubs) == 0 || len(hubs) > MaxDepth || len(l)+1+4*len(hubs) > MaxLabel {
		return l
	}
	l = append(l, byte(len(hubs)))
	for _, h := range hubs {
		l = binary.BigEndian.AppendUint32(l, uint32(h))
	}
	return l
}

// Chains yields each whole chain.
func (l Label) Chains() iter.Seq[Chain] {
	return func(yield func(Chain) bool) {
		for rest := l; len(rest) > 0; {
			size := 1 + 4*Chain(rest).Len()
			if size > len(rest) || !yield(Chain(rest[:size])) {
				return
			}
			rest = rest[size:]
		}
	}
}

func (l Label) valid() bool {
	size := 0
	for c := range l.Chains() {
		size += len(c)
	}
	return size == len(l)
}

// Len is the number of hubs.
func (c Chain) Len() int { return int(c[0] & 15) }

// Penalty is added to every distance measured along the chain. A sender steers with it.
func (c Chain) Penalty() int { return int(c[0] >> 4) }

// SetPenalty sets the penalty, which is at most MaxPenalty.
func (c Chain) SetPenalty(p int) { c[0] = c[0]&15 | byte(p)<<4 }

// Hub is the node i+1 hops from the label's owner.
func (c Chain) Hub(i int) Hub { return Hub(binary.BigEndian.Uint32(c[1+4*i:])) }

// Strike removes the hubs from i up to, but not including, j.
func (c Chain) Strike(i, j int) { clear(c[1+4*i : 1+4*j]) }

func (c *coder) label(l *Label) {
	n := uint8(len(*l))
	number(c, &n, 1)
	if !c.writing {
		*l = make(Label, n)
	}
	c.bytes(*l)
	c.require(l.valid())
}
