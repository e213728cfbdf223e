package era

import (
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// standing is worked out once for each state of the roster.
type standing struct {
	seal.Standing
	of roster.Hash
}

// Standing implements seal.Eras.
func (k *Keyring) Standing() *seal.Standing {
	s := k.store.State()
	if s.Level() < level.Fourth {
		return nil
	}
	if known := k.standing.Load(); known != nil && known.of == s.Digest() {
		return &known.Standing
	}
	next := seal.Standing{Round: s.Round(), Gone: map[identity.Key]bool{}, Eras: map[identity.Key]int{}}
	hasDevice := map[identity.Key]bool{}
	for _, device := range s.Gateways() {
		hasDevice[device.Member] = true
	}
	for _, member := range s.Members() {
		if era, _ := s.Era(member.Key); era > 0 {
			next.Eras[member.Key] = era
		}
		if !s.IsMember(member.Key) {
			next.Gone[member.Key] = true
		} else if hasDevice[member.Key] && !s.EraLeaked(member.Key) {
			next.Sound = append(next.Sound, member.Key)
		}
	}
	k.standing.Store(&standing{next, s.Digest()})
	return &next
}
