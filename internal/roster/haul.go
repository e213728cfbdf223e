package roster

import (
	"errors"
	"hash/maphash"
	"math"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

// haul is what one pull has brought that a state lacks, in bounded memory.
//
// Motions and votes count only together, so too many are an error. Of too many devices it keeps a random
// share, each with all its statements so that none arrives without its revocation. Later pulls bring the rest.
type haul struct {
	have  *State
	limit int // bytes, of each of the two

	decisions, devices         []Statement
	decisionBytes, deviceBytes int
	seed                       maphash.Seed
	share                      uint64 // the highest hash of a device that is kept
}

func newHaul(have *State, limit int) *haul {
	return &haul{have: have, limit: limit, seed: maphash.MakeSeed(), share: math.MaxUint64}
}

func (h *haul) add(statements []Statement) error {
	for _, s := range statements {
		switch id := s.id(); {
		case id == Hash{}:
			return ErrForged
		case h.have.has(id):
		case s.Motion != nil || s.Vote != nil:
			if h.decisionBytes += len(codec.Marshal(s)); h.decisionBytes > h.limit {
				return errors.New("the roster has more motions and votes than a node will fetch")
			}
			h.decisions = append(h.decisions, s)
		case h.keeps(s):
			h.devices, h.deviceBytes = append(h.devices, s), h.deviceBytes+len(codec.Marshal(s))
			if h.deviceBytes > h.limit {
				h.share /= 2
				h.devices = slices.DeleteFunc(h.devices, func(s Statement) bool { return !h.keeps(s) })
				h.deviceBytes = len(codec.Marshal(h.devices))
			}
		}
	}
	return nil
}

func (h *haul) keeps(s Statement) bool {
	var device identity.Key
	switch {
	case s.Claim != nil:
		device = s.Claim.Offer.Device
	case s.Revoke != nil:
		device = s.Revoke.Device
	default:
		device = s.Terms.Device
	}
	return maphash.Comparable(h.seed, device) <= h.share
}

func (h *haul) statements() []Statement { return slices.Concat(h.decisions, h.devices) }
