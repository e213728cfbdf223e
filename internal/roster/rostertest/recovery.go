package rostertest

import "keyroute.example/keyroute/mesh/identity"

// RecoveryOf stands for the secret that a member's phrase gives, in a Source.
func RecoveryOf(member identity.Key) identity.Secret { return identity.FromSeed(member) }

func (v *view) Recovery(member identity.Key) identity.Key { return RecoveryOf(member).Key() }
