package gossip

import (
	"errors"
	"hash/maphash"
	"math"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// haul is what one pull has brought, in bounded memory.
//
// Motions and ballots mean something only as a whole set, so a pull with too many fails. If there are too many
// devices, a random share of them is kept, and later pulls bring the rest. Each device is kept with all its
// statements, so that none arrives without its revocation.
type haul struct {
	limit int // bytes, of each of the two

	decisions                  [][]byte
	devices                    []aboutDevice
	decisionBytes, deviceBytes int
	seed                       maphash.Seed
	share                      uint64 // the highest lot that is kept
}

type aboutDevice struct {
	lot       uint64
	statement []byte
}

func newHaul(limit int) *haul {
	return &haul{limit: limit, seed: maphash.MakeSeed(), share: math.MaxUint64}
}

func (h *haul) add(statements [][]byte) error {
	for _, encoded := range statements {
		var s statement.Statement
		if codec.UnmarshalShort(encoded, &s) != nil {
			return errMalformed
		}
		if s.Device() == (identity.Key{}) {
			h.decisionBytes += weight(s, encoded)
			if h.decisionBytes > h.limit {
				return errors.New("the roster has more motions and ballots than a node will fetch")
			}
			h.decisions = append(h.decisions, encoded)
		} else if lot := maphash.Comparable(h.seed, s.Device()); lot <= h.share {
			h.devices = append(h.devices, aboutDevice{lot, encoded})
			h.deviceBytes += len(encoded)
			if h.deviceBytes > h.limit {
				h.halve()
			}
		}
	}
	return nil
}

// weight is what a decision counts for. A motion needs no signature, so it can be a few bytes that fold to far more.
func weight(s statement.Statement, encoded []byte) int {
	const leastMotion = 256
	if s.Motion != nil {
		return max(len(encoded), leastMotion, s.Motion.Listed()*len(roster.Hash{}))
	}
	return max(len(encoded), len(identity.Signature{}))
}

func (h *haul) halve() {
	h.share /= 2
	h.devices = slices.DeleteFunc(h.devices, func(d aboutDevice) bool {
		if d.lot > h.share {
			h.deviceBytes -= len(d.statement)
		}
		return d.lot > h.share
	})
}

// statements empties the haul.
func (h *haul) statements() [][]byte {
	all := h.decisions
	for _, d := range h.devices {
		all = append(all, d.statement)
	}
	h.decisions, h.devices = nil, nil
	return all
}
