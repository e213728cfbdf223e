package presence

import (
	"encoding/binary"
	"hash/fnv"
	"math"

	"keyroute.example/keyroute/mesh/identity"
)

// tag is the start of a host's key. A collision costs only a wrong hint.
type tag uint64

func tagOf(key identity.Key) tag { return tag(binary.BigEndian.Uint64(key[:])) }

// notice says that a host has fallen asleep (odd Turn) or woken (even). The highest Turn wins, and a
// host that hears of its own sleep answers with the next, so no clock is involved.
type notice struct {
	_    struct{} `cbor:",toarray"`
	Host tag
	Turn uint64
}

func (n notice) asleep() bool { return n.Turn%2 == 1 }

// table is the latest turn of every host that has ever slept.
type table map[tag]uint64

// merge reports whether the notice was news. It refuses the last possible turn, which would be a sleep that no later
// turn could refute. So a liar who uses up a host's turns leaves it looking awake, which costs only the hint.
func (t table) merge(n notice) bool {
	if n.Turn <= t[n.Host] || n.Turn == math.MaxUint64 {
		return false
	}
	t[n.Host] = n.Turn
	return true
}

func (t table) notices() []notice {
	all := make([]notice, 0, len(t))
	for host, turn := range t {
		all = append(all, notice{Host: host, Turn: turn})
	}
	return all
}

// digest is equal for equal tables.
func (t table) digest() (sum uint64) {
	h := fnv.New64a()
	var entry [16]byte
	for host, turn := range t {
		binary.BigEndian.PutUint64(entry[:], turn)
		binary.BigEndian.PutUint64(entry[8:], uint64(host))
		h.Reset()
		h.Write(entry[:])
		sum += h.Sum64()
	}
	return sum
}
