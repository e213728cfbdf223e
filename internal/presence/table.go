package presence

import (
	"encoding/binary"
	"math"

	"keyroute.example/keyroute/mesh/budget"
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

// parts is how many parts a table is compared in. While lids close, two tables nearly always differ in a host or two,
// and only those parts are then sent.
const parts = 16

func (t tag) part() int { return int(t % parts) }

// digests has one number for each part, which is equal for equal parts.
type digests [parts]uint32

func (t table) digests() (sums digests) {
	for host, turn := range t {
		sums[host.part()] += uint32(budget.Mix(uint64(host)^budget.Mix(turn)) >> 32)
	}
	return sums
}

// difference is the answer to a comparison.
type difference struct {
	_       struct{} `cbor:",toarray"`
	Parts   uint16   // a bit for each that differs
	Notices []notice // all that are in those
}

func (d difference) covers(host tag) bool { return d.Parts&(1<<host.part()) != 0 }

// difference compares a table, whose digests are given, with another.
func (t table) difference(mine, theirs digests) (d difference) {
	if mine == theirs {
		return d
	}
	for part := range parts {
		if mine[part] != theirs[part] {
			d.Parts |= 1 << part
		}
	}
	for host, turn := range t {
		if d.covers(host) {
			d.Notices = append(d.Notices, notice{Host: host, Turn: turn})
		}
	}
	return d
}
